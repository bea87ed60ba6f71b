package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class OutcomeTest extends ScriptedTest {
  private static final ClientOptions IMPATIENT =
      ScriptedCluster.options().withTimeout(Duration.ofSeconds(1));

  @Test
  void aLostAcknowledgementMeansOneApplicationAndTheRealNumber() {
    Database db = cluster.connect();
    cluster.once(
        Request.Commit.class,
        commit -> {
          commit.carryOut();
          set(9, Y);
          commit.connection.cut();
        });
    assertThat(increment(db, X)).isEqualTo(cluster.current(X).number());
    assertThat(read(db, X)).isEqualTo(1);
    assertThat(cluster.seen(Request.Commit.class)).hasSize(1);
  }

  @Test
  void aCommitStillInFlightIsFencedBeforeItsWritesGoAgain() {
    Database db = cluster.connect();
    AtomicReference<ScriptedCluster.Incoming> delayed = new AtomicReference<>();
    set(0, Y);
    cluster.once(
        Request.Commit.class,
        commit -> {
          delayed.set(commit);
          commit.connection.cut();
        });
    db.write(tx -> tx.overwrite(X, bytes(1)));
    set(2, X);

    assertThat(delayed.get().carryOut()).isInstanceOf(Reply.Refused.class);
    assertThat(read(db, X)).isEqualTo(2);
  }

  @Test
  void aCommitInDoubtStaysResolvableByAnotherClient() {
    Database db = cluster.connect(IMPATIENT);
    cluster.always(Request.Resolve.class, _ -> true);
    cluster.once(Request.Commit.class, ScriptedCluster.Incoming::carryOut);
    InDoubtException doubt = catchThrowableOfType(InDoubtException.class, () -> increment(db, X));
    cluster.clearRules();
    increment(db, Y);

    assertThat(cluster.seen(Request.Commit.class))
        .extracting(c -> c.id().lane())
        .containsExactly(0, 1);
    assertThat(cluster.connect().resolve(doubt.transactionId()))
        .isEqualTo(new Outcome.Committed(cluster.current(X).number()));
    cluster.model = new ModelDatabase(8);
    assertThat(cluster.connect().resolve(doubt.transactionId())).isEqualTo(new Outcome.Unknown());
    assertThatThrownBy(() -> db.resolve("7")).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aForgottenOutcomeIsInDoubtAndNeverAborted() {
    Database db = cluster.connect();
    cluster.once(Request.Commit.class, commit -> commit.answer(new Reply.Unknown()));
    cluster.once(Request.Resolve.class, resolve -> resolve.answer(new Reply.Unknown()));
    assertThatThrownBy(() -> increment(db, X)).isInstanceOf(InDoubtException.class);
  }

  @Test
  void refusalsThatPassAreRetriedUnderNewIds() {
    Database db = cluster.connect();
    cluster.once(Request.Commit.class, commit -> commit.refuse(Reply.Reason.UNAVAILABLE));
    cluster.once(Request.Commit.class, commit -> commit.refuse(Reply.Reason.OVERLOADED));
    cluster.once(Request.Commit.class, commit -> commit.refuse(Reply.Reason.UNKNOWN_CLIENT));
    increment(db, X);
    assertThat(cluster.seen(Request.Commit.class))
        .extracting(Request.Commit::id)
        .containsExactly(
            new TxId(1, 0, 1), new TxId(1, 0, 2), new TxId(1, 0, 3), new TxId(2, 0, 1));
  }

  @Test
  void lastingOverloadEndsInItsOwnException() {
    Database db = cluster.connect(IMPATIENT);
    cluster.always(
        Request.Commit.class,
        commit -> {
          commit.refuse(Reply.Reason.OVERLOADED);
          return true;
        });
    assertThatThrownBy(() -> increment(db, X)).isInstanceOf(OverloadedException.class);
    assertThat(cluster.seen(Request.Commit.class)).hasSizeLessThan(12);
  }

  @Test
  void aSilentGatewayIsLeftForAnother() {
    Database db = cluster.connect();
    cluster.connections.getFirst().frozen = true;
    increment(db, X);
    assertThat(cluster.connections.get(1).address).isNotEqualTo(cluster.connections.get(0).address);
  }

  @Test
  void aGatewayThatOnlyAnswersHeartbeatsIsLeftToo() {
    Database db = cluster.connect();
    ScriptedCluster.Connection first = cluster.connections.getFirst();
    cluster.always(Request.Sync.class, sync -> sync.connection == first);
    assertThat(read(db, X)).isZero();
    assertThat(db.stats().reconnects()).isPositive();
  }

  @Test
  void aRevokedClientIsToldAtOnce() {
    cluster.always(
        Request.Open.class,
        open -> {
          open.refuse(Reply.Reason.DENIED);
          return true;
        });
    assertThatThrownBy(cluster::connect).isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void aLongBodyReservesItsWholeFootprintAndGivesWay() {
    Database db = cluster.connect();
    AtomicInteger attempts = new AtomicInteger();
    db.write(
        tx -> {
          tx.put(Y, bytes(value(tx, X) + value(tx, NEAR_X)));
          tx.create(bytes(0));
          computeForLong();
          if (attempts.incrementAndGet() == 1) {
            set(1, X);
          }
        });
    assertThat(cluster.seen(Request.Reserve.class)).hasSize(1);
    Request.Reserve reserve = cluster.seen(Request.Reserve.class).getFirst();
    assertThat(ids(reserve.shared())).containsExactly(X, NEAR_X);
    assertThat(ids(reserve.exclusive())).containsExactly(Y);
    assertThat(reserve.holdMillis()).isGreaterThanOrEqualTo(10);
    assertThat(cluster.seen(Request.Commit.class).getLast().reservation())
        .isEqualTo(reserve.reservation());
  }

  @Test
  void anUpdateReservesAHotObjectBeforeItReadsIt() {
    Database db = clientThatFindsXHot();
    db.write(
        tx -> {
          tx.put(Y, bytes(value(tx, X)));
          assertThat(cluster.seen(Request.Reserve.class)).hasSize(1);
        });
    Request.Reserve reserve = cluster.seen(Request.Reserve.class).getFirst();
    assertThat(ids(reserve.shared())).containsExactly(X);
    assertThat(ids(reserve.exclusive())).isEmpty();
    assertThat(reserve.limitMillis()).isGreaterThan(reserve.holdMillis());
    assertThat(cluster.seen(Request.Commit.class))
        .extracting(Request.Commit::reservation)
        .containsExactly(reserve.reservation());
  }

  @Test
  void aWriterOfAHotObjectReservesItBeforeItCommitsAndKeepsItForTheRerun() {
    Database db = clientThatFindsXHot();
    AtomicInteger attempts = new AtomicInteger();
    db.write(
        tx -> {
          tx.put(X, bytes(value(tx, X) + 1));
          if (attempts.incrementAndGet() == 1) {
            set(10, X);
          }
        });
    assertThat(read(db, X)).isEqualTo(11);
    assertThat(cluster.seen(Request.Reserve.class))
        .extracting(reserve -> ids(reserve.exclusive()))
        .containsExactly(List.of(), List.of(X));
    Request.Reserve reserve = cluster.seen(Request.Reserve.class).getLast();
    assertThat(reserve.holdMillis()).isZero();
    assertThat(cluster.seen(Request.Commit.class))
        .extracting(Request.Commit::reservation)
        .containsExactly(reserve.reservation());

    set(12, X);
    db.write(tx -> tx.put(X, bytes(value(tx, X) + 1)));
    assertThat(cluster.seen(Request.Reserve.class))
        .as("a known writer never queues to read")
        .hasSize(3);
  }

  @Test
  void aReservationIsKeptAliveAndReleasedIfNoCommitEndsIt() {
    Database db = cluster.connect();
    AtomicInteger attempts = new AtomicInteger();
    db.write(
        tx -> {
          value(tx, X);
          if (attempts.incrementAndGet() == 1) {
            computeForLong();
            set(1, X);
          } else {
            ScriptedCluster.awaitTrue(
                () -> cluster.heartbeats.stream().anyMatch(h -> h.reservations().length == 1));
          }
        });
    read(db, X);
    assertThat(cluster.seen(Request.Release.class))
        .containsExactly(
            new Request.Release(cluster.seen(Request.Reserve.class).getFirst().reservation()));
  }

  @Test
  void aCommitThatIsKnownToBeDoomedIsNotSent() {
    Database db = cluster.connect();
    OpenTransaction tx = db.begin();
    tx.put(X, bytes(1));
    set(2, X);
    read(db, Y);
    assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
    assertThat(cluster.seen(Request.Commit.class)).isEmpty();
  }

  private Database clientThatFindsXHot() {
    cluster.model.hot = List.of(new Answer.Hot(X, 100_000));
    Database db = cluster.connect();
    for (int change = 1; change <= 5; change++) {
      set(change, X);
      read(db, X);
    }
    return db;
  }

  private void computeForLong() {
    cluster.compute(Duration.ofMillis(10));
  }

  private static List<Long> ids(ObjectSet set) {
    List<Long> ids = new ArrayList<>();
    set.forEach(ids::add);
    return ids;
  }
}
