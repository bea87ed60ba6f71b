package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The authority, the credentials, the revocations and the rehearsal of each release keep working.
 */
@ParameterizedClass
@EnumSource(from = "SIXTH")
class SecuredSamplesTest extends SamplesFixture {
  @Parameter Release release;
  private ClusterFolder live;
  private ClusterFolder standby;

  @BeforeEach
  void unpackFolders() throws IOException {
    unpack(release.sample("secured.zip"));
    live = new ClusterFolder(folder.resolve("live"));
    standby = new ClusterFolder(folder.resolve("standby"));
    Files.writeString(standby.path().resolve("authority/forerunners"), live.path() + "\n");
    for (Path node : List.of(live.nodeFolder(1), standby.nodeFolder(2))) {
      Files.setPosixFilePermissions(
          node.resolve("credentials/key.pem"), PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void oldAndNewCredentialsServeAndRevokedOnesDoNot() throws IOException {
    try (FileChannel _ = awaitTurn();
        Node _ = start(live)) {
      String issuer = "--folder=" + live.path();
      Path out = folder.resolve("ben");
      keelson("credentials", "issue", issuer, "--name=ben", "--role=writer", "--out", out)
          .succeeds();
      assertServesAllButTheRevoked(live);
      keelson("upgrade", "finish", at(live)).succeeds();
      keelson("credentials", "renew", issuer, folder.resolve("ann")).succeeds();
      assertServesAllButTheRevoked(live);
      assertServes(live, "ben");
    }
  }

  @Test
  void theRehearsalIsPromotedAndRetiresItsOriginal() throws IOException {
    try (FileChannel _ = awaitTurn();
        Node original = start(live);
        Node _ = startStandby()) {
      keelson("promote", at(standby)).succeeds();
      assertThat(original.awaitStop()).isPresent();
      assertServesAllButTheRevoked(standby);
    }
  }

  /** Its admin's certificate names no database, until the step in the changelog renews it. */
  private Node startStandby() throws IOException {
    keelson("credentials", "renew", "--folder", standby.path(), standby.admin()).succeeds();
    return start(standby);
  }

  @Test
  void theRehearsalAloneRefusesTheOldCredentialsUntilItIsPromoted() throws IOException {
    try (FileChannel _ = awaitTurn();
        Node _ = startStandby()) {
      var options =
          ClientOptions.of(standby.addresses().getFirst())
              .withRehearsal(true)
              .withCredentials(folder.resolve("max"))
              .withTimeout(Duration.ofSeconds(4));
      assertThatThrownBy(() -> Keelson.connect(options))
          .hasMessageContaining("takes only its own credentials");
      keelson("promote", Clusters.GONE, at(standby)).succeeds();
      assertServesAllButTheRevoked(standby);
    }
  }

  private static Node start(ClusterFolder cluster) throws IOException {
    Node node = Node.start(cluster.config(cluster.nodes().getFirst()), Tuning.forHeap(256 << 20));
    keelson("status", "--wait", at(cluster)).succeeds();
    return node;
  }

  private static List<String> at(ClusterFolder cluster) {
    return List.of(
        "--cluster=" + cluster.addresses().getFirst(), "--credentials=" + cluster.admin());
  }

  private void assertServesAllButTheRevoked(ClusterFolder cluster) {
    assertServes(cluster, "ann");
    for (String name : List.of("eve", "max")) {
      assertThatThrownBy(() -> assertServes(cluster, name))
          .isInstanceOf(AccessDeniedException.class);
    }
  }

  private void assertServes(ClusterFolder cluster, String name) {
    var options = ClientOptions.of(cluster.addresses().getFirst());
    try (Keelson db = Keelson.connect(options.withCredentials(folder.resolve(name)))) {
      assertWholeAndWritable(Release.FIRST, db); // The ship alone, as in the first samples.
    }
  }
}
