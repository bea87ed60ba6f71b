package dev.keelson.bench.features;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Restores one backup into three nodes, and then into as many as it came from. */
final class RestoreTimings {
  private static final Meter SILENT = (_, _) -> {};

  private RestoreTimings() {}

  static void run(Trial trial, LocalCluster source) throws IOException {
    long checksum = RandomObjects.load(trial.options(), trial.size());
    Path file = trial.folder().resolve("backup");
    Backup.take(trial.options(), file, null, SILENT, _ -> {});
    source.stop();
    Restore restore = Restore.of(List.of(file), SILENT);
    for (int nodes : IntStream.of(3, source.nodes().size()).distinct().toArray()) {
      Path folder = trial.folder().resolve("target");
      try (LocalCluster target = LocalCluster.create(folder, LocalCluster.Spec.of(nodes))) {
        target.start();
        target.awaitReady(Duration.ofMinutes(1));
        time(trial, restore, target);
        Trial.check(RandomObjects.checksum(target.clientOptions().withRehearsal(true)), checksum);
      }
      FileTrees.delete(folder);
    }
  }

  /** The nodes share one disk here, so it also prints what would bound separate machines. */
  private static void time(Trial trial, Restore restore, LocalCluster target) {
    long[] before = cpuMillisOf(target);
    trial.time(
        "restore into %d nodes, objects".formatted(before.length),
        trial.size(),
        () -> {
          try {
            restore.into(target.clientOptions(), SILENT);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    long[] after = cpuMillisOf(target);
    long most =
        IntStream.range(0, after.length).mapToLong(i -> after[i] - before[i]).max().orElseThrow();
    trial.note("the busiest node took %.1f s of CPU".formatted(most / 1e3));
  }

  private static long[] cpuMillisOf(LocalCluster cluster) {
    return cluster.nodes().stream()
        .map(node -> ProcessHandle.of(cluster.pid(node)).orElseThrow())
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .toArray();
  }
}
