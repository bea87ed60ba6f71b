package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.SampleYard.Plate;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Keelson;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The area, the mirror, the undos and the group's files of 0.7.0 keep working. */
class YardSamplesTest extends SamplesFixture {
  private ClusterFolder live;
  private FileChannel turn;

  @BeforeEach
  void unpackFolders() throws IOException {
    unpack(Release.SEVENTH.sample("yard.zip"));
    live = new ClusterFolder(folder.resolve("live"));
    for (int node : live.nodes()) {
      Files.setPosixFilePermissions(
          live.nodeFolder(node).resolve("credentials/key.pem"),
          PosixFilePermissions.fromString("rw-------"));
    }
    turn = awaitTurn();
  }

  @AfterEach
  void endTurn() throws IOException {
    turn.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasUndoneOrRevertedIsNotTakenBackAgain(boolean finished) throws IOException {
    List<String> undone = Files.readAllLines(folder.resolve("commits.txt"));
    try (Node _ = start(live, 1);
        Node _ = start(live, 2);
        Keelson firm = connect(live, 1, live.admin())) {
      keelson("status", "--wait", at(live, 1)).succeeds();
      if (finished) {
        keelson("upgrade", "finish", at(live, 1)).succeeds();
      }
      for (String commit : undone) {
        assertThatThrownBy(() -> firm.raw().history().undo(Long.parseLong(commit)))
            .isInstanceOf(KeelsonException.class);
      }
      assertShared(live, 1, "A", "B", "C");
    }
  }

  @Test
  void theGroupsSessionFileIsSaved() {
    try (Node _ = start(live, 1);
        Keelson bob =
            Keelson.connect(
                options(live, 1, folder.resolve("bob"))
                    .withCacheFile(folder.resolve("bob.cache")));
        var session = bob.edit(folder.resolve("bob.work"))) {
      session.save();
      assertShared(live, 1, "A", "B", "C", "D");
    }
  }

  @Test
  void theSheetIsApplied() throws IOException {
    Path sheet = folder.resolve("plates.csv");
    Files.writeString(sheet, Files.readString(sheet).replace("\"B\"", "\"Bow\""));
    try (Node _ = start(live, 1)) {
      keelson("update", sheet, "--apply", at(live, 1)).succeeds();
      assertShared(live, 1, "A", "Bow", "C");
    }
  }

  @Test
  void theMirrorTakesOver() {
    try (Node _ = start(live, 2)) {
      keelson("take-over", "--accept-loss", at(live, 2)).succeeds();
      assertShared(live, 2, "A", "B", "C");
    }
  }

  @Test
  void theBackupHasTheAreaAndTheGrant() {
    ClusterFolder restored = new ClusterFolder(folder.resolve("restored"));
    keelson(
            "init",
            "--folder=" + restored.path(),
            "--authority-from=" + live.path(),
            LoopbackPorts.reserve())
        .succeeds();
    int node = restored.nodes().getFirst();
    try (LocalCluster nodes = LocalCluster.open(restored.path(), Clusters.small(1))) {
      nodes.start();
      nodes.awaitReady(Clusters.PATIENCE);
      keelson("restore", "--promote", GONE, folder.resolve("yard.backup"), at(restored, node))
          .succeeds();
      assertShared(restored, node, "A", "B", "C");
    }
  }

  /** The group has these plates of 10 kg and their sum, and nothing of the firm's. */
  private void assertShared(ClusterFolder cluster, int node, String... tags) {
    try (Keelson bob = connect(cluster, node, folder.resolve("bob"))) {
      bob.write(
          tx -> {
            assertThat(tx.root(SampleYard.PLATES).all(tx).map(tx::get))
                .containsExactlyInAnyOrderElementsOf(
                    List.of(tags).stream().map(tag -> new Plate(tag, 10)).toList());
            assertThat(tx.root(SampleYard.KG).get(tx)).isEqualTo(10L * tags.length);
          });
      assertThatThrownBy(() -> bob.read(view -> view.get(view.root(SampleYard.ESTIMATE))))
          .isInstanceOf(AccessDeniedException.class);
    }
  }

  private static Node start(ClusterFolder cluster, int node) {
    return Node.start(cluster.config(node), Tuning.forHeap(256 << 20));
  }

  private static Keelson connect(ClusterFolder cluster, int node, Path credentials) {
    return Keelson.connect(options(cluster, node, credentials));
  }

  private static ClientOptions options(ClusterFolder cluster, int node, Path credentials) {
    return ClientOptions.of(cluster.config(node).advertise()).withCredentials(credentials);
  }

  private static List<String> at(ClusterFolder cluster, int node) {
    return List.of(
        "--cluster=" + cluster.config(node).advertise(), "--credentials=" + cluster.admin());
  }
}
