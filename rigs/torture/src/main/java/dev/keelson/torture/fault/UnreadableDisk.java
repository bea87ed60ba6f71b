package dev.keelson.torture.fault;

import dev.keelson.server.node.disk.io.BadSectors;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes one node's reads fail, but for those that find their bytes mapped in memory. */
final class UnreadableDisk implements AutoCloseable {
  /** A scrub of a full share, the minute in which an error may pass, and the fetch. */
  private static final Duration REPAIR_TIME = Duration.ofMinutes(4);

  private final Rig rig;
  private final int node;
  private final Path data;

  UnreadableDisk(Rig rig, int node) throws IOException {
    this.rig = rig;
    this.node = node;
    data = rig.cluster.dataFolder(node).toRealPath();
  }

  /** What the nodes of a run in this folder must be started with. */
  static String jvmOption(Path folder) {
    return "-D" + BadSectors.PROPERTY + "=" + descriptionIn(folder).toAbsolutePath();
  }

  void spoilAll() throws IOException {
    spoil(data);
  }

  /** Spoils a history file, waits until the node has done away with it, and says which it was. */
  String awaitRepairOfHistory(RandomGenerator random) throws IOException, InterruptedException {
    rig.cluster.stop(node); // A start begins a scrub, and the files stand still meanwhile.
    List<Path> files = DurableFiles.list(data.resolve("history"));
    Path file = files.isEmpty() ? data.resolve("none") : files.get(random.nextInt(files.size()));
    spoil(file);
    rig.cluster.start(node);
    Rig.await(
        "node " + node + " to replace a file",
        REPAIR_TIME,
        () -> {
          rig.checkRunning(node);
          return Files.exists(file) ? List.of(file + " is still there") : List.of();
        });
    return data.relativize(file).toString();
  }

  /** How many of the node's reads have failed since its start. */
  String failures() {
    return rig.status(node).stream()
            .flatMap(status -> status.counters().stream())
            .filter(counter -> counter.name().equals("disk_read_errors"))
            .map(counter -> Long.toString(counter.value()))
            .findAny()
            .orElse("uncounted")
        + " failed reads";
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(descriptionIn(rig.folder));
  }

  private void spoil(Path path) throws IOException {
    new BadSectors(path, 0, Long.MAX_VALUE).describeIn(descriptionIn(rig.folder));
  }

  private static Path descriptionIn(Path folder) {
    return folder.resolve("bad-sectors");
  }
}
