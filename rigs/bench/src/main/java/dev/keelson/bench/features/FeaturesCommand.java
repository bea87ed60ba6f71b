package dev.keelson.bench.features;

import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs each feature at a small and a large size, each on a new cluster of processes. */
@Command(
    name = "features",
    description =
        "Time typed objects, indexes, tables, watches, distant walks, caches, bulk loads, import, export, backups, restores, rebuilds, following commits and reconnecting.")
public final class FeaturesCommand implements Callable<Integer> {
  enum Feature {
    TYPED(1_000, 1_000_000),
    INDEX(1_000, 10_000_000),
    WATCH(1, 250),
    WALK(1_000, 50_000),
    CACHE(1_000, 50_000),
    HISTORY(1_000, 2_000_000),
    BULK(400, 1 << 20),
    IMPORT(1_000, 10_000_000),
    TRANSFER(1_000, 2_000_000),
    BACKUP(1_000, 2_000_000),
    RESTORE(1_000, 2_000_000),
    REBUILD(1_000, 5_000_000),
    FOLLOW(1_000, 200_000),
    RECONNECT(10, 300),
    /** Last, since its 3,000 writers can time out on a small machine, which ends the run. */
    TABLE(1_000, 3_000_000);

    private final int small;
    private final int large;

    Feature(int small, int large) {
      this.small = small;
      this.large = large;
    }
  }

  @Parameters(paramLabel = "FEATURE", description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Feature> features = List.of(Feature.values());

  @Option(names = "--size", split = ",", description = "Sizes in place of each feature's own two.")
  private List<Integer> sizes = List.of();

  @Option(names = "--nodes", description = "How many nodes each cluster has. Default: 3.")
  private int nodes = 3;

  @Override
  public Integer call() throws Exception {
    for (Feature feature : features) {
      for (int size : sizes.isEmpty() ? List.of(feature.small, feature.large) : sizes) {
        if (size < 1) {
          throw new IllegalArgumentException("--size must be at least 1");
        }
        run(feature, size);
      }
    }
    return 0;
  }

  private void run(Feature feature, int size) throws Exception {
    System.out.printf("%s, size %,d%n", feature.name().toLowerCase(Locale.ROOT), size);
    Path folder = Files.createTempDirectory("keelson-features");
    LocalCluster cluster =
        LocalCluster.create(
            folder, LocalCluster.Spec.of(nodes).withTls(feature == Feature.RECONNECT));
    Thread onInterrupt = new Thread(() -> delete(cluster, folder));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      var trial = new Trial(cluster.clientOptions(), folder, size);
      switch (feature) {
        case TYPED -> TypedTimings.run(trial);
        case INDEX -> IndexTimings.run(trial);
        case TABLE -> TableTimings.run(trial);
        case WATCH -> WatchTimings.run(trial);
        case WALK -> WalkTimings.run(trial);
        case CACHE -> CacheTimings.run(trial);
        case HISTORY -> HistoryTimings.run(trial, cluster);
        case BULK -> BulkTimings.run(trial);
        case IMPORT -> TransferTimings.run(trial, false);
        case TRANSFER -> TransferTimings.run(trial, true);
        case REBUILD -> RebuildTimings.run(trial, cluster);
        case FOLLOW -> FollowTimings.run(trial);
        case RECONNECT -> ReconnectTimings.run(trial, cluster);
        case RESTORE -> RestoreTimings.run(trial, cluster);
        case BACKUP -> BackupTimings.run(trial, nodes);
      }
    } finally {
      Runtime.getRuntime().removeShutdownHook(onInterrupt);
      delete(cluster, folder);
    }
  }

  private static void delete(LocalCluster cluster, Path folder) {
    cluster.close();
    try {
      FileTrees.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
