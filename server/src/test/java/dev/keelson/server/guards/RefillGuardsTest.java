package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.with;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Stage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A commit is staged on nodes 2 and 3 alone, and is still undecided when node 2 gets a new disk.
 * Once that node counts again, node 3 may lose its own. So the commit must fail, or be on node 2.
 */
class RefillGuardsTest {
  private final Cluster cluster = new Cluster(5);
  private final Client ann = cluster.connect(1);
  private final long a = cluster.a;

  @Test
  void commitThatWasOnItsWayIsRefused() {
    Client bob = connectPastNodeOne();
    Decide late = cluster.stageOnly(bob, bob.transaction(put(a, "1")));

    replaceDisk(2);

    assertRefused(cluster.decide(late), Reason.UNAVAILABLE);
  }

  @Test
  void commitThatWaitedForAReaderIsRefused() {
    Client bob = connectPastNodeOne();
    holdAsReader();
    CompletableFuture<Reply> outcome = bob.send(bob.transaction(put(a, "1")));
    cluster.runUntil(() -> cluster.measure(1, "commits_parked") == 1);

    replaceDisk(2);
    assertThat(outcome).isNotDone();
    var _ = ann.send(new Request.Release(1));

    assertRefused(bob.await(outcome), Reason.UNAVAILABLE);
  }

  @Test
  void deferredCommitIsOnTheRefilledReplicaOnceThatCounts() {
    Client bob = connectPastNodeOne();
    holdAsReader();
    bob.ask(new Request.Reserve(2, ObjectSet.EMPTY, ObjectSet.of(a), 0, 1000, List.of(), true));
    Request.Commit commit = with(bob.transaction(put(a, "1")), "defers", true);
    var _ = bob.send(with(commit, "reservation", 2L));
    cluster.runUntil(() -> cluster.measure(1, "commits_deferred") == 1);

    replaceDisk(2);

    assertThat(cluster.replica(2, cluster.created + 1)).isEqualTo("1,0");
  }

  private Client connectPastNodeOne() {
    cluster.hold(Stage.class, 4, 1);
    return cluster.connect(4);
  }

  private void holdAsReader() {
    ann.ask(new Request.Reserve(1, ObjectSet.of(a), ObjectSet.EMPTY, 900, 2000, List.of(), false));
  }

  private void replaceDisk(int node) {
    cluster.node(node).wipe();
    cluster.node(node).start();
    cluster.runUntil(() -> cluster.status(node).waiting().isEmpty());
  }
}
