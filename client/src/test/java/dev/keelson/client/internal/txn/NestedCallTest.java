package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedCallTest extends ScriptedTest {
  private final Database db =
      cluster.connect(ScriptedCluster.options().withTimeout(Duration.ofSeconds(10)));

  @ParameterizedTest
  @ValueSource(strings = {"write", "update", "begin", "commit", "lock", "watch"})
  void whatMustNotHappenTwiceIsRefusedInABody(String call) {
    OpenTransaction open = db.begin();
    open.put(Y, bytes(1));
    Runnable nested =
        switch (call) {
          case "write" -> () -> increment(db, X);
          case "update" -> () -> db.update(tx -> tx.create(bytes(1)));
          case "begin" -> db::begin;
          case "commit" -> open::commit;
          case "lock" -> () -> db.lock(X);
          default -> () -> db.watch(new long[] {X}, _ -> {});
        };
    Runnable inRead =
        () ->
            db.read(
                view -> {
                  nested.run();
                  return value(view, X);
                });
    assertRefused(() -> db.write(_ -> nested.run()));
    assertRefused(inRead);
    assertRefused(() -> db.write(_ -> inRead.run()));
    assertThat(cluster.seen(Request.Commit.class)).isEmpty();
    open.commit();
    assertThat(read(db, Y)).isEqualTo(1);
  }

  @Test
  void aBodyCannotCommitItsOwnTransaction() {
    assertRefused(
        () ->
            db.write(
                tx -> {
                  tx.put(X, bytes(1));
                  ((OpenTransaction) tx).commit();
                }));
    assertThat(read(db, X)).isZero();
  }

  @Test
  void whatAnUpdateLearnsFromANestedReadIsValidated() {
    AtomicBoolean raced = new AtomicBoolean();
    db.write(
        tx -> {
          long x = read(db, X);
          if (!raced.getAndSet(true)) {
            set(5, X);
          }
          tx.put(Y, bytes(x + 1));
        });
    assertThat(read(db, Y)).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNestedReadIsValidatedAlthoughTheUpdateMovesOnMeanwhile(boolean readsBeforeTheMove) {
    AtomicBoolean raced = new AtomicBoolean();
    db.write(
        tx -> {
          long x = readXWhileMoving(tx, raced, readsBeforeTheMove);
          tx.put(X, bytes(x + 1));
        });
    assertThat(read(db, X)).isEqualTo(101);
  }

  @Test
  void anUpdateWithoutWritesReturnsNoReplacedValueOfANestedRead() {
    AtomicBoolean raced = new AtomicBoolean();
    assertThat(db.<Long>update(tx -> readXWhileMoving(tx, raced, true))).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEditClashesIfItMovedPastWhatANestedReadSaw(boolean readsBeforeTheMove) {
    EditingSession session = db.edit((_, _) -> {});
    session.write(
        "copy",
        tx -> {
          byte[] read = bytes(readXWhileMoving(tx, new AtomicBoolean(), readsBeforeTheMove));
          tx.modify(Y, _ -> read);
        });
    assertThat(session.clashes()).extracting(EditingSession.Clash::id).containsExactly(X);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void movingOnDuringANestedReadCostsNoRerunIfItsObjectsStayAsTheyWere() {
    read(db, X);
    AtomicInteger runs = new AtomicInteger();
    db.write(
        tx -> {
          runs.incrementAndGet();
          db.read(
              view -> {
                long x = value(view, X);
                set(100, NEAR_X);
                return ((OpenTransaction) tx).isDoomed() ? -1 : x;
              });
          tx.put(Y, bytes(1));
        });
    assertThat(runs).hasValue(1);
  }

  /** The first time, a colleague sets X to 100 and the transaction tries to move past that. */
  private long readXWhileMoving(Transaction tx, AtomicBoolean raced, boolean readsBeforeTheMove) {
    return db.read(
        view -> {
          view.commitNumber();
          if (readsBeforeTheMove) {
            value(view, X);
          }
          if (!raced.getAndSet(true)) {
            set(100, X);
            assertThat(((OpenTransaction) tx).isDoomed()).isEqualTo(readsBeforeTheMove);
          }
          return value(view, X);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noRunSeesOneStateThroughItsTransactionAndAnotherThroughANestedRead(boolean nestedFirst) {
    List<List<Long>> sights = new ArrayList<>();
    AtomicBoolean raced = new AtomicBoolean();
    db.write(
        tx -> {
          long x = nestedFirst ? read(db, X) : value(tx, X);
          if (!raced.getAndSet(true)) {
            set(1, X, Y);
          }
          sights.add(List.of(x, nestedFirst ? value(tx, Y) : read(db, Y)));
          tx.put(NEAR_X, bytes(x));
        });
    assertThat(sights).isSubsetOf(List.of(0L, 0L), List.of(1L, 1L)).endsWith(List.of(1L, 1L));
  }

  @Test
  void aNestedReadSeesThePresentInAnEditThatHasLostAndThatEditClashes() {
    EditingSession session = db.edit();
    List<Long> seen =
        session.update(
            "look",
            tx -> {
              long x = value(tx, X);
              set(1, X, Y);
              return List.of(x, read(db, Y), value(tx, Y));
            });
    assertThat(seen).containsExactly(0L, 1L, 0L);
    assertThat(session.clashes()).extracting(EditingSession.Clash::id).containsExactly(X, Y);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void anEditThatCanMoveIsMadeOfOneState() {
    read(db, Y);
    read(db, NEAR_X);
    List<Long> seen =
        db.edit()
            .update(
                "look",
                tx -> {
                  value(tx, X);
                  set(1, NEAR_X, Y);
                  return List.of(read(db, NEAR_X), value(tx, Y));
                });
    assertThat(seen).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEditThatStandsStillRestsOnWhatItsNestedReadSaw(boolean readThrows) {
    EditingSession session = db.edit();
    session.write(
        "copy",
        tx -> {
          tx.commitNumber();
          set(1, X);
          long[] x = {0};
          try {
            db.read(view -> (x[0] = value(view, X)) / (readThrows ? 0 : 1));
          } catch (ArithmeticException e) {
            assertThat(readThrows).isTrue();
          }
          assertThat(x[0]).isEqualTo(1);
          tx.modify(Y, _ -> bytes(x[0]));
        });
    assertThat(session.clashes()).isEmpty();
    set(2, X);
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
  }

  @Test
  void aNestedReadNeverFailsInALongEditThatHasLost() {
    long y =
        db.edit()
            .update(
                "wait",
                tx -> {
                  value(tx, X);
                  set(1, X, Y);
                  cluster.compute(Duration.ofMillis(2 * Limits.RESERVATION_LIFE_MILLIS));
                  return read(db, Y);
                });
    assertThat(y).isEqualTo(1);
  }

  @Test
  void aNestedReadSeesWhatWasCommittedAfterTheUpdateBegan() {
    read(db, Y);
    AtomicInteger runs = new AtomicInteger();
    db.write(
        tx -> {
          value(tx, X);
          db.read(View::commitNumber);
          set(runs.incrementAndGet(), Y);
          assertThat(read(db, Y)).isEqualTo(runs.get());
        });
    assertThat(runs).hasValue(1);
  }

  @Test
  void aLostRunGoesOnThroughNestedReadsAndSoLearnsAllThatItNeeds() {
    List<Long> seen = new ArrayList<>();
    db.write(
        tx -> {
          long x = value(tx, X);
          if (x == 0) {
            set(1, X, Y);
          }
          seen.add(x + read(db, Y));
        });
    assertThat(seen).containsExactly(0L, 2L);
  }

  @Test
  void aBodyCanWaitForAChangeByNestedReads() {
    db.write(
        tx -> {
          for (int polls = 0; read(db, X) == 0; polls++) {
            assertThat(polls).isLessThan(100);
            set(1, X);
            cluster.compute(Duration.ofMillis(Limits.RESERVATION_LIFE_MILLIS / 20));
          }
          tx.put(Y, bytes(1));
        });
    assertThat(read(db, Y)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noExceptionThatComesOfAStaleNestedReadLeavesAnUpdate(boolean standsStill) {
    AtomicBoolean raced = new AtomicBoolean();
    assertThat(db.<Long>update(tx -> divideByNestedY(tx, raced, standsStill))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noNestedReadIsStaleInAnEdit(boolean standsStill) {
    long quotient =
        db.edit().update("divide", tx -> divideByNestedY(tx, new AtomicBoolean(), standsStill));
    assertThat(quotient).isEqualTo(1);
  }

  @Test
  void anErrorLeavesAnEditOnlyIfItsNestedReadWasCurrent() {
    AtomicBoolean raced = new AtomicBoolean();
    AssertionError error = new AssertionError();
    Consumer<Transaction> body =
        tx -> {
          tx.get(X);
          if (!raced.getAndSet(true)) {
            set(1, X, Y);
          }
          read(db, Y);
          throw error;
        };
    assertThatThrownBy(() -> db.edit().write("stale", body))
        .isInstanceOf(ConflictException.class)
        .hasCause(error);
    assertThatThrownBy(() -> db.edit().write("current", body)).isSameAs(error);
  }

  @Test
  void anExceptionThatComesOfACurrentNestedReadReachesTheCaller() {
    assertThatThrownBy(() -> db.update(_ -> 1 / read(db, Y)))
        .isInstanceOf(ArithmeticException.class);
    assertThatThrownBy(() -> db.edit().update("divide", _ -> 1 / read(db, Y)))
        .isInstanceOf(ArithmeticException.class);
  }

  /**
   * The first time, a colleague sets X and Y to 1 after the transaction is tied to its snapshot.
   */
  private long divideByNestedY(Transaction tx, AtomicBoolean raced, boolean standsStill) {
    if (standsStill) {
      tx.commitNumber();
    } else {
      read(db, X);
    }
    if (!raced.getAndSet(true)) {
      set(1, X, Y);
    }
    return 1 / read(db, Y);
  }

  @Test
  void aNestedViewEndsWithItsRead() {
    db.write(
        _ -> {
          View ended = db.read(view -> view);
          assertThatThrownBy(() -> ended.get(X)).isInstanceOf(IllegalStateException.class);
        });
  }

  @Test
  void aNestedReadInAnEditSeesNoEarlierEdit() {
    EditingSession session = db.edit();
    long created =
        session.update(
            "first",
            tx -> {
              tx.modify(X, _ -> bytes(1));
              tx.setRoot("x", X);
              return tx.create(bytes(1));
            });
    session.write(
        "second",
        tx -> {
          assertThat(read(db, X)).isZero();
          assertThat(db.<Boolean>read(view -> view.get(created) == null)).isTrue();
          assertThat(db.read(View::roots)).isEmpty();
          tx.put(X, bytes(value(tx, X) + 1));
        });
    session.save();
    assertThat(read(db, X)).isEqualTo(2);
  }

  @Test
  void aNestedReadNeedsNoPlaceOfItsOwn() {
    Runnable[] nest = new Runnable[1];
    int[] depth = {0};
    nest[0] =
        () ->
            db.read(
                view -> {
                  if (++depth[0] < 4 * ConcurrencyLimiter.PLACES) {
                    nest[0].run();
                  }
                  return true;
                });
    long start = cluster.nanoTime();
    nest[0].run();
    assertThat(cluster.nanoTime() - start).isLessThan(ConcurrencyLimiter.EXPIRY_NANOS);
  }

  @Test
  void aNestedReadSeesNoUncommittedWrite() {
    db.write(
        tx -> {
          tx.put(X, bytes(1));
          assertThat(read(db, X)).isZero();
        });
    assertThat(read(db, X)).isEqualTo(1);
  }

  private static void assertRefused(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("inside the body");
  }
}
