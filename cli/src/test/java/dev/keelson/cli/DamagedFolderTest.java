package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Progress;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.server.node.disk.io.BadSectors;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node's process outlives damage to its log or an index, and gets its data from the others. */
@Timeout(300)
class DamagedFolderTest {
  @TempDir Path scratch;
  private final Map<Long, byte[]> objects = new LinkedHashMap<>();
  private LocalCluster cluster;
  private Path data;

  @BeforeEach
  void fill() throws IOException {
    String faults = "-D" + BadSectors.PROPERTY + "=" + scratch.resolve("bad-sectors");
    cluster =
        Clusters.started(
            scratch.resolve("cluster"),
            Clusters.small(3)
                .withTls(true)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", faults)));
    data = cluster.dataFolder(1).toRealPath();
    SplittableRandom random = new SplittableRandom(5);
    try (Database db = Database.connect(cluster.clientOptions())) {
      while (!hasCheckpoint()) {
        assertThat(objects).hasSizeLessThan(1000);
        byte[] value = new byte[300_000];
        random.nextBytes(value);
        objects.put(db.update(tx -> tx.create(value)), value);
      }
      db.history().keep("approved");
      db.write(tx -> objects.keySet().forEach(id -> tx.overwrite(id, new byte[1])));
    }
    cluster.stop(1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLogThatStaysUnreadableIsRepaired() throws IOException {
    List<Path> log = DurableFiles.list(data.resolve("log"));
    Path last = log.stream().filter(file -> !file.endsWith("mark")).max(Path::compareTo).get();
    new BadSectors(last, 0, 1).describeIn(scratch.resolve("bad-sectors"));

    cluster.start(1);

    awaitLogged(last + " is damaged");
    Files.delete(scratch.resolve("bad-sectors")); // A new file may get the same name.
    assertRepaired();
  }

  @Test
  void aDamagedIndexIsRepaired() throws IOException {
    for (Path table : tables()) {
      try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
        file.seek(Math.max(0, file.length() - 8));
        file.writeLong(0x5555_5555_5555_5555L);
      }
    }

    cluster.start(1);

    awaitLogged("is damaged: the checksum is wrong");
    assertRepaired();
  }

  /** The node then serves the baseline beside one that has lost its disk. */
  private void assertRepaired() throws IOException {
    awaitLogged("Node 1 copies all its data");
    cluster.awaitReady(Clusters.PATIENCE);
    cluster.stop(2);
    Files.move(cluster.dataFolder(2), scratch.resolve("lost"));
    cluster.start(2);
    cluster.awaitReady(Clusters.PATIENCE);
    cluster.kill(3);
    try (Database db = Database.connect(cluster.clientOptions());
        Snapshot approved = db.history().asOf("approved")) {
      objects.forEach((id, value) -> assertThat(approved.get(id)).isEqualTo(value));
      db.read(view -> view.getMany(objects.keySet().stream().mapToLong(id -> id).toArray()))
          .forEach(value -> assertThat(value).hasSize(1));
    }
    assertThat(data.resolve("damaged/store")).isNotEmptyDirectory();
  }

  private void awaitLogged(String text) {
    Waiting.until(Clusters.PATIENCE, () -> logged().contains(text) || !cluster.isRunning(1));
    assertThat(logged()).contains(text);
  }

  private String logged() {
    try {
      return Files.readString(cluster.logFile(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasCheckpoint() {
    return cluster
            .awaitReady(Clusters.PATIENCE, Progress.silent())
            .node(1)
            .get()
            .measures()
            .getOrDefault("store_checkpointed_bytes", 0L)
        > 0;
  }

  private List<Path> tables() throws IOException {
    return DurableFiles.list(data.resolve("store")).stream()
        .filter(file -> file.getFileName().toString().startsWith("table-"))
        .toList();
  }
}
