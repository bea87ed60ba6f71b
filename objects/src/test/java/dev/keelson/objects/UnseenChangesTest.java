package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A redo or a discard never lets a save overwrite what the user has not seen. */
class UnseenChangesTest {
  record Pipe(int bore) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> main = bob.update(tx -> tx.create(new Pipe(100)));
  final Ref<Pipe> branch = bob.update(tx -> tx.create(new Pipe(50)));
  final Index<Integer, Pipe> index = bob.update(tx -> tx.createIndex(Integer.class, Pipe.class));
  final ObjectEditingSession session = ann.edit();

  @Test
  void whatABodyOnlyReadDoesNotCountAsSeenWhenItsRedoReplacesIt() {
    int shown = session.read(view -> view.get(main).bore);
    bob.write(tx -> tx.put(main, new Pipe(300)));
    session.write(
        "keep the main wider",
        tx -> {
          if (tx.get(branch).bore >= tx.get(main).bore) {
            tx.put(main, new Pipe(shown + 10));
          }
        });
    bob.write(tx -> tx.put(branch, new Pipe(300)));

    session.redo(session.clashes());
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(main.id());
    assertThatThrownBy(session::redo).hasMessageContaining("plain put");
  }

  @Test
  void aListAcceptsNothingOnceItsEditsAreGone() {
    bob.write(tx -> index.put(tx, 1, main));
    session.write("first", tx -> index.put(tx, 1, branch));
    bob.write(tx -> index.remove(tx, 1));
    List<Clash> old = session.clashes();
    session.redo();
    session.save();

    session.write("second", tx -> index.put(tx, 1, main));
    bob.write(tx -> index.remove(tx, 1));
    assertThatThrownBy(session::redo).isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> session.redo(old)).isInstanceOf(ConflictException.class);
    assertThat(session.redo(session.clashes())).hasSize(1);
  }

  @Test
  void deletingAnIndexRestsOnTheEditsThatHideItsEntries() {
    session.read(view -> index.entries(view).count());
    bob.write(tx -> index.put(tx, 1, main));
    Edit put = session.write("put", tx -> index.put(tx, 1, branch));
    Edit delete = session.write("delete", index::delete);

    assertThat(session.discard(put)).containsExactly(put, delete);
  }

  @Test
  void aForgottenEntryClashesIfItWasShownChangedAndHasBeenChangedBack() {
    var tags = bob.update(tx -> tx.createIndex(String.class, Pipe.class));
    bob.write(tx -> tags.putAll(tx, moreThanASessionRemembers()));
    bob.write(tx -> tags.putAll(tx, Map.of("a", main, "b", main)));
    session.read(view -> tags.get(view, "a"));
    long change = bob.write(tx -> tags.put(tx, "b", branch));
    session.read(view -> tags.get(view, "b"));
    session.read(view -> tags.range(view, "z", "z5").count());
    session.read(view -> tags.range(view, "z5", null).count());
    bob.history().undo(change);
    bob.write(tx -> tags.put(tx, "c", main));

    session.write("untouched", tx -> tags.remove(tx, "a"));
    session.write("changed back", tx -> tags.remove(tx, "b"));
    assertThat(session.clashes()).map(Clash::key).containsExactly(Optional.of("b"));
  }

  @Test
  void aForgottenEntryClashesIfItWasAddedShownAndRemovedAgain() {
    var tags = bob.update(tx -> tx.createIndex(String.class, Pipe.class));
    bob.write(tx -> tags.putAll(tx, moreThanASessionRemembers()));
    session.read(view -> tags.get(view, "a"));
    bob.write(tx -> tags.put(tx, "b", branch));
    session.read(view -> tags.get(view, "b"));
    session.read(view -> tags.range(view, "z", "z5").count());
    session.read(view -> tags.range(view, "z5", null).count());
    bob.write(tx -> tags.remove(tx, "b"));

    session.write("never there", tx -> tags.put(tx, "c", main));
    session.write("put back", tx -> tags.put(tx, "b", main));
    assertThat(session.clashes()).map(Clash::key).containsExactly(Optional.of("b"));
  }

  @Test
  void anEntryThatOneLongDisplayForgetsOutdatesTheEarlierSight() {
    var tags = bob.update(tx -> tx.createIndex(String.class, Pipe.class));
    bob.write(tx -> tags.putAll(tx, moreThanASessionRemembers()));
    bob.write(tx -> tags.put(tx, "b", main));
    session.read(view -> tags.get(view, "b"));
    bob.write(tx -> tags.put(tx, "b", branch));
    session.read(view -> tags.entries(view).count());
    bob.write(tx -> tags.put(tx, "b", main));

    session.write("remove", tx -> tags.remove(tx, "b"));
    assertThat(session.clashes()).map(Clash::key).containsExactly(Optional.of("b"));
  }

  private Map<String, Ref<Pipe>> moreThanASessionRemembers() {
    return IntStream.range(0, 8500)
        .boxed()
        .collect(Collectors.toMap(i -> "z" + i + "-".repeat(1000), _ -> main));
  }

  @Test
  void showingAnUnsavedRemovalShowsNothingOfTheCommittedMember() {
    RefSet<Pipe> set = bob.update(tx -> tx.createSet(Pipe.class));
    bob.write(tx -> set.add(tx, main));
    Edit remove = session.write("remove", tx -> set.remove(tx, main));
    session.read(view -> set.stream(view).count());
    session.discard(remove);
    session.write("delete", set::delete);

    assertThat(session.clashes()).isEmpty();
  }

  @Test
  void aDisplayShowsTheSpellingOfAKeyThatTheSaveStores() {
    var bores = bob.update(tx -> tx.createIndex(BigDecimal.class, Pipe.class));
    session.write("first", tx -> bores.put(tx, new BigDecimal("1.0"), main));
    session.write("second", tx -> bores.put(tx, new BigDecimal("1.00"), branch));
    Object shown = session.read(view -> bores.entries(view).toList());

    session.save();
    assertThat(bob.<Object>read(view -> bores.entries(view).toList())).isEqualTo(shown);
  }
}
