package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A database's only node returns with an earlier copy of its disk. */
@Timeout(300)
class RolledBackDisksTest extends RestoreFixture {
  @Test
  void anIncrementDoesNotBuildOnALostHistoryWithTheSameNumber() throws IOException {
    Cluster cluster = cluster(1);
    create(cluster, 1);
    copyDisk(cluster);
    long number = create(cluster, 2);
    Path lost = backup(cluster, "lost");
    rollBack(cluster);
    assertThat(create(cluster, 3)).isEqualTo(number);
    Path base = backup(cluster, "base");
    Path increment = backup(cluster, "increment", "--since=" + base);
    keelson("backup", "verify", base, increment).succeeds();
    keelson("backup", "verify", lost, increment).failsWith("does not build on");
  }

  @Test
  void aRestoreLoadsAgainWhatItsTargetHasLost() throws IOException {
    Cluster old = cluster(1);
    create(old, 1);
    Path full = backup(old, "full");
    create(old, 2);
    Path increment = backup(old, "increment", "--since=" + full);
    Map<Long, ByteBuffer> expected = objectsOf(old.options());
    old.stop();

    Cluster target = successor(old, addresses(1));
    Restore restore = Restore.of(List.of(full, increment), (_, _) -> {});
    Meter faults =
        (objects, _) -> {
          if (objects == 1) {
            copyDisk(target);
          } else {
            rollBack(target);
          }
        };
    assertThatThrownBy(() -> restore.into(target.options(), faults))
        .isInstanceOf(KeelsonException.class);
    keelson("restore", full, increment, target.at()).succeeds();
    assertThat(objectsOf(target.options().withRehearsal(true))).isEqualTo(expected);
  }

  @Test
  void anImportSetsNoRootOverWhatWasLost() throws IOException {
    int count = 100_000;
    byte[] file =
        IntStream.range(0, count)
            .mapToObj("{\"id\":%d,\"bytes\":\"AAAA\"}\n"::formatted)
            .collect(Collectors.joining("", "{\"root\":\"r\",\"id\":0}\n", ""))
            .getBytes(UTF_8);
    Cluster cluster = cluster(1);
    Database db = connect(cluster.options());
    Reporter faults =
        status -> {
          if (status.get().startsWith("Stored %,d of".formatted(count))) {
            rollBack(cluster);
          } else if (status.get().startsWith("Stored")
              && Files.notExists(scratch.resolve("copy"))) {
            copyDisk(cluster);
          }
        };
    assertThatThrownBy(
            () -> new Importer(db, false, faults).run(new ByteArrayInputStream(file), scratch))
        .isInstanceOf(CommandException.class);
    assertThat(db.read(View::roots)).doesNotContainKey("r");
    new Importer(db, false, _ -> {}).run(new ByteArrayInputStream(file), scratch);
    assertThat(objectsOf(cluster.options())).hasSize(count);
  }

  @Test
  void aNodeThatHasBeenDrainedSinceServesNobodyBesideItsMirror() throws IOException {
    Cluster cluster = cluster(1);
    // She never hears of the revocation.
    ClientOptions ann = cluster.options().withCredentials(issue(cluster, "ann", "ann"));
    List<String> added = addresses(2);
    String folder = "--folder=" + cluster.folder().path();
    keelson("add-mirror", "--no-wait", added.getFirst(), folder, cluster.at()).succeeds();
    cluster.nodes().add(start(cluster, 2));
    keelson("status", "--wait", cluster.at()).succeeds();
    copyDisk(cluster);
    try (Node _ = cluster.nodes().removeLast()) {
      NodeConfig old = cluster.folder().config(1);
      keelson("add-node", "--no-wait", added.getLast(), folder, cluster.at()).succeeds();
      Cluster later = new Cluster(cluster.folder(), List.of(added.getLast()), List.of());
      try (Node _ = start(cluster, 3);
          AdminClient admin = AdminClient.connect(later.options().withTimeout(Clusters.PATIENCE))) {
        admin.drainNode(1);
        assertThat(Waiting.until(Clusters.PATIENCE, () -> !admin.describe().revoked().isEmpty()))
            .isTrue();
        create(later, 1);
        assertThat(admin.awaitSecondSite()).isTrue();
      }
      cluster.stop();
      Files.move(old.data(), scratch.resolve("discarded"));
      Files.move(scratch.resolve("copy"), old.data());
      Files.deleteIfExists(old.data().resolveSibling("node-1.voters"));

      try (Node _ = Node.start(old, Tuning.forHeap(256 << 20))) {
        assertThatThrownBy(() -> objectsOf(ann.withTimeout(BRIEF.multipliedBy(3))))
            .isInstanceOf(UnavailableException.class);
      }
    }
  }

  /** It knows of no mirror to wait for, but every restarted node leaves time to be called. */
  @Test
  void aNodeFromBeforeItsMirrorServesNobodyFromItsStart() throws IOException {
    Cluster cluster = cluster(1);
    copyDisk(cluster);
    String folder = "--folder=" + cluster.folder().path();
    keelson("add-mirror", "--no-wait", addresses(1), folder, cluster.at()).succeeds();
    NodeConfig old = cluster.folder().config(1);
    try (Node _ = start(cluster, 2)) {
      try (AdminClient admin =
          AdminClient.connect(cluster.options().withTimeout(Clusters.PATIENCE))) {
        create(cluster, 1);
        assertThat(admin.awaitSecondSite()).isTrue();
      }
      cluster.stop();
      Files.move(old.data(), scratch.resolve("discarded"));
      Files.move(scratch.resolve("copy"), old.data());

      try (Node _ = start(cluster, 1)) {
        assertThatThrownBy(() -> objectsOf(cluster.options().withTimeout(BRIEF.multipliedBy(3))))
            .isInstanceOf(UnavailableException.class);
      }
    }
  }

  private static Node start(Cluster cluster, int node) {
    return Node.start(cluster.folder().config(node), Tuning.forHeap(256 << 20));
  }

  private Path backup(Cluster cluster, String name, String... options) {
    keelson("backup", scratch.resolve(name), List.of(options), cluster.at()).succeeds();
    return scratch.resolve(name);
  }

  private static long create(Cluster cluster, int length) {
    try (Database db = Database.connect(cluster.options())) {
      return db.write(tx -> tx.create(new byte[length]));
    }
  }

  private static Map<Long, ByteBuffer> objectsOf(ClientOptions options) {
    try (Database db = Database.connect(options);
        Snapshot snapshot = db.snapshot()) {
      Map<Long, ByteBuffer> objects = new HashMap<>();
      snapshot.scan((id, value) -> objects.put(id, ByteBuffer.wrap(value)));
      return objects;
    }
  }

  private void copyDisk(Cluster cluster) {
    cluster.stop();
    Path data = dataOf(cluster);
    try (var files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            scratch.resolve("copy").resolve(data.relativize(file)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
      restart(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void rollBack(Cluster cluster) {
    cluster.stop();
    try {
      Files.move(dataOf(cluster), scratch.resolve("discarded"));
      Files.move(scratch.resolve("copy"), dataOf(cluster));
      restart(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path dataOf(Cluster cluster) {
    return cluster.folder().configFile(cluster.folder().nodes().getFirst()).resolveSibling("data");
  }
}
