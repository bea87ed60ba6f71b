package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EditingSessionTest {
  record Pipe(int bore) {}

  record Run(List<Ref<Pipe>> pipes) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect(DATABASE.options().withName("ann")));
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect(DATABASE.options().withName("bob")));
  final Ref<Pipe> x = bob.update(tx -> tx.create(new Pipe(1)));
  final Ref<Pipe> y = bob.update(tx -> tx.create(new Pipe(2)));
  final Ref<Pipe> z = bob.update(tx -> tx.create(new Pipe(3)));
  final ObjectEditingSession session = ann.edit();

  @Test
  void theDisplayMovesWithColleaguesAndDoesNotFailTheSave() {
    widen(x, 10);
    assertThat(shown()).containsExactly(11, 2, 3);
    assertThat(saved()).containsExactly(1, 2, 3);
    set(y, 20);
    assertThat(shown()).containsExactly(11, 20, 3);
    assertThat(session.offline().get(x).bore()).isEqualTo(11);
    set(z, 30);

    long number = session.save();

    assertThat(saved()).containsExactly(11, 20, 30);
    assertThat(bob.<Long>read(view -> view.version(x))).isEqualTo(number);
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void aSaveKeepsTheMessagesOfAllTheEditsThatRemainAndItsOwn() {
    Stream.of("First", "Second", "First").forEach(this::say);
    widen(x, 1);
    session.discard(say("Third"));
    assertThat(bob.history().commit(session.save()).message()).isEqualTo("First\nSecond");

    say("Fourth");
    widen(x, 1);
    long number = session.save(tx -> tx.setMessage("Saved"));
    assertThat(bob.history().commit(number).message()).isEqualTo("Fourth\nSaved");
  }

  @Test
  void anEditWhoseMessageCouldNotBeKeptIsRefused() {
    widen(x, 1);
    for (int i = 0; i < Limits.SESSION_MESSAGE_CHARS / 1000; i++) {
      say(Character.toString('船' + i).repeat(999));
    }
    assertThatThrownBy(() -> say("x")).isInstanceOf(LimitExceededException.class);
    long number = session.save(tx -> tx.setMessage("海".repeat(Limits.MESSAGE_CHARS)));
    assertThat(bob.history().commit(number).message()).hasSize(Limits.COMMIT_MESSAGE_CHARS);
  }

  @Test
  void aConflictKeepsTheEditsAndNamesEveryClash() {
    Edit copy = session.write("copy", tx -> tx.overwrite(x, tx.get(y)));
    Edit other = widen(z, 5);
    long before = bob.read(view -> view.version(y));
    long after = set(y, 20);

    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(session::save)
          .isInstanceOf(ConflictException.class)
          .hasMessageContaining("copy");
    }

    assertThat(saved()).containsExactly(1, 20, 3);
    assertThat(session.clashes())
        .containsExactly(
            new Clash(copy, y.id(), "Pipe", Optional.empty(), before, after, Optional.of("bob")));
    assertThat(session.edits()).containsExactly(copy, other);
    assertThat(session.valueIn(copy, x)).contains(new Pipe(2));
    assertThat(copy.written()).containsExactly(x.id());
    assertThat(session.discard(copy)).containsExactly(copy);
    session.save();
    assertThat(saved()).containsExactly(1, 20, 8);
  }

  @Test
  void aCarriedEditIsValidatedAgain() {
    Edit first = widen(x, 1);
    session.write("copy", tx -> tx.overwrite(z, tx.get(y)));
    set(x, 10);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    session.discard(first);
    set(y, 20);

    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(saved()).containsExactly(10, 20, 3);
  }

  @Test
  void aChangeDuringTheSaveIsAClash() {
    session.write("copy", tx -> tx.overwrite(z, tx.get(y)));
    assertThatThrownBy(() -> session.save(tx -> set(y, 20))).isInstanceOf(ConflictException.class);
    assertThat(saved()).containsExactly(1, 20, 3);
  }

  @Test
  void aReadInsideAnEditIsValidated() {
    session.write("copy", tx -> tx.overwrite(z, ann.read(view -> view.get(y))));
    assertThat(session.clashes()).isEmpty();
    set(y, 20);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void discardingTakesBackWhatRestsOnTheEdit() {
    Edit first = widen(x, 10);
    Edit reader = session.write("copy", tx -> tx.overwrite(y, tx.get(x)));
    Edit apart = widen(z, 1);
    Edit last = widen(y, 1);
    assertThat(shown()).containsExactly(11, 12, 4);

    assertThat(session.discard(first)).containsExactly(first, reader, last);

    assertThat(session.edits()).containsExactly(apart);
    assertThat(shown()).containsExactly(1, 2, 4);
  }

  @Test
  void noReferenceToADiscardedObjectIsSaved() {
    Ref<Pipe> added = session.update("add", tx -> tx.create(new Pipe(7)));
    Ref<Pipe> neighbour = session.update("add too", tx -> tx.create(new Pipe(8), added));
    session.write("refer", tx -> tx.create(new Run(List.of(added))));

    assertThat(session.discard(session.edits().getFirst()))
        .extracting(Edit::label)
        .containsExactly("add", "refer");
    assertThatThrownBy(() -> session.write("late", tx -> tx.create(new Run(List.of(added)))))
        .isInstanceOf(NoSuchObjectException.class);

    session.save();
    assertThat(Ids.page(neighbour.id())).isEqualTo(Ids.page(added.id()));
    assertThat(bob.<Optional<Pipe>>read(view -> view.find(added))).isEmpty();
    assertThat(bob.read(view -> view.get(neighbour)).bore()).isEqualTo(8);
  }

  @Test
  void redoRunsOnlyTheAffectedEditsAgain() {
    widen(x, 10);
    Edit apart = widen(z, 1);
    session.write("copy", tx -> tx.overwrite(y, tx.get(x)));
    set(x, 100);

    assertThat(session.redo(session.clashes()))
        .extracting(Edit::label)
        .containsExactly("widen", "copy");

    assertThat(session.edits()).contains(apart);
    session.save();
    assertThat(saved()).containsExactly(110, 110, 4);
  }

  @Test
  void redoRunsAnEditThatReadWhatARedoneOneNowWrites() {
    session.write("choose", tx -> tx.overwrite(tx.get(x).bore() == 1 ? x : y, new Pipe(50)));
    widen(y, 1);
    set(x, 9);

    session.redo(session.clashes());
    session.save();

    assertThat(saved()).containsExactly(9, 51, 3);
  }

  @Test
  void aBodyThatThrowsChangesNothing() {
    Edit edit = widen(x, 10);
    assertThatThrownBy(
            () ->
                session.write(
                    "half",
                    tx -> {
                      tx.overwrite(y, new Pipe(0));
                      session.save();
                    }))
        .isInstanceOf(IllegalStateException.class);
    assertThat(shown()).containsExactly(11, 2, 3);
    bob.write(tx -> tx.delete(x));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).containsExactly(edit);
  }

  @Test
  void editsCreateDeleteAndNameObjects() {
    Root<Index<Integer, Pipe>> root = Root.ofIndex("bores", Integer.class, Pipe.class);
    Index<Integer, Pipe> index =
        session.update(
            "index", tx -> tx.root(root, () -> tx.createIndex(Integer.class, Pipe.class)));
    for (int bore : IntStream.range(0, 200).toArray()) {
      session.write("add", tx -> index.put(tx, bore, tx.create(new Pipe(bore))));
    }
    session.write("remove", tx -> tx.delete(index.remove(tx, 0).orElseThrow()));
    session.write("delete", tx -> tx.delete(x));
    assertThatThrownBy(() -> widen(x, 1)).isInstanceOf(NoSuchObjectException.class);
    Function<ObjectView, Integer> sum =
        view ->
            view.root(root).entries(view).mapToInt(e -> view.get(e.getValue()).bore() + 1).sum();
    assertThat(session.read(sum)).isEqualTo(20_099);

    session.save();

    assertThat(bob.read(sum)).isEqualTo(20_099);
    assertThat(bob.<Optional<Pipe>>read(view -> view.find(x))).isEmpty();
  }

  @Test
  void anEditThatLeadsToADeletedObjectShowsAsAConflict() {
    Ref<Run> run = bob.update(tx -> tx.create(new Run(List.of(x))));
    session.write(
        "add",
        tx ->
            tx.modify(
                run, old -> new Run(Stream.concat(old.pipes().stream(), Stream.of(y)).toList())));
    bob.write(
        tx -> {
          tx.put(run, new Run(List.of()));
          tx.delete(x);
        });
    Function<ObjectView, List<Pipe>> display = view -> view.getAll(view.get(run).pipes());

    assertThatThrownBy(() -> session.read(display)).isInstanceOf(ConflictException.class);
    session.redo(session.clashes());
    assertThat(session.read(display)).containsExactly(new Pipe(2));
  }

  @Test
  void aBlindWriteClashesOnlyWithADeletion() {
    byte[] bytes = bob.raw().read(view -> view.get(z.id()));
    session.raw().write("blind", tx -> tx.overwrite(x.id(), bytes));
    set(x, 10);
    session.save();
    assertThat(saved()).containsExactly(3, 2, 3);

    session.raw().write("blind", tx -> tx.overwrite(y.id(), bytes));
    bob.write(tx -> tx.delete(y));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(y.id());
  }

  @Test
  void aBlindWriteClashesWithADeletionAsSoonAsThatIsAcknowledged() {
    byte[] bytes = bob.raw().read(view -> view.get(z.id()));
    for (Ref<Pipe> pipe : List.of(x, y, z)) {
      ann.read(view -> view.get(pipe));
      var edit = session.raw().write("blind", tx -> tx.overwrite(pipe.id(), bytes));
      bob.write(tx -> tx.delete(pipe));
      assertThat(session.clashes()).extracting(Clash::id).containsExactly(pipe.id());
      session.raw().discard(edit);
    }
  }

  @Test
  void aBlindWriteClashesWithADeletionThatANestedReadSaw() {
    byte[] bytes = bob.raw().read(view -> view.get(z.id()));
    session
        .raw()
        .write(
            "blind",
            tx -> {
              tx.commitNumber();
              tx.overwrite(x.id(), bytes);
              CompletableFuture.runAsync(() -> bob.write(other -> other.delete(x))).join();
              assertThat(ann.<Boolean>read(view -> view.find(x).isEmpty())).isTrue();
            });
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(x.id());
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void anEditedValueIsDecodedOnceForAllDisplays() {
    widen(x, 10);
    Pipe first = session.read(view -> view.get(x));
    assertThat(session.<Pipe>read(view -> view.get(x))).isSameAs(first);
    widen(x, 10);
    assertThat(shown()).containsExactly(21, 2, 3);
  }

  @Test
  void aDisplayKeepsTheEditsThatItBeganWith() {
    widen(x, 10);
    ObjectView display = session.offline();
    widen(x, 10);
    assertThat(display.get(x).bore()).isEqualTo(11);
  }

  @Test
  void anEditPastTheLimitsIsRefusedAndTheRestCanBeSaved() {
    byte[] large = new byte[Limits.OBJECT_BYTES];
    Edit last = null;
    for (int i = 0; i < 3; i++) {
      last = session.raw().write("large", tx -> tx.create(large));
    }
    widen(x, 1);
    assertThatThrownBy(() -> session.raw().write("too much", tx -> tx.create(large)))
        .isInstanceOf(LimitExceededException.class);
    session.discard(last);
    session.save();
    assertThat(saved()).containsExactly(2, 2, 3);
  }

  @Test
  void aLockedSaveKeepsTheEdits() {
    widen(x, 1);
    try (var _ = bob.lock(x)) {
      assertThatThrownBy(session::save).isInstanceOf(LockedException.class);
    }
    session.save();
    assertThat(saved()).containsExactly(2, 2, 3);
  }

  private Edit say(String message) {
    return session.write("say", tx -> tx.setMessage(message));
  }

  private Edit widen(Ref<Pipe> pipe, int by) {
    return session.write("widen", tx -> tx.modify(pipe, old -> new Pipe(old.bore() + by)));
  }

  private long set(Ref<Pipe> pipe, int bore) {
    return bob.write(tx -> tx.put(pipe, new Pipe(bore)));
  }

  private List<Integer> shown() {
    return session.read(this::bores);
  }

  private List<Integer> saved() {
    return bob.read(this::bores);
  }

  private List<Integer> bores(ObjectView view) {
    return view.getAll(List.of(x, y, z)).stream().map(Pipe::bore).toList();
  }
}
