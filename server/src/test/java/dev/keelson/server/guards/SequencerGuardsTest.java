package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.IDENTITY;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.guards.Cluster.with;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.Decide;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the sequencer checks itself, because it can change after the gateway has looked. */
class SequencerGuardsTest {
  private Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final Client ann = cluster.connect(2);
  private final Client bob = cluster.connect(3, "bob");

  @Test
  void readThatWasReplacedDuringStagingConflicts() {
    Decide late = stage(put(a, "2"));
    bob.commit(put(a, "1"));
    assertThat(cluster.decide(late)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void blindWriteConflictsWithADeletionDuringStaging() {
    Decide late = stage(blind(a, "2"));
    bob.commit(delete(a));
    assertThat(cluster.decide(late)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void commitResultsWaitUntilWhatTheyRestOnIsCommitted() {
    Decide first = stage(put(a, "1"));
    Decide inTheSameStep = stage(put(a, "2"));
    Decide later = stage(put(a, "3"));
    var acknowledgements = cluster.hold(Appended.class, ANY, 1);
    cluster.node(1).logic().onMessage(STRANGER, first);
    cluster.deliver(STRANGER, 1, inTheSameStep);
    cluster.deliver(STRANGER, 1, later);
    assertThat(cluster.commitResults()).isEmpty();

    acknowledgements.release();
    assertThat(cluster.commitResults())
        .hasExactlyElementsOfTypes(
            Reply.Committed.class, Reply.Conflict.class, Reply.Conflict.class);
  }

  @Test
  void conflictDoesNotLeaveWithAnEarlierEntryThanItsCause() {
    Decide unrelated = stage(put(b, "1"));
    Decide winner = stage(put(a, "1"));
    Decide loser = stage(put(a, "2"));
    var first = cluster.hold(Appended.class, ANY, 1);
    cluster.deliver(STRANGER, 1, unrelated);
    cluster.hold(Append.class, 1, ANY);
    cluster.deliver(STRANGER, 1, winner);
    cluster.deliver(STRANGER, 1, loser);
    first.release();

    assertThat(cluster.commitResults()).hasExactlyElementsOfTypes(Reply.Committed.class);
  }

  @Test
  void newLeaderFindsAConflictOfTheTermBefore() {
    Decide late = stage(put(a, "2"));
    bob.commit(put(a, "1"));
    startNewTerm();
    assertThat(cluster.decide(late)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void newLeaderRefusesWhatItCannotCheckSinceTheDecisionsAreCheckpointed() {
    Decide late = stage(put(a, "2"));
    bob.commit(put(a, "1"));
    List.of(1, 2, 3).forEach(cluster::awaitCheckpoint);
    cluster.runUntil(
        () ->
            cluster.status(1).gauges().stream()
                .anyMatch(gauge -> gauge.name().equals("unsettled_batches") && gauge.value() == 0));
    startNewTerm();
    assertRefused(
        cluster.decide(Cluster.with(late, "expiryMillis", Long.MAX_VALUE)), Reason.TOO_OLD);
  }

  @Test
  void requestOlderThanTheSequencerRemembersIsRefused() {
    Decide late = stage(put(a, "2"));
    bob.commit(put(a, "1"));
    cluster.overflowChanges();
    assertRefused(cluster.decide(late), Reason.TOO_OLD);
  }

  @Test
  void requestIsRefusedIfChangesAreForgottenBeforeTheyAreCommitted() {
    Decide late = stage(put(a, "2"));
    var acknowledgements = cluster.hold(Appended.class, ANY, 1);
    var _ = bob.send(bob.transaction(put(a, "1")));
    for (int i = 0; i < 5; i++) {
      var _ = bob.send(bob.transaction(cluster.scratchWrites()));
    }
    cluster.deliver(STRANGER, 1, late);
    acknowledgements.release();

    assertRefused(cluster.commitResults().getFirst(), Reason.TOO_OLD);
  }

  @Test
  void commitThatWaitedForAReservationIsValidatedAgain() {
    Decide late = stage(put(a, "2"));
    bob.ask(new Request.Reserve(5, ObjectSet.EMPTY, ObjectSet.of(a), 0, 1000, List.of(), false));
    cluster.deliver(STRANGER, 1, late);
    assertThat(cluster.commitResults()).isEmpty();
    bob.ask(with(bob.transaction(put(a, "1")), "reservation", 5L));
    cluster.run(10);

    assertThat(cluster.commitResults()).hasExactlyElementsOfTypes(Reply.Conflict.class);
  }

  @Test
  void commitIsRefusedOnceItsStagedWritesMayHaveBeenDropped() {
    Decide late = stage(put(a, "1"));
    cluster.runUntil(() -> cluster.measure(3, "staged_bytes") == 0);
    assertRefused(cluster.decide(late), Reason.UNAVAILABLE);
  }

  @Test
  void expiryIsJudgedAtTheTimeOfTheEntryThatWouldHoldTheCommit() {
    Decide late = stage(put(a, "1"));
    Append last =
        cluster.sent(Append.class, 1, 2).stream()
            .filter(m -> !m.entries().isEmpty())
            .toList()
            .getLast();
    long loggedMillis =
        Batch.CODEC.decode(((LogEntry.Data) last.entries().getLast().body()).bytes()).timeMillis();
    cluster.run(100);

    assertRefused(
        cluster.decide(with(late, "expiryMillis", loggedMillis + 50)), Reason.UNAVAILABLE);
  }

  @Test
  void repeatedRequestCommitsOnce() {
    Decide request = stage(blind(a, "1"));
    Reply committed = new Reply.Committed(cluster.created + 1);
    assertThat(cluster.decide(request)).isEqualTo(committed);
    assertThat(cluster.decide(request)).isEqualTo(committed);
  }

  @Test
  void requestOfAnUnknownClientOrInAnothersNameIsRefused() {
    Decide request = stage(put(a, "1"));
    Decide lockless = with(request, "lockingClient", 0L);
    assertRefused(cluster.decide(with(lockless, "name", "bob")), Reason.DENIED);
    assertRefused(cluster.decide(with(request, "lockingClient", bob.id)), Reason.DENIED);
    var unknown = with(request.commit(), "id", new TxId(5, 0, 1));
    assertRefused(cluster.decide(with(request, "commit", unknown)), Reason.UNKNOWN_CLIENT);
  }

  @Test
  void forgottenOutcomeIsUnknownAndNeverAborted() {
    Request.Commit first = ann.transaction(blind(a, "1"));
    ann.ask(first);
    ann.ask(with(first, "id", with(first.id(), "sequence", 2L)));

    assertThat(ann.ask(new Request.Resolve(first.id()))).isEqualTo(new Reply.Unknown());
    assertThat(ann.ask(new Request.Resolve(new TxId(5, 0, 1)))).isEqualTo(new Reply.Unknown());
  }

  @Test
  void onlyItsOwnerOrAnAdminFencesATransaction() {
    var resolve = new Request.Resolve(new TxId(ann.id, 0, 1));
    assertRefused(bob.ask(resolve), Reason.DENIED);
    assertThat(cluster.connect(3, "admin").ask(resolve)).isEqualTo(new Reply.Fenced());
  }

  @Test
  void lockTakenDuringStagingStopsWritesDeletionsAndOtherLocks() {
    Decide write = stage(put(a, "1"));
    Decide deletion = stage(delete(a));
    bob.ask(bob.locking(1, a));

    assertRefused(cluster.decide(write), Reason.LOCKED);
    assertRefused(cluster.decide(deletion), Reason.LOCKED);
    Client carl = cluster.connect(1, "carl");
    assertRefused(carl.ask(carl.locking(1, a)), Reason.LOCKED);
  }

  @Test
  void commitIsRefusedIfItsLockExpiredDuringStaging() {
    ann.ask(ann.locking(1, a));
    Decide late =
        cluster.stageOnly(ann, with(ann.transaction(put(a, "1")), "locks", new long[] {1}));
    cluster.run(Limits.LOCK_LEASE_MILLIS + 1000);

    assertRefused(cluster.decide(late), Reason.LOCK_LOST);
  }

  @Test
  void repeatedRequestForALockThatStandsIsGranted() {
    ann.ask(ann.locking(1, a));
    ann.ask(ann.locking(2, b));
    ann.ask(new Request.Unlock(ann.id, 2));
    assertThat(ann.ask(ann.locking(1, a))).isEqualTo(Reply.DONE);
  }

  @Test
  void lateCopyOfARequestDoesNotTakeAnEndedLockAgain() {
    ann.ask(ann.locking(1, a));
    ann.ask(new Request.Unlock(ann.id, 1));
    assertRefused(ann.ask(ann.locking(1, a)), Reason.LOCK_LOST);
  }

  @Test
  void nobodyTakesReleasesOrRenewsALockInAnothersName() {
    ann.ask(ann.locking(1, a));
    assertRefused(bob.ask(ann.locking(2, b)), Reason.DENIED);
    assertRefused(bob.ask(new Request.Unlock(ann.id, 1)), Reason.DENIED);
    for (long passed = 0; passed < Limits.LOCK_LEASE_MILLIS + 1000; passed += 500) {
      bob.ask(new Request.Heartbeat(ann.id, bob.stamp(), new long[0]));
      cluster.run(500);
    }
    assertThat(bob.ask(new Request.Inspect(a))).isEqualTo(Reply.DONE);
  }

  @Test
  void lockRequestAsOldAsALeaseIsRefusedUnlessAHeartbeatHasOvertakenIt() {
    Request.Lock old = ann.locking(1, a);
    cluster.run(Limits.LOCK_LEASE_MILLIS);
    assertRefused(ann.ask(old), Reason.LOCK_LOST);

    ann.ask(new Request.Heartbeat(ann.id, ann.stamp(), new long[0]));
    assertThat(ann.ask(old)).isEqualTo(Reply.DONE);
  }

  @Test
  void stampOfAnotherTermCountsForNoLaterThanThisOnesStart() {
    ann.ask(ann.locking(1, a));
    Reply.Stamp ahead = new Reply.Stamp(1, Long.MAX_VALUE);
    for (long passed = 0; passed < Limits.LOCK_LEASE_MILLIS + 1000; passed += 500) {
      ann.ask(new Request.Heartbeat(ann.id, ahead, new long[0]));
      cluster.run(500);
    }
    assertThat(bob.ask(new Request.Inspect(a))).isEqualTo(Reply.DONE);
  }

  @Test
  void leadersPauseDoesNotEndLocks() {
    cluster = new Cluster(1);
    Client client = cluster.connect(1);
    client.ask(client.locking(1, cluster.a));
    cluster.node(1).paused = true;
    cluster.run(Limits.LOCK_LEASE_MILLIS + 1000);
    cluster.node(1).paused = false;

    assertThat(client.ask(new Request.Inspect(cluster.a))).isInstanceOf(Reply.Holder.class);
  }

  @Test
  void leaderAnswersNoQuestionWithoutAMajority() {
    cluster.hold(Appended.class, ANY, 1);
    var holder = ann.send(new Request.Inspect(a));
    cluster.run(100);
    assertThat(holder).isNotDone();
  }

  @Test
  void leaderDecidesNothingUntilItHasAppliedEarlierTerms() {
    Decide request = stage(put(a, "1"));
    cluster.hold(Appended.class, ANY, 1);
    startNewTerm();
    cluster.deliver(STRANGER, 1, request);

    assertRefused(cluster.commitResults().getFirst(), Reason.UNAVAILABLE);
  }

  @Test
  void leaderThatHasSteppedDownDecidesNothing() {
    Decide request = stage(put(a, "1"));
    cluster.isolate(1);
    cluster.runUntil(() -> cluster.status(1).leader() == 0);
    assertRefused(cluster.decide(request), Reason.UNAVAILABLE);
  }

  @Test
  void commitResultOfATermThatEndedUncommittedNeverLeaves() {
    Decide request = stage(put(a, "1"));
    var cut = cluster.isolate(1);
    cluster.deliver(STRANGER, 1, request);
    cluster.nominate(2); // Of two equal candidates, the higher-numbered one gives way.
    cluster.runUntil(() -> cluster.status(2).leader() == 2);
    cluster.connect(2).commit(put(b, "1"));
    cut.discard();
    cluster.run(1000);

    assertThat(cluster.replica(1, cluster.created + 1)).isEqualTo("0,1");
    assertThat(cluster.commitResults()).isEmpty();
  }

  private Decide stage(Write write) {
    return cluster.stageOnly(ann, ann.transaction(write));
  }

  /** Makes node 1 step down and win again. */
  private void startNewTerm() {
    cluster.deliver(
        2, 1, new Appended(IDENTITY, cluster.status(1).term() + 1, false, 0, 1, false, 0));
    cluster.runUntil(() -> cluster.status(1).leader() == 1);
  }
}
