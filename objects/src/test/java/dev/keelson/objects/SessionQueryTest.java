package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.internal.table.Dropper;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.testkit.TestDatabase;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query in a session shows one state, and clashes just when its result has changed. */
class SessionQueryTest {
  record Corners(double x0, double y0, double x1, double y1) {}

  record Fitting(int number, Corners box) {}

  private static final BoxIndex<Fitting, Corners> BY_BOX =
      BoxIndex.of(Fitting.class, "box", Corners.class);
  private static final KeyIndex<Fitting, Integer> BY_NUMBER =
      KeyIndex.of(Fitting.class, "number", Integer.class);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Table<Fitting> fittings =
      bob.update(tx -> tx.createTable(Fitting.class, BY_BOX, BY_NUMBER));
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeBoxClashesWithEachChangeInItAndWithNoOther(boolean isNested) {
    List<Ref<Fitting>> all =
        bob.update(
            tx ->
                IntStream.range(0, 9000)
                    .mapToObj(i -> fittings.create(tx, at(i, Math.floorDiv(i, 40), i % 40)))
                    .toList());
    Function<ObjectView, Long> count =
        view -> fittings.intersecting(view, BY_BOX, new Corners(0, 0, 300, 39.5)).count();
    assertThat(session.<Long>update("count", tx -> isNested ? ann.read(count) : count.apply(tx)))
        .isEqualTo(9000);

    bob.write(tx -> fittings.create(tx, at(-1, 210, 39.625)));
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> fittings.create(tx, at(-2, 150.5, 20.5)));
    bob.write(tx -> tx.delete(all.get(8990)));
    assertThat(session.clashes()).hasSize(2);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void aClashAndAConflictNameTheTableTheKeyAndTheAuthor() {
    Function<ObjectView, Long> count = view -> fittings.range(view, BY_NUMBER, 0, 9).count();
    var _ = session.<Long>update("count", count::apply);
    try (OpenObjectTransaction open = ann.begin()) {
      fittings.create(open, at(100 + count.apply(open).intValue(), 0, 0));
      long commit = bob.write(tx -> fittings.create(tx, at(7, 0, 0)));
      String subject = "ey \"7\" of the index on number of Table<Fitting> " + fittings.id();
      String author =
          "commit %d by \"%s\"".formatted(commit, bob.history().commit(commit).author());

      assertThat(session.clashes().getFirst().toString()).contains(subject, author);
      assertThatThrownBy(session::save).hasMessageContainingAll(subject, author);
      assertThatThrownBy(open::commit).hasMessageContainingAll(subject, author);
    }
  }

  @Test
  void aQueryThatEndsAtAnUnsavedMemberRestsOnNothingBeyondIt() {
    bob.write(tx -> fittings.create(tx, at(900, 0, 0)));
    Ref<Fitting> own = session.update("add", tx -> fittings.create(tx, at(5, 0, 0)));
    session.write(
        "lowest",
        tx -> assertThat(fittings.range(tx, BY_NUMBER, 0, 1000).findFirst()).contains(own));
    bob.write(tx -> fittings.create(tx, at(11, 0, 0)));
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> fittings.create(tx, at(4, 0, 0)));
    assertThat(session.clashes()).hasSize(1);
  }

  @Test
  void aViewFindsNoMembersOfLaterEdits() {
    Ref<Fitting> old = bob.update(tx -> fittings.create(tx, at(1, 0, 0)));
    Function<ObjectView, List<Ref<Fitting>>> sevens =
        view -> fittings.where(view, BY_NUMBER, 7).toList();
    assertThat(session.read(sevens)).isEmpty();
    ObjectView earlier = session.offline();
    session.write("add", tx -> fittings.create(tx, at(7, 0, 0)));
    session.write("renumber", tx -> tx.overwrite(old, at(7, 0, 0)));
    assertThat(sevens.apply(earlier)).isEmpty();
    assertThat(session.read(sevens)).hasSize(2);
  }

  @Test
  void aDroppedIndexClashesWithWhoeverAskedForIt() {
    session.write("query", tx -> fittings.where(tx, BY_NUMBER, 7).forEach(tx::delete));
    session.write("has", tx -> fittings.has(tx, BY_NUMBER));
    bob.dropIndex(fittings, BY_NUMBER);
    assertThat(session.clashes())
        .map(clash -> clash.edit().label())
        .containsExactly("query", "has");
  }

  @Test
  void aSaveConflictsIfTheDropOfItsQuerysIndexBeginsAfterItsCheck() {
    bob.write(tx -> IntStream.range(0, 100).forEach(i -> fittings.create(tx, at(7, i, 0))));
    session.write(
        "count", tx -> tx.create(at((int) fittings.where(tx, BY_NUMBER, 7).count(), 0, 0)));
    AtomicInteger calls = new AtomicInteger();
    Database killedAfterOneCall =
        (Database)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Database.class},
                (_, method, arguments) -> {
                  if (calls.getAndIncrement() > 0) {
                    throw new CancellationException();
                  }
                  return method.invoke(bob.raw(), arguments);
                });

    assertThatThrownBy(
            () ->
                session.save(
                    _ -> {
                      assertThatThrownBy(
                              () ->
                                  Dropper.dropIndex(
                                      killedAfterOneCall, fittings.id(), BY_NUMBER.spec))
                          .isInstanceOf(CancellationException.class);
                      bob.write(tx -> fittings.create(tx, at(7, 0, 0)));
                    }))
        .isInstanceOf(ConflictException.class);
  }

  @Test
  void aNestedReadGoesByEntryAfterAColleagueHasChangedALeafThatTheEditPassed() {
    Function<ObjectView, Long> near =
        view -> fittings.intersecting(view, BY_BOX, new Corners(0, 0, 1, 1)).count();
    session.write(
        "count",
        tx -> {
          assertThat(near.apply(tx)).isZero();
          bob.write(theirs -> fittings.create(theirs, at(1, 50, 50)));
          assertThat(
                  ann.<Long>read(
                      view ->
                          fittings.intersecting(view, BY_BOX, new Corners(49, 49, 51, 51)).count()))
              .isOne();
        });
    bob.write(tx -> fittings.create(tx, at(2, 90, 90)));
    assertThat(session.clashes()).isEmpty();
    bob.write(tx -> fittings.create(tx, at(3, 50, 49)));
    assertThat(session.clashes()).hasSize(1);
  }

  @Test
  void everyClashOverAKeyOrADeletionHasItsAuthorAndType() {
    var byNumber = bob.update(tx -> tx.createIndex(Integer.class, Fitting.class));
    List<Ref<Fitting>> all =
        bob.update(tx -> IntStream.range(0, 300).mapToObj(i -> tx.create(at(i, 0, 0))).toList());
    session.write("scan", tx -> assertThat(byNumber.entries(tx)).isEmpty());
    session.write("read", tx -> all.forEach(tx::get));
    List<Long> commits =
        IntStream.range(0, all.size())
            .mapToObj(
                i ->
                    bob.write(
                        tx -> {
                          byNumber.put(tx, i, tx.create(at(i, 0, 0)));
                          tx.delete(all.get(i));
                        }))
            .toList();
    assertThat(session.clashes())
        .hasSize(2 * all.size())
        .allMatch(clash -> clash.author().isPresent() && !clash.type().isEmpty())
        .filteredOn(clash -> clash.key().isPresent())
        .map(clash -> clash.currentVersion())
        .isEqualTo(commits);
  }

  @Test
  void everyClashHasItsAuthor() {
    List<Ref<Fitting>> all =
        bob.update(tx -> IntStream.range(0, 101).mapToObj(i -> tx.create(at(i, 0, 0))).toList());
    session.write("read", tx -> all.forEach(tx::get));
    all.forEach(one -> bob.write(tx -> tx.put(one, at(0, 1, 1))));
    assertThat(session.clashes()).allMatch(clash -> clash.author().isPresent());
  }

  @Test
  void keepMineEndsTheClashOfADroppedIndex() {
    session.write("query", tx -> fittings.where(tx, BY_NUMBER, 7).forEach(tx::delete));
    bob.dropIndex(fittings, BY_NUMBER);
    assertThat(session.clashes()).isNotEmpty().allSatisfy(session::keepMine);
    assertThat(session.clashes()).isEmpty();
    session.save();
  }

  @Test
  void aDroppedTableClashesWithItsNewMembers() {
    var edit = session.write("add", tx -> fittings.create(tx, at(7, 0, 0)));
    bob.dropTable(fittings);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(session.clashes()).map(clash -> clash.id()).containsExactly(fittings.id());
    assertThatThrownBy(() -> session.keepMine(session.clashes().getFirst()))
        .hasMessageContaining("Discard");
    session.discard(edit);
    session.save();
  }

  @Test
  void aMemberThatAMergeBringsBackIsInItsTable() {
    Ref<Fitting> valve = bob.update(tx -> fittings.create(tx, at(7, 0, 0)));
    Fitting read = session.update("use", tx -> tx.get(valve));
    bob.write(tx -> tx.delete(valve));
    session.resolve(session.clashes().getFirst(), Fitting.class, (_, _, _) -> read);
    session.save();
    assertThat(bob.<List<Ref<Fitting>>>read(view -> fittings.where(view, BY_NUMBER, 7).toList()))
        .containsExactly(valve);
  }

  @Test
  void aRedoPassesADuplicateKeyThatALaterEditChanges() {
    Table<Fitting> unique = bob.update(tx -> tx.createTable(Fitting.class, BY_NUMBER.unique()));
    Ref<Fitting> guide = bob.update(tx -> tx.create(at(0, 0, 0)));
    Ref<Fitting> own =
        session.update("add", tx -> unique.create(tx.keyed(7), new Fitting(7, tx.get(guide).box)));
    bob.write(tx -> unique.create(tx, at(7, 0, 0)));
    session.write("renumber", tx -> tx.modify(own, old -> new Fitting(8, old.box)));
    bob.write(tx -> tx.put(guide, at(0, 5, 5)));
    session.redo(session.clashes());
    session.save();
    assertThat(bob.<Fitting>read(view -> view.get(own))).isEqualTo(at(8, 5, 5));
  }

  @Test
  void wholeNumbersThatADoubleRoundsMeetOnlyIfTheyDo() {
    record Nanos(long from, long to) {}
    record Shift(Nanos time) {}
    var byTime = BoxIndex.of(Shift.class, "time", Nanos.class);
    long now = 1_800_000_000_000_000_000L;
    Table<Shift> shifts = bob.update(tx -> tx.createTable(Shift.class, byTime));
    bob.write(tx -> shifts.create(tx, new Shift(new Nanos(now, now + 10))));
    assertThat(
            Stream.of(-1, 0, 10, 11)
                .map(
                    at ->
                        bob.read(
                            view ->
                                shifts
                                    .intersecting(view, byTime, new Nanos(now + at, now + at))
                                    .count())))
        .containsExactly(0L, 1L, 1L, 0L);
  }

  @Test
  void aQueryReadsAWrittenMemberOnceHoweverManyKeysItHas() {
    record Drawing(List<Integer> parts) {}
    var byPart = KeyIndex.of(Drawing.class, "parts", Integer.class);
    bob.write(
        tx -> {
          Table<Drawing> drawings = tx.createTable(Drawing.class, byPart);
          drawings.create(tx, new Drawing(IntStream.range(0, 100).boxed().toList()));
          TableReader real = TableReader.of(tx.raw());
          List<Long> reads = new ArrayList<>();
          TableReader.Values counting =
              id -> {
                reads.add(id);
                return real.members().get(id);
              };
          var scan =
              new TableReader(
                      counting, real.internals(), real.trees(), real.isWritten(), real.writes())
                  .range(drawings.id(), byPart.spec, null, null, true);
          assertThat(
                  Stream.generate(() -> Optional.ofNullable(scan.next()))
                      .takeWhile(Optional::isPresent))
              .hasSize(100);
          assertThat(reads).hasSize(1);
        });
  }

  private static Fitting at(int number, double x, double y) {
    return new Fitting(number, new Corners(x, y, x + 0.25, y + 0.25));
  }
}
