package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.LockedException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session displays is right, and no edit overwrites what it has not shown. */
class SessionDisplayTest {
  record Pipe(int bore) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(2)));
  final ObjectEditingSession session = ann.edit();

  @Test
  void anEditClashesIfItReplacesAVersionThatWasNotShown() {
    long shown = session.read(view -> view.get(pipe).bore() == 2 ? view.version(pipe) : 0);
    long unseen = colleagueSets(100);
    session.read(view -> view.version(pipe));
    Edit edit = put(7);
    assertThat(display()).isEqualTo(7);

    assertSaveClashes();
    assertThat(session.clashes())
        .extracting(Clash::edit, Clash::id, Clash::versionRead, Clash::currentVersion)
        .containsExactly(tuple(edit, pipe.id(), shown, unseen));
    session.discard(edit);
    session.write("delete", tx -> tx.delete(pipe));
    assertSaveClashes();
  }

  @Test
  void anOfflineViewCountsAsADisplay() {
    ann.read(view -> view.get(pipe));
    assertThat(session.offline().get(pipe).bore()).isEqualTo(2);
    colleagueSets(100);
    put(7);
    assertSaveClashes();
  }

  @Test
  void aValueThatWasShownUnsavedIsGuardedOnceItIsSaved() {
    put(3);
    assertThat(display()).isEqualTo(3);
    session.save();
    colleagueSets(100);
    put(7);
    assertSaveClashes();
  }

  @Test
  void theSessionsOwnSavesAndWhatItNeverShowedDoNotClash() {
    put(3);
    session.save();
    colleagueSets(100);
    put(4);
    session.save();
    display();
    for (int bore = 5; bore < 8; bore++) {
      put(bore);
      session.save();
    }
    assertThat(saved()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryThatWasShownIsGuardedInTheLeafThatSplitsOff(boolean splitIsOwn) {
    Index<Integer, Pipe> index = indexOf(keysBelow(96));
    session.read(view -> index.get(view, 90));
    if (splitIsOwn) {
      session.write("split", tx -> addKeys(tx, index, 96, 200));
      session.save();
    } else {
      bob.write(tx -> addKeys(tx, index, 96, 200));
    }
    bob.write(tx -> index.put(tx, 90, tx.create(new Pipe(100))));
    session.read(view -> index.get(view, 3));

    Edit first = session.write("remove", tx -> index.remove(tx, 90));
    session.read(view -> index.get(view, 90)); // It shows nothing of the colleague's entry.
    session.discard(first);
    session.write("remove", tx -> index.remove(tx, 90));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    session.redo(session.clashes());
    session.save();
    session.write("put back", tx -> index.put(tx, 90, pipe));
    session.save();
  }

  @Test
  void anEntryThatWasShownIsGuardedInTheLeafThatItsOwnJoins() {
    Index<Integer, Pipe> index = indexOf(keysBelow(144));
    session.read(view -> index.get(view, 140));
    bob.write(
        tx -> {
          index.put(tx, 140, tx.create(new Pipe(100)));
          IntStream.range(96, 136).forEach(key -> index.remove(tx, key));
        });

    session.write("put", tx -> index.put(tx, 140, pipe));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 96})
  void aKeyThatWasShownAsFreeIsGuardedInANewLeaf(int entries) {
    Index<Integer, Pipe> index = indexOf(keysBelow(entries));
    session.read(view -> index.get(view, 200));
    bob.write(tx -> addKeys(tx, index, 100, 300));

    session.write("put", tx -> index.putAll(tx, Map.of(200, tx.create(new Pipe(7)))));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void aShownKeyIsGuardedOnceItsLeafIsEmptied() {
    Index<Integer, Pipe> index = indexOf(keysBelow(144));
    session.read(view -> index.get(view, 140));
    bob.write(tx -> IntStream.range(96, 144).forEach(key -> index.remove(tx, key)));

    session.write("put", tx -> index.put(tx, 140, pipe));
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void ownSplitsAndLeavesWhoseKeysWereNeverShownDoNotClash() {
    Index<Integer, Pipe> index = indexOf(keysBelow(144));
    session.read(view -> index.get(view, 40));
    for (int key = 0; key < 100; key++) {
      int step = key;
      bob.write(tx -> index.put(tx, 140, tx.create(new Pipe(step))));
      bob.write(tx -> index.put(tx, 48, tx.create(new Pipe(step))));
      session.write("far", tx -> index.put(tx, 140, pipe));
      session.write("next door", tx -> index.put(tx, 48, pipe));
      session.write("split", tx -> index.put(tx, -1 - step, pipe));
      session.save();
      session.write("shown", tx -> index.put(tx, 40, tx.create(new Pipe(step))));
      session.save();
    }
    assertThat((int) bob.read(view -> view.get(index.get(view, 40).get()).bore())).isEqualTo(99);
  }

  @Test
  void anIndexShowsTheRightEntriesWhateverColleaguesSplitOrJoin() {
    Random random = new Random(53);
    int rounds = 60;
    for (int round = 0; round < rounds; round++) {
      SortedSet<Integer> keys = new TreeSet<>();
      IntStream.range(0, 40 + random.nextInt(200)).forEach(i -> keys.add(100 * i));
      Index<Integer, Pipe> index = indexOf(keys);
      int own = 100 * random.nextInt(keys.size()) + 99;
      session.write("add", tx -> index.put(tx, own, pipe));
      int near = own - 99 + 100 * (random.nextInt(100) - 50);
      boolean adds = random.nextBoolean();
      List<Integer> changed =
          IntStream.range(0, 40).mapToObj(i -> near + (adds ? i : 100 * i)).toList();
      bob.write(
          tx ->
              changed.forEach(
                  key -> {
                    var _ = adds ? index.put(tx, key, pipe) : index.remove(tx, key);
                  }));
      var _ = adds ? keys.addAll(changed) : keys.removeAll(changed);
      keys.add(own);
      List<Integer> right = List.copyOf(keys);

      Function<ObjectView, List<Integer>> list =
          view -> index.entries(view).map(Map.Entry::getKey).toList();
      Function<ObjectView, List<Integer>> lookUp =
          view -> right.stream().filter(key -> index.get(view, key).isPresent()).toList();
      assertThat(session.read(list)).isEqualTo(right);
      assertThat(session.read(lookUp)).isEqualTo(right);
      assertThat(list.apply(session.offline())).isEqualTo(right);
      assertThat(session.<List<Integer>>update("list", list::apply)).isEqualTo(right);
      assertThat(this.<Optional<Ref<Pipe>>>seenInAnEdit(tx -> index.remove(tx, own)))
          .contains(pipe);
      for (int key : changed) {
        Optional<Ref<Pipe>> former = seenInAnEdit(tx -> index.put(tx, key, pipe));
        assertThat(former.isPresent()).isEqualTo(keys.contains(key));
      }
      session.save();
      assertThat(bob.read(list)).isEqualTo(right);
    }
  }

  @Test
  void aClashElsewhereLeavesAnIndexOnDisplayAndEditable() {
    Index<Integer, Pipe> index = indexOf(new TreeSet<>(List.of(1)));
    session.write(
        "add",
        tx -> {
          index.put(tx, 2, pipe);
          tx.modify(pipe, _ -> new Pipe(3));
        });
    colleagueSets(100);
    assertThat(session.<Long>read(view -> index.entries(view).count())).isEqualTo(2);

    bob.write(tx -> index.put(tx, 3, pipe));
    assertThat(session.<Long>read(view -> index.entries(view).count())).isEqualTo(3);
    session.write("add more", tx -> index.putAll(tx, Map.of(4, pipe)));
    session.redo(session.clashes());
    assertThat(session.<Long>read(view -> index.entries(view).count())).isEqualTo(4);
  }

  @Test
  void aDisplayIsNotRefusedForTheSessionsOwnSave() {
    Index<Integer, Pipe> index = indexOf(new TreeSet<>(List.of(1)));
    session.write("add", tx -> index.put(tx, 2, pipe));
    long entries =
        session.read(
            view -> {
              CompletableFuture.runAsync(session::save).join();
              view.raw().commitNumber(); // Moves the snapshot past the save.
              return index.entries(view).count();
            });
    assertThat(entries).isEqualTo(2);
  }

  @Test
  void anUnsavedRootHidesNoRootOfAColleague() {
    session.raw().write("name", tx -> tx.setRoot("own", pipe.id()));
    List<String> names = IntStream.range(0, 500).mapToObj(i -> "other-" + i).sorted().toList();
    bob.raw().write(tx -> names.forEach(name -> tx.setRoot(name, pipe.id())));
    Function<ObjectView, List<String>> list =
        view ->
            view.raw().roots().keySet().stream().filter(name -> name.startsWith("other-")).toList();

    assertThat(session.<List<String>>update("list", list::apply)).isEqualTo(names);
    assertThat(session.clashes()).isEmpty();
    assertThat(session.read(list)).isEqualTo(names);
  }

  @Test
  void anEditThatCannotBeStoredIsNeverShown() {
    ObjectEditingSession ousted = ann.alternative("trial");
    ann.alternative("trial");
    ousted.read(view -> view.get(pipe));
    var editing =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; i < 200; i++) {
                assertThatThrownBy(() -> ousted.write("put", tx -> tx.overwrite(pipe, new Pipe(7))))
                    .isInstanceOf(LockedException.class);
              }
            });
    while (!editing.isDone()) {
      assertThat(ousted.offline().get(pipe).bore()).isEqualTo(2);
    }
    editing.join();
  }

  /** What an edit's body is handed. The body then gives up, so no later check can hide it. */
  private <T> T seenInAnEdit(Function<ObjectTransaction, T> body) {
    List<T> seen = new ArrayList<>();
    try {
      session.write(
          "look",
          tx -> {
            seen.add(body.apply(tx));
            throw new CancellationException();
          });
    } catch (CancellationException e) {
      return seen.getFirst();
    }
    throw new AssertionError("The body's exception was lost");
  }

  private Index<Integer, Pipe> indexOf(SortedSet<Integer> keys) {
    return bob.update(
        tx -> {
          Index<Integer, Pipe> index = tx.createIndex(Integer.class, Pipe.class);
          index.putAll(tx, keys.stream().collect(Collectors.toMap(key -> key, _ -> pipe)));
          return index;
        });
  }

  private static SortedSet<Integer> keysBelow(int end) {
    return new TreeSet<>(IntStream.range(0, end).boxed().toList());
  }

  private void addKeys(ObjectTransaction tx, Index<Integer, Pipe> index, int from, int to) {
    IntStream.range(from, to).forEach(key -> index.put(tx, key, pipe));
  }

  private void assertSaveClashes() {
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(saved()).isEqualTo(100);
  }

  private int display() {
    return session.read(view -> view.get(pipe)).bore();
  }

  private Edit put(int bore) {
    return session.write("put", tx -> tx.overwrite(pipe, new Pipe(bore)));
  }

  private long colleagueSets(int bore) {
    return bob.write(tx -> tx.put(pipe, new Pipe(bore)));
  }

  private int saved() {
    return bob.read(view -> view.get(pipe)).bore();
  }
}
