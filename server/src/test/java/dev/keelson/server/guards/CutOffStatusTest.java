package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.PollAnswer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node without a leader cannot know who has been revoked, and so withholds its status. */
class CutOffStatusTest {
  private final Cluster cluster = new Cluster();

  @Test
  void aNodeThatHasLostItsLeaderShowsItsStatusOnlyOnItsOwnMachine() {
    assertThat(statusFor(fromAfar("ann")).shards()).hasSize(2);
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.run(3000);
    assertThat(statusFor(fromAfar("ann")).shards()).as("as during an election").hasSize(2);
    cluster.run(GatewayLimits.REVOCATION_NEWS_MICROS / 1000);

    assertIsWithheld();
    assertThat(statusFor(new Client(cluster, 3, "ann")).shards()).hasSize(2);

    cluster.node(1).restart();
    cluster.node(2).restart();
    cluster.awaitReady();
    cluster.run(100);
    assertThat(statusFor(fromAfar("ann")).shards()).hasSize(2);
  }

  @Test
  void aNameThatWasRevokedWhileTheNodeWasDownSeesNothingOnceItStartsAlone() {
    cluster.awaitCheckpoint(3);
    cluster.node(3).crash();
    assertThat(cluster.connect(1, "admin").ask(new Admin.Revoke("ann"))).isEqualTo(Reply.DONE);
    cluster.node(1).crash();
    cluster.node(2).crash();
    cluster.node(3).restart();
    cluster.run(100);

    assertIsWithheld();
  }

  @Test
  void anAdminElsewhereSeesWhatItTakesToVouchForTheSurvivors() {
    cluster.awaitCheckpoint(3);
    cluster.nodes().forEach(node -> node.crash());
    cluster.node(2).restart();
    cluster.node(3).restart();
    cluster.run(3000);

    NodeStatus status = statusFor(fromAfar("admin"));
    assertThat(status.shards()).isEmpty();
    assertThat(status.counters()).isEmpty();
    Health health = Health.of(List.of(new PollAnswer.Given("n3", status)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.nodes()).filteredOn(Health.Member::voter).hasSize(3);
    assertThat(health.summary()).contains("for an operator to vouch", "only on its own machine");
    assertThat(fromAfar("admin").ask(new Admin.Vouch())).isEqualTo(Reply.DONE);
  }

  private static final class RevokedAdminObeyed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void anAdminWhoWasRevokedWhileTheNodeWasDownCannotVouchForIt(int millisSinceItsStart) {
    revokeWhileTheLastNodeIsDown("admin");
    cluster.node(2).restart();
    cluster.node(3).restart();
    cluster.run(millisSinceItsStart);

    assertRefused(fromAfar("admin").ask(new Admin.Vouch()), Reason.DENIED);
  }

  @Test
  void norDoAnythingElseThereThoughThePeerThatKnewHasStoppedSince() {
    revokeWhileTheLastNodeIsDown("admin");
    cluster.node(3).restart();
    cluster.run(5000);
    cluster.node(2).restart();
    cluster.run(1000);
    cluster.node(2).crash();
    cluster.run(5000);

    for (Request request :
        List.of(
            new Admin.Status(),
            new Admin.DescribeOwn(),
            new Admin.DescribeRights(),
            new Admin.DescribeMirror(),
            new Admin.Suspend(Cluster.IDENTITY, 7, 1),
            new Admin.Resume(7),
            new Admin.Retire(Cluster.IDENTITY, 7, Long.MAX_VALUE, 0))) {
      assertRefused(fromAfar("admin").ask(request), Reason.DENIED);
    }
  }

  @Test
  void aRevokedKeyCountsAsARevokedNameDoes() {
    String key = Credentials.KEY_PREFIX + "0123456789abcdef";
    revokeWhileTheLastNodeIsDown(key);
    cluster.node(2).restart();
    cluster.node(3).restart();

    Client thief = fromAfar("admin");
    thief.key = key;
    assertRefused(thief.ask(new Admin.Vouch()), Reason.DENIED);
    assertThat(fromAfar("admin").ask(new Admin.Vouch())).isEqualTo(Reply.DONE);
  }

  /** It sees what the survivors of {@code anAdminElsewhere...} see, and must obey as they do. */
  @Test
  @ExpectedToFail(
      value = "The node cannot tell this admin from one who recovers it",
      withExceptions = RevokedAdminObeyed.class)
  void aNodeThatReachesNoPeerRefusesARevokedAdminToo() {
    revokeWhileTheLastNodeIsDown("admin");
    cluster.node(3).restart();
    cluster.run(3000);

    if (fromAfar("admin").ask(new Admin.Vouch()).equals(Reply.DONE)) {
      throw new RevokedAdminObeyed();
    }
  }

  /** It leaves all nodes down. */
  private void revokeWhileTheLastNodeIsDown(String name) {
    cluster.awaitCheckpoint(3);
    cluster.node(3).crash();
    var _ = cluster.connect(1, "admin").send(new Admin.Revoke(name)); // That may end its session.
    cluster.run(1000);
    if (name.equals("admin")) {
      assertRefused(new Client(cluster, 2, "admin").ask(new Admin.Vouch()), Reason.DENIED);
    }
    cluster.node(1).crash();
    cluster.node(2).crash();
  }

  private void assertIsWithheld() {
    NodeStatus status = statusFor(fromAfar("ann"));
    assertThat(status.identity()).isEqualTo(Cluster.IDENTITY);
    assertThat(status.waiting()).singleElement().asString().contains("only on its own machine");
    assertThat(status.commitNumber()).isZero();
    assertThat(
            List.<List<?>>of(
                status.members(),
                status.shards(),
                status.counters(),
                status.gauges(),
                status.latencies(),
                status.releases().clients()))
        .allMatch(List::isEmpty);
    for (Request request : List.of(new Admin.Sessions(), new Admin.Sites())) {
      assertRefused(fromAfar("ann").ask(request), Reason.UNAVAILABLE);
    }
  }

  private Client fromAfar(String name) {
    Client client = new Client(cluster, 3, name);
    client.isOnNodesMachine = false;
    return client;
  }

  private static NodeStatus statusFor(Client client) {
    return ((Reply.Status) client.ask(new Admin.Status())).status();
  }
}
