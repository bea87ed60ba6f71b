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
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An editing session rests on an index's keys and ranges. The index has 0, 10, ... 9,990. */
class EntryClashTest {
  record Pipe(int bore) {}

  record Bend(int angle) {}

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
    session.write("if free", tx -> tx.put(pipe, new Pipe((int) index.range(tx, 11, 19).count())));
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
    session.save(tx -> tx.put(pipe, new Pipe(2)));
    session.write("widen", tx -> tx.put(pipe, new Pipe(3)));
    session.save();

    bob.write(tx -> tx.put(pipe, new Pipe(40)));
    session.save(tx -> tx.modify(pipe, old -> new Pipe(old.bore + 1)));
    session.write("over what was never shown", tx -> tx.put(pipe, new Pipe(4)));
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
  void anObjectKeepsItsIdThroughARedoIfItsTypeIsCreatedAsOftenAsBefore() {
    Ref<Pipe> made =
        session.update(
            "route",
            tx -> {
              IntStream.range(0, tx.get(pipe).bore).forEach(_ -> tx.create(new Bend(90)));
              return tx.create(new Pipe(50));
            });
    session.write("widen", tx -> tx.modify(made, old -> new Pipe(old.bore + 15)));
    bob.write(tx -> tx.put(pipe, new Pipe(3)));

    assertThat(session.redo(session.clashes())).hasSize(2);
    session.save();
    assertThat(bob.<Pipe>read(view -> view.get(made))).isEqualTo(new Pipe(65));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noIdGoesToAnotherObjectIfTheBodyCreatesOthersOrInAnotherOrder(boolean createsFewer) {
    Ref<Pipe> first =
        session.update(
            "route",
            tx -> {
              boolean isFirstRun = tx.get(pipe).bore == 1;
              if (!isFirstRun && !createsFewer) {
                tx.create(new Bend(90));
              }
              Ref<Pipe> made =
                  isFirstRun || !createsFewer ? tx.create(new Pipe(isFirstRun ? 50 : 51)) : pipe;
              tx.create(new Pipe(60));
              if (isFirstRun || createsFewer) {
                tx.create(new Bend(90));
              }
              return made;
            });
    session.write("widen", tx -> tx.put(first, new Pipe(65)));
    bob.write(tx -> tx.put(pipe, new Pipe(2)));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).hasSize(2);
  }

  /** The ways in which a body can come by the pipes that it copies. */
  enum Loop {
    STREAM,
    LIST_FIRST,
    KEYS_ONLY,
    FIRST_ENTRIES
  }

  @ParameterizedTest
  @EnumSource
  void noCopyGetsTheIdOfAnotherPipesCopy(Loop loop) {
    IntStream.of(11, 12, 13).forEach(this::put);
    List<Ref<Bend>> copies =
        session.update(
            "copy",
            tx -> {
              int offset = 100 * tx.get(pipe).bore;
              return boresFrom11(tx, loop).map(bore -> tx.create(new Bend(offset + bore))).toList();
            });
    bob.write(tx -> index.remove(tx, 11));
    bob.write(tx -> tx.put(pipe, new Pipe(2)));
    put(14);

    session.redo(session.clashes());
    assertThat(copies)
        .allSatisfy(
            copy -> assertThat(session.<Optional<Bend>>read(view -> view.find(copy))).isEmpty());
  }

  @Test
  void anUnchangedCopyKeepsItsIdAtAnotherPosition() {
    record Bores(List<Integer> all) {}
    Ref<Bores> bores = bob.update(tx -> tx.create(new Bores(List.of(11, 12))));
    List<Ref<Pipe>> copies =
        session.update(
            "copy",
            tx -> tx.get(bores).all.stream().map(bore -> tx.create(new Pipe(bore))).toList());
    session.write("widen", tx -> tx.modify(copies.getLast(), old -> new Pipe(10 * old.bore)));
    bob.write(tx -> tx.put(bores, new Bores(List.of(12, 13))));

    session.redo(session.clashes());
    session.save();
    assertThat(copies.stream().map(copy -> bob.read(view -> view.find(copy))))
        .containsExactly(Optional.empty(), Optional.of(new Pipe(120)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changedLabelsKeepTheirIdsUnlessTheirListHasShifted(boolean shifts) {
    record Sheet(int revision, List<String> names) {}
    record Label(int revision, String name) {}
    Ref<Sheet> sheet = bob.update(tx -> tx.create(new Sheet(1, List.of("a", "b"))));
    List<Ref<Label>> labels =
        session.update(
            "label",
            tx ->
                tx.get(sheet).names.stream()
                    .map(name -> tx.create(new Label(tx.get(sheet).revision, name)))
                    .toList());
    bob.write(tx -> tx.put(sheet, new Sheet(2, shifts ? List.of("b", "c") : List.of("A", "b"))));

    session.redo(session.clashes());
    assertThat(session.<Optional<Label>>read(view -> view.find(labels.getLast())))
        .isEqualTo(shifts ? Optional.empty() : Optional.of(new Label(2, "b")));
    assertThat(session.<Optional<Label>>read(view -> view.find(labels.getFirst()))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Release 0.5.0 kept them, but the tags come of an object that the edit has read",
      withExceptions = NoSuchObjectException.class)
  void aRouteKeepsItsIdsWhenItTakesOtherTagsAndMeetsOneMoreObstacle() {
    record Leg(int tag, int position) {}
    put(20_000);
    List<Ref<Leg>> legs =
        session.update(
            "route",
            tx -> {
              index.range(tx, 0, 40).forEach(obstacle -> tx.get(obstacle.getValue()));
              int last =
                  tx.get(index.descendingRange(tx, null, null).findFirst().orElseThrow().getValue())
                      .bore;
              return IntStream.of(1, 2).mapToObj(n -> tx.create(new Leg(last + n, n))).toList();
            });
    IntStream.of(15, 20_001).forEach(this::put);

    session.redo(session.clashes());
    assertThat(legs.stream().map(leg -> session.<Leg>read(view -> view.get(leg))))
        .containsExactly(new Leg(20_002, 1), new Leg(20_003, 2));
  }

  @Test
  void aRouteKeepsItsIdsWhenItOnlyTakesOtherTags() {
    record Leg(int tag, int position) {}
    put(20_000);
    List<Ref<Leg>> legs =
        session.update(
            "route",
            tx -> {
              index.range(tx, 0, 40).forEach(obstacle -> tx.get(obstacle.getValue()));
              int last = index.descendingRange(tx, null, null).findFirst().orElseThrow().getKey();
              return IntStream.of(1, 2).mapToObj(n -> tx.create(new Leg(last + n, n))).toList();
            });
    put(20_001);

    session.redo(session.clashes());
    assertThat(legs.stream().map(leg -> session.<Leg>read(view -> view.get(leg))))
        .containsExactly(new Leg(20_002, 1), new Leg(20_003, 2));
  }

  @Test
  void aRouteKeepsItsIdsWhenItLooksUpTheLastTagForEachLeg() {
    record Leg(int tag, int position) {}
    List<Ref<Leg>> legs =
        session.update(
            "route",
            tx -> {
              List<Ref<Leg>> made = new ArrayList<>();
              for (int position = 0; position < 2; position++) {
                int tag =
                    index.descendingRange(tx, null, null).findFirst().orElseThrow().getKey() + 1;
                made.add(tx.create(new Leg(tag, position)));
                index.put(tx, tag, tx.create(new Pipe(position)));
              }
              return made;
            });
    put(20_000);

    session.redo(session.clashes());
    assertThat(legs.stream().map(leg -> session.<Leg>read(view -> view.get(leg))))
        .containsExactly(new Leg(20_001, 0), new Leg(20_002, 1));
  }

  @Test
  void aCopyThatIsFilledInLaterDoesNotGetAnIdByItsFirstValue() {
    record Copy(int position, int bore) {}
    IntStream.of(11, 12).forEach(this::put);
    List<Ref<Copy>> copies =
        session.update(
            "copy",
            tx -> {
              List<Ref<Copy>> made = new ArrayList<>();
              for (int bore : boresFrom11(tx, Loop.STREAM).toList()) {
                made.add(tx.create(new Copy(made.size(), 0)));
                tx.modify(made.getLast(), blank -> new Copy(blank.position, bore));
              }
              return made;
            });
    bob.write(tx -> index.remove(tx, 11));
    put(13);

    session.redo(session.clashes());
    assertThat(copies.stream().map(copy -> session.read(view -> view.find(copy))))
        .containsOnly(Optional.empty());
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

  private Stream<Integer> boresFrom11(ObjectTransaction tx, Loop loop) {
    return switch (loop) {
      case STREAM -> index.range(tx, 11, 19).map(entry -> tx.get(entry.getValue()).bore);
      case LIST_FIRST -> boresFrom11(tx, Loop.STREAM).toList().stream();
      case KEYS_ONLY -> index.range(tx, 11, 19).map(Map.Entry::getKey);
      case FIRST_ENTRIES ->
          Stream.iterate(10, key -> index.range(tx, key + 1, 19).findFirst().orElseThrow().getKey())
              .skip(1)
              .limit(3);
    };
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
