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

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.PeerMessage.Unstage;
import dev.keelson.server.wire.Staged;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway checks before it asks for a decision, and before it tells the client of one. */
class CommitGuardsTest {
  private final Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final Client ann = cluster.connect(2);

  @Test
  void oneFsyncIsNoMajority() {
    cluster.node(1).logStalled = true;
    cluster.node(3).logStalled = true;
    var commit = ann.send(ann.transaction(put(a, "1")));
    assertNothingIsAsked();

    cluster.node(3).logStalled = false;
    assertThat(ann.await(commit)).isInstanceOf(Reply.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyWrittenShardNeedsItsOwnMajority(int shard) {
    var stages =
        cluster.hold(
            e ->
                e.message() instanceof Stage s
                    && s.parts().stream().anyMatch(part -> part.shard() == shard));
    var commit = ann.send(ann.transaction(put(a, "1"), put(cluster.z, "1")));
    assertNothingIsAsked();

    stages.release();
    assertThat(ann.await(commit)).isInstanceOf(Reply.Committed.class);
  }

  @Test
  void onlyAReplicasYesCounts() {
    cluster.hold(Stage.class, 2, ANY);
    var _ = ann.send(ann.transaction(put(a, "1")));
    long key = cluster.sent(Stage.class, 2, 1).getFirst().parts().getFirst().key();
    cluster.deliver(
        STRANGER, 2, new StageResult(key, List.of(new PeerMessage.PartResult(key, 0, Status.OK))));
    cluster.deliver(
        3, 2, new StageResult(key, List.of(new PeerMessage.PartResult(key, 0, Status.NOT_READY))));

    assertNothingIsAsked();
  }

  @Test
  void aBatchIsAnsweredOnceItIsDurableAndEachPartForItself() {
    List<Write> writes = List.of(put(a, "never decided"));
    cluster.node(3).logStalled = true;
    cluster.deliver(
        STRANGER,
        3,
        new Stage(
            IDENTITY,
            -8,
            List.of(
                new Staged(-1, 0, Long.MAX_VALUE, writes),
                new Staged(-2, 99, Long.MAX_VALUE, writes)),
            0));
    assertThat(cluster.sent(StageResult.class, 3, STRANGER)).isEmpty();

    cluster.node(3).logStalled = false;
    cluster.runUntil(() -> !cluster.sent(StageResult.class, 3, STRANGER).isEmpty());
    assertThat(cluster.sent(StageResult.class, 3, STRANGER).getFirst().parts())
        .extracting(PeerMessage.PartResult::status)
        .containsExactly(Status.OK, Status.NOT_READY);
  }

  @Test
  void lostLinkVoidsThatReplicasAcknowledgement() {
    cluster.node(1).logStalled = true;
    cluster.node(2).logStalled = true;
    var commit = ann.send(ann.transaction(put(a, "1")));
    assertThat(cluster.sent(StageResult.class, 3, 2)).hasSize(1);
    cluster.node(3).wipe();
    cluster.node(2).logic().onLinkDown(3);
    cluster.node(2).logStalled = false;
    assertNothingIsAsked();

    cluster.node(1).logStalled = false;
    assertThat(ann.await(commit)).isInstanceOf(Reply.Committed.class);
  }

  @Test
  void lostLinksVoidAMajorityThatWaitsForALeader() {
    var heartbeats = cluster.hold(Append.class, 1, 2);
    cluster.deliver(
        3, 2, new Appended(IDENTITY, cluster.status(2).term() + 1, false, 0, 1, false, 0));
    var _ = ann.send(ann.transaction(put(a, "1")));
    assertThat(cluster.sent(StageResult.class, ANY, 2)).hasSize(2);
    cluster.hold(Stage.class, 2, ANY);
    cluster.node(2).logic().onLinkDown(1);
    cluster.node(2).logic().onLinkDown(3);
    heartbeats.release();
    cluster.runUntil(() -> cluster.status(2).leader() == 1);

    assertNothingIsAsked();
  }

  @Test
  void readThatTheFeedHasReplacedConflicts() {
    var stale = ann.transaction(put(a, "2"));
    cluster.connect(3).commit(put(a, "1"));
    assertThat(ann.ask(stale)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void readThatIsReplacedWhileTheWritesAreStagedConflicts() {
    var answers = cluster.hold(StageResult.class, ANY, 2);
    var commit = ann.send(ann.transaction(put(a, "2")));
    cluster.connect(3).commit(put(a, "1"));
    answers.release();

    assertThat(ann.await(commit)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void aCommitThatOneInFlightDoomsIsNeverStaged() {
    Client bob = cluster.connect(2);
    var answers = cluster.hold(StageResult.class, ANY, 2);
    var first = ann.send(ann.transaction(put(a, "1")));
    var second = bob.send(bob.transaction(put(a, "2")));
    answers.release();

    assertThat(ann.await(first)).isInstanceOf(Reply.Committed.class);
    assertThat(bob.await(second)).isInstanceOf(Reply.Conflict.class);
    assertThat(cluster.sent(Stage.class, 2, 1)).hasSize(1);
  }

  @Test
  void aCommitOvertakesOneThatIsStuck() {
    Client bob = cluster.connect(2);
    cluster.hold(
        e ->
            e.message() instanceof Stage s
                && s.parts().stream().anyMatch(part -> part.shard() == 1));
    var _ = ann.send(ann.transaction(put(a, "1"), put(cluster.z, "1")));

    assertThat(bob.ask(bob.transaction(put(a, "2")))).isInstanceOf(Reply.Committed.class);
    assertThat(cluster.sent(PeerMessage.Unstage.class, 2, ANY)).isEmpty();
  }

  @Test
  void blindWriteConflictsWithADeletionInTheFeed() {
    var stale = ann.transaction(blind(a, "2"));
    cluster.connect(3).commit(delete(a));
    assertThat(ann.ask(stale)).isInstanceOf(Reply.Conflict.class);
  }

  @Test
  void snapshotOlderThanTheFeedRemembersIsRefused() {
    var stale = ann.transaction(put(a, "2"));
    cluster.connect(3).commit(put(a, "1"));
    cluster.overflowChanges();
    assertRefused(ann.ask(stale), Reason.TOO_OLD);
  }

  @Test
  void acknowledgementWaitsUntilTheGatewayHasAppliedTheCommit() {
    var feed = cluster.hold(Append.class, 1, 2);
    var commit = ann.send(ann.transaction(put(a, "1")));
    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created + 1);
    assertThat(commit).isNotDone();

    feed.release();
    assertThat(commit).isCompletedWithValue(new Reply.Committed(ann.through));
  }

  @Test
  void grantWaitsUntilTheGatewayHasAppliedIt() {
    var feed = cluster.hold(Append.class, 1, 2);
    var lock = ann.send(ann.locking(1, a));
    assertThat(lock).isNotDone();
    feed.release();
    assertThat(lock).isDone();
  }

  @Test
  void commitWhoseDecisionComesLateIsResolvedAndNotAskedAgain() {
    var feed = cluster.hold(Append.class, 1, 2);
    var commit = ann.send(ann.transaction(put(a, "1")));
    cluster.node(2).logic().onLinkDown(1);
    cluster.runUntil(
        () ->
            cluster.status(2).counters().stream()
                .anyMatch(
                    counter -> counter.name().equals("commits_resolved") && counter.value() == 1));
    feed.release();

    assertThat(ann.await(commit)).isEqualTo(new Reply.Committed(cluster.created + 1));
    assertThat(cluster.sent(Decide.class, 2, 1)).hasSize(1);
  }

  @Test
  void commitWhoseRefusalIsLostIsResolvedAndNotAskedAgain() {
    var stale = ann.transaction(put(a, "2"));
    var request = cluster.hold(Decide.class, 2, 1);
    var commit = ann.send(stale);
    cluster.connect(3).commit(put(a, "1"));
    var result = cluster.hold(CommitResult.class, 1, 2);
    request.release();
    assertThat(result.held()).hasSize(1);
    result.discard();

    assertRefused(ann.await(commit), Reason.UNAVAILABLE);
    assertThat(cluster.sent(Decide.class, 2, 1)).hasSize(1);
    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created + 1);
  }

  @Test
  void commitWhoseFirstResolutionIsLostIsResolvedAgain() {
    var feed = cluster.hold(Append.class, 1, 2);
    var commit = ann.send(ann.transaction(put(a, "1")));
    var result = cluster.hold(CommitResult.class, 1, 2);
    cluster.node(2).logic().onLinkDown(1);
    cluster.runUntil(() -> !result.held().isEmpty());
    result.discard();
    feed.release();

    assertThat(ann.await(commit)).isEqualTo(new Reply.Committed(cluster.created + 1));
    assertThat(cluster.sent(Decide.class, 2, 1)).hasSize(1);
    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created + 1);
  }

  @Test
  void commitIsCalledAbortedOnlyOnceItIsFenced() {
    var request = cluster.hold(Decide.class, 2, 1);
    assertRefused(ann.ask(ann.transaction(put(a, "1"))), Reason.UNAVAILABLE);
    request.release();

    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created);
  }

  @Test
  void commitThatCannotBeResolvedStaysInDoubtAndStaged() {
    cluster.hold(Decide.class, 2, 1);
    var resolves = cluster.hold(Forward.class, 2, 1);
    var commit = ann.send(ann.transaction(put(a, "1")));
    cluster.runUntil(() -> !resolves.held().isEmpty());
    long call = ((Forward) resolves.held().getFirst().message()).call();
    cluster.deliver(1, 2, new CommitResult(call, 1, new Reply.Refused(Reason.DENIED, "")));

    assertThat(commit).isCompletedWithValue(new Reply.Unknown());
    assertThat(cluster.sent(Unstage.class, 2, ANY)).isEmpty();
  }

  @Test
  void malformedCommitIsRefusedBeforeItIsStaged() {
    Request.Commit sound = ann.transaction(put(a, "1"));
    List<Request.Commit> malformed =
        List.of(
            ann.transaction(),
            ann.transaction(put(b, "1"), put(a, "1")),
            ann.transaction(put(a, "1"), put(a, "2")),
            ann.transaction(put(Ids.of(Ids.page(a) + 1_000_000, 0), "1")),
            ann.transaction(put(Ids.of(0, 1), "1")),
            ann.transaction(blind(Ids.firstOf(2) + a, "1")),
            ann.transaction(blind(Long.MAX_VALUE, "1")),
            ann.transaction(blind(Long.MIN_VALUE + a, "1")),
            with(sound, "reads", ObjectSet.of(b)),
            with(sound, "snapshot", ann.through + 1),
            with(sound, "snapshot", -1L),
            with(sound, "id", new TxId(ann.id, -1, 1)),
            with(sound, "id", new TxId(ann.id, Limits.LANES, 1)),
            with(sound, "id", new TxId(ann.id, 0, 0)));

    malformed.forEach(commit -> assertRefused(ann.ask(commit), Reason.INVALID));
    assertThat(cluster.sent(Stage.class, 2, ANY)).isEmpty();
  }

  @Test
  void commitPastALimitIsRefusedBeforeItIsStaged() {
    byte[] largest = new byte[Limits.OBJECT_BYTES];
    Request.Commit sound = ann.transaction(put(a, "1"));
    long[] pages = LongStream.rangeClosed(0, Limits.TRANSACTION_READS / Ids.SLOTS).toArray();
    List<Request.Commit> tooLarge =
        List.of(
            ann.transaction(new Write(a, Write.Kind.PUT, new byte[Limits.OBJECT_BYTES + 1])),
            with(
                sound,
                "writes",
                blindWrites(Limits.TRANSACTION_BYTES / largest.length + 1, largest)),
            with(sound, "writes", blindWrites(Limits.TRANSACTION_WRITES + 1, new byte[0])),
            with(sound, "locks", new long[Limits.LOCKED_OBJECTS + 1]),
            with(sound, "reads", ObjectSet.ofPages(pages, _ -> Ids.ALL_SLOTS)));

    tooLarge.forEach(commit -> assertRefused(ann.ask(commit), Reason.LIMIT));
    assertThat(cluster.sent(Stage.class, 2, ANY)).isEmpty();
  }

  @Test
  void revokedNodeIsIgnored() {
    cluster.connect(1, "admin").ask(new Request.Admin.Revoke("node-" + STRANGER));
    cluster.run(10);
    long term = cluster.status(2).term();
    cluster.deliver(STRANGER, 2, new Appended(IDENTITY, term + 1, false, 0, 1, false, 0));
    assertThat(cluster.status(2).term()).isEqualTo(term);
  }

  @Test
  void commitInAnotherClientsNameIsRefusedAndLeavesNothingStaged() {
    assertRefused(cluster.connect(2, "bob").ask(ann.transaction(put(a, "1"))), Reason.DENIED);
    cluster.run(100);
    assertThat(cluster.status(1).commitNumber()).isEqualTo(cluster.created);
    for (int node = 1; node <= 3; node++) {
      assertThat(cluster.measure(node, "staged_bytes")).isZero();
    }
  }

  private List<Write> blindWrites(int count, byte[] value) {
    return LongStream.range(a, a + count)
        .mapToObj(id -> new Write(id, Write.Kind.BLIND, value))
        .toList();
  }

  private void assertNothingIsAsked() {
    cluster.run(100);
    assertThat(cluster.sent(Decide.class, 2, ANY)).isEmpty();
  }
}
