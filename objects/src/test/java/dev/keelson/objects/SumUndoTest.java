package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Undos of additions at the limits of a sum. */
class SumUndoTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());
  final Sum grams = db.update(ObjectTransaction::createSum);

  @Test
  void theLeastLongIsTakenBack() {
    db.history().undo(db.write(tx -> grams.add(tx, Long.MIN_VALUE)));
    assertThat(db.<Long>read(grams::get)).isZero();
  }

  @Test
  void anAdditionIsTakenBackOnceAfterAThousandLaterOnes() {
    long forgotten = db.write(tx -> grams.add(tx, 70));
    db.history().undo(forgotten);
    long first = db.write(tx -> grams.add(tx, 5));
    List<Long> raced =
        IntStream.range(0, 20).mapToObj(_ -> db.write(tx -> grams.add(tx, 300))).toList();
    for (int i = 0; i < 1000; i++) {
      db.history().undo(db.write(tx -> grams.add(tx, 1)));
    }
    long undo = db.history().undo(first);
    assertThat(List.of(first, forgotten)).noneMatch(commit -> undoes(db, commit));
    try (Keelson other = Keelson.of(DATABASE.connect())) {
      ShipModel.spread(grams, db, other);
      for (long commit : raced) {
        var theirs = CompletableFuture.supplyAsync(() -> undoes(other, commit));
        assertThat(undoes(db, commit)).isNotEqualTo(theirs.join());
      }
    }
    assertThat(db.<Long>read(grams::get)).isZero();
    db.history().undo(undo);
    assertThat(db.<Long>read(grams::get)).isEqualTo(5);
  }

  @Test
  void anUndoIsReversedOnceAfterAThousandLaterOnes() {
    long undo = db.history().undo(db.write(tx -> grams.add(tx, 5)));
    for (int i = 0; i < 1000; i++) {
      db.history().undo(db.write(tx -> grams.add(tx, 1)));
    }
    long newest = db.history().undo(undo);
    assertThatThrownBy(() -> db.history().undo(undo))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("undone already");
    assertThat(db.history().newest()).isEqualTo(newest);
    assertThat(db.<Long>read(grams::get)).isEqualTo(5);
  }

  @Test
  void anUndoOfAnotherAdditionCostsNoReadOfTheLog() {
    long first = db.write(tx -> grams.add(tx, 5));
    long second = db.write(tx -> grams.add(tx, 7));
    db.history().undo(second);
    try (Keelson other = Keelson.of(DATABASE.connect())) {
      for (int i = 0; i < 20; i++) {
        other.write(tx -> IntStream.range(0, 5000).forEach(n -> tx.raw().create(new byte[1])));
      }
    }
    try (Keelson fresh = Keelson.of(DATABASE.connect())) {
      fresh.history().undo(first);
      assertThat(fresh.raw().stats().bytesReceived()).isLessThan(10_000);
    }
    assertThat(db.<Long>read(grams::get)).isZero();
  }

  private static boolean undoes(Keelson client, long commit) {
    try {
      return client.history().undo(commit) > 0;
    } catch (UndoRefusedException refused) {
      return false;
    }
  }
}
