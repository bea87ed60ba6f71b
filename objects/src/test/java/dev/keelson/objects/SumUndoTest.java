package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(withExceptions = UndoRefusedException.class)
  void anAdditionIsTakenBackAfterAThousandLaterOnes() {
    long first = db.write(tx -> grams.add(tx, 5));
    for (int i = 0; i < 1000; i++) {
      db.history().undo(db.write(tx -> grams.add(tx, 1)));
    }
    db.history().undo(first);
    assertThat(db.<Long>read(grams::get)).isZero();
  }
}
