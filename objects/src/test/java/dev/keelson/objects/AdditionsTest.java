package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Additions to a {@link Sum} and a {@link RefSet} commute, however they are made. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class AdditionsTest {
  record Pipe(int grams) {}

  record Tank(RefSet<Pipe> pipes, Sum weight) {
    Ref<Pipe> lay(ObjectTransaction tx, int grams) {
      Ref<Pipe> pipe = tx.create(new Pipe(grams));
      pipes.add(tx, pipe);
      weight.add(tx, grams);
      return pipe;
    }
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Tank> ref =
      bob.update(tx -> tx.create(new Tank(tx.createSet(Pipe.class), tx.createSum())));
  final Tank tank = ann.read(view -> view.get(ref));
  final Ref<Pipe> other = bob.update(tx -> tx.create(new Pipe(0)));
  final ObjectEditingSession session = ann.edit();

  AdditionsTest(boolean isSpread) {
    if (isSpread) {
      ShipModel.spread(tank.weight, ann, bob);
    }
  }

  @Test
  void aSumClashesAsOneObjectHoweverManyHaveAddedToIt() {
    session.write("weigh", tx -> tx.overwrite(other, new Pipe((int) tank.weight.get(tx))));
    long last = IntStream.range(0, 5).mapToLong(_ -> lay(bob, 0)).max().orElseThrow();
    assertThat(session.clashes())
        .singleElement()
        .extracting(Clash::id, Clash::currentVersion)
        .containsExactly(tank.weight.id(), last);
    session.read(tank.weight::get);
    session.redo(List.of());
    lay(bob, 0);
    session.keepMine(session.clashes().getFirst());
    IntStream.range(0, 5).forEach(_ -> lay(bob, 0));
    assertThat(session.clashes()).hasSize(1).allSatisfy(session::keepMine);
    session.save();
    assertThat(bob.<Pipe>read(view -> view.get(other)).grams).isEqualTo(5);
  }

  @Test
  void aDeletionClashesWithAnAdditionAndCanBeRedoneAndUndone() {
    session.read(tank.weight::get);
    session.write("delete", tank.weight::delete);
    IntStream.range(0, 5).forEach(_ -> lay(bob, 0));
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(tank.weight.id());
    session.redo();
    long deletion = session.save();
    assertThatThrownBy(() -> bob.read(tank.weight::get)).isInstanceOf(NoSuchObjectException.class);
    bob.history().undo(deletion);
    assertThat(bob.read(this::weigh)).isEqualTo(5);
  }

  @Test
  void aReadOfASumThatWasDeletedCanBeKept() {
    session.write("weigh", tx -> tx.overwrite(other, new Pipe((int) tank.weight.get(tx))));
    bob.write(tank.weight::delete);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(tank.weight.id());
    session.keepMine(session.clashes().getFirst());
    assertThat(session.save()).isPositive();
  }

  @Test
  void aDeletedSumThatWasKeptClashesAgainWhenItComesBack() {
    session.write("weigh", tx -> tx.overwrite(other, new Pipe((int) tank.weight.get(tx))));
    long deletion = bob.write(tank.weight::delete);
    session.keepMine(session.clashes().getFirst());
    bob.history().undo(deletion);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(tank.weight.id());
  }

  @Test
  void aPartIsNoSum() {
    for (long id : bob.raw().read(view -> StoredSums.partsIn(view.get(tank.weight.id())))) {
      Sum part = Documents.sum(id);
      assertThatThrownBy(() -> bob.read(part::get))
          .hasMessageEndingWith("a part of " + tank.weight);
      assertThatThrownBy(() -> bob.write(part::delete))
          .hasMessageEndingWith("a part of " + tank.weight);
    }
    assertThat(bob.read(tank.weight::get)).isZero();
  }

  @Test
  void aSessionsOwnAdditionIsNoNewsToIt() {
    session.read(tank.weight::get);
    session.write("add", tx -> tank.weight.add(tx, 1));
    session.save();
    session.write("delete", tank.weight::delete);
    assertThat(session.clashes()).isEmpty();
  }

  @Test
  void aCopyHasTheTotalAndGoesItsOwnWay() {
    IntStream.range(0, 5).forEach(_ -> lay(bob, 0));
    Sum copy = bob.copy(tank.weight, Root.ofSum("copy of " + tank.weight), Shared.NOTHING);
    long added = bob.write(tx -> copy.add(tx, 10));
    bob.write(tx -> copy.add(tx, 100));
    bob.history().undo(added);
    assertThat(List.of(bob.read(copy::get), bob.read(tank.weight::get))).containsExactly(105L, 5L);
  }

  @Test
  void aCreationIsUndoneOnceAllAdditionsAre() {
    long creation = bob.read(view -> view.version(ref));
    long added = bob.write(tx -> tank.weight.add(tx, 10));
    assertThatThrownBy(() -> bob.history().undo(creation)).isInstanceOf(UndoRefusedException.class);
    bob.history().undo(added);
    bob.history().undo(creation);
    assertThatThrownBy(() -> bob.read(tank.weight::get)).isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aBareAdditionIsUndoneAfterLaterOnesAndAgainOnlyOnceItIsBack() {
    long bare = bob.write(tx -> tank.weight.add(tx, 10));
    bob.write(tx -> tank.weight.add(tx, 10));
    long back = bob.history().undo(bob.history().undo(bare));
    bob.history().undo(bare);
    for (long commit : List.of(bare, back)) {
      assertThatThrownBy(() -> bob.history().undo(commit)).isInstanceOf(UndoRefusedException.class);
    }
    assertThat(bob.read(tank.weight::get)).isEqualTo(10);
  }

  @Test
  void twoEngineersInOneTankBothSave() {
    ObjectEditingSession second = bob.edit();
    session.write("lay", tx -> tx.get(ref).lay(tx, 96));
    second.write("lay", tx -> tx.get(ref).lay(tx, 4));
    assertThat(session.read(this::weigh)).isEqualTo(96);
    second.save();
    assertThat(session.read(this::weigh)).isEqualTo(100);
    session.save();
    assertThat(bob.read(this::weigh)).isEqualTo(100);
    assertThat(session.read(this::weigh)).isEqualTo(100);
  }

  @Test
  void openTransactionsBothCommitUnlessSomethingThatWasReadHasChanged() {
    try (var first = ann.begin();
        var second = bob.begin();
        var reader = bob.begin()) {
      tank.lay(first, 1);
      first.put(other, new Pipe(7));
      first.setMessage("First");
      tank.lay(second, 2);
      reader.get(other);
      tank.lay(reader, 4);
      second.commit();
      assertThat(ann.history().commit(first.commit()).message()).isEqualTo("First");
      assertThatThrownBy(reader::commit).isInstanceOf(ConflictException.class);
    }
    assertThat(bob.read(this::weigh)).isEqualTo(3);
    assertThat(bob.<Pipe>read(view -> view.get(other)).grams).isEqualTo(7);
  }

  @Test
  void anUpdateThatLosesOnlyOnItsAdditionsDoesNotRunItsBodyAgain() {
    AtomicInteger runs = new AtomicInteger();
    ann.read(this::weigh);
    Ref<Pipe> laid =
        ann.update(
            tx -> {
              runs.incrementAndGet();
              bob.write(theirs -> tank.lay(theirs, 2));
              return tank.lay(tx, 1 + tx.get(other).grams);
            });
    assertThat(runs).hasValue(1);
    assertThat(bob.read(this::weigh)).isEqualTo(3);
    assertThat(bob.<Boolean>read(view -> tank.pipes.contains(view, laid))).isTrue();
  }

  @Test
  void anUpdateThatAlsoLosesOnWhatItReadRunsAgain() {
    AtomicInteger runs = new AtomicInteger();
    ann.write(
        tx -> {
          tank.lay(tx, tx.get(other).grams);
          if (runs.incrementAndGet() == 1) {
            bob.write(theirs -> theirs.put(other, new Pipe(5)));
          }
        });
    assertThat(bob.read(this::weigh)).isEqualTo(5);
  }

  @Test
  void manyWritersLoseNoAddition() throws Exception {
    List<Callable<Long>> writers =
        IntStream.range(0, 240)
            .<Callable<Long>>mapToObj(i -> () -> lay(i % 2 == 0 ? ann : bob, i % 3))
            .toList();
    try (var threads = Executors.newFixedThreadPool(8)) {
      for (var done : threads.invokeAll(writers)) {
        assertThat(done.get()).isPositive();
      }
    }
    assertThat(bob.read(this::weigh)).isEqualTo(240);
  }

  @Test
  void readingASumOrASetCountsAsARead() {
    session.write("if light", tx -> tank.lay(tx, tank.weight.get(tx) < 10 ? 10 : 0));
    session.write("if empty", tx -> assertThat(tank.pipes.stream(tx)).hasSize(1));
    Ref<Pipe> theirs = bob.update(tx -> tank.lay(tx, 10));
    assertThat(session.clashes())
        .extracting(clash -> clash.type() + " " + clash.key().orElse(""))
        .containsExactly("Sum<Long> ", "Index<Ref> " + theirs.id());
  }

  @Test
  void discardTakesBackOnlyTheEditsThatReadTheSum() {
    Edit first = session.write("lay", tx -> tank.lay(tx, 1));
    session.write("lay", tx -> tank.lay(tx, 2));
    Edit reader = session.write("weigh", tx -> tank.weight.get(tx));
    assertThat(session.discard(first)).containsExactly(first, reader);
    session.save(tx -> tank.lay(tx, 4));
    assertThat(bob.read(this::weigh)).isEqualTo(6);
  }

  @Test
  void aSessionMakesAndFillsItsOwn() {
    Tank own = session.update("tank", tx -> new Tank(tx.createSet(Pipe.class), tx.createSum()));
    session.write("lay", tx -> IntStream.range(0, 200).forEach(_ -> own.lay(tx, 1)));
    assertThat(own.pipes.stream(session.offline())).hasSize(200);
    session.save();
    assertThat(bob.read(own.weight::get)).isEqualTo(200);
    assertThat(bob.<Long>read(view -> own.pipes.stream(view).count())).isEqualTo(200);
  }

  @Test
  void addingToWhatWasDeletedClashesOrFails() {
    session.write("lay", tx -> tank.lay(tx, 1));
    bob.write(
        tx -> {
          tank.lay(tx, 1);
          tank.weight.delete(tx);
          tank.pipes.delete(tx);
        });
    assertThat(session.clashes())
        .extracting(Clash::id)
        .containsExactly(tank.weight.id(), tank.pipes.id());
    assertThatThrownBy(() -> lay(bob, 1)).isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aSumThatWouldOverflowChangesNothing() {
    session.write("add", tx -> tank.weight.add(tx, 1));
    bob.write(tx -> tank.weight.add(tx, Long.MAX_VALUE));
    assertThatThrownBy(session::save).isInstanceOf(ArithmeticException.class);
    assertThatThrownBy(() -> lay(bob, 1)).isInstanceOf(ArithmeticException.class);
    assertThat(bob.read(tank.weight::get)).isEqualTo(Long.MAX_VALUE);
    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void anUndoLeavesLaterAdditionsAndIsNeverMadeTwice() {
    long mistake = bob.write(tx -> tank.lay(tx, 96));
    bob.write(tx -> tank.lay(tx, 4));
    bob.history().undo(mistake);
    assertThatThrownBy(() -> bob.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);

    long bare = bob.write(tx -> tank.weight.add(tx, 10));
    bob.history().undo(bare);
    assertThatThrownBy(() -> bob.history().undo(bare)).isInstanceOf(UndoRefusedException.class);
    assertThat(bob.read(this::weigh)).isEqualTo(4);
  }

  @Test
  void aMergeIsNotUndoneAgainOnceItsAlternativeIsDropped() {
    long merge;
    try (var alternative = bob.alternative("heavier")) {
      alternative.write("add", tx -> tank.weight.add(tx, 5));
      merge = alternative.save();
    }
    bob.history().undo(merge);
    bob.dropAlternative("heavier");
    assertUndoIsRefused(merge, 0);
  }

  @Test
  void aCommitIsNotUndoneAgainOnceItsOtherObjectsAreSetBack() {
    long commit = addAndPut(5);
    bob.history().undo(commit);
    bob.write(tx -> tx.put(other, new Pipe(5)));
    assertUndoIsRefused(commit, 0);
  }

  @Test
  void anUndoOfTheUndoAllowsOneMore() {
    long commit = addAndPut(5);
    long undo = bob.history().undo(commit);
    long back = bob.history().undo(undo);
    long setBack = bob.write(tx -> tx.put(other, new Pipe(0)));
    assertUndoIsRefused(undo, 5);
    bob.history().undo(setBack);
    bob.history().undo(commit);
    bob.write(tx -> tx.put(other, new Pipe(5)));
    assertUndoIsRefused(commit, 0);
    assertUndoIsRefused(back, 0);
  }

  @Test
  void aLongRunOfCommitsIsUndoneNewestFirst() {
    List<Long> commits = IntStream.rangeClosed(1, 40).mapToObj(this::addAndPut).toList();
    commits.reversed().forEach(bob.history()::undo);
    assertThat(bob.read(tank.weight::get)).isZero();
  }

  @Test
  void notesThatAnImportBroughtDecideNothing() {
    long next = bob.history().newest() + 2;
    List<Long> notes = LongStream.range(next, next + 1000).boxed().toList();
    bob.raw().write(tx -> new StoredSums(tx).setUndone(tank.weight.id(), notes));
    long commit = addAndPut(5);
    bob.history().undo(bob.history().undo(bob.history().undo(commit)));
    bob.write(tx -> tx.put(other, new Pipe(5)));
    assertUndoIsRefused(commit, 0);
  }

  @Test
  void laterWorkThatEndsOnTheCommitsValueIsInTheWay() {
    long commit = addAndPut(5);
    List<Long> later = List.of(addAndPut(6), addAndPut(5));
    assertThatThrownBy(() -> bob.history().undo(commit))
        .isInstanceOfSatisfying(
            UndoRefusedException.class,
            refusal -> assertThat(refusal.objects()).containsExactly(other.id()));
    later.reversed().forEach(bob.history()::undo);
    bob.write(tx -> tx.put(other, new Pipe(5)));
    bob.history().undo(commit);
    assertThat(bob.read(tank.weight::get)).isZero();
  }

  private long addAndPut(int grams) {
    return bob.write(
        tx -> {
          tank.weight.add(tx, grams);
          tx.put(other, new Pipe(grams));
        });
  }

  private void assertUndoIsRefused(long commit, long total) {
    assertThatThrownBy(() -> bob.history().undo(commit))
        .isInstanceOfSatisfying(
            UndoRefusedException.class,
            refusal -> assertThat(refusal.objects()).containsExactly(tank.weight.id()));
    assertThat(bob.read(tank.weight::get)).isEqualTo(total);
  }

  private long lay(Keelson db, int way) {
    if (way == 0) {
      return db.write(tx -> tank.lay(tx, 1));
    } else if (way == 1) {
      try (var tx = db.begin()) {
        tank.lay(tx, 1);
        return tx.commit();
      }
    }
    ObjectEditingSession own = db.edit();
    own.write("lay", tx -> tank.lay(tx, 1));
    return own.save();
  }

  /** The sum, once it is found to be that of the set's pipes. */
  private Long weigh(ObjectView view) {
    long weight = tank.weight.get(view);
    assertThat(tank.pipes.stream(view).mapToLong(pipe -> view.get(pipe).grams).sum())
        .isEqualTo(weight);
    return weight;
  }
}
