package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Running;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UpgradeGuardsTest {
  private static final ReleaseNumber EARLIER = new ReleaseNumber(0, 4, 9);

  private final Cluster cluster = new Cluster();
  private final Client admin = cluster.connect(1, "admin");

  @Test
  void anUpgradeIsFinishedOnlyWhileEveryNodeIsKnownToRunOneRelease() {
    assertThat(admin.ask(new Admin.FinishUpgrade())).isEqualTo(Reply.DONE);
    assertRefused(cluster.connect(1).ask(new Admin.FinishUpgrade()), Reason.DENIED);

    var reports = cluster.hold(Running.class, 3, ANY);
    cluster.deliver(3, 1, Cluster.with(Running.ofThisBuild(Cluster.IDENTITY), "release", EARLIER));
    assertThat(admin.ask(new Admin.FinishUpgrade()).toString()).contains("Node 3 still runs 0.4.9");

    reports.release();
    cluster.run(300);
    cluster.node(3).crash();
    cluster.node(1).logic().onLinkDown(3);
    assertRefused(admin.ask(new Admin.FinishUpgrade()), Reason.UNAVAILABLE);
    cluster.run(6000);
    assertThat(admin.ask(new Admin.FinishUpgrade()).toString())
        .contains("INVALID", "Node 3 does not answer");
  }

  @Test
  void aNodeHaltsRatherThanFollowALeaderThatStillWritesARetiredVersion() {
    byte[] batch = Batch.CODEC.encode(new Batch(0, List.of()), FormatVersion.V0_5, new Output());
    List<LogEntry> entries = List.of(new LogEntry(9, new LogEntry.Data(batch)));
    assertThatThrownBy(
            () ->
                cluster.deliver(1, 2, new Append(Cluster.IDENTITY, 9, 50, 9, entries, 50, 0, 0, 0)))
        .hasMessageContaining("Stop all nodes");
  }

  @Test
  void anOutdatedClientHearsOfItsCommitInFlightAndIsThenTurnedAway() {
    Client old = new Client(cluster, 2, "bob");
    old.release = EARLIER;
    old.open();
    cluster.run(1000);
    assertThat(cluster.status(2).releases().clients())
        .containsExactly(new NodeStatus.Clients("0.4.9", List.of("bob")));
    var decision = cluster.hold(Decide.class, 2, ANY);
    CompletableFuture<Reply> inFlight = old.send(old.transaction(put(cluster.a, "1")));

    admin.ask(new Admin.SetOldestClient(ReleaseNumber.CURRENT));
    cluster.run(600);
    assertRefused(old.ask(old.transaction(put(cluster.b, "1"))), Reason.OUTDATED);
    decision.release();
    assertThat(old.await(inFlight)).isInstanceOf(Reply.Committed.class);
    cluster.runUntil(() -> old.closed);
    assertThat(admin.readPage()).isEqualTo("1,0");

    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();
    cluster.awaitReady();
    assertRefused(openAsEarlier(3), Reason.OUTDATED);
    admin.ask(new Admin.SetOldestClient(ReleaseNumber.NONE));
    assertThat(openAsEarlier(3)).isInstanceOf(Reply.Welcome.class);
  }

  @Test
  void anOutdatedClientLosesItsSiteNodeThoughACommitIsInFlight() {
    admin.ask(new Admin.AddSite(new SiteAddress("site-busan", "localhost:7500")));
    Client old = new Client(cluster, 2, "bob");
    old.release = EARLIER;
    old.open();
    var _ = cluster.hold(Decide.class, 2, ANY);
    CompletableFuture<Reply> inFlight = old.send(old.transaction(put(cluster.a, "1")));

    admin.ask(new Admin.SetOldestClient(ReleaseNumber.CURRENT));
    admin.ask(new Admin.AddSite(new SiteAddress("site-ulsan", "localhost:7501")));
    cluster.run(100);
    assertThat(inFlight).isNotDone();
    assertThat(old.unasked)
        .filteredOn(Reply.Sites.class::isInstance)
        .last()
        .isEqualTo(new Reply.Sites(List.of()));
  }

  @Test
  void aConnectionOnAnOlderProtocolThanBothSidesSpeakIsNotServed() {
    Client early = new Client(cluster, 2, "bob");
    early.agreed = FormatVersion.V0_7;
    var _ = early.send(Client.opening(0, 0, 0));
    cluster.runUntil(() -> early.closed || !early.received.isEmpty());

    assertThat(early.received).isEmpty();
  }

  @Test
  void anOpeningThatWaitedWhileTheNodeLearnedItsVersionIsRefused() {
    Client early = new Client(cluster, 2, "bob");
    var fromLeader = cluster.hold(PeerMessage.class, 1, 2);
    CompletableFuture<Reply> opening = early.send(Client.opening(0, 0, 0));
    assertThat(opening).isNotDone();

    early.agreed = FormatVersion.V0_6;
    fromLeader.release();
    assertRefused(early.await(opening), Reason.UNAVAILABLE);
    assertThat(early.closed).isTrue();
  }

  @Test
  void theFirstAreaEndsTheSessionsOfClientsThatCannotBeToldOfIt() {
    Client old = new Client(cluster, 2, "bob");
    old.release = EARLIER;
    old.open();

    assertThat(admin.ask(new Admin.CreateArea("ferry"))).isEqualTo(Reply.DONE);
    cluster.run(600);
    assertThat(old.closed).isTrue();
    assertRefused(openAsEarlier(2), Reason.OUTDATED);
  }

  @Test
  void aSiteNodeThatKnowsNoKeysIsTurnedAwayOnceOneIsRevoked() {
    admin.ask(new Admin.AddSite(new SiteAddress("site-busan", "localhost:7500")));
    Client site = new Client(cluster, 2, "site-busan");
    site.release = ReleaseNumber.parse("0.6.0");
    assertThat(site.open().ask(new Request.Follow())).isEqualTo(Reply.DONE);

    assertThat(admin.ask(new Admin.Revoke("key:0123456789abcdef"))).isEqualTo(Reply.DONE);
    cluster.run(600);
    assertThat(site.closed).isTrue();

    Client again = new Client(cluster, 2, "site-busan");
    again.release = site.release;
    assertRefused(again.ask(Client.opening(0, 0, 0)), Reason.OUTDATED);
  }

  @Test
  void ledgersAgreeWhetherBuiltFromTheLogOrFromACheckpoint() {
    admin.ask(admin.locking(1, cluster.a));
    cluster.awaitCheckpoint(3);
    cluster.node(3).restart();
    cluster.runUntil(() -> cluster.measure(3, "ledger_checks") > 0);
    assertThat(cluster.status(3).waiting()).isEmpty();
  }

  @Test
  void aNodeWhoseLedgerDiffersFromAMajoritysHalts() {
    misapplyOn(3);
    assertThatThrownBy(() -> cluster.run(6000))
        .hasMessageContaining("ledger differs from that of nodes [1, 2]");
    assertThat(cluster.nodes())
        .extracting(node -> node.quarantined)
        .containsExactly(false, false, true);
  }

  @Test
  void aDifferenceThatNoMajorityDecidesIsInTheStatus() {
    misapplyOn(3);
    cluster.node(2).crash();
    cluster.run(6000);
    assertThat(cluster.status(1).waiting().toString()).contains("another ledger than nodes [3]");
    assertThat(cluster.status(3).waiting().toString()).contains("another ledger than nodes [1]");
  }

  private Reply openAsEarlier(int gateway) {
    Client client = new Client(cluster, gateway, "bob");
    client.release = EARLIER;
    return client.ask(Client.opening(0, 0, 0));
  }

  /** Has one entry do more on this node than on the others, as a bug of its release might. */
  private void misapplyOn(int node) {
    var appends = cluster.hold(Append.class, 1, node);
    admin.ask(new Request.Register());
    Append append =
        appends.held().stream()
            .map(envelope -> (Append) envelope.message())
            .filter(held -> !held.entries().isEmpty())
            .findFirst()
            .orElseThrow();
    LogEntry entry = append.entries().getFirst();
    Batch batch = Batch.CODEC.decode(((LogEntry.Data) entry.body()).bytes());
    List<Command> commands = new ArrayList<>(batch.commands());
    commands.add(new Command.Register(1, "nobody"));
    byte[] altered = Batch.CODEC.encode(Cluster.with(batch, "commands", commands));
    cluster.deliver(
        1,
        node,
        Cluster.with(
            append, "entries", List.of(new LogEntry(entry.term(), new LogEntry.Data(altered)))));
    appends.discard();
  }
}
