package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.guards.Cluster.IDENTITY;
import static dev.keelson.server.guards.Cluster.STRANGER;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.TxId;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.Renew;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who may do what, checked where it is decided and whatever a gateway has let through. */
class AccessGuardsTest {
  private static final long CALL = 4711;

  private final Cluster cluster = new Cluster();
  private final long a = cluster.a;
  private final Client ann = cluster.connect(2);
  private final Client admin = cluster.connect(1, "admin");

  @Test
  void requestsThatWereOnTheirWayAtARevocationAreRefused() {
    Request.Commit undecided = admin.transaction(put(a, "1"));
    Request.Lock lock = ann.locking(1, a);
    revoke("ann");
    var take = new ClaimCall.Take(new TxId(ann.id, 0, 1), "hull", 60_000, ObjectSet.of(a));
    for (Request.Sequenced request :
        List.of(
            new Request.Claims(take),
            lock,
            new Admin.Revoke("admin"),
            new Request.Resolve(undecided.id()))) {
      assertRefused(forward("ann", request), Reason.DENIED);
    }
    assertThat(admin.ask(undecided)).isInstanceOf(Reply.Committed.class);
  }

  @Test
  void commitThatWaitsAtARevocationIsRefused() {
    Decide late = cluster.stageOnly(ann, ann.transaction(put(a, "1")));
    admin.ask(new Request.Reserve(5, ObjectSet.EMPTY, ObjectSet.of(a), 0, 1000, List.of(), false));
    cluster.deliver(STRANGER, 1, late);
    revoke("ann");
    assertThat(cluster.commitResults()).isEmpty();
    var _ = admin.send(new Request.Release(5));
    cluster.runUntil(() -> !cluster.commitResults().isEmpty());

    assertRefused(cluster.commitResults().getLast(), Reason.DENIED);
  }

  @Test
  void revokedNamesOwnCommitCanStillBeFenced() {
    revoke("ann");
    assertThat(forward("ann", new Request.Resolve(new TxId(ann.id, 0, 1))))
        .isInstanceOf(Reply.Fenced.class);
  }

  @Test
  void revokedNamesLockEndsThoughAGatewayGoesOnRenewingIt() {
    ann.ask(ann.locking(1, a));
    revoke("ann");
    Client bob = new Client(cluster, 1, "bob");
    for (int second = 0; second < 10; second++) {
      cluster.deliver(STRANGER, 1, new Renew("ann", ann.id, bob.stamp(), new long[0]));
      cluster.run(1000);
    }
    assertThat(forward("bob", new Request.Inspect(a))).isEqualTo(Reply.DONE);
  }

  @Test
  void nodeThatRestartsRightAfterARevocationTakesNoVouchFromThatName() {
    cluster.node(3).checkpointsStalled = true;
    revoke("admin");
    restartAlone(3);

    assertRefused(new Client(cluster, 3, "admin").ask(new Admin.Vouch()), Reason.DENIED);
    assertThat(cluster.status(3).standing().rejoining()).isTrue();
  }

  @Test
  void revocationThatIsAskedForAgainAndAgainHoldsUpNoOtherChange() {
    cluster.awaitSettled();
    cluster.node(3).crash();
    cluster.run(5000);
    var ticket = (Reply.Ticket) admin.ask(new Request.Ticket());
    assertRefused(admin.ask(new Admin.Revoke("node-2")), Reason.UNAVAILABLE);
    assertThat(admin.ask(new Request.Ticketed(ticket, new Admin.AddNode(4, "four:7400", ""))))
        .isEqualTo(Reply.DONE);
    // A change that a late copy could undo still spends the ticket.
    assertThat(admin.ask(new Request.Ticketed(ticket, new Admin.DrainNode(4))))
        .isEqualTo(new Reply.Fenced());
  }

  @Test
  void nodeStoresARevocationAtOnce() {
    cluster.awaitSettled();
    cluster.awaitCheckpoint(3);
    revoke("node-" + STRANGER);
    cluster.run(200);
    restartAlone(3);

    long term = cluster.status(3).term();
    cluster.deliver(STRANGER, 3, new Appended(IDENTITY, term + 1, false, 0, 1, false, 0));
    assertThat(cluster.status(3).term()).isEqualTo(term);
  }

  @Test
  void revokedNodeLosesItsVote() {
    revoke("node-3");
    cluster.runUntil(() -> voters().equals(List.of(1, 2)));
    cluster.node(1).restart();
    cluster.node(2).restart();
    cluster.runUntil(
        () -> cluster.status(1).waiting().isEmpty() && cluster.status(2).waiting().isEmpty());

    cluster.connect(2).commit(put(a, "1"));
  }

  @Test
  void revocationThatWouldLeaveNoMajorityForEverIsRefused() {
    revoke("node-3");
    assertRefused(admin.ask(new Admin.Revoke("node-2")), Reason.INVALID);
    ann.commit(put(a, "1"));
  }

  @Test
  void memberIsNotRevokedWhileTheRestWouldNeedOneThatIsDown() {
    cluster.node(2).wipe();
    cluster.run(5000);
    assertRefused(admin.ask(new Admin.Revoke("node-3")), Reason.UNAVAILABLE);

    cluster.node(2).start();
    cluster.awaitReady();
    cluster.run(600);
    assertThat(admin.ask(new Admin.Revoke("node-3"))).isEqualTo(Reply.DONE);
  }

  @Test
  void commitInAnotherClientsNameIsNotStaged() {
    assertRefused(cluster.connect(2, "bob").ask(ann.transaction(put(a, "1"))), Reason.DENIED);
    assertThat(cluster.sent(Stage.class, 2, ANY)).isEmpty();
  }

  @Test
  void incarnationGoesOnInItsOwnersNextSession() {
    assertThat(cluster.connect(3).ask(ann.transaction(put(a, "1"))))
        .isInstanceOf(Reply.Committed.class);
  }

  @Test
  void onlyAnAdminTakesPagesForARestore() {
    assertRefused(ann.ask(new Admin.Allocate(1)), Reason.DENIED);
    assertRefused(admin.ask(new Admin.Allocate(0)), Reason.LIMIT);
    assertThat(admin.ask(new Admin.Allocate(1))).isInstanceOf(Reply.Allocated.class);
  }

  private void revoke(String name) {
    assertThat(forward("root", new Admin.Revoke(name))).isEqualTo(Reply.DONE);
    cluster.run(10);
  }

  /** Asks the sequencer as a gateway does, for a client with every right. */
  private Reply forward(String name, Request.Sequenced request) {
    cluster.forgetSent();
    cluster.deliver(2, 1, new Forward(CALL, new Principal(name, Principal.Role.ADMIN), request));
    cluster.runUntil(() -> !answers().isEmpty());
    return answers().getFirst();
  }

  private List<Reply> answers() {
    return cluster.sent(CommitResult.class, 1, 2).stream()
        .filter(result -> result.call() == CALL)
        .map(CommitResult::reply)
        .toList();
  }

  private void restartAlone(int node) {
    cluster.hold(Append.class, ANY, node);
    cluster.node(node).restart();
  }

  private List<Integer> voters() {
    return cluster.status(1).members().stream()
        .filter(NodeStatus.Member::voter)
        .map(NodeStatus.Member::node)
        .toList();
  }
}
