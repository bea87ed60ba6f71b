package dev.keelson.torture.check;

import static dev.keelson.torture.history.Event.Result.ABORTED;
import static dev.keelson.torture.history.Event.Result.AUDITED;
import static dev.keelson.torture.history.Event.Result.COMMITTED;
import static dev.keelson.torture.history.Event.Result.FAILED;
import static dev.keelson.torture.history.Event.Result.IN_DOUBT;
import static dev.keelson.torture.history.Event.Result.THREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.OverloadedException;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Change;
import dev.keelson.torture.history.Event.Delivery;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants each anomaly in a small history, beside the nearest history that is right. */
class CheckerTest {
  private static final long X = 100;
  private static final long Y = 200;
  private static final long SETUP = 1;
  private static final long SECOND = 1_000_000;

  @TempDir Path folder;
  private final Map<String, HistoryFile> files = new HashMap<>();

  /** A run under construction. Its id doubles as its commit number and its values' checksum. */
  private final class Tx {
    private final long id;
    private final List<Event.Read> reads = new ArrayList<>();
    private final List<Event.Write> writes = new ArrayList<>();
    private String client = "ann";

    Tx(long id) {
      this.id = id;
    }

    Tx by(String name) {
      client = name;
      return this;
    }

    Tx reads(long key, long writer) {
      reads.add(new Event.Read(key, writer, (int) writer, writer));
      return this;
    }

    Tx readsDeferred(long key, long writer) {
      reads.add(new Event.Read(key, writer, (int) writer, Event.Read.DEFERRED));
      return this;
    }

    Tx reads(long key, long writer, boolean deferred) {
      return deferred ? readsDeferred(key, writer) : reads(key, writer);
    }

    Tx writes(long key, Change change) {
      writes.add(new Event.Write(key, change, (int) id));
      return this;
    }

    Tx appends(long key, long after) {
      return reads(key, after).writes(key, Change.APPEND);
    }

    void dies() {
      add(client, new Event.Ran(id, reads, writes));
    }

    void fails(long at, String error) {
      dies();
      add(client, new Event.Ended(id, FAILED, at - SECOND, at - SECOND, at, 0, error));
    }

    void ends(Result result, long from, long to) {
      dies();
      long number = result == COMMITTED && !writes.isEmpty() ? id : 0;
      add(client, new Event.Ended(id, result, from, from, to, number, ""));
    }
  }

  @BeforeEach
  void createObjects() {
    new Tx(SETUP).writes(X, Change.CREATE).writes(Y, Change.CREATE).ends(COMMITTED, 1, 2);
  }

  @AfterEach
  void closeFiles() throws IOException {
    for (HistoryFile file : files.values()) {
      file.close();
    }
  }

  @Test
  void acceptsASerialHistory() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).reads(X, SETUP).reads(Y, SETUP).ends(COMMITTED, 15, 30);
    new Tx(4).appends(X, SETUP).ends(ABORTED, 40, 50);
    new Tx(5).appends(X, 2).ends(COMMITTED, 40, 50);
    Report report = audit(5, 2);
    assertThat(report.violations()).isZero();
    assertThat(report.acknowledged()).isEqualTo(5);
  }

  @Test
  void findsWriteSkew() {
    new Tx(2).reads(Y, SETUP).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).reads(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    assertThat(audit(2, 3).anomalies()).containsOnlyKeys(Anomaly.CYCLE);
  }

  @Test
  void findsReadersThatDisagreeOnTheOrder() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    new Tx(4).reads(X, 2).reads(Y, SETUP).ends(COMMITTED, 10, 20);
    new Tx(5).reads(X, SETUP).reads(Y, 3).ends(COMMITTED, 10, 20);
    assertThat(audit(2, 3).anomalies()).containsOnlyKeys(Anomaly.CYCLE);
  }

  @Test
  void findsALostUpdate() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).appends(X, SETUP).ends(COMMITTED, 10, 20);
    assertThat(audit(3, SETUP).anomalies()).containsKeys(Anomaly.LOST_UPDATE, Anomaly.LOST_COMMIT);
  }

  @Test
  void countsALostCommit() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    assertThat(audit(SETUP, SETUP).lost()).isEqualTo(1);
  }

  @Test
  void findsATornCommit() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).reads(X, 2).reads(Y, SETUP).ends(COMMITTED, 10, 20);
    assertThat(audit(2, 2).anomalies()).containsOnlyKeys(Anomaly.TORN_COMMIT);
  }

  @Test
  void findsHalfOfACommitWhoseClientDied() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).dies();
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.TORN_COMMIT);
  }

  @Test
  void findsAnInconsistentViewInADiscardedRun() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).reads(X, 2).reads(Y, SETUP).ends(ABORTED, 10, 20);
    assertThat(audit(2, 2).anomalies()).containsOnlyKeys(Anomaly.INCONSISTENT_VIEW);
  }

  @Test
  void findsStaleReadsThatCommittedOrThrew() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).reads(X, SETUP).ends(COMMITTED, 21, 30);
    new Tx(4).appends(Y, SETUP).ends(COMMITTED, 40, 50);
    new Tx(5).reads(Y, SETUP).ends(THREW, 51, 60);
    assertThat(audit(2, 4).anomalies()).isEqualTo(Map.of(Anomaly.STALE_READ, 2L));
  }

  @Test
  void findsAReadThatGoesBackBehindAnotherRead() {
    new Tx(2).appends(X, SETUP).ends(IN_DOUBT, 10, 20);
    new Tx(3).reads(X, 2).ends(COMMITTED, 30, 40);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 50, 60);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @ParameterizedTest
  @EnumSource(names = {"ABORTED", "FAILED"})
  void aDeferredValueThatADiscardedAttemptSawBindsOthersOnceItIsAcknowledged(Result discarded) {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(3).readsDeferred(X, 2).ends(discarded, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).isEmpty();
    new Tx(5).reads(X, SETUP).ends(COMMITTED, 51, 60);
    assertThat(check(Duration.ZERO).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void aDeferredCommitWhoseClientDiedMayGetItsNumberLate() {
    new Tx(2).appends(X, SETUP).dies();
    new Tx(3).readsDeferred(X, 2).ends(ABORTED, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void anyOtherValueThatADiscardedAttemptSawBindsOthersAtOnce(long number) {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 50);
    add("ann", new Event.Ran(3, List.of(new Event.Read(X, 2, 2, number)), List.of()));
    add("ann", new Event.Ended(3, ABORTED, 20, 20, 30, 0, ""));
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void aNumberedValueBindsOthersWhileItsCommitIsInDoubt() {
    new Tx(2).appends(X, SETUP).ends(IN_DOUBT, 10, 50);
    add("bob", new Event.Resolved(2, COMMITTED, 2, 30 * SECOND));
    new Tx(3).reads(X, 2).ends(ABORTED, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 25 * SECOND, 26 * SECOND);
    new Tx(5).reads(X, 2).reads(Y, SETUP).ends(AUDITED, 40 * SECOND, 41 * SECOND);
    assertThat(check(Duration.ZERO).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void aNumberedValueBindsOthersBesideADeferredOne() {
    new Tx(3).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(2).appends(Y, SETUP).ends(COMMITTED, 10, 50);
    new Tx(4).readsDeferred(X, 3).reads(Y, 2).ends(ABORTED, 20, 30);
    new Tx(5).reads(Y, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(3, 2).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void whatADeferredCommitReadBindsOthersOnceItsValueIsSeen() {
    new Tx(2).appends(Y, SETUP).ends(COMMITTED, 5, 50);
    new Tx(3).appends(X, SETUP).reads(Y, 2).ends(COMMITTED, 10, 50);
    new Tx(4).readsDeferred(X, 3).ends(ABORTED, 20, 30);
    new Tx(5).reads(Y, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(3, 2).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void findsACommitThatBeganAfterALaterOneWasSeenWithItsNumber() {
    new Tx(3).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(4).reads(X, 3).ends(ABORTED, 20, 30);
    new Tx(2).reads(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 35, 40);
    assertThat(audit(3, 2).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsADiscardedAttemptThatReadFromTheFuture(boolean deferred) {
    new Tx(3).reads(X, 2, deferred).ends(ABORTED, 20, 30);
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 40, 50);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsADiscardedAttemptThatReadWhatWasNotYetDecided(boolean deferred) {
    new Tx(4).reads(X, 3, deferred).ends(ABORTED, 20, 30);
    new Tx(2).appends(Y, SETUP).ends(COMMITTED, 35, 40);
    new Tx(3).appends(X, SETUP).reads(Y, 2).ends(COMMITTED, 10, 50);
    assertThat(audit(3, 2).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsADiscardedAttemptThatReadAnOverwriteOfALaterCommit(boolean deferred) {
    new Tx(4).reads(X, 3, deferred).ends(ABORTED, 20, 30);
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 35, 40);
    new Tx(3).writes(X, Change.OVERWRITE).ends(COMMITTED, 10, 50);
    assertThat(audit(3, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "THREW", "OBSERVED"})
  void aDeferredValueBindsOthersAtOnceIfItsReaderWasNotDiscarded(Result result) {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(3).readsDeferred(X, 2).ends(result, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void aDeferredCommitMayRestOnAnother() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 5, 50);
    new Tx(3).readsDeferred(X, 2).writes(X, Change.APPEND).ends(COMMITTED, 10, 50);
    new Tx(4).readsDeferred(X, 3).ends(ABORTED, 20, 30);
    new Tx(5).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(3, SETUP).anomalies()).isEmpty();
  }

  @Test
  void findsHalfOfADeferredCommit() {
    new Tx(2).appends(X, SETUP).appends(Y, SETUP).ends(COMMITTED, 10, 50);
    new Tx(3).readsDeferred(X, 2).reads(Y, SETUP).ends(ABORTED, 20, 30);
    assertThat(audit(2, 2).anomalies()).containsOnlyKeys(Anomaly.INCONSISTENT_VIEW);
  }

  @Test
  void findsADeferredValueThatNeverCommitted() {
    new Tx(2).appends(X, SETUP).ends(ABORTED, 10, 50);
    new Tx(3).readsDeferred(X, 2).ends(ABORTED, 20, 30);
    assertThat(audit(SETUP, SETUP).anomalies()).containsOnlyKeys(Anomaly.ABORTED_READ);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsADeferredValueThatVanishedWithItsClient(boolean isInDoubt) {
    Tx writer = new Tx(2).appends(X, SETUP);
    if (isInDoubt) {
      writer.ends(IN_DOUBT, 10, 50);
    } else {
      writer.dies();
    }
    new Tx(3).readsDeferred(X, 2).ends(ABORTED, 20, 30);
    assertThat(audit(SETUP, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void whatAnOfflineViewSawBindsOthersAtOnce() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(3).reads(X, 2).ends(Result.OBSERVED, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void whatACommittedRunSawBindsOthersAtOnce() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 50);
    new Tx(3).reads(X, 2).ends(COMMITTED, 20, 30);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 40, 45);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void allowsForSkewOnlyBetweenMachines() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).by("far").reads(X, SETUP).ends(COMMITTED, 900, 910);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
    assertThat(check(Duration.ofMillis(1)).anomalies()).isEmpty();
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 900, 910);
    assertThat(check(Duration.ofMillis(1)).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void letsACommitInDoubtApplyLateOrNever() {
    new Tx(2).appends(X, SETUP).ends(IN_DOUBT, 10, 20);
    new Tx(3).appends(Y, SETUP).ends(IN_DOUBT, 10, 20);
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 30, 40);
    assertThat(audit(2, SETUP).anomalies()).isEmpty();
  }

  @Test
  void holdsAResolutionToItsWord() {
    new Tx(2).appends(X, SETUP).ends(IN_DOUBT, 10, 20);
    new Tx(3).appends(Y, SETUP).ends(IN_DOUBT, 10, 20);
    add("bob", new Event.Resolved(2, ABORTED, 0, 30));
    add("bob", new Event.Resolved(3, COMMITTED, 3, 30));
    assertThat(audit(2, SETUP).anomalies()).containsKeys(Anomaly.ABORTED_READ, Anomaly.LOST_COMMIT);
  }

  @Test
  void findsAnAbortedWrite() {
    new Tx(2).appends(X, SETUP).ends(ABORTED, 10, 20);
    assertThat(audit(2, SETUP).anomalies()).containsOnlyKeys(Anomaly.ABORTED_READ);
  }

  @Test
  void findsValuesThatNobodyWrote() {
    List<Event.Read> reads =
        List.of(
            new Event.Read(X, SETUP, 999, SETUP),
            new Event.Read(Y, 77, 77, 0),
            new Event.Read(X, 0, 0, 0));
    add("ann", new Event.Ran(2, reads, List.of()));
    assertThat(audit(SETUP, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.CORRUPT_READ, 3L));
  }

  @Test
  void findsAWrongCommitNumber() {
    add("ann", new Event.Ran(2, List.of(new Event.Read(X, SETUP, 1, 9)), List.of()));
    assertThat(audit(SETUP, SETUP).anomalies()).containsOnlyKeys(Anomaly.WRONG_NUMBER);
  }

  @Test
  void findsADeletedObjectThatCameBack() {
    new Tx(2).writes(300, Change.CREATE).ends(COMMITTED, 3, 4);
    new Tx(3).reads(300, 2).writes(300, Change.DELETE).ends(COMMITTED, 10, 20);
    new Tx(4).reads(300, 0).ends(COMMITTED, 30, 40);
    assertThat(audit(SETUP, SETUP).anomalies()).isEmpty();
    new Tx(5).reads(300, 2).ends(COMMITTED, 50, 60);
    assertThat(check(Duration.ZERO).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void findsBlindWritesOrderedAgainstRealTime() {
    new Tx(3).writes(X, Change.OVERWRITE).ends(COMMITTED, 10, 20);
    new Tx(2).writes(X, Change.OVERWRITE).ends(COMMITTED, 30, 40);
    assertThat(audit(3, SETUP).anomalies()).containsOnlyKeys(Anomaly.STALE_READ);
  }

  @Test
  void findsACommitWhileCutOff() {
    add("bob", new Event.Silenced("ann", new Span(10, 100)));
    new Tx(2).reads(X, SETUP).ends(COMMITTED, 5, 20);
    new Tx(3).reads(X, SETUP).ends(COMMITTED, 50, 120);
    assertThat(audit(SETUP, SETUP).anomalies()).isEmpty();
    new Tx(4).reads(X, SETUP).ends(COMMITTED, 50, 60);
    assertThat(check(Duration.ZERO).anomalies()).containsOnlyKeys(Anomaly.CUT_OFF_COMMIT);
  }

  @Test
  void findsWritesAndLocksUnderAnothersLock() {
    add("ann", new Event.Held(new long[] {X}, new Span(10, 100)));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 20, 30);
    new Tx(3).by("bob").appends(X, 2).ends(COMMITTED, 40, 50);
    new Tx(4).by("bob").appends(X, 3).ends(COMMITTED, 60, 110);
    add("bob", new Event.Held(new long[] {X, Y}, new Span(90, 200)));
    assertThat(audit(4, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.LOCK_BROKEN, 2L));
  }

  @Test
  void findsWritesLocksAndClaimsUnderAnothersClaim() {
    add("ann", new Event.Claimed(1, "ann", new long[] {X}, new Span(10, SECOND)));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.RELEASING, 100));
    add("bob", new Event.Claimed(2, "bob", new long[] {X, Y}, new Span(110, SECOND)));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 20, 30);
    new Tx(3).by("bob").appends(X, 2).ends(COMMITTED, 90, 105);
    assertThat(audit(3, SETUP).anomalies()).isEmpty();
    new Tx(4).appends(Y, SETUP).ends(COMMITTED, 120, 130);
    add("bob", new Event.Held(new long[] {X}, new Span(40, 50)));
    add("ann", new Event.Claimed(3, "ann", new long[] {Y}, new Span(200, SECOND)));
    assertThat(check(Duration.ZERO).anomalies()).containsEntry(Anomaly.CLAIM_IGNORED, 3L);
  }

  @Test
  void findsAClaimThatIsLostOrComesBack() {
    add("ann", new Event.Claimed(1, "ann", new long[] {X}, new Span(10, SECOND)));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.RELEASING, 100));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.RELEASED, 120));
    add("bob", new Event.ClaimSeen(X, 0, new Span(90, 110)));
    add("bob", new Event.ClaimSeen(X, 1, new Span(110, 130)));
    assertThat(audit(SETUP, SETUP).anomalies()).isEmpty();
    add("bob", new Event.ClaimSeen(X, 0, new Span(20, 30)));
    add("bob", new Event.ClaimSeen(X, 1, new Span(130, 140)));
    assertThat(check(Duration.ZERO).anomalies())
        .isEqualTo(Map.of(Anomaly.CLAIM_LOST, 1L, Anomaly.CLAIM_OUTLIVED, 1L));
  }

  @Test
  void findsACommitOnABrokenClaim() {
    add("ann", new Event.Claimed(1, "ann", new long[] {X}, new Span(10, SECOND)));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.BREAKING, 20));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.BROKEN, 30));
    add("ann", new Event.ClaimEnding(1, Event.ClaimStep.RELEASING, 100));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 25, 35);
    new Tx(3).appends(X, 2).ends(COMMITTED, 40, 50);
    new Tx(4).appends(X, 3).ends(COMMITTED, 90, 110);
    assertThat(audit(4, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.CLAIM_OUTLIVED, 1L));
  }

  @Test
  void findsALockThatOutlivesItsLease() {
    add("bob", new Event.Silenced("ann", new Span(SECOND, 20 * SECOND)));
    add("bob", new Event.HolderSeen("ann", new Span(10 * SECOND, 12 * SECOND)));
    assertThat(audit(SETUP, SETUP).longestLapseMs()).isEqualTo(9000);
    add("bob", new Event.HolderSeen("ann", new Span(12 * SECOND, 13 * SECOND)));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.LOCK_OUTLIVED, 1L));
  }

  @Test
  void findsWatchesOutOfOrderOrIncomplete() {
    long[] keys = {X, Y};
    long[] before = {1, 1};
    long[] after = {3, 2};
    Delivery x = new Delivery(X, 3, 7);
    Delivery y = new Delivery(Y, 2, 8);
    add("ann", new Event.Watched(keys, before, after, List.of(x, y)));
    add("ann", new Event.Watched(keys, before, after, List.of(y, x)));
    add("ann", new Event.Watched(keys, before, after, List.of(x)));
    assertThat(audit(SETUP, SETUP).anomalies())
        .isEqualTo(Map.of(Anomaly.WATCH_DISORDER, 1L, Anomaly.WATCH_MISSED, 1L));
  }

  @Test
  void ordersBlindWritesAmongAppends() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).writes(X, Change.OVERWRITE).ends(COMMITTED, 30, 40);
    new Tx(4).appends(X, 3).ends(COMMITTED, 50, 60);
    new Tx(6).writes(X, Change.OVERWRITE).ends(COMMITTED, 70, 80);
    assertThat(audit(6, SETUP).violations()).isZero();
    new Tx(5).appends(X, 2).ends(COMMITTED, 50, 60);
    assertThat(check(Duration.ZERO).anomalies()).containsKey(Anomaly.WRONG_NUMBER);
  }

  @Test
  void findsAPastReadOfAnotherCommit() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    new Tx(3).appends(X, 2).ends(COMMITTED, 30, 40);
    new Tx(4).reads(X, 2).ends(ABORTED, 50, 60);
    add("ann", new Event.ReadAsOf(4, 2));
    assertThat(audit(3, SETUP).violations()).isZero();
    add("ann", new Event.ReadAsOf(4, SETUP));
    add("ann", new Event.ReadAsOf(4, 3));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_PAST, 2L));
  }

  @Test
  void findsALogThatListsOtherObjectsOrHasGone() {
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, 20);
    add("ann", new Event.Logged(2, 0, new long[] {X}));
    assertThat(audit(2, SETUP).violations()).isZero();
    add("ann", new Event.Logged(2, 0, new long[] {Y}));
    add("ann", new Event.Logged(2, 0, new long[] {X, Y}));
    add("ann", new Event.PastMissing("It begins after commit 2"));
    assertThat(check(Duration.ZERO).anomalies())
        .isEqualTo(Map.of(Anomaly.WRONG_PAST, 2L, Anomaly.HISTORY_LOST, 1L));
  }

  @Test
  void excusesUntrueTimesOnlyWhileMostClocksAreWrong() {
    add("bob", new Event.Supervised());
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    add("ann", new Event.Logged(2, 10_500, new long[] {X}));
    add("ann", new Event.TimeFound(5_000, SETUP));
    add("ann", new Event.TimeFound(30_000, 2));
    assertThat(audit(2, SETUP).violations()).isZero();
    add("ann", new Event.Logged(2, 310_000, new long[] {X}));
    add("ann", new Event.TimeFound(14_000, SETUP));
    add("ann", new Event.TimeRefused(12_000, new Span(15 * SECOND, 16 * SECOND), "to come"));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 3L));
    add("bob", new Event.ClocksWrong(new Span(9 * SECOND, 20 * SECOND), 300 * SECOND));
    add("ann", new Event.TimeRefused(310_000, new Span(400 * SECOND, 401 * SECOND), "twice"));
    assertThat(check(Duration.ZERO).violations()).isZero();
    add("ann", new Event.TimeRefused(100_000, new Span(400 * SECOND, 401 * SECOND), "once"));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 1L));
  }

  @Test
  void oneWrongClockExcusesNoUndatedCommit() {
    add("bob", new Event.Supervised());
    Span spell = new Span(9 * SECOND, 20 * SECOND);
    add("bob", new Event.Fault("clock-step", "", spell, true, ""));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    add("ann", new Event.Logged(2, Event.Logged.UNDATED, new long[] {X}));
    add(
        "ann",
        new Event.TimeRefused(
            12_000, spell.narrowed(5 * SECOND), "too few of the servers' clocks"));
    assertThat(audit(2, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 2L));
    add("bob", new Event.Fault("kill", "overlapping", spell, false, ""));
    assertThat(check(Duration.ZERO).violations()).isZero();
  }

  @Test
  void clocksThatAreSetBackLaterExcuseNoRefusal() {
    add("bob", new Event.Supervised());
    add("ann", new Event.TimeRefused(12_000, new Span(15 * SECOND, 16 * SECOND), "early"));
    add("bob", new Event.ClocksWrong(new Span(310 * SECOND, 320 * SECOND), -300 * SECOND));
    assertThat(audit(SETUP, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 1L));
  }

  @Test
  void findsACommitThatWasCalledTooOldButIsKept() {
    add("bob", new Event.Supervised());
    add("bob", new Event.HistoryBegins(5, 0));
    add("ann", new Event.TooOld(4));
    assertThat(audit(SETUP, SETUP).violations()).isZero();
    add("ann", new Event.TooOld(5));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.HISTORY_LOST, 1L));
  }

  @Test
  void findsATimeWhoseAnswerChangesWhateverTheClocksDo() {
    add("bob", new Event.ClocksWrong(new Span(0, 99 * SECOND), SECOND));
    add("ann", new Event.TimeFound(5_000, 7));
    add("ann", new Event.TimeFound(6_000, 9));
    assertThat(audit(SETUP, SETUP).violations()).isZero();
    add("ann", new Event.TimeFound(5_000, 8));
    add("ann", new Event.TimeFound(7_000, 8));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 2L));
  }

  @Test
  void excusesErrorsOnlyInOutagesOrForTheClientStruck() {
    add("bob", new Event.Supervised());
    add("bob", new Event.Fault("kill", "", new Span(10, 20), true, ""));
    add("bob", new Event.Fault("kill-all", "", new Span(30, 40), false, ""));
    add("bob", new Event.Fault("cut-client", "", new Span(50, 60), true, "ann"));
    new Tx(2).ends(FAILED, 12, 18);
    new Tx(3).ends(FAILED, 32, 38);
    new Tx(4).ends(FAILED, 52, 58);
    new Tx(5).by("bob").ends(FAILED, 52, 58);
    assertThat(audit(SETUP, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.CALLER_ERROR, 2L));
  }

  @Test
  void aFullDiskExcusesOnlyTheRefusalOfACommitThatDeletesNothing() {
    String full = OverloadedException.class.getName() + ": Shard 0 is out of disk space";
    add("bob", new Event.Supervised());
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 20 * SECOND), 0));
    new Tx(2).appends(X, SETUP).fails(15 * SECOND, full);
    assertThat(audit(SETUP, SETUP).violations()).isZero();

    new Tx(3).appends(X, SETUP).fails(9 * SECOND, full);
    new Tx(4).appends(X, SETUP).fails(25 * SECOND, full);
    new Tx(5).appends(X, SETUP).fails(15 * SECOND, OverloadedException.class.getName() + ": busy");
    new Tx(6).reads(X, SETUP).fails(15 * SECOND, full);
    new Tx(7).reads(X, SETUP).writes(X, Change.DELETE).fails(15 * SECOND, full);
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.CALLER_ERROR, 5L));
  }

  @Test
  void aPauseCountsFromWhenTheDisksHaveRoom() {
    add("bob", new Event.Fault("small-disks", "", new Span(SECOND, 30 * SECOND), true, ""));
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 20 * SECOND), 0));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    new Tx(3).appends(X, 2).ends(COMMITTED, 11 * SECOND, 23 * SECOND);
    assertThat(audit(3, SETUP).longestPauseMs()).isEqualTo(3000);
  }

  @Test
  void aPauseLongerThanACallFailsTheRunUnlessItsFaultIsAnOutage() {
    add("bob", new Event.Fault("kill", "", new Span(2 * SECOND, 30 * SECOND), true, ""));
    add("bob", new Event.Fault("kill-all", "", new Span(33 * SECOND, 60 * SECOND), false, ""));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10, SECOND);
    new Tx(3).appends(X, 2).ends(COMMITTED, SECOND, 32 * SECOND);
    new Tx(4).appends(X, 3).ends(COMMITTED, 32 * SECOND, 64 * SECOND);
    new Tx(5).appends(X, 4).ends(COMMITTED, 64 * SECOND, 96 * SECOND);
    assertThat(audit(5, SETUP).violations()).isZero();

    add("bob", new Event.Fault("kill", "", new Span(65 * SECOND, 90 * SECOND), true, ""));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.LONG_PAUSE, 1L));
  }

  @Test
  void shardsThatAreFullTogetherShortenAPauseOnlyOnce() {
    add("bob", new Event.Fault("small-disks", "", new Span(SECOND, 30 * SECOND), true, ""));
    add("bob", new Event.NoGrowth(new Span(13 * SECOND, 17 * SECOND), 1));
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 15 * SECOND), 0));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    new Tx(3).appends(X, 2).ends(COMMITTED, 11 * SECOND, 23 * SECOND);
    assertThat(audit(3, SETUP).longestPauseMs()).isEqualTo(6000);
  }

  @Test
  void aFullDiskHidesNoReadThatStalls() {
    add("bob", new Event.Fault("small-disks", "", new Span(SECOND, 30 * SECOND), true, ""));
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 20 * SECOND), 0));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    new Tx(3).reads(X, 2).ends(COMMITTED, 12 * SECOND, 19 * SECOND);
    new Tx(4).appends(X, 2).ends(COMMITTED, 19 * SECOND, 21 * SECOND);
    assertThat(audit(4, SETUP).longestPauseMs()).isEqualTo(7000);
  }

  @Test
  void aFullDiskExcusesNoRefusalByAShardWithRoom() {
    String full = OverloadedException.class.getName() + ": Shard %d is out of disk space";
    add("bob", new Event.Supervised());
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 20 * SECOND), 1));
    new Tx(2).appends(X, SETUP).fails(15 * SECOND, full.formatted(0));
    new Tx(3).appends(X, SETUP).fails(15 * SECOND, full.formatted(1));
    assertThat(audit(SETUP, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.CALLER_ERROR, 2L));
  }

  @Test
  void aFullDiskShortensNoPauseOfAClientThatWritesElsewhere() {
    add("bob", new Event.Fault("small-disks", "", new Span(SECOND, 30 * SECOND), true, ""));
    add("bob", new Event.NoGrowth(new Span(10 * SECOND, 20 * SECOND), 1));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    new Tx(3).appends(X, 2).ends(COMMITTED, 11 * SECOND, 23 * SECOND);
    assertThat(audit(3, SETUP).longestPauseMs()).isEqualTo(12_000);
  }

  @Test
  void fullDisksAndOneLostNodeExcuseNoUndatedCommit() {
    add("bob", new Event.Supervised());
    Span spell = new Span(9 * SECOND, 20 * SECOND);
    add("bob", new Event.Fault("full-disk", "overlapping", spell, false, ""));
    add("bob", new Event.Fault("kill", "overlapping", spell, false, ""));
    new Tx(2).appends(X, SETUP).ends(COMMITTED, 10 * SECOND, 11 * SECOND);
    add("ann", new Event.Logged(2, Event.Logged.UNDATED, new long[] {X}));
    assertThat(audit(2, SETUP).anomalies()).isEqualTo(Map.of(Anomaly.WRONG_TIME, 1L));
  }

  @Test
  void aCutExcusesOnlyQuestionsAboutOldCommitsWhileANodeIsAway() {
    String error = "No node that has that commit answered";
    add("bob", new Event.Supervised());
    add("bob", new Event.Fault("kill", "", new Span(10, 20), true, ""));
    add("bob", new Event.NodeAway(new Span(10, 20)));
    add("bob", new Event.HistoryBegins(0, 21));
    add("bob", new Event.Fault("kill", "", new Span(30, 40), true, ""));
    add("bob", new Event.NodeAway(new Span(30, 40)));
    add("bob", new Event.HistoryBegins(1, 41));
    add("bob", new Event.Fault("delay", "", new Span(50, 60), true, ""));
    add("bob", new Event.HistoryBegins(1, 61));
    add("ann", new Event.PastUnavailable(new Span(32, 38), error));
    assertThat(audit(SETUP, SETUP).violations()).isZero();
    add("ann", new Event.PastUnavailable(new Span(12, 18), error));
    add("ann", new Event.PastUnavailable(new Span(52, 58), error));
    add("ann", new Event.Ended(0, FAILED, 32, 32, 38, 0, error));
    assertThat(check(Duration.ZERO).anomalies()).isEqualTo(Map.of(Anomaly.CALLER_ERROR, 3L));
  }

  @Test
  void measuresThePauseOfTheClientThatFaredWorst() {
    add("bob", new Event.Fault("kill", "", new Span(SECOND, 3 * SECOND), true, ""));
    new Tx(5).appends(Y, SETUP).ends(COMMITTED, 3, 4);
    new Tx(2).by("bob").appends(X, SETUP).ends(COMMITTED, 10, SECOND);
    new Tx(3).by("bob").appends(X, 2).ends(COMMITTED, SECOND, SECOND + 500_000);
    new Tx(4).appends(X, 3).ends(COMMITTED, SECOND, 2 * SECOND + 4);
    Report report = audit(4, 5);
    assertThat(report.longestPauseMs()).isEqualTo(2000);
    assertThat(report.faults().get("kill").clusterMs()).isEqualTo(999);
  }

  @Test
  void doesNotPassAHistoryWithoutAnAudit() {
    assertThat(check(Duration.ZERO).anomalies()).containsOnlyKeys(Anomaly.INCIDENT);
  }

  @Test
  void readsUpToAnUnfinishedEntryButRefusesGarbage() throws IOException {
    audit(SETUP, SETUP);
    Files.write(
        folder.resolve("ann.history"), new byte[] {0, 0, 0, 9, 2}, StandardOpenOption.APPEND);
    assertThat(check(Duration.ZERO).acknowledged()).isEqualTo(2);
    Files.writeString(folder.resolve("other.history"), "not a history");
    assertThatThrownBy(() -> check(Duration.ZERO)).hasMessageContaining("other.history");
  }

  private void add(String client, Event event) {
    files.computeIfAbsent(client, this::open).add(event);
  }

  private HistoryFile open(String client) {
    try {
      return new HistoryFile(folder, client, new Clock(client.equals("far") ? 2 : 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Report audit(long writerOfX, long writerOfY) {
    new Tx(1000).reads(X, writerOfX).reads(Y, writerOfY).ends(AUDITED, 99 * SECOND, 100 * SECOND);
    return check(Duration.ZERO);
  }

  private Report check(Duration skew) {
    try {
      return Checker.check(List.of(folder), skew);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
