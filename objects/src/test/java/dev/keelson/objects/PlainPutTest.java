package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A plain put is refused unless its body has read the object. Like an overwrite, it clashes if a
 * colleague has changed the object since the session first showed it.
 */
class PlainPutTest {
  record Pipe(String name, int bore, int length) {
    Pipe withName(String name) {
      return new Pipe(name, bore, length);
    }

    Pipe withBore(int bore) {
      return new Pipe(name, bore, length);
    }
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe("main", 50, 1)));
  ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueFromOutsideTheBodyIsRefusedAndTheCallsAreNamed(boolean isInTheSave) {
    Pipe dialog = ann.read(view -> view.get(pipe));
    byte[] bytes = ann.raw().read(view -> Objects.requireNonNull(view.get(pipe.id())));
    Ref<Pipe> spur = session.update("add", tx -> tx.create(dialog));
    colleagueLengthens();
    widen();

    for (Consumer<ObjectTransaction> body :
        List.<Consumer<ObjectTransaction>>of(
            tx -> tx.put(pipe, dialog.withName("riser")),
            tx -> tx.raw().put(pipe.id(), bytes),
            tx -> tx.put(spur, dialog.withName("spur")),
            tx -> tx.put(pipe, ann.<Pipe>read(view -> view.get(pipe)).withName("unwidened")),
            tx -> {
              tx.put(pipe, dialog, dialog.withName("riser"));
              tx.put(pipe, dialog);
            })) {
      assertThatThrownBy(() -> run(body, isInTheSave))
          .isExactlyInstanceOf(KeelsonException.class)
          .hasMessageContainingAll("put(ref, from, to)", "modify");
    }
    assertThat(saved()).isEqualTo(new Pipe("main", 80, 9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatATableReadsOfAMemberIsNotGivenToTheBody(boolean isInTheSave) {
    record Span(int bore, int length) {}
    record Run(Span span) {}
    var byName = KeyIndex.of(Pipe.class, "name", String.class);
    var bySpan = BoxIndex.of(Run.class, "span", Span.class);
    Table<Pipe> pipes = bob.update(tx -> tx.createTable(Pipe.class, byName));
    Table<Run> runs = bob.update(tx -> tx.createTable(Run.class, bySpan));
    Ref<Run> run = bob.update(tx -> runs.create(tx, new Run(new Span(1, 2))));
    Ref<Pipe> loose = bob.update(tx -> tx.create(new Pipe("spur", 10, 1)));
    bob.write(tx -> pipes.add(tx, pipe));
    Pipe dialog = ann.read(view -> view.get(pipe));
    widen();

    for (Consumer<ObjectTransaction> body :
        List.<Consumer<ObjectTransaction>>of(
            tx -> tx.put(pipes.where(tx, byName, "main").findAny().orElseThrow(), dialog),
            tx -> pipes.all(tx).toList().forEach(each -> tx.put(each, dialog)),
            tx -> {
              pipes.add(tx, pipe);
              tx.put(pipe, dialog);
            },
            tx -> {
              pipes.add(tx, loose);
              tx.put(loose, dialog);
            },
            tx -> {
              assertThat(runs.intersecting(tx, bySpan, new Span(0, 9)).toList()).hasSize(1);
              tx.put(run, new Run(new Span(3, 4)));
            })) {
      assertThatThrownBy(() -> run(body, isInTheSave)).hasMessageContaining("has not read it");
    }
    assertThat(saved()).isEqualTo(new Pipe("main", 80, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBodyMayPutWhatItHasReadOrCreatedAndUseEveryOtherCall(boolean isInTheSave) {
    Table<Pipe> table = bob.update(tx -> tx.createTable(Pipe.class));
    Index<String, Pipe> tags = bob.update(tx -> tx.createIndex(String.class, Pipe.class));
    Pipe dialog = ann.read(view -> view.get(pipe));
    widen();
    run(tx -> tx.put(pipe, dialog, dialog.withName("riser")), isInTheSave);
    run(
        tx -> {
          table.add(tx, pipe);
          tags.put(tx, "P-1", pipe);
          tx.put(pipe, tx.get(pipe).withBore(tx.get(pipe).bore + 1));
          tx.put(tx.create(dialog), dialog.withName("spur"));
        },
        isInTheSave);
    assertThat(saved()).isEqualTo(new Pipe("riser", 81, 1));

    run(tx -> tx.forcePut(pipe, dialog), isInTheSave);
    assertThat(saved()).isEqualTo(dialog);
  }

  private void run(Consumer<ObjectTransaction> body, boolean isInTheSave) {
    if (isInTheSave) {
      session.save(body);
    } else {
      session.write("edit", body);
    }
  }

  @Test
  void aRedrawHidesNoChange() {
    Pipe dialog = display();
    colleagueLengthens();
    display();
    put(dialog.withBore(80));
    assertSaveClashes();

    session.merge(session.clashes().getFirst(), Pipe.class, field -> !field.equals("length"));
    assertThat(saved()).isEqualTo(new Pipe("main", 80, 9));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void neitherARedoNorAMergeNorTheirSaveHidesAChange(boolean redoes, boolean saves) {
    widen();
    Pipe dialog = display();
    colleagueLengthens();
    if (redoes) {
      session.redo(session.clashes());
    } else {
      session.merge(session.clashes().getFirst(), Pipe.class, _ -> true);
    }
    if (saves) {
      session.save();
    }
    put(dialog.withName("riser"));
    assertSaveClashes();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void theRedoOfAPutDoesNotUndoAColleague(boolean isShownBySession, boolean bodyReads) {
    Pipe dialog = isShownBySession ? display() : ann.read(view -> view.get(pipe));
    session.write(
        "OK",
        tx -> {
          if (bodyReads) {
            tx.get(pipe);
            tx.put(pipe, dialog.withBore(80));
          } else {
            tx.overwrite(pipe, dialog.withBore(80));
          }
        });
    colleagueLengthens();

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isExactlyInstanceOf(KeelsonException.class)
        .hasMessageContainingAll("\"OK\"", "Merge", "modify", "put(ref, from, to)");
    assertSaveClashes();
    session.merge(session.clashes().getFirst(), Pipe.class, _ -> false);
    assertThat(saved()).isEqualTo(new Pipe("main", 80, 9));
  }

  @Test
  void aPutOfWhatItsBodyReadIsRedoneIfTheObjectHadNeverBeenShown() {
    session.write("widen", tx -> tx.put(pipe, tx.get(pipe).withBore(80)));
    display();
    colleagueLengthens();
    session.redo(session.clashes());
    assertThat(saved()).isEqualTo(new Pipe("main", 80, 9));
  }

  @Test
  void aPutIsRedoneForAClashElsewhereUnlessThatChangesWhatItReplaces() {
    Ref<Pipe> branch = bob.update(tx -> tx.create(new Pipe("branch", 25, 1)));
    session.write("match", tx -> tx.modify(branch, old -> old.withBore(tx.get(pipe).bore)));
    Pipe dialog = session.read(view -> view.get(branch));
    session.write("rename", tx -> tx.overwrite(branch, dialog.withName("spur")));

    colleagueLengthens();
    assertThat(session.redo(session.clashes())).hasSize(2);
    bob.write(tx -> tx.modify(pipe, old -> old.withBore(65)));
    assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("plain put");
  }

  @Test
  void theOtherTwoCallsDoNotClashForAnEarlierDisplay() {
    Pipe dialog = display();
    colleagueLengthens();
    display();
    widen();
    session.write("OK", tx -> tx.put(pipe, dialog, dialog.withName("riser")));
    assertThat(saved()).isEqualTo(new Pipe("riser", 80, 9));
  }

  @Test
  void aModifyDoesNotVouchForAPutInTheSameEdit() {
    Pipe dialog = display();
    colleagueLengthens();
    session.write(
        "both",
        tx -> {
          tx.overwrite(pipe, dialog);
          tx.modify(pipe, old -> old.withBore(80));
        });
    assertSaveClashes();
  }

  @Test
  void whatAnUpdateReturnsCountsAsShown() {
    Pipe dialog = session.update("widen", tx -> tx.modify(pipe, old -> old.withBore(80)));
    session.save();
    colleagueLengthens();
    put(dialog.withName("riser"));
    assertSaveClashes();
  }

  @Test
  void whatADisplayReadBeforeItThrewCountsAsShown() {
    List<Pipe> drawn = new ArrayList<>();
    assertThatThrownBy(
            () ->
                session.read(
                    view -> {
                      drawn.add(view.get(pipe));
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    colleagueLengthens();
    put(drawn.getFirst().withBore(80));
    assertSaveClashes();
  }

  @Test
  void theValueInAnEditCountsAsShown() {
    widen();
    Pipe dialog = session.valueIn(session.edits().getFirst(), pipe).orElseThrow();
    session.save();
    colleagueLengthens();
    put(dialog.withName("riser"));
    assertSaveClashes();
  }

  @Test
  void theValueInASavedEditCausesNoClashWithoutAColleague() {
    widen();
    Edit widening = session.edits().getFirst();
    session.save();
    put(session.valueIn(widening, pipe).orElseThrow().withName("riser"));
    assertThat(saved()).isEqualTo(new Pipe("riser", 80, 1));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aFormerEditsValueClashesJustIfAColleagueCameAmongTheLaterSaves(
      boolean isSaved, boolean hasColleague) {
    widen();
    Edit widening = session.edits().getFirst();
    if (isSaved) {
      session.save();
    } else {
      session.discard(widening);
    }
    for (int bore = 1; bore <= 3; bore++) {
      if (hasColleague && bore == 2) {
        colleagueLengthens();
      }
      int next = bore;
      session.write("bore", tx -> tx.modify(pipe, old -> old.withBore(next)));
      session.save();
    }
    put(session.valueIn(widening, pipe).orElseThrow().withName("riser"));
    if (hasColleague) {
      assertSaveClashes();
    } else {
      assertThat(saved()).isEqualTo(new Pipe("riser", 80, 1));
    }
  }

  @Test
  void theValueInAnotherSessionsEditIsOfUnknownAge() {
    widen();
    Edit widening = session.edits().getFirst();
    session.save();
    session = ann.edit();
    put(session.valueIn(widening, pipe).orElseThrow().withName("riser"));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void theValuesThatAResolveIsGivenCountAsShown() {
    widen();
    colleagueLengthens();
    List<Pipe> drawn = new ArrayList<>();
    session.resolve(
        session.clashes().getFirst(),
        Pipe.class,
        (_, mine, theirs) -> {
          drawn.add(mine);
          return theirs;
        });
    session.save();
    put(drawn.getFirst().withName("riser"));
    assertSaveClashes();
  }

  @Test
  void anUndoOfTheSessionsSaveCountsAsAColleaguesChange() {
    widen();
    Pipe dialog = display();
    bob.history().undo(session.save());
    put(dialog.withName("riser"));
    assertThat(session.clashes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileRemembersWhatItFirstShowed(boolean redrawsBeforeClosing, @TempDir Path folder) {
    session = ann.edit(folder.resolve("work"));
    Pipe dialog = display();
    colleagueLengthens();
    if (redrawsBeforeClosing) {
      display();
    }
    session.close();
    session = ann.edit(folder.resolve("work"));
    display();
    put(dialog.withBore(80));
    assertSaveClashes();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aReopenedAlternativeShowsTheOldestSourceOfAnUnsavedValue(boolean merges, boolean byEdit) {
    session = ann.alternative("trial " + pipe.id());
    Pipe first = display();
    colleagueLengthens();
    display();
    put(first.withBore(80));
    session.close();

    session = ann.alternative("trial " + pipe.id());
    Pipe dialog =
        byEdit ? session.valueIn(session.edits().getFirst(), pipe).orElseThrow() : display();
    if (merges) {
      session.merge(session.clashes().getFirst(), Pipe.class, field -> !field.equals("length"));
    } else {
      session.discard(session.edits().getFirst());
    }
    put(dialog.withName("riser"));
    assertSaveClashes();
  }

  @Test
  void theSaveOfACopyOfTheFileHidesNoChange(@TempDir Path folder) throws IOException {
    session = ann.edit(folder.resolve("work"));
    Pipe dialog = display();
    colleagueLengthens();
    display();
    widen();
    ann.edit(Files.copy(folder.resolve("work"), folder.resolve("copy"))).save();
    put(dialog.withBore(80).withName("riser"));
    assertThat(session.discard(session.clashes().getFirst().edit())).hasSize(1);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    session.clashes().forEach(clash -> session.discard(clash.edit()));

    put(dialog);
    assertSaveClashes();
  }

  @Test
  void aDeletionClashesTooAndARedoAcceptsIt() {
    display();
    colleagueLengthens();
    display();
    widen();
    session.write("delete", tx -> tx.delete(pipe));
    assertSaveClashes();
    session.redo(session.clashes());
    session.save();
    assertThat(bob.<Boolean>read(view -> view.find(pipe).isPresent())).isFalse();
  }

  private Pipe display() {
    return session.read(view -> view.get(pipe));
  }

  private void put(Pipe value) {
    session.write("put", tx -> tx.overwrite(pipe, value));
  }

  private void widen() {
    session.write("widen", tx -> tx.modify(pipe, old -> old.withBore(80)));
  }

  private void colleagueLengthens() {
    bob.write(tx -> tx.modify(pipe, old -> new Pipe(old.name, old.bore, 9)));
  }

  private void assertSaveClashes() {
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(bob.<Pipe>read(view -> view.get(pipe)).length).isEqualTo(9);
  }

  private Pipe saved() {
    session.save();
    return bob.read(view -> view.get(pipe));
  }
}
