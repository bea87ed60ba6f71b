package dev.keelson.cli;

import static dev.keelson.cli.Clusters.PATIENCE;
import static dev.keelson.cli.Clusters.assertShutOut;
import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands against real processes. */
@Timeout(300)
class OperationsTest {
  @TempDir Path scratch;

  @Test
  void aSecuredClusterIsRestartedGrownAndMendedWithNoFailedCall() throws Exception {
    List<String> sites = Stream.generate(LoopbackPorts::reserve).limit(5).toList();
    Path folder = scratch.resolve("cluster");
    keelson("init", "--folder", folder, sites.subList(0, 3)).succeeds();
    try (LocalCluster first = LocalCluster.open(folder, small(3))) {
      first.start();
      List<String> admin = at(first);
      keelson("status", "--wait", admin).succeeds();
      LocalCluster later = first;
      try (Bank bank = new Bank(first.clientOptions())) {
        for (int node : first.nodes()) {
          first.stop(node);
          bank.goOn();
          first.start(node);
          keelson("status", "--wait", admin).succeeds();
        }

        keelson("add-node", sites.get(3), "--no-wait", "--folder", folder, admin).succeeds();
        assertThat(keelson("status", admin).exitsWith(3))
            .contains("Node 4 at " + sites.get(3) + " does not answer");
        later = LocalCluster.open(folder, small(4));
        later.start(4);
        keelson("add-node", sites.get(3), "--folder", folder, admin).succeeds();
        assertEven(admin, "1", "2", "3", "4");

        first.kill(2);
        keelson("add-node", sites.get(4), "--no-wait", "--folder", folder, admin).succeeds();
        later = LocalCluster.open(folder, small(5));
        later.start(5);
        keelson("replace-node", 2, sites.get(4), "--folder", folder, admin).succeeds();
        assertEven(admin, "1", "3", "4", "5");

        // It is revoked as it leaves, though no command waits.
        keelson("drain-node", 1, "--no-wait", "--folder", folder, admin).succeeds();
        Waiting.until(PATIENCE, () -> !keelson("status", admin).out().contains(sites.get(0)));
        ClientOptions rest = ClientOptions.of(sites.get(2)).withCredentials(first.credentials());
        try (AdminClient operator = AdminClient.connect(rest)) {
          assertThat(operator.describe().revoked()).contains("node-1");
        }
        keelson("drain-node", 1, "--folder", folder, admin).succeeds();
        first.kill(1);
        assertEven(admin, "3", "4", "5");
        keelson("drain-node", 3, "--folder", folder, admin).failsWith("Add a node before");
        assertThat(first.folder().revoked()).containsExactly("node-2", "node-1");
        bank.goOn();
      } finally {
        later.close();
      }
    }
  }

  @Test
  void rolesLimitAndRevocationShutsOut() {
    try (LocalCluster cluster =
            Clusters.started(scratch.resolve("cluster"), small(1).withTls(true));
        Database reader = Database.connect(as(cluster, "rita", "reader"));
        Database writer = Database.connect(as(cluster, "walt", "writer"))) {
      long id = writer.update(tx -> tx.create(new byte[] {1}));
      assertThat(reader.<byte[]>read(view -> view.get(id))).containsExactly(1);
      assertThatThrownBy(() -> reader.write(tx -> tx.delete(id)))
          .isInstanceOf(AccessDeniedException.class);

      List<String> walt =
          List.of("--cluster=" + cluster.address(1), "--credentials=" + scratch.resolve("walt"));
      keelson("status", walt).succeeds();
      String stranger = "k1-%x-abc-0-1".formatted(cluster.folder().config(1).database());
      assertThat(keelson("resolve", stranger, walt).exitsWith(4)).startsWith("Unknown");
      keelson("credentials", "revoke", "rita", walt).failsWith("needs ADMIN");
      keelson("drain-node", 1, walt).failsWith("needs ADMIN");
      keelson("credentials", "revoke", "admin", at(cluster)).failsWith("shut you out");

      keelson("credentials", "revoke", "walt", at(cluster)).succeeds();
      assertShutOut(() -> writer.write(tx -> tx.delete(id)));
      keelson("status", walt).failsWith("revoked");
      assertThat(reader.<byte[]>read(view -> view.get(id))).containsExactly(1);
    }
  }

  @Test
  void aRestartedMajorityWaitsUntilItIsVouchedFor() {
    try (LocalCluster cluster = Clusters.started(scratch, small(3))) {
      long transfers;
      try (Bank bank = new Bank(cluster.clientOptions())) {
        transfers = bank.goOn();
      }
      cluster.close();
      cluster.start(1);
      cluster.start(2);
      Waiting.until(
          PATIENCE, () -> keelson("status", at(cluster)).out().split("vouch", -1).length > 2);
      assertThat(keelson("status", at(cluster)).exitsWith(4)).contains("Node 2 has restarted");

      keelson("vouch", 1, 3, at(cluster)).failsWith("Node 3 is no running member");
      assertThat(keelson("vouch", 1, "--timeout", "5s", at(cluster)).exitsWith(4))
          .contains("keelson salvage");
      keelson("vouch", 1, 2, at(cluster)).succeeds();
      try (Database database = Database.connect(cluster.clientOptions())) {
        assertThat(database.read(Bank::audit)).isGreaterThanOrEqualTo(transfers);
        database.write(tx -> tx.removeRoot("transfers"));
      }
    }
  }

  private ClientOptions as(LocalCluster cluster, String name, String role) {
    Path out = Clusters.issue(cluster, name, role, scratch.resolve(name));
    return cluster.clientOptions().withCredentials(out);
  }

  private static void assertEven(List<String> admin, String... members) throws IOException {
    JsonNode nodes =
        new ObjectMapper()
            .readTree(keelson("status", "--json", "--wait", admin).succeeds())
            .get("nodes");
    assertThat(nodes.findValuesAsText("node")).containsExactly(members);
    IntSummaryStatistics replicas =
        nodes.findValues("replicas").stream().mapToInt(JsonNode::asInt).summaryStatistics();
    assertThat(replicas.getMax() - replicas.getMin()).isLessThanOrEqualTo(1);
  }
}
