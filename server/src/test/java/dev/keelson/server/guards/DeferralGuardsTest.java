package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.guards.Cluster.with;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.ScriptedNode;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.Release;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of deferred numbers, for staged writes and for logged ones. A reader holds a. */
@ParameterizedClass
@ValueSource(longs = {0, 1 << 10})
class DeferralGuardsTest {
  private static final long READER = 1;
  private static final int FEW = 50;

  private final Cluster cluster;
  private final Client reader;
  private final Client ann;
  private final Client bob;
  private final long a;
  private final long b;
  private final long z;
  private final long created;
  private long lastReservation = READER;

  DeferralGuardsTest(long loggedWriteBytes) {
    cluster = new Cluster(3, loggedWriteBytes);
    reader = cluster.connect(3, "reader");
    ann = cluster.connect(2, "ann");
    bob = cluster.connect(2, "bob");
    a = cluster.a;
    b = cluster.b;
    z = cluster.z;
    created = cluster.created;
    reader.ask(reading(READER));
  }

  @Test
  void readerCommitsAheadOfTwoChangesThatDidNotWaitForIt() {
    var first = defer(ann, change(ann, put(a, "1")));
    Request.Commit next = change(bob, put(a, "2"));
    var second = defer(bob, next);
    assertThat(next.deferredReads()).hasSize(1);
    assertThat(reader.readPage()).isEqualTo("0,0");

    Request.Commit copy = with(reader.transaction(put(b, "0")), "reads", ObjectSet.of(a, b));
    assertThat(reader.ask(with(copy, "reservation", READER))).isEqualTo(committed(1));
    assertThat(ann.await(first)).isEqualTo(committed(2));
    assertThat(bob.await(second)).isEqualTo(committed(3));
    assertThat(reader.readPage()).isEqualTo("2,0");
  }

  @Test
  void valueIsShownOnlyOnceItsEntryIsCommitted() {
    Request.Commit first = change(ann, put(a, "1"));
    var grant = bob.send(reserving(ObjectSet.EMPTY, ObjectSet.of(a)));
    var acknowledgements = cluster.hold(Appended.class, ANY, 1);
    var _ = defer(ann, first);
    cluster.run(100);
    assertThat(grant).isNotDone();

    acknowledgements.release();
    Reply.Granted granted = (Reply.Granted) bob.await(grant);
    assertThat(new String(granted.deferred().getFirst().write().value(), UTF_8)).isEqualTo("1");
  }

  @Test
  void commitThatReadADeferredValueIsNumberedAfterIt() {
    var first = defer(ann, change(ann, put(a, "1")));
    Request.Commit elsewhere = with(change(bob, put(a, "2")), "writes", List.of(blind(z, "1")));

    assertThat(bob.ask(elsewhere)).isEqualTo(committed(2));
    assertThat(ann.await(first)).isEqualTo(committed(1));
  }

  @Test
  void commitThatPassedOverADeferredValueLoses() {
    var first = defer(ann, change(ann, put(a, "1")));
    var second = bob.send(with(change(bob, put(a, "2")), "deferredReads", List.of()));
    endReader();

    assertThat(ann.await(first)).isEqualTo(committed(1));
    assertThat(bob.await(second)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void blindWriteDoesNotFollowADeferredDeletion() {
    var _ = defer(ann, change(ann, delete(a)));
    Request.Commit revival = with(change(bob, blind(a, "2")), "deferredReads", List.of());
    var outcome = bob.send(with(revival, "reads", ObjectSet.EMPTY));
    endReader();

    assertThat(bob.await(outcome)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void deferredValueThatHasBeenReplacedIsStale() {
    var first = defer(ann, change(ann, put(a, "1")));
    Request.Commit late = change(bob, put(a, "2"));
    var _ = bob.send(new Request.Release(late.reservation()));
    endReader();
    ann.await(first);
    ann.commit(put(a, "3"));

    assertThat(bob.ask(late)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void valueThatNobodyDeferredIsNoExcuseFromValidation() {
    Request.Commit commit = with(bob.transaction(put(b, "1")), "defers", true);
    Request.DeferredRead invented = new Request.DeferredRead(b, 12345);
    assertThat(bob.ask(with(commit, "deferredReads", List.of(invented))))
        .isInstanceOf(Reply.Conflict.class);
    assertRefused(
        bob.ask(with(bob.transaction(put(z, "1")), "deferredReads", List.of(invented))),
        Reason.INVALID);
  }

  @Test
  void writeToWhatADeferredCommitReadComesAfterIt() {
    // It has not reserved z, so no reservation keeps the other commit waiting.
    var first = defer(ann, with(change(ann, put(a, "1")), "reads", ObjectSet.of(a, z)));

    assertThat(bob.commit(put(z, "1"))).isEqualTo(created + 2);
    assertThat(ann.await(first)).isEqualTo(committed(1));
  }

  @Test
  void writeToWhatWasShownBesideADeferredValueComesAfterThat() {
    var first = defer(ann, change(ann, put(a, "1")));
    Request.Reserve viewer = reserving(ObjectSet.of(z), ObjectSet.of(a));
    assertThat(bob.ask(viewer)).isInstanceOf(Reply.Granted.class);
    var _ = bob.send(new Request.Release(viewer.reservation()));

    assertThat(bob.commit(put(z, "1"))).isEqualTo(created + 2);
    assertThat(ann.await(first)).isEqualTo(committed(1));
  }

  @Test
  void lockAndClaimComeAfterADeferredCommit() {
    var _ = defer(ann, change(ann, put(a, "1")));
    assertThat(bob.ask(bob.locking(1, a))).isEqualTo(Reply.DONE);
    assertThat(bob.through).isEqualTo(created + 1);
    bob.ask(new Request.Unlock(bob.id, 1));

    var _ = defer(ann, change(ann, put(a, "2")));
    bob.ask(
        new Request.Claims(new ClaimCall.Take(new TxId(bob.id, 9, 1), "c", 1000, ObjectSet.of(a))));
    assertThat(bob.through).isEqualTo(created + 2);
  }

  @Test
  void operatorsChangeComesAfterADeferredCommit() {
    var _ = defer(ann, change(ann, put(a, "1")));
    Client admin = cluster.connect(1, "admin");
    assertRefused(admin.ask(new Request.Admin.BeginRestore(created, "a backup")), Reason.INVALID);
  }

  @Test
  void deferredCommitCannotBeFenced() {
    Request.Commit commit = change(ann, put(a, "1"));
    var _ = defer(ann, commit);
    assertThat(ann.ask(new Request.Resolve(commit.id()))).isEqualTo(committed(1));
  }

  /** An editing session takes a forgotten save for aborted if a later read lacks it. */
  @Test
  void deferredCommitOfAForgottenClientCanBeReadOnceItsOutcomeIsUnknown() {
    register(SequencerLimits.MAX_CLIENTS - FEW);
    reader.ask(reading(++lastReservation));
    Request.Commit commit = change(ann, put(a, "1"));
    var outcome = defer(ann, commit);
    register(FEW);
    assertThat(outcome).isNotDone();
    assertThat(reader.readPage()).isEqualTo("0,0");

    Client returned = cluster.connect(3, "ann");
    assertThat(returned.ask(new Request.Resolve(commit.id()))).isEqualTo(new Reply.Unknown());
    assertThat(returned.readPage()).isEqualTo("1,0");
  }

  @Test
  void laterCommitOfItsLaneComesAfterADeferredOne() {
    Request.Commit commit = change(ann, put(a, "1"));
    var _ = defer(ann, commit);
    TxId later = new TxId(ann.id, commit.id().lane(), 2);
    assertThat(ann.ask(with(ann.transaction(put(z, "1")), "id", later))).isEqualTo(committed(2));
  }

  @Test
  void commitIsNumberedBeforeItsStagedWritesExpire() {
    Decide request = cluster.stageOnly(ann, change(ann, put(a, "1")));
    cluster.hold(Release.class, ANY, 1);
    cluster.hold(Forward.class, ANY, 1);
    cluster.deliver(STRANGER, 1, with(request, "expiryMillis", request.expiryMillis() - 16_000));
    cluster.run(50);

    assertThat(cluster.measure(1, "commits_deferred")).isEqualTo(1);
    assertThat(cluster.commitResults()).containsExactly(committed(1));
  }

  @Test
  void commitIsNotDeferredIfItsStagedWritesCouldExpireWithinAStep() {
    Decide request = cluster.stageOnly(ann, change(ann, put(a, "1")));
    cluster.hold(Release.class, ANY, 1);
    cluster.hold(Forward.class, ANY, 1);
    cluster.deliver(STRANGER, 1, with(request, "expiryMillis", request.expiryMillis() - 19_000));
    cluster.run(50);

    assertThat(cluster.measure(1, "commits_deferred")).isZero();
    assertThat(cluster.measure(1, "commits_parked")).isEqualTo(1);
  }

  @Test
  void newLeaderNumbersWhatWasDeferredEvenAfterEveryNodesCrash() {
    Request.Commit commit = change(ann, put(a, "1"));
    var _ = defer(ann, commit);
    cluster.run(50);
    cluster.nodes().forEach(ScriptedNode::restart);
    cluster.awaitReady();

    Client successor = cluster.connect(2, "ann");
    assertThat(successor.readPage()).isEqualTo("1,0");
    assertThat(successor.ask(new Request.Resolve(commit.id()))).isEqualTo(committed(1));
  }

  @Test
  void newLeaderNumbersInOrderWhatItsPredecessorDeferredAndBeforeTheirReaders() {
    Request.Commit copy = with(reader.transaction(put(b, "0")), "reads", ObjectSet.of(a, b));
    var first = defer(ann, change(ann, put(a, "1")));
    var second = defer(bob, change(bob, put(a, "2")));
    cluster.run(50);
    Decide late = cluster.stageOnly(reader, copy);
    failOver();

    assertThat(ann.await(first)).isEqualTo(committed(1));
    assertThat(bob.await(second)).isEqualTo(committed(2));
    assertThat(decideAtNewLeader(late)).isInstanceOf(Reply.Conflict.class);
    assertThat(ann.readPage()).isEqualTo("2,0");
  }

  @Test
  void valueThatAnEarlierLeaderShowedIsNoExcuseFromValidation() {
    var first = defer(ann, change(ann, put(a, "1")));
    Client carl = cluster.connect(3, "carl");
    Decide late = cluster.stageOnly(carl, change(carl, put(a, "2")));
    assertThat(late.deferredReads()).hasSize(1);
    failOver();
    assertThat(ann.await(first)).isEqualTo(committed(1));
    ann.commit(put(a, "3"));

    assertThat(decideAtNewLeader(late)).isInstanceOf(Reply.Conflict.class);
    assertThat(ann.readPage()).isEqualTo("3,0");
  }

  @Test
  void commitThatOnlyADeadLeaderDeferredIsFenced() {
    Request.Commit commit = change(ann, put(a, "1"));
    cluster.hold(Append.class, 1, ANY);
    var outcome = defer(ann, commit);
    failOver();

    assertRefused(ann.await(outcome), Reason.UNAVAILABLE);
    cluster.node(1).start();
    cluster.awaitReady();
    assertThat(cluster.connect(1).readPage()).isEqualTo("0,0");
  }

  @Test
  void deferredCommitOutlivesACheckpointThatDiscardsItsEntry() {
    cluster.awaitCheckpoint(1);
    cluster.run(700);
    reader.ask(reading(++lastReservation));
    cluster.connect(1).commit(put(z, "1"));
    var _ = defer(ann, change(ann, put(a, "1")));
    cluster.awaitCheckpoint(1);
    assertThat(cluster.status(1).commitNumber()).isEqualTo(created + 1);
    cluster.nodes().forEach(ScriptedNode::restart);
    cluster.awaitReady();

    assertThat(cluster.connect(2).readPage()).isEqualTo("1,0");
  }

  @Test
  void updateWithNoReservationIsSentBackForOneInsteadOfWaiting() {
    assertThat(ann.ask(with(ann.transaction(put(a, "1")), "defers", true)))
        .isInstanceOfSatisfying(
            Reply.MustReserve.class,
            reply -> assertThat(reply.held().toArray()).containsExactly(a));
    assertThat(cluster.measure(1, "commits_parked")).isZero();
  }

  @Test
  void commitWithAHugeReadSetWaitsInsteadOfBeingGuarded() {
    long[] reads = LongStream.range(0, 300_000).map(page -> a + page * Ids.SLOTS).toArray();
    var outcome = ann.send(with(change(ann, put(a, "1")), "reads", ObjectSet.of(reads)));
    cluster.run(50);
    assertThat(outcome).isNotDone();
    endReader();

    assertThat(ann.await(outcome)).isEqualTo(committed(1));
    assertThat(cluster.measure(1, "commits_deferred")).isZero();
  }

  private void register(int clients) {
    for (int done = 0; done < clients; done += FEW) {
      Stream.generate(() -> bob.send(new Request.Register()))
          .limit(FEW)
          .toList()
          .forEach(reply -> assertThat(bob.await(reply)).isInstanceOf(Reply.Registered.class));
    }
  }

  private Request.Reserve reading(long reservation) {
    return new Request.Reserve(
        reservation, ObjectSet.of(a), ObjectSet.EMPTY, 900, 2000, List.of(), false);
  }

  private Request.Reserve reserving(ObjectSet shared, ObjectSet exclusive) {
    return new Request.Reserve(++lastReservation, shared, exclusive, 0, 1000, List.of(), true);
  }

  /** Reserves, and makes a commit that has read whatever the grant showed. */
  private Request.Commit change(Client client, Write write) {
    Request.Reserve reserve = reserving(ObjectSet.EMPTY, ObjectSet.of(write.id()));
    Stream<Reply.DeferredWrite> shown =
        client.ask(reserve) instanceof Reply.Granted grant
            ? grant.deferred().stream()
            : Stream.of();
    Request.Commit commit = with(client.transaction(write), "reservation", reserve.reservation());
    return with(
        with(commit, "defers", true),
        "deferredReads",
        shown.map(one -> new Request.DeferredRead(one.write().id(), one.key())).toList());
  }

  private CompletableFuture<Reply> defer(Client client, Request.Commit commit) {
    long before = cluster.measure(1, "commits_deferred");
    CompletableFuture<Reply> outcome = client.send(commit);
    cluster.runUntil(() -> cluster.measure(1, "commits_deferred") > before);
    return outcome;
  }

  private void failOver() {
    cluster.nominate(2);
    cluster.node(1).crash();
    cluster.runUntil(() -> cluster.status(2).leader() == 2);
  }

  private Reply decideAtNewLeader(Decide request) {
    cluster.deliver(STRANGER, 2, request);
    cluster.runUntil(() -> !cluster.sent(CommitResult.class, 2, STRANGER).isEmpty());
    return cluster.sent(CommitResult.class, 2, STRANGER).getLast().reply();
  }

  private void endReader() {
    cluster.run(20);
    var _ = reader.send(new Request.Release(READER));
  }

  private Reply committed(int afterCreation) {
    return new Reply.Committed(created + afterCreation);
  }
}
