package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Checkout;
import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Outcome;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks between a write and its outcome. */
class CommitGuardsTest extends ScriptedTest {
  private static final long ABSENT = Ids.of(10, 9);

  private Database db;

  @BeforeEach
  void connect() {
    db = cluster.connect();
  }

  @Test
  void aCommitThatWasNeverSentIsNotInDoubt() {
    Database impatient =
        cluster.connect(ScriptedCluster.options().withTimeout(Duration.ofSeconds(1)));
    increment(impatient, X);
    OpenTransaction tx = impatient.begin();
    tx.put(X, bytes(9));
    cluster.always(Request.Open.class, _ -> true);
    cluster.cutAll();
    ScriptedCluster.awaitTrue(() -> !((Client) impatient).session.isOpen());
    assertThatThrownBy(tx::commit).isInstanceOf(UnavailableException.class);
  }

  @Test
  void anIdThatTheClusterHasForgottenResolvesToUnknown() {
    cluster.once(Request.Resolve.class, resolve -> resolve.answer(new Reply.Unknown()));
    assertThat(db.resolve(new Doubt(cluster.model.identity, new TxId(1, 0, 1)).text()))
        .isEqualTo(new Outcome.Unknown());
  }

  @Test
  void aCommitNamesTheLocksOnWhatItReadsOrWritesAndNoOthers() {
    try (Checkout _ = db.lock(X);
        Checkout _ = db.lock(NEAR_X);
        Checkout _ = db.lock(Y)) {
      db.write(tx -> tx.overwrite(Y, tx.get(X)));
    }
    assertThat(lastCommit().locks()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInterruptedThreadStillReleasesLocksAsItCloses(boolean closesTheCheckout) {
    Checkout checkout = db.lock(X);
    cluster.once(Request.Unlock.class, unlock -> unlock.refuse(Reply.Reason.UNAVAILABLE));
    Thread.currentThread().interrupt();
    if (closesTheCheckout) {
      checkout.close();
    }
    db.close();
    assertThat(Thread.interrupted()).isTrue();
    assertThat(cluster.seen(Request.Unlock.class)).hasSize(2);
  }

  @Test
  void repeatedReleasesLeaveRoomForOtherCalls() {
    int count = Limits.CALLS_IN_FLIGHT + 1;
    cluster.always(Request.Unlock.class, _ -> true);
    cluster.always(
        Request.Lock.class,
        lock -> {
          lock.refuse(Reply.Reason.LOCKED);
          return true;
        });
    // Each lock that fails is released, in case an earlier try got through.
    for (int i = 0; i < count; i++) {
      assertThatThrownBy(() -> db.lock(X)).isInstanceOf(LockedException.class);
    }
    ScriptedCluster.awaitTrue(() -> !cluster.seen(Request.Unlock.class).isEmpty());
    increment(db, X);
    assertThat(cluster.seen(Request.Unlock.class)).hasSizeLessThan(count / 2);

    cluster.clearRules();
    cluster.cutAll();
    ScriptedCluster.awaitTrue(
        () -> cluster.seen(Request.Unlock.class).stream().distinct().count() == count);
  }

  @Test
  void aClaimThatWasSentAndNotAnsweredIsInDoubt() {
    Database impatient =
        cluster.connect(ScriptedCluster.options().withTimeout(Duration.ofSeconds(1)));
    cluster.always(Request.Ticketed.class, _ -> true);
    assertThatThrownBy(() -> impatient.releaseClaim("deck")).isInstanceOf(InDoubtException.class);
    assertThatThrownBy(() -> impatient.claim("deck", X))
        .isInstanceOfSatisfying(
            InDoubtException.class,
            doubt ->
                assertThat(db.resolve(doubt.transactionId())).isEqualTo(new Outcome.Unknown()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newObjectsLeaveAShardThatTheClusterNoLongerHandsOut(boolean apart) {
    for (int i = 0; i < 4; i++) {
      db.write(tx -> tx.createApart(bytes(1)));
    }
    db.write(tx -> tx.create(bytes(1)));
    cluster.always(
        Request.Allocate.class,
        call -> {
          Reply.Allocated pages = (Reply.Allocated) call.carryOut();
          call.answer(new Reply.Allocated(Ids.pageOf(1, pages.firstPage()), pages.pages()));
          return true;
        });
    cluster.compute(Duration.ofSeconds(3));
    long made = db.update(tx -> apart ? tx.createApart(bytes(1)) : tx.create(bytes(1)));
    assertThat(Ids.shard(made)).isOne();
  }

  @Test
  void aClientWhoseReleaseWasNotConfirmedCanBeClosedAgain() {
    db.lock(X);
    cluster.always(Request.Unlock.class, _ -> true);
    db.close();
    assertThatCode(db::close).doesNotThrowAnyException();
  }

  @Test
  void aFinalRefusalIsThrownAndTheCommitIsNotSentAgain() {
    cluster.once(Request.Commit.class, commit -> commit.refuse(Reply.Reason.LOCKED));
    assertThatThrownBy(() -> increment(db, X)).isInstanceOf(LockedException.class);
    assertThat(cluster.current(X).bytes()).isEqualTo(bytes(0));
  }

  @Test
  void aConflictThatNamesNothingIsCheckedAndNotBelieved() {
    cluster.once(Request.Commit.class, commit -> commit.answer(new Reply.Conflict(List.of())));
    OpenTransaction tx = db.begin();
    tx.put(X, bytes(1));
    assertThat(tx.commit()).isEqualTo(cluster.current(X).number());
  }

  @ParameterizedTest
  @ValueSource(strings = {"too old", "fenced", "unexplained"})
  void aCommitThatIsSentAgainKeepsTheRootsThatItMovedPast(String answer) {
    String neighbour =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "theirs-" + i)
            .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("mine"))
            .findFirst()
            .orElseThrow();
    OpenTransaction tx = db.begin();
    tx.setRoot("mine", X);
    cluster.connect().write(other -> other.setRoot(neighbour, Y));
    cluster.once(
        Request.Commit.class,
        commit ->
            commit.answer(
                switch (answer) {
                  case "too old" -> new Reply.Refused(Reply.Reason.TOO_OLD, "scripted");
                  case "fenced" -> new Reply.Fenced();
                  default -> new Reply.Conflict(List.of());
                }));
    tx.commit();
    Map<String, Long> both = Map.of("mine", X, neighbour, Y);
    assertThat(cluster.connect().read(View::roots)).isEqualTo(both);
    assertThat(db.read(View::roots)).isEqualTo(both);
  }

  @Test
  void aTransactionThatWroteNothingStillConflicts() {
    OpenTransaction tx = db.begin();
    value(tx, X);
    set(1, X);
    assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
  }

  @Test
  void aBlindWriteIsDoomedByADeletionAndByNothingElse() {
    try (OpenTransaction tx = db.begin()) {
      tx.overwrite(X, bytes(1));
      set(2, X);
      assertThat(tx.isDoomed()).isFalse();
      cluster.commit(Collections.singletonMap(X, null));
      assertThat(tx.isDoomed()).isTrue();
    }
  }

  @Test
  void onlyAnObjectThatExistsCanBeWritten() {
    try (OpenTransaction tx = db.begin()) {
      tx.delete(X);
      for (long id : new long[] {ABSENT, X}) {
        assertThatThrownBy(() -> tx.put(id, bytes(1))).isInstanceOf(NoSuchObjectException.class);
        assertThatThrownBy(() -> tx.delete(id)).isInstanceOf(NoSuchObjectException.class);
        assertThatThrownBy(() -> tx.overwrite(id, bytes(1)))
            .isInstanceOf(NoSuchObjectException.class);
      }
    }
  }

  @Test
  void aNewObjectIsReadAsAbsentAndStaysACreationWhenOverwritten() {
    long id =
        db.update(
            tx -> {
              long created = tx.createApart(bytes(1));
              tx.overwrite(created, bytes(2));
              return created;
            });
    assertThat(lastCommit().reads().contains(id)).isTrue();
    assertThat(lastCommit().writes()).extracting(Write::kind).containsExactly(Write.Kind.PUT);
  }

  @Test
  void aTransactionSeesItsOwnWritesUntilItEndsAndCommitsOnce() {
    OpenTransaction tx = db.begin();
    tx.overwrite(X, bytes(1));
    assertThat(value(tx, X)).isEqualTo(1);
    tx.commit();
    assertThatThrownBy(() -> tx.get(X)).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(tx::commit).isInstanceOf(IllegalStateException.class);
    assertThat(cluster.seen(Request.Commit.class)).hasSize(1);
  }

  @Test
  void aRestoreNeverWritesOverAnIdThatWasUsed() {
    try (Tx tx = (Tx) db.begin()) {
      assertThatThrownBy(() -> tx.createAt(X, bytes(1))).hasMessageContaining("has been used");
    }
  }

  @Test
  void readsPastTheLimitAreRefusedAtOnce() {
    try (Tx tx = (Tx) db.begin()) {
      tx.readSet.count(Limits.TRANSACTION_READS);
      assertThatThrownBy(() -> tx.get(X)).isInstanceOf(LimitExceededException.class);
    }
  }

  private Request.Commit lastCommit() {
    return cluster.seen(Request.Commit.class).getLast();
  }
}
