package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only a display of a colleague's change, or an answer to its clash, lets an edit replace it. */
class HiddenChangesTest {
  record Pipe(String name, int bore) {
    Pipe withName(String name) {
      return new Pipe(name, bore);
    }

    Pipe withBore(int bore) {
      return new Pipe(name, bore);
    }
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe("main", 65)));
  final Ref<Pipe> other = bob.update(tx -> tx.create(new Pipe("other", 1)));
  final ObjectEditingSession session = ann.edit();

  @Test
  void aRedrawOfOnesOwnValueDoesNotShowTheColleagues() {
    displayBeforeColleagueWidens();
    Edit set = setBore();
    display();
    session.valueIn(set, pipe);
    session.offline().get(pipe);

    assertThatThrownBy(() -> session.redo(List.of())).isInstanceOf(ConflictException.class);
    session.discard(set);
    setBore();
    assertSaveClashes();

    session.redo(session.clashes());
    session.save();
    assertThat(saved().bore).isEqualTo(110);
  }

  @Test
  void aCheckedPutInTheBodyOfASaveShowsNothing() {
    Pipe dialog = displayBeforeColleagueWidens();
    session.save(tx -> tx.put(pipe, dialog, dialog.withName("riser")));
    setBore();
    assertSaveClashes();
  }

  @Test
  void aRedoForAnotherObjectAcceptsNothingAboutThisOne() {
    Pipe dialog = displayBeforeColleagueWidens();
    session.write("name", tx -> tx.put(pipe, dialog, dialog.withName("r" + tx.get(other).bore)));
    colleagueChanges(other, old -> old.withBore(2));
    session.redo(session.clashes());
    setBore();
    assertSaveClashes();
  }

  @Test
  void aRedoThatNowDeletesWhatItHadOnlyCheckedClashes() {
    Pipe dialog = displayBeforeColleagueWidens();
    session.write(
        "name or delete",
        tx -> {
          if (tx.get(other).bore == 1) {
            tx.put(pipe, dialog, dialog.withName("riser"));
          } else {
            tx.delete(pipe);
          }
        });
    colleagueChanges(other, old -> old.withBore(2));
    session.redo(session.clashes());
    assertSaveClashes();
  }

  @Test
  void aCancelledResolveHasShownItsValues() {
    Edit name = session.write("name", tx -> tx.modify(pipe, old -> old.withName("riser")));
    colleagueChanges(pipe, old -> old.withBore(200));
    List<Pipe> held = new ArrayList<>();
    assertThatThrownBy(
            () ->
                session.resolve(
                    session.clashes().getFirst(),
                    Pipe.class,
                    (_, mine, _) -> {
                      held.add(mine);
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    session.discard(name);
    session.write("OK", tx -> tx.overwrite(pipe, held.getFirst()));
    assertSaveClashes();
  }

  @Test
  void aMergeDoesNotEndTheClashOfALaterNestedRead() {
    session.write("name", tx -> tx.modify(pipe, old -> old.withName("riser")));
    session.write(
        "copy",
        tx -> {
          int bore = ann.read(view -> view.get(pipe).bore);
          tx.modify(other, old -> old.withBore(bore));
        });
    colleagueChanges(pipe, old -> old.withBore(200));

    assertThatThrownBy(() -> session.merge(session.clashes().getFirst(), Pipe.class, _ -> true))
        .hasMessageContaining("\"copy\"");
    assertSaveClashes();
  }

  @Test
  void aMergeAsksAboutAFieldThatWasTakenBackAfterADiscardedMergeShowedIt() {
    display();
    setBore();
    colleagueChanges(pipe, old -> old.withName("oops"));
    Edit merge = session.merge(session.clashes().getFirst(), Pipe.class, _ -> true);
    Pipe dialog = display();
    session.discard(merge);
    session.write("OK", tx -> tx.overwrite(pipe, dialog.withBore(80)));
    colleagueChanges(pipe, old -> old.withName("main"));

    session.merge(session.clashes().getFirst(), Pipe.class, field -> field.equals("bore"));
    session.save();
    assertThat(saved()).isEqualTo(new Pipe("main", 80));
  }

  @Test
  void aKeyThatHoldsAnArrayIsRefused() {
    @SuppressWarnings("ArrayRecordComponent")
    record Frame(double[] at) {}
    for (Object key : List.of(new Frame(new double[] {1}), List.of("frame", new byte[1]))) {
      assertThatThrownBy(
              () -> session.write("add", tx -> tx.keyed("deck").keyed(key).create(tx.get(pipe))))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("array");
    }
  }

  @Test
  void aForgottenDisplayOfAnUnsavedValueStillProtectsColleagues() throws Exception {
    Ref<Pipe> distant = bob.update(tx -> tx.createApart(new Pipe("distant", 1)));
    session.write("name", tx -> tx.modify(pipe, old -> old.withName("riser")));
    colleagueChanges(pipe, old -> old.withBore(200));
    ann.read(view -> view.get(pipe));
    Pipe dialog = display();
    // Room for one page stands in for a display of millions of objects.
    Object state = field(session.raw(), "state").get(session.raw());
    Object shown = field(state, "shownVersions").get(state);
    field(shown, "mostBytes").setLong(shown, 200);
    session.read(view -> view.get(distant));

    session.merge(session.clashes().getFirst(), Pipe.class, _ -> true);
    session.write("OK", tx -> tx.overwrite(pipe, dialog.withName("dialog")));
    assertSaveClashes();
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private Pipe display() {
    return session.read(view -> view.get(pipe));
  }

  @Test
  void aCheckedPutThatACopyOfTheFileSavedShowsNothing(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("work");
    try (var original = ann.edit(file)) {
      Pipe dialog = original.read(view -> view.get(pipe));
      colleagueChanges(pipe, old -> old.withBore(200));
      original.write("rename", tx -> tx.put(pipe, dialog, dialog.withName("riser")));
      try (var copy = ann.edit(Files.copy(file, folder.resolve("copy")))) {
        copy.save();
      }
      original.discard(original.clashes().getFirst().edit());

      original.write("set", tx -> tx.modify(pipe, old -> old.withBore(110)));
      assertThatThrownBy(original::save).isInstanceOf(ConflictException.class);
    }
  }

  private Pipe displayBeforeColleagueWidens() {
    Pipe shown = display();
    colleagueChanges(pipe, old -> old.withBore(200));
    return shown;
  }

  private void colleagueChanges(Ref<Pipe> ref, UnaryOperator<Pipe> change) {
    bob.write(tx -> tx.modify(ref, change));
  }

  private Edit setBore() {
    return session.write("set", tx -> tx.modify(pipe, old -> old.withBore(110)));
  }

  private void assertSaveClashes() {
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(saved().bore).isEqualTo(200);
  }

  private Pipe saved() {
    return bob.read(view -> view.get(pipe));
  }
}
