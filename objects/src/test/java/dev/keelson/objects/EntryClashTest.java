package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An editing session rests on an index's keys and ranges. The index has 0, 10, ... 9,990. */
class EntryClashTest {
  record Pipe(int bore) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = connect("ann");
  @AutoClose final Keelson bob = connect("bob");
  final Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(1)));
  final Index<Integer, Pipe> index = bob.update(tx -> tx.createIndex(Integer.class, Pipe.class));
  final ObjectEditingSession session = ann.edit();

  @BeforeEach
  void load() {
    bob.write(tx -> putAll(tx, IntStream.range(0, 1000).map(i -> 10 * i)));
  }

  @Test
  void otherKeysNeverClashWhateverTheySplitOrJoin() {
    for (int key : List.of(5, 15, 5005)) {
      session.write("add", tx -> index.put(tx, key, tx.create(new Pipe(key))));
      Ref<Pipe> clicked = session.read(view -> index.get(view, key).orElseThrow());
      session.write("widen", tx -> tx.modify(clicked, old -> new Pipe(old.bore + 1)));
    }
    bob.write(tx -> putAll(tx, IntStream.range(16, 4000)));
    bob.write(tx -> IntStream.range(400, 900).forEach(i -> index.remove(tx, 10 * i)));

    session.save();
    assertThat(bob.<Pipe>read(view -> view.get(index.get(view, 5005).get())).bore).isEqualTo(5006);
  }

  @Test
  void aClashNamesTheKeyAndWhoChangedItAndNotWhoLastWroteItsLeaf() {
    Edit edit = session.write("tag", tx -> index.put(tx, 17, pipe));
    long taken = put(17);
    try (Keelson cy = connect("cy")) {
      IntStream.range(21, 30).forEach(key -> cy.write(tx -> index.put(tx, key, pipe)));
    }

    Clash clash = session.clashes().getFirst();
    assertThat(List.of(clash.edit(), clash.id(), clash.type(), clash.currentVersion()))
        .containsExactly(edit, index.id(), "Index<Integer>", taken);
    assertThat(clash.key()).contains(17);
    assertThat(clash.author()).contains("bob");
    assertThatThrownBy(session::save)
        .hasMessageContainingAll("Key 17 of Index<Integer>", "commit " + taken + " by \"bob\"");
  }

  @Test
  void theConflictOfAnOpenTransactionNamesTypeKeyAndAuthor() {
    assertThat(conflictOf(() -> put(18)).key()).contains(18);
    ConflictException conflict = conflictOf(() -> bob.write(tx -> tx.delete(pipe)));
    assertThat(conflict).hasMessageContainingAll("Pipe " + pipe.id(), "by \"bob\"");
    assertThat(conflict.type()).isEqualTo("Pipe");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamHasReadOnlyAsFarAsItWasConsumed(boolean ascending) {
    session.write(
        "look",
        tx -> {
          var range = ascending ? index.range(tx, 95, 205) : index.descendingRange(tx, 95, 205);
          assertThat(range.limit(2)).hasSize(2);
        });
    IntStream.of(94, 205, ascending ? 111 : 189).forEach(this::put);
    assertThat(session.clashes()).isEmpty();

    int phantom = ascending ? 95 : 204;
    put(phantom);
    assertThat(session.clashes()).extracting(Clash::key).containsExactly(Optional.of(phantom));
  }

  @Test
  void aPhantomThatComesDuringTheSaveIsAClash() {
    session.write(
        "if free", tx -> tx.overwrite(pipe, new Pipe((int) index.range(tx, 11, 19).count())));
    assertThatThrownBy(() -> session.save(_ -> put(15))).isInstanceOf(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEditDrainsAnIndexFromOneEnd(boolean ascending) {
    bob.write(tx -> putAll(tx, IntStream.range(10_000, 15_000)));
    List<Integer> taken = new ArrayList<>();
    int putBack = ascending ? 5 : 14_990;
    session.write(
        "drain",
        tx -> {
          for (int i = 0; i <= 6000; i++) {
            taken.add(
                (ascending ? index.entries(tx) : index.descendingRange(tx, null, null))
                    .findFirst()
                    .orElseThrow()
                    .getKey());
            index.remove(tx, taken.getLast());
            if (i == 99) {
              index.put(tx, putBack, pipe);
            }
          }
          assertThat(index.entries(tx)).isEmpty();
          assertThat(index.range(tx, null, 50)).isEmpty();
        });
    assertThat(taken.get(100)).isEqualTo(putBack);
    put(17);
    assertThat(session.clashes()).extracting(Clash::key).containsExactly(Optional.of(17));
  }

  @Test
  void whatTheBodyOfASaveWroteIsNoNewsToItsSession() {
    session.read(view -> view.get(pipe));
    session.save(tx -> tx.overwrite(pipe, new Pipe(2)));
    session.write("widen", tx -> tx.overwrite(pipe, new Pipe(3)));
    session.save();

    bob.write(tx -> tx.put(pipe, new Pipe(40)));
    session.save(tx -> tx.modify(pipe, old -> new Pipe(old.bore + 1)));
    session.write("over what was never shown", tx -> tx.overwrite(pipe, new Pipe(4)));
    assertThat(session.clashes()).hasSize(1);
  }

  @Test
  void aNestedReadClashesByKeyAndSeesNoUnsavedEntry() {
    session.write("tag", tx -> index.put(tx, 25, pipe));
    session.write(
        "look",
        _ ->
            ann.read(
                view -> {
                  assertThat(index.get(view, 1)).isEmpty();
                  return assertThat(
                          index.range(view, 20, 90).limit(2).map(Map.Entry::getKey).toList())
                      .containsExactly(20, 30);
                }));
    IntStream.of(2, 31).forEach(this::put);
    assertThat(session.clashes()).isEmpty();
    IntStream.of(1, 29).forEach(this::put);
    assertThat(session.clashes())
        .extracting(Clash::key)
        .containsExactly(Optional.of(1), Optional.of(29));
  }

  @Test
  void discardFollowsKeysAndRanges() {
    Edit first = session.write("first", tx -> index.remove(tx, 20));
    Edit neighbour = session.write("same leaf", tx -> index.put(tx, 21, pipe));
    Edit reader = session.write("range", tx -> assertThat(index.range(tx, 11, 21)).isEmpty());
    Edit shortOfIt =
        session.write("short", tx -> assertThat(index.entries(tx).limit(2)).hasSize(2));

    assertThat(session.discard(first)).containsExactly(first, reader);
    assertThat(session.edits()).containsExactly(neighbour, shortOfIt);
  }

  @Test
  void redoRefusesAKeyThatChangedAgainAfterItWasListed() {
    session.write("tag", tx -> index.put(tx, 17, pipe));
    put(17);
    List<Clash> listed = session.clashes();
    put(17);
    assertThatThrownBy(() -> session.redo(listed)).hasMessageContaining("Key 17");
  }

  @Test
  void aRouteKeepsItsIdsWhenItLooksUpTheLastTagForEachLeg() {
    record Leg(int tag, int position) {}
    List<Ref<Leg>> legs =
        session.update(
            "route",
            tx -> {
              List<Ref<Leg>> made = new ArrayList<>();
              index.range(tx, 0, 40).forEach(obstacle -> tx.get(obstacle.getValue()));
              for (int position = 0; position < 2; position++) {
                int tag =
                    index.descendingRange(tx, null, null).findFirst().orElseThrow().getKey() + 1;
                made.add(tx.keyed(position).create(new Leg(tag, position)));
                index.put(tx, tag, tx.keyed("pipe").keyed(position).create(new Pipe(position)));
              }
              return made;
            });
    IntStream.of(15, 20_000).forEach(this::put);

    session.redo(session.clashes());
    assertThat(legs.stream().map(leg -> session.<Leg>read(view -> view.get(leg))))
        .containsExactly(new Leg(20_001, 0), new Leg(20_002, 1));
  }

  @Test
  void anEntryCannotLeadToADiscardedObject() {
    Ref<Pipe> made = session.update("make", tx -> tx.create(new Pipe(5)));
    session.write("tag", tx -> index.put(tx, 17, made));
    assertThat(session.discard(session.edits().getFirst())).hasSize(2);
    assertThatThrownBy(() -> session.write("tag", tx -> index.put(tx, 17, made)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void anIndexThatAColleagueDeletedClashes() {
    session.write("tag", tx -> index.put(tx, 17, pipe));
    bob.write(index::delete);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(index.id());
    assertThatThrownBy(() -> session.read(view -> index.get(view, 17)))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void deletingAnIndexDropsItsUnsavedEntriesAndNoneThatWasNotShown() {
    session.read(view -> index.entries(view).count());
    put(18);
    session.write("tag", tx -> index.put(tx, 17, pipe));
    session.write("delete", index::delete);
    assertThat(session.clashes()).extracting(Clash::key).containsExactly(Optional.of(18));
    session.redo();
    session.save();
    assertThat(bob.raw().<Boolean>read(view -> view.get(index.id()) == null)).isTrue();
  }

  @Test
  void aDisplayOfMoreEntriesThanASessionRemembersStillGoesByKey() {
    bob.write(tx -> putAll(tx, IntStream.range(10_000, 310_000)));
    assertThat(session.<Long>read(view -> index.entries(view).count())).isEqualTo(301_000);
    put(20);
    session.write("beside", tx -> putAll(tx, IntStream.of(10, 11)));
    assertThat(session.clashes()).isEmpty();
    session.write("over", tx -> index.remove(tx, 20));
    assertThat(session.clashes()).extracting(Clash::key).containsExactly(Optional.of(20));
  }

  @Test
  void aNodeThatAnEditReadsAsBytesCountsAsAnObject() {
    session.write(
        "both",
        tx -> {
          index.get(tx, 17);
          tx.raw().get(index.id());
        });
    bob.write(tx -> putAll(tx, IntStream.range(20_000, 21_000)));
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(index.id());
  }

  @Test
  void anEditWhoseEntriesCouldNotBeSavedIsRefused() {
    Index<String, Pipe> names = ann.update(tx -> tx.createIndex(String.class, Pipe.class));
    session
        .raw()
        .write("large", tx -> IntStream.range(0, 4).forEach(_ -> tx.create(new byte[15 << 20])));
    int batches = 0;
    try {
      for (; batches < 100; batches++) {
        String prefix = batches + "x".repeat(900);
        Map<String, Ref<Pipe>> batch =
            IntStream.range(0, 500).boxed().collect(Collectors.toMap(i -> prefix + i, _ -> pipe));
        session.write("load", tx -> names.putAll(tx, batch));
      }
    } catch (LimitExceededException e) {
      assertThat(e).hasMessageContaining("Save it first");
    }
    session.save();
    assertThat(batches).isBetween(5, 9);
    assertThat(ann.<Long>read(view -> names.entries(view).count())).isEqualTo(500L * batches);
  }

  private ConflictException conflictOf(Runnable colleague) {
    try (OpenObjectTransaction tx = ann.begin()) {
      tx.get(pipe);
      index.put(tx, 17, pipe);
      colleague.run();
      return catchThrowableOfType(ConflictException.class, tx::commit);
    }
  }

  private long put(int key) {
    return bob.write(tx -> index.put(tx, key, tx.create(new Pipe(key))));
  }

  private void putAll(ObjectTransaction tx, IntStream keys) {
    index.putAll(tx, keys.boxed().collect(Collectors.toMap(key -> key, _ -> pipe)));
  }

  private static Keelson connect(String name) {
    return Keelson.of(DATABASE.connect(DATABASE.options().withName(name)));
  }
}
