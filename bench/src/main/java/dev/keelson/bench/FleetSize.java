package dev.keelson.bench;

import dev.keelson.bench.load.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that both the ship and the traffic depend on. */
final class FleetSize {
  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: peak-a.")
  Workload workload = Workload.PEAK_A;

  @Option(
      names = "--workstations",
      paramLabel = "N",
      description = "Default: 200; 2,500 in storm; 1,000 in spiral and silent.")
  @Nullable Integer workstations;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Seeds the data and the traffic, and names the ship in a given cluster. Default: 1.")
  long seed = 1;

  @Option(
      names = "--cold-pages",
      paramLabel = "N",
      description = "Further tiny pages that each workstation caches and never reads.")
  int coldPages;

  int workstations() {
    return workstations == null
        ? workload.workstations()
        : Require.within("--workstations", workstations, 1, 1_000_000);
  }

  int coldPages() {
    return Require.within("--cold-pages", coldPages, 0, 1_000_000);
  }
}
