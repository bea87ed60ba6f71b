package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.DecideRound;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.RoundDurable;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.PeerMessage.Unstage;
import dev.keelson.server.wire.Staged;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader checks when it is asked for a decision before the writes are staged. */
class AskingAheadGuardsTest {
  private final Cluster cluster = new Cluster();
  private final Client ann = cluster.connect(2);
  private long before;

  @BeforeEach
  void showThatTheReplicasArePrompt() {
    while (cluster.sent(DecideRound.class, 2, 1).isEmpty()) {
      before = ann.commit(put(cluster.a, "0"), put(cluster.z, "0"));
      assertThat(before).isLessThan(20);
    }
    cluster.run(10);
    cluster.forgetSent();
  }

  @Test
  void theDecisionDoesNotWaitForTheGatewayToHearTheReplicas() {
    cluster.hold(StageResult.class, ANY, 2);

    assertThat(ann.commit(put(cluster.a, "1"))).isEqualTo(before + 1);
    assertThat(cluster.sent(Decide.class, 2, 1)).isEmpty();
  }

  @Test
  void aReplicaTellsTheLeaderOnlyAfterItsFsync() {
    cluster.node(3).logStalled = true;
    ann.commit(put(cluster.a, "1"));
    assertThat(cluster.sent(RoundDurable.class, 3, 1)).isEmpty();

    cluster.node(3).logStalled = false;
    cluster.runUntil(() -> !cluster.sent(RoundDurable.class, 3, 1).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyWrittenShardNeedsTheYesOfMostOfItsReplicas(int shard) {
    long round = askWithOnlyTheLeadersYes();
    say(1, round, shard, Status.OK);
    say(2, round, 1 - shard, Status.OK);
    say(3, round, shard, Status.NOT_READY);
    say(STRANGER, round, shard, Status.OK);
    assertThat(commitsSoon()).isZero();

    say(3, round, shard, Status.OK);
    say(2, round, shard, Status.OK);
    assertThat(commitsSoon()).isOne();
  }

  @Test
  void aLostLinkVoidsThatReplicasYes() {
    long round = askWithOnlyTheLeadersYes();
    say(3, round, 0, Status.OK);
    cluster.node(1).logic().onLinkDown(3);
    cluster.run(1);
    say(2, round, 1, Status.OK);

    assertThat(commitsSoon()).isZero();
  }

  @Test
  void aRequestThatWasHandedBackIsDecidedOnlyIfTheGatewayAsksAgain() {
    var again = cluster.hold(Decide.class, 2, 1);
    long round = askWithOnlyTheLeadersYes();
    cluster.runUntil(() -> !again.held().isEmpty());
    for (int node = 1; node <= 3; node++) {
      say(node, round, 0, Status.OK);
      say(node, round, 1, Status.OK);
    }
    assertThat(commitsSoon()).isZero();

    again.release();
    assertThat(commitsSoon()).isOne();
  }

  @Test
  void aFenceOvertakesARequestThatWaits() {
    var answers = cluster.hold(RoundDurable.class, ANY, 1);
    Request.Commit commit = ann.transaction(put(cluster.a, "1"));
    var _ = ann.send(commit);
    cluster.runUntil(() -> !answers.held().isEmpty());
    assertThat(ann.await(ann.send(new Request.Resolve(commit.id()))))
        .isInstanceOf(Reply.Fenced.class);

    answers.release();
    assertThat(commitsSoon()).isZero();
  }

  @Test
  void aYesFromBeforeTheReplicaLostItsDiskDecidesNothing() {
    long round = askWithOnlyTheLeadersYes();
    DecideRound request = cluster.sent(DecideRound.class, 2, 1).getLast();
    cluster.hold(Decide.class, 2, 1);
    cluster.hold(Forward.class, 2, 1);
    cluster.node(3).wipe();
    cluster.node(3).start();
    cluster.awaitReady();

    for (int shard = 0; shard <= 1; shard++) {
      say(1, round, shard, Status.OK);
      say(3, round, shard, Status.OK);
    }
    cluster.deliver(STRANGER, 1, request);

    assertThat(commitsSoon()).isZero();
    assertThat(cluster.commitResults().getLast().toString()).contains("moved or restarted");
  }

  @Test
  void aRequestThatWaitsAtALostLeaderIsFencedBeforeItsWritesAreDropped() {
    var answers = cluster.hold(RoundDurable.class, ANY, 1);
    var resolving = cluster.hold(Forward.class, 2, ANY);
    var reply = ann.send(ann.transaction(put(cluster.a, "1")));
    cluster.runUntil(() -> !answers.held().isEmpty());
    cluster.node(1).paused = true;
    cluster.nominate(3);
    cluster.runUntil(() -> resolving.held().stream().anyMatch(sent -> sent.to() == 3));
    assertThat(cluster.sent(Unstage.class, 2, ANY)).isEmpty();

    resolving.release();
    assertRefused(ann.await(reply), Reply.Reason.UNAVAILABLE);
    cluster.node(1).paused = false;
    answers.release();
    assertThat(commitsSoon()).isZero();
    assertThat(ann.readPage()).isEqualTo("0,0");
  }

  @Test
  void aCommitThatMeetsFullDisksIsRefusedAndNotLeftInDoubt() {
    cluster.node(2).diskFull = true;
    cluster.node(3).diskFull = true;

    assertRefused(ann.ask(ann.transaction(put(cluster.a, "1"))), Reply.Reason.OVERLOADED);
    assertThat(cluster.sent(DecideRound.class, 2, 1)).hasSize(1);
    assertThat(commitsSoon()).isZero();
  }

  @Test
  void aReplicaConfirmsOnlyThePlacesOfThePartsThatItHasKept() {
    List<Staged> parts =
        IntStream.of(0, 99, 0, 0)
            .mapToObj(shard -> new Staged(-1, shard, Long.MAX_VALUE, List.of(put(cluster.a, "x"))))
            .toList();
    byte[] places = {2, 3, Stage.NO_PLACE, 5};
    cluster.deliver(STRANGER, 3, new Stage(Cluster.IDENTITY, -1, parts, 1, 7, places));
    cluster.run(10);

    assertThat(cluster.sent(RoundDurable.class, 3, 1))
        .containsExactly(new RoundDurable(7, 0b100100));
  }

  @Test
  void aYesToOneCommitOfARoundDecidesNoOther() {
    long round = askWithOnlyTheLeadersYes();
    Decide request = cluster.sent(DecideRound.class, 2, 1).getLast().requests().getFirst();
    Decide other = Cluster.with(request, "name", "eve");
    cluster.deliver(STRANGER, 1, new DecideRound(-round, List.of(other, request), 1 | 1L << 62));
    cluster.deliver(2, 1, new RoundDurable(-round, ~(1L << 63)));
    cluster.deliver(3, 1, new RoundDurable(-round, -1));
    assertThat(commitsSoon()).isZero();

    cluster.deliver(1, 1, new RoundDurable(-round, 1L << 63));
    assertThat(commitsSoon()).isOne();
  }

  private long askWithOnlyTheLeadersYes() {
    var answers = cluster.hold(RoundDurable.class, ANY, 1);
    var _ = ann.send(ann.transaction(put(cluster.a, "1"), put(cluster.z, "1")));
    cluster.runUntil(() -> !answers.held().isEmpty());
    return cluster.sent(DecideRound.class, 2, 1).getLast().round();
  }

  private void say(int node, long round, int shard, Status status) {
    cluster.deliver(node, 1, new RoundDurable(round, status == Status.OK ? 1L << shard : 0));
  }

  private long commitsSoon() {
    cluster.run(20);
    return cluster.status(1).commitNumber() - before;
  }
}
