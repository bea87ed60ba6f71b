package dev.keelson.bench;

import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.run.Fleet;
import dev.keelson.bench.run.Machine;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The workstations' processes and caches on this machine. */
final class WorkerOptions {
  /** What the caches may take of the machine's memory unless their size is given. */
  private static final double MEMORY_SHARE = 0.35;

  /** Caches of records get more heap around them. */
  private static final double TYPED_MEMORY_SHARE = 0.2;

  private static final int FILLED_AT_ONCE = 16;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Worker processes, up to one a workstation. Default: one for every 6 cores.")
  @Nullable Integer processes;

  @Option(
      names = "--cache-mb",
      paramLabel = "N",
      description =
          "Each workstation's cache. Default: enough for its home and the catalogue, or in aged a tenth of the ship, if 35%% of the memory (20%% for records) allows.")
  @Nullable Double cacheMegabytes;

  @Option(
      names = "--cold-start",
      description = "Leave the caches empty before the first transaction.")
  boolean coldStart;

  @Option(
      names = "--full-caches",
      paramLabel = "N",
      description = "Workstations that fill a cache of 2 GiB instead.")
  int fullCaches;

  @Option(
      names = "--prefetch",
      description =
          "Begin each Keelson transaction with a prefetch of what it will read. In drift and aged, prefetch the parts to be read of each assembly.")
  boolean prefetch;

  @Option(
      names = "--worker-jvm-arg",
      paramLabel = "ARG",
      description = "Passed to each worker's JVM. Repeatable.")
  List<String> jvmArguments = new ArrayList<>();

  /** How many caches that need never evict the memory has room for. */
  static long ampleCaches(Ship ship) {
    return (long) (bytesForCaches(ship) / Caches.ampleBytes(ship));
  }

  private static double bytesForCaches(Ship ship) {
    return (ship.typed() ? TYPED_MEMORY_SHARE : MEMORY_SHARE) * Machine.memoryBytes();
  }

  Caches caches(Roster roster, int coldPages) {
    Require.that(
        coldPages <= roster.ship().coldPages(), "The ship was loaded with fewer --cold-pages");
    int latecomers = roster.traffic().upheaval().latecomers();
    long working =
        Math.max(
            1,
            roster
                .slice()
                .of(0, roster.traffic().working())
                .map(number -> number < latecomers ? 2 : 1)
                .sum());
    long bytes =
        cacheMegabytes == null
            ? Math.min(
                Caches.ampleBytes(roster.ship()), (long) (bytesForCaches(roster.ship()) / working))
            : (long) (Require.within("--cache-mb", cacheMegabytes, 0, 1 << 20) * (1 << 20));
    // Evenly among the workstations, so that each machine of a run has its share.
    int all = roster.traffic().working();
    int full = Require.within("--full-caches", fullCaches, 0, all);
    return new Caches(
        bytes,
        !coldStart,
        coldPages,
        IntStream.range(0, full)
            .mapToObj(i -> Parallel.share(all, i, full))
            .collect(Collectors.toSet()));
  }

  int processes(int cores) {
    return processes == null
        ? Math.ceilDiv(cores, 6)
        : Require.within("--processes", processes, 1, 100_000);
  }

  /**
   * Starts the fleet and fills its caches. Returns how fast they filled, in megabytes a second.
   *
   * @param delayed whether the links have an added delay, which filling more at once hides
   */
  double start(
      Fleet fleet,
      Endpoint endpoint,
      Roster roster,
      Caches caches,
      int cores,
      boolean delayed,
      Console console)
      throws IOException {
    List<Assignment> assignments = roster.assign(processes(cores), caches);
    console.progressf(
        "Connecting %,d workstations in %,d processes, with caches of %.1f MiB",
        roster.workstations().size(), assignments.size(), caches.bytes() / (double) (1 << 20));
    fleet.start(endpoint, assignments, cores, jvmArguments);
    long before = System.nanoTime();
    double megabytes = fleet.warm(delayed ? 4 * FILLED_AT_ONCE : FILLED_AT_ONCE) / 1e6;
    double seconds = (System.nanoTime() - before) / 1e9;
    console.progressf(
        "  filled them with %,.0f MB in %.1f s (%,.0f MB/s)",
        megabytes, seconds, megabytes / seconds);
    return megabytes / seconds;
  }
}
