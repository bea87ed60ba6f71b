package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.objects.SessionModelTest.Home;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A modify clashes if a colleague has changed the object since the session last showed it. */
class UnseenModifyTest {
  record Pipe(String name, int bore) {}

  private static final Pipe SHOWN = new Pipe("main", 65);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(SHOWN));
  @TempDir Path folder;
  ObjectEditingSession session;

  @BeforeEach
  void aColleagueWidensWhatWasShown() {
    session = ann.edit(folder.resolve("work"));
    display();
    bob.write(tx -> tx.put(pipe, new Pipe("main", 200)));
  }

  @Test
  void itClashesOverAChangeThatWasNeverDisplayed() {
    setBore(110);
    assertSaveClashes();
    display();
    assertSaveClashes();
  }

  @ParameterizedTest
  @EnumSource
  void aMergeLeavesAFieldThatAnEarlierEditOnlyLookedAt(Home home) {
    Supplier<ObjectEditingSession> open =
        () ->
            switch (home) {
              case MEMORY -> ann.edit();
              case FILE -> ann.edit(folder.resolve("other"));
              case ALTERNATIVE -> ann.alternative("risers");
            };
    session = open.get();
    session.update("check", tx -> tx.get(pipe).bore > 0);
    colleagueSetsBore(250);
    display();
    renameByModify();
    if (home != Home.MEMORY) {
      session.close();
      session = open.get();
    }
    colleagueSetsBore(300);

    assertThat(askedByMerge()).isEmpty();
    assertThat(saved()).isEqualTo(new Pipe("riser", 300));
  }

  @Test
  void afterMoreUnseenChangesThanAMergeReadsItAsksAboutEveryField() {
    IntStream.range(0, 110).forEach(this::colleagueSetsBore);
    renameByModify();
    colleagueSetsBore(300);

    assertThat(askedByMerge()).containsExactlyInAnyOrder("name", "bore");
  }

  static final class AskedNeedlessly extends RuntimeException {}

  @Test
  @ExpectedToFail(
      value = "The library cannot tell this modify from the next test's",
      withExceptions = AskedNeedlessly.class)
  void aMergeLeavesAFieldThatOnlyTheColleagueChanged() {
    renameByModify();
    colleagueSetsBore(300);

    if (askedByMerge().equals(List.of("bore"))) {
      throw new AskedNeedlessly();
    }
    assertThat(saved()).isEqualTo(new Pipe("riser", 300));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModifyThatSetsTheUnseenValueIsAskedAbout(boolean isChangedAgain) {
    session.write("widen", tx -> tx.modify(pipe, _ -> new Pipe("riser", 200)));
    if (isChangedAgain) {
      colleagueSetsBore(300);
    }

    assertThat(askedByMerge()).containsExactly("bore");
    assertThat(saved()).isEqualTo(new Pipe("riser", 200));
  }

  @Test
  void aModifyThatSetsTheDisplayedValueAgainIsAskedAbout() {
    setBore(SHOWN.bore);
    assertThat(askedByMerge()).containsExactly("bore");
    assertThat(saved()).isEqualTo(SHOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAPlainWriteBesideAModifyThoughItEqualsTheUnseenValue(boolean overwrites) {
    session.write(
        "both",
        tx -> {
          tx.modify(pipe, old -> new Pipe("riser", old.bore));
          if (overwrites) {
            tx.overwrite(pipe, new Pipe("riser", SHOWN.bore + 135));
          } else {
            tx.put(pipe, new Pipe("riser", SHOWN.bore + 135));
          }
        });
    renameByModify();
    assertThat(askedByMerge()).containsExactly("bore");
  }

  @Test
  void soDoesOneOfBytes() {
    session.raw().write("touch", tx -> tx.modify(pipe.id(), same -> same));
    assertSaveClashes();
  }

  @Test
  void aDisplayThatThrewDoesNotClearThat() {
    assertThatThrownBy(
            () ->
                session.read(
                    view -> {
                      view.get(pipe);
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    setBore(110);
    assertSaveClashes();
  }

  @Test
  void norDoesAnUpdateThatReadIt() {
    session.update("check", tx -> tx.get(pipe).bore > 0);
    setBore(110);
    assertSaveClashes();
  }

  @Test
  void aMergeAsksAboutTheFieldThatItSets() {
    setBore(110);
    List<String> asked = new ArrayList<>();
    session.merge(session.clashes().getFirst(), Pipe.class, field -> !asked.add(field));
    assertThat(asked).containsExactly("bore");
    assertThat(saved().bore).isEqualTo(200);
  }

  @Test
  void aRedrawBeforeTheEditClearsThat() {
    display();
    setBore(110);
    assertThat(saved().bore).isEqualTo(110);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRedoOrAMergeClearsItForLaterEditsToo(boolean redoes) {
    setBore(110);
    if (redoes) {
      session.redo(session.clashes());
    } else {
      session.merge(session.clashes().getFirst(), Pipe.class, _ -> true);
    }
    setBore(120);
    session.save();
    setBore(130);
    assertThat(saved().bore).isEqualTo(130);
  }

  @Test
  void aPutOfOtherFieldsDoesNotClash() {
    rename();
    assertThat(saved()).isEqualTo(new Pipe("riser", 200));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aPutOfOtherFieldsHidesNoChangeFromALaterModify(boolean saves, boolean reopens) {
    rename();
    if (saves) {
      session.save();
    }
    if (reopens) {
      session.close();
      session = ann.edit(folder.resolve("work"));
    }
    setBore(110);
    assertSaveClashes();

    session.redo(session.clashes());
    assertThat(saved()).isEqualTo(new Pipe("riser", 110));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRedrawAfterSuchAPutShowsTheChange(boolean saves) {
    rename();
    display();
    if (saves) {
      session.save();
    }
    setBore(110);
    assertThat(saved()).isEqualTo(new Pipe("riser", 110));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPutOfOtherFieldsDoesNotVouchForAModifyInTheSameEdit(boolean modifiesFirst) {
    session.write(
        "both",
        tx -> {
          if (modifiesFirst) {
            tx.modify(pipe, old -> new Pipe(old.name, 110));
          }
          tx.put(pipe, SHOWN, new Pipe("riser", SHOWN.bore));
          if (!modifiesFirst) {
            tx.modify(pipe, old -> new Pipe(old.name, 110));
          }
        });
    assertSaveClashes();
  }

  private void display() {
    session.read(view -> view.get(pipe));
  }

  private void setBore(int bore) {
    session.write("set the bore", tx -> tx.modify(pipe, old -> new Pipe(old.name, bore)));
  }

  private void renameByModify() {
    session.write("rename", tx -> tx.modify(pipe, old -> new Pipe("riser", old.bore)));
  }

  private void colleagueSetsBore(int bore) {
    bob.write(tx -> tx.modify(pipe, old -> new Pipe(old.name, bore)));
  }

  /** Keeps the session's value of each. */
  private List<String> askedByMerge() {
    List<String> asked = new ArrayList<>();
    session.merge(session.clashes().getFirst(), Pipe.class, asked::add);
    return asked;
  }

  private void rename() {
    session.write("rename", tx -> tx.put(pipe, SHOWN, new Pipe("riser", SHOWN.bore)));
  }

  private void assertSaveClashes() {
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(bob.<Pipe>read(view -> view.get(pipe)).bore).isEqualTo(200);
  }

  private Pipe saved() {
    session.save();
    return bob.read(view -> view.get(pipe));
  }
}
