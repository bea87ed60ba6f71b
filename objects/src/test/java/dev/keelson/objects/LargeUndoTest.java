package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.Commit;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.Undoes;
import dev.keelson.testkit.TestDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Undos of commits that deleted or replaced more than a transaction can write. */
class LargeUndoTest {
  static final int DRAWINGS = 60;
  static final int MESH_BYTES = 1_400_000;
  static final int SPARE_BYTES = 2 << 20;

  record Drawing(String tag, List<Ref<Drawing>> uses, Blob mesh) {
    Drawing small(String otherTag, List<Ref<Drawing>> otherUses) {
      return new Drawing(otherTag, otherUses, Blob.of(new byte[1]));
    }

    String summary() {
      return tag + uses + mesh.size() + "/" + mesh.hashCode();
    }
  }

  /** All that a reader can see. The total is empty while it cannot be read. */
  record State(
      Map<Ref<Drawing>, String> drawings,
      Map<String, Ref<Drawing>> entries,
      Optional<Ref<Drawing>> cover,
      OptionalLong total) {}

  static final KeyIndex<Drawing, String> TAG =
      KeyIndex.of(Drawing.class, "tag", String.class).unique();
  static final KeyIndex<Drawing, Ref<Drawing>> USES =
      KeyIndex.ofRef(Drawing.class, "uses", Drawing.class).restrict();
  static final Root<Ref<Drawing>> COVER = Root.of("cover", Drawing.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @AutoClose
  final Keelson colleague = Keelson.of(database.connect(database.options().withName("colleague")));

  final Table<Drawing> table = db.update(tx -> tx.createTable(Drawing.class, TAG, USES));
  final Index<String, Drawing> register =
      db.update(tx -> tx.createIndex(String.class, Drawing.class));
  final Sum count = db.update(ObjectTransaction::createSum);

  /** Each uses only those before it, and their ids are in another order. */
  final List<Ref<Drawing>> drawings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anInterruptedUndoIsSoundAtEveryCommitAndFinishesWhenRunAgain(long seed) {
    Random random = new Random(seed);
    draw(random);
    long mistake = blunder(random);
    State before = stateAt(mistake - 1);
    State after = stateAt(mistake);

    // A connection closes as soon as a part is seen, wherever the undo is by then.
    var follower = db.history().follow(mistake);
    CompletableFuture<Long> killed;
    try (Keelson doomed = Keelson.of(database.connect())) {
      killed = CompletableFuture.supplyAsync(() -> doomed.history().undo(mistake));
      for (int parts = 1 + random.nextInt(2); parts > 0; parts--) {
        assertThat(follower.next(Duration.ofMinutes(1))).isPresent();
      }
    }
    killed.exceptionally(_ -> 0L).join();
    while (!stateAt(db.history().newest()).equals(before)) {
      long newest = db.history().newest();
      try {
        db.history().undo(mistake);
      } catch (UndoIncompleteException | UndoRefusedException e) {
        // Only a part that was still on its way can be in the way.
        assertThat(db.history().newest()).as("%s", e).isGreaterThan(newest);
      }
    }

    List<Commit> parts = db.history().commitsAfter(mistake).toList();
    assertThat(parts).hasSizeGreaterThan(3);
    for (Commit part : parts.subList(0, parts.size() - 1)) {
      assertThat(part.message()).contains("undo " + mistake + " again");
      assertIsBetween(stateAt(part.number()), before, after);
    }
    assertThat(Yard.faults(db)).isEmpty();
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);

    parts.reversed().forEach(part -> db.history().undo(part.number()));
    assertThat(stateAt(db.history().newest())).isEqualTo(after);
    db.history().undo(mistake);
    assertThat(stateAt(db.history().newest())).isEqualTo(before);
  }

  @Test
  void workOnWhatHasReturnedIsKeptWhenTheUndoGoesOn() {
    draw(new Random(4));
    Ref<Drawing> loose = db.update(tx -> tx.create(drawing("loose", List.of(), 1)));
    db.write(tx -> tx.setRoot(COVER, loose));
    List<Ref<Drawing>> spare =
        IntStream.range(0, 20)
            .mapToObj(i -> db.update(tx -> tx.create(drawing("s" + i, List.of(), MESH_BYTES))))
            .toList();
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              spare.forEach(tx::delete);
              tx.modify(loose, old -> old.small("changed", List.of()));
              count.add(tx, -DRAWINGS);
            });

    UndoIncompleteException stop;
    try (var _ = colleague.lock(loose);
        Keelson hasty =
            Keelson.of(database.connect(database.options().withTimeout(Duration.ofSeconds(8))))) {
      stop =
          catchThrowableOfType(UndoIncompleteException.class, () -> hasty.history().undo(mistake));
    }
    assertThat(stop).hasCauseInstanceOf(LockedException.class).hasMessageContaining("again");
    assertThat(db.history().commitsAfter(mistake).map(Commit::number)).isEqualTo(stop.parts());

    Ref<Drawing> gone =
        spare.stream().filter(each -> db.read(v -> v.find(each)).isPresent()).findAny().get();
    colleague.write(tx -> tx.delete(gone));
    colleague.write(tx -> tx.modify(drawings.getFirst(), old -> old.small("edited", List.of())));
    long inTheWay = colleague.write(tx -> tx.modify(loose, old -> old.small("mine", List.of())));
    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(UndoIncompleteException.class)
        .hasMessageContaining("Changed since: object " + loose.id() + ".");
    db.history().undo(inTheWay);
    db.history().undo(mistake);

    assertThat(db.<Optional<Drawing>>read(view -> view.find(gone))).isEmpty();
    assertThat(db.read(view -> view.get(drawings.getFirst())).tag()).isEqualTo("edited");
    assertThat(db.read(view -> view.get(loose)).tag()).isEqualTo("loose");
    assertThat(stateAt(db.history().newest()).drawings()).hasSize(DRAWINGS);
    assertThat(db.<Long>read(count::get)).isEqualTo(DRAWINGS);
  }

  @Test
  void laterWorkIsFoundBeforeAnythingChanges() {
    draw(new Random(5));
    Ref<Drawing> base = drawings.getFirst();
    Ref<Drawing> kept = db.update(tx -> table.create(tx, drawing("kept", List.of(), 1)));
    db.write(tx -> tx.modify(drawings.getLast(), old -> old.small(old.tag(), List.of(base))));
    long mistake =
        db.write(
            tx -> {
              drawings.stream().skip(1).forEach(tx::delete);
              tx.modify(kept, old -> old.small("renamed", List.of()));
              register.remove(tx, "D-7");
              count.add(tx, 2 - DRAWINGS);
              tx.setRoot(COVER, table.create(tx, drawing("new", List.of(), 1)));
            });
    Ref<Drawing> created = db.read(view -> view.root(COVER));

    List<Consumer<ObjectTransaction>> laterWork =
        List.of(
            tx -> tx.modify(kept, old -> old.small("again", List.of())),
            tx -> {
              tx.modify(kept, old -> old.small("imitated", List.of()));
              tx.setMessage("Undo commit " + mistake + ", part 1 of 2");
            },
            tx -> table.create(tx, drawing("D-" + (DRAWINGS - 1), List.of(), 1)),
            tx -> tx.delete(base),
            tx -> table.create(tx, drawing("user", List.of(created), 1)),
            tx -> register.put(tx, "D-7", kept),
            tx -> tx.setRoot(COVER, kept));
    for (var work : laterWork) {
      long later = colleague.write(work);
      assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
      assertThat(db.history().newest()).isEqualTo(later);
      db.history().undo(later);
    }
    List<Long> thereAndBack =
        Stream.of("elsewhere", "renamed")
            .map(tag -> colleague.write(tx -> tx.modify(kept, old -> old.small(tag, List.of()))))
            .toList();
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
    thereAndBack.reversed().forEach(db.history()::undo);
    List<Long> addedAndRemoved =
        List.of(
            colleague.write(tx -> register.put(tx, "D-7", kept)),
            colleague.write(tx -> register.remove(tx, "D-7")));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
    addedAndRemoved.reversed().forEach(db.history()::undo);
    long newest = db.history().newest();
    for (long claimed : List.of(kept.id(), register.id(), count.id())) {
      colleague.raw().claim("deck", Duration.ofDays(1), claimed);
      assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(LockedException.class);
      assertThat(db.history().newest()).isEqualTo(newest);
      colleague.releaseClaim("deck");
    }

    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
  }

  @Test
  void replacementsThatTookOverKeysAndEntriesGoAsTheOriginalsReturn() {
    draw(new Random(8));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              for (int i = 0; i < DRAWINGS; i++) {
                Ref<Drawing> next = table.create(tx, drawing("D-" + i, List.of(), 1));
                register.put(tx, "D-" + i, next);
                tx.setRoot(COVER, next);
              }
            });
    State before = stateAt(mistake - 1);
    State after = stateAt(mistake);
    long last = db.history().undo(mistake);
    for (long part = mistake + 1; part < last; part++) {
      assertIsBetween(stateAt(part), before, after);
    }
    assertThat(stateAt(last)).isEqualTo(before);

    // Undoing the last parts leaves what a crash would have.
    db.history().undo(last);
    db.history().undo(last - 1);
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(before);
  }

  @Test
  void aCycleOfDeclaredReferencesThatNoTransactionHoldsIsRefused() {
    draw(new Random(6));
    for (int i = 0; i < DRAWINGS; i++) {
      use(drawings.get(i), List.of(drawings.get((i + 1) % DRAWINGS)));
    }
    long mistake = db.write(tx -> drawings.forEach(tx::delete));
    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("60 objects that constraints tie together");
    assertThat(db.history().newest()).isEqualTo(mistake);
  }

  @Test
  void theDropOfAnAlternativeThatNoTransactionHoldsIsRefused() {
    try (ObjectEditingSession large = db.alternative("large")) {
      for (int i = 0; i < 6; i++) {
        Ref<Drawing> old = db.update(tx -> tx.create(drawing("old", List.of(), 7 << 20)));
        large.write("mesh", tx -> tx.overwrite(old, drawing("new", List.of(), (7 << 20) + 1)));
      }
    }
    db.dropAlternative("large");
    long drop = db.history().newest();

    assertThatThrownBy(() -> db.history().undo(drop))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("design alternative");
    assertThat(db.history().newest()).isEqualTo(drop);
  }

  @Test
  void aDeletedIndexHasTheEntriesOfTheObjectsThatAreBack() {
    draw(new Random(7));
    Map<String, Ref<Drawing>> entries =
        IntStream.range(0, 20_000)
            .boxed()
            .collect(Collectors.toMap(i -> "k" + i, i -> drawings.get(i % DRAWINGS)));
    db.write(tx -> register.putAll(tx, entries));
    Ref<Drawing> kept = db.update(tx -> table.create(tx, drawing("kept", List.of(), 1)));
    long earlier = db.write(tx -> register.put(tx, "kept", kept));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              register.delete(tx);
            });
    long last = db.history().undo(mistake);
    State before = stateAt(mistake - 1);
    assertThat(stateAt(last)).isEqualTo(before);
    for (long part = mistake + 1; part < last; part++) {
      State state = stateAt(part);
      Map<String, Ref<Drawing>> expected = new HashMap<>(before.entries);
      expected.values().retainAll(state.drawings.keySet());
      assertThat(state.entries.equals(expected)).as("commit %d", part).isTrue();
    }

    db.history()
        .commitsAfter(mistake)
        .toList()
        .reversed()
        .forEach(part -> db.history().undo(part.number()));
    assertThat(db.<byte[]>read(view -> view.raw().get(register.id()))).isNull();
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
    db.history().undo(earlier);
  }

  @Test
  void entriesThatAColleagueHasRemovedMidwayStayRemoved() {
    List<Ref<Drawing>> spare = registerSpare();
    long mistake = deleteAndStopItsUndo(spare, tx -> {});
    List<Ref<Drawing>> back = present(spare);
    assertThat(stateAt(db.history().newest()).entries().values()).hasSameElementsAs(back);
    colleague.write(
        tx -> {
          tx.delete(back.get(0));
          register.remove(tx, keyOf(back.get(0)));
          register.remove(tx, keyOf(back.get(1)));
        });

    long last = db.history().undo(mistake);

    assertThat(present(spare)).hasSize(spare.size() - 1);
    assertThat(stateAt(last).entries().values())
        .hasSize(spare.size() - 2)
        .doesNotContain(back.get(0), back.get(1));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void noRootReturnsForAnObjectThatWasDeletedAgainMidway() {
    List<Ref<Drawing>> spare = registerSpare();
    Ref<Drawing> gone = Collections.min(spare, Comparator.comparingLong(Ref::id));
    db.write(tx -> tx.setRoot(COVER, gone));
    long mistake = deleteAndStopItsUndo(spare, tx -> tx.raw().removeRoot("cover"));
    long deletion = colleague.write(tx -> tx.delete(gone));

    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(UndoIncompleteException.class)
        .hasMessageContaining("object " + gone.id());
    assertThat(stateAt(db.history().newest()).cover()).isEmpty();

    db.history().undo(deletion);
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesCatchUpWithTheObjectsThatThePreviousReleaseHasBroughtBack(boolean deletesIndex) {
    List<Ref<Drawing>> spare = registerSpare();
    long mistake =
        db.write(
            tx -> {
              spare.forEach(each -> register.remove(tx, keyOf(each)));
              spare.forEach(tx::delete);
              if (deletesIndex) {
                register.delete(tx);
              }
            });
    List<Ref<Drawing>> back = spare.subList(0, 5);
    try (var before = db.history().asOf(mistake - 1)) {
      List<byte[]> values = back.stream().map(each -> before.raw().get(each.id())).toList();
      db.raw()
          .write(
              tx -> {
                for (int i = 0; i < back.size(); i++) {
                  ((Tx) tx).system().restore(back.get(i).id(), values.get(i));
                }
                ((Tx) tx).describeUndo(Undoes.of(Undoes.Kind.PART, mistake), "Part 1", false);
              });
    }
    long deletion = colleague.write(tx -> tx.delete(back.getFirst()));
    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(UndoIncompleteException.class)
        .hasMessageContaining("object " + back.getFirst().id());
    assertThat(db.history().newest()).isEqualTo(deletion);
    long resumed = db.history().undo(deletion) + 1;

    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
    assertThat(stateAt(resumed).entries().values()).containsAll(back);
  }

  @Test
  void noTotalIsReadBetweenThePartsButAdditionsGoOn() {
    List<Ref<Drawing>> spare = registerSpare();
    Sum deleted = db.update(ObjectTransaction::createSum);
    ShipModel.spread(deleted, db, colleague);
    db.write(tx -> deleted.add(tx, 3));
    List<Sum> sums = new ArrayList<>(List.of(count, deleted));
    long mistake =
        deleteAndStopItsUndo(
            spare,
            tx -> {
              count.add(tx, -spare.size());
              deleted.delete(tx);
              sums.add(tx.createSum());
            });
    for (Sum sum : sums) {
      assertThatThrownBy(() -> colleague.read(sum::get))
          .isInstanceOf(UndoIncompleteException.class)
          .hasMessageContaining("keelson undo " + mistake);
    }
    colleague.write(tx -> List.of(count, deleted).forEach(sum -> sum.add(tx, 100)));

    long last = db.history().undo(mistake);

    assertThat(db.<List<Long>>read(view -> List.of(count.get(view), deleted.get(view))))
        .containsExactly(100L, 103L);
    assertThatThrownBy(() -> db.read(sums.getLast()::get))
        .isInstanceOf(NoSuchObjectException.class);
    db.history().undo(last);
    assertThatThrownBy(() -> db.history().undo(mistake + 2)).hasMessageContaining("newest first");
    assertThat(sums).allMatch(sum -> db.read(view -> totalOf(sum, view)).isEmpty());
  }

  @Test
  void whatAnObjectRefersToIsBackBeforeIt() {
    List<Ref<Drawing>> spare = new ArrayList<>(registerSpare());
    Collections.shuffle(spare, new Random(10));
    IntStream.range(1, spare.size()).forEach(i -> use(spare.get(i), List.of(spare.get(i - 1))));
    long mistake = db.write(tx -> spare.forEach(tx::delete));

    long last = db.history().undo(mistake);

    for (long part = mistake + 1; part <= last; part++) {
      try (var view = db.history().asOf(part)) {
        var back = spare.stream().filter(each -> view.find(each).isPresent()).toList();
        assertThat(back).isEqualTo(spare.subList(0, back.size()));
      }
    }
  }

  @Test
  void objectsThatEntriesAndReferencesTieIntoOneCircleStillReturn() {
    long mistake = passKeysAround(registerSpare());

    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  @ExpectedToFail(
      value = "No transaction holds the circle, so some entry spans two parts",
      withExceptions = EntryLags.class)
  void eachOfThoseReturnsWithItsEntry() {
    List<Ref<Drawing>> spare = registerSpare();
    long mistake = passKeysAround(spare);
    db.history().undo(mistake);
    try (var first = db.history().asOf(mistake + 1)) {
      for (Ref<Drawing> each : spare) {
        boolean isBack = !first.get(each).tag().equals("moved");
        if (isBack != register.get(first, keyOf(each)).equals(Optional.of(each))) {
          throw new EntryLags();
        }
      }
    }
  }

  static final class EntryLags extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  static final class SumWasRefused extends RuntimeException {}

  @Test
  @ExpectedToFail(
      value = "Nothing says how much of an addition was for which object",
      withExceptions = SumWasRefused.class)
  void aSumCountsTheObjectsThatAreBackAfterEveryPart() {
    draw(new Random(9));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              register.delete(tx);
              count.add(tx, -DRAWINGS);
            });
    db.history().undo(mistake);
    try (var first = db.history().asOf(mistake + 1)) {
      assertThat(register.entries(first)).hasSameSizeAs(table.all(first).toList());
      assertThat(count.get(first)).isEqualTo(table.all(first).count());
    } catch (UndoIncompleteException e) {
      throw new SumWasRefused();
    }
  }

  @Test
  void aFollowedQueryWaitsForItsSum() throws InterruptedException {
    List<Ref<Drawing>> spare = registerSpare();
    Ref<Drawing> alarm = db.update(tx -> tx.createApart(drawing("off", List.of(), 1)));
    long mistake =
        db.write(
            tx -> {
              spare.forEach(tx::delete);
              tx.modify(alarm, old -> old.small("still off", List.of()));
              count.add(tx, -1);
            });
    try (var _ = colleague.lock(alarm)) {
      assertThatThrownBy(() -> db.history().undo(mistake))
          .isInstanceOf(UndoIncompleteException.class);
    }
    CountDownLatch hasTried = new CountDownLatch(1);
    BlockingQueue<Matches<Drawing>> told = new LinkedBlockingQueue<>();

    // Only the run that fails reads the sum, and the undo's end changes nothing else that it read.
    try (var _ =
        colleague.follow(
            view -> {
              if (view.findRoot(COVER).isEmpty()) {
                return Stream.<Ref<Drawing>>empty();
              }
              hasTried.countDown();
              return count.get(view) == 0 ? Stream.of(alarm) : Stream.empty();
            },
            told::add)) {
      assertThat(told.take().present()).isEmpty();
      db.write(tx -> tx.setRoot(COVER, alarm));
      hasTried.await();
      db.history().undo(mistake);

      assertThat(told.take().present()).extracting(Change::ref).containsExactly(alarm);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Parts are cut by object, so each writes nearly every leaf",
      withExceptions = LeavesWrittenAgain.class)
  void anIndexIsWrittenAboutOnce() {
    List<Ref<Drawing>> spare = registerSpare();
    int keys = 4000;
    int keyBytes = 500;
    Random random = new Random(10);
    Map<String, Ref<Drawing>> entries = new HashMap<>();
    for (int i = 0; i < keys; i++) {
      byte[] key = new byte[keyBytes / 2];
      random.nextBytes(key);
      entries.put(HexFormat.of().formatHex(key), spare.get(i % spare.size()));
    }
    db.write(tx -> register.putAll(tx, entries));
    long mistake =
        db.write(
            tx -> {
              spare.forEach(tx::delete);
              register.delete(tx);
            });
    long sentBefore = db.stats().bytesSent();

    db.history().undo(mistake);

    long ofIndex = db.stats().bytesSent() - sentBefore - (long) spare.size() * SPARE_BYTES;
    if (ofIndex > 2L * keys * keyBytes) {
      throw new LeavesWrittenAgain();
    }
  }

  static final class LeavesWrittenAgain extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** Each has referred to the next, which now takes its key. */
  private long passKeysAround(List<Ref<Drawing>> spare) {
    IntFunction<Ref<Drawing>> next = i -> spare.get((i + 1) % spare.size());
    IntStream.range(0, spare.size()).forEach(i -> use(spare.get(i), List.of(next.apply(i))));
    return db.write(
        tx -> {
          for (int i = 0; i < spare.size(); i++) {
            tx.modify(spare.get(i), old -> old.small("moved", List.of()));
            register.put(tx, keyOf(spare.get(i)), next.apply(i));
          }
        });
  }

  /** They are in no table. */
  private List<Ref<Drawing>> registerSpare() {
    List<Ref<Drawing>> spare =
        IntStream.range(0, 40)
            .mapToObj(i -> db.update(tx -> tx.create(drawing("s" + i, List.of(), SPARE_BYTES))))
            .toList();
    db.write(tx -> spare.forEach(each -> register.put(tx, keyOf(each), each)));
    return spare;
  }

  private static String keyOf(Ref<Drawing> drawing) {
    return "k" + drawing.id();
  }

  private List<Ref<Drawing>> present(List<Ref<Drawing>> some) {
    return db.read(view -> some.stream().filter(each -> view.find(each).isPresent()).toList());
  }

  /** Returns the commit, of whose undo only the last part is missing. */
  private long deleteAndStopItsUndo(List<Ref<Drawing>> spare, Consumer<ObjectTransaction> more) {
    Ref<Drawing> loose = db.update(tx -> tx.create(drawing("loose", List.of(), 1)));
    long mistake =
        db.write(
            tx -> {
              spare.forEach(each -> register.remove(tx, keyOf(each)));
              spare.forEach(tx::delete);
              tx.modify(loose, old -> old.small("changed", List.of()));
              more.accept(tx);
            });
    try (var _ = colleague.lock(loose);
        Keelson hasty =
            Keelson.of(database.connect(database.options().withTimeout(Duration.ofSeconds(8))))) {
      assertThatThrownBy(() -> hasty.history().undo(mistake))
          .isInstanceOf(UndoIncompleteException.class);
    }
    return mistake;
  }

  /** Everything is in one of two states, each entry in that of its objects, and no total wrong. */
  private static void assertIsBetween(State state, State before, State after) {
    state.drawings.forEach(
        (ref, summary) ->
            assertThat(summary).isIn(before.drawings.get(ref), after.drawings.get(ref)));
    assertThat(state.drawings.keySet())
        .containsAll(before.drawings.keySet().stream().filter(after.drawings::containsKey).toList())
        .containsAll(state.entries.values())
        .contains(state.cover.orElseThrow());
    Stream.of(state, before, after)
        .flatMap(each -> each.entries.keySet().stream())
        .forEach(
            key ->
                assertThat(Optional.ofNullable(state.entries.get(key)))
                    .isIn(
                        Optional.ofNullable(before.entries.get(key)),
                        Optional.ofNullable(after.entries.get(key))));
    assertThat(state.cover).isIn(before.cover, after.cover);
    assertThat(state.total)
        .isEqualTo(before.total.equals(after.total) ? after.total : OptionalLong.empty());
    for (String key : UndoModel.changed(before.entries, after.entries)) {
      State side = Objects.equals(state.entries.get(key), before.entries.get(key)) ? before : after;
      Stream.of(before.entries.get(key), after.entries.get(key))
          .filter(Objects::nonNull)
          .forEach(
              ref -> assertThat(state.drawings.get(ref)).as(key).isEqualTo(side.drawings.get(ref)));
    }
  }

  /** Also checks the constraints, and the table's indexes against its members. */
  private State stateAt(long commit) {
    try (var view = db.history().asOf(commit)) {
      Map<Ref<Drawing>, String> summaries = new HashMap<>();
      List<Ref<Drawing>> members = table.all(view).toList();
      for (Ref<Drawing> member : members) {
        Drawing drawing = view.get(member);
        summaries.put(member, drawing.summary());
        assertThat(table.where(view, TAG, drawing.tag())).containsExactly(member);
        assertThat(members).containsAll(drawing.uses());
        drawing.uses().forEach(used -> assertThat(table.where(view, USES, used)).contains(member));
      }
      assertThat(table.range(view, TAG, null, null)).hasSameSizeAs(members);
      return new State(
          summaries,
          register.entries(view).collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
          view.findRoot(COVER),
          totalOf(count, view));
    }
  }

  private static OptionalLong totalOf(Sum sum, ObjectView view) {
    try {
      return OptionalLong.of(sum.get(view));
    } catch (UndoIncompleteException unfinished) {
      return OptionalLong.empty();
    }
  }

  private void draw(Random random) {
    for (int i = 0; i < DRAWINGS; i++) {
      Drawing drawing = drawing("unnamed " + i, List.of(), 1);
      drawings.add(db.update(tx -> table.create(tx, drawing)));
    }
    Collections.shuffle(drawings, random);
    for (int i = 0; i < DRAWINGS; i++) {
      Ref<Drawing> ref = drawings.get(i);
      List<Ref<Drawing>> uses = i == 0 ? List.of() : List.of(drawings.get(random.nextInt(i)));
      Drawing drawing = drawing("D-" + i, uses, MESH_BYTES + i);
      db.write(
          tx -> {
            tx.modify(ref, _ -> drawing);
            register.put(tx, drawing.tag(), ref);
            tx.setRoot(COVER, ref);
            count.add(tx, 1);
          });
    }
  }

  /**
   * Deletes most drawings, and gives their tags, and those of the others, to what is left or new.
   */
  private long blunder(Random random) {
    for (int i = 0; i < 6; i += 2) { // Small cycles.
      use(drawings.get(i), List.of(drawings.get(i + 1)));
      use(drawings.get(i + 1), List.of(drawings.get(i)));
    }
    List<Ref<Drawing>> shuffled = new ArrayList<>(drawings);
    Collections.shuffle(shuffled, random);
    List<String> tags =
        new ArrayList<>(db.read(v -> shuffled.stream().map(r -> v.get(r).tag()).toList()));
    Collections.swap(tags, 0, 1);
    Collections.swap(tags, 2, 30);
    Collections.swap(tags, 3, 31);
    return db.write(
        tx -> {
          shuffled.stream().skip(10).forEach(tx::delete);
          tags.stream().skip(10).forEach(tag -> register.remove(tx, tag));
          register.remove(tx, tags.get(2));
          register.remove(tx, tags.get(3));
          Ref<Drawing> cover = table.create(tx, drawing("cover", List.of(), 1));
          List<Ref<Drawing>> created =
              IntStream.range(10, 20)
                  .mapToObj(i -> table.create(tx, drawing(tags.get(i), List.of(cover), 1)))
                  .toList();
          for (int i = 0; i < 10; i++) {
            int at = i;
            tx.modify(shuffled.get(i), old -> old.small(tags.get(at), List.of(created.get(at))));
          }
          register.put(tx, "new", created.getFirst());
          tx.setRoot(COVER, cover);
          count.add(tx, 11 + 10 - DRAWINGS);
        });
  }

  private void use(Ref<Drawing> user, List<Ref<Drawing>> used) {
    db.write(tx -> tx.modify(user, old -> new Drawing(old.tag(), used, old.mesh())));
  }

  private static Drawing drawing(String tag, List<Ref<Drawing>> uses, int meshBytes) {
    return new Drawing(tag, uses, Blob.of(new byte[meshBytes]));
  }
}
