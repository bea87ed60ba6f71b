package dev.keelson.bench;

import dev.keelson.bench.load.Workload;
import dev.keelson.bench.ship.Ship;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that both the ship and the traffic depend on. */
final class FleetSize {
  private static final int MAX_BY_DEFAULT = 1000;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: peak-a.")
  Workload workload = Workload.PEAK_A;

  @Option(
      names = "--workstations",
      paramLabel = "N",
      description =
          "Default: 200, or with --rate max up to 1,000 as memory allows; 2,500 in storm; 1,000 in spiral and silent.")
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

  @Option(
      names = "--typed",
      description = "In drift, crowd, swarm and aged, store records instead of bytes.")
  boolean typed;

  boolean storesRecords() {
    return typed || workload == Workload.TOOL;
  }

  void requireShip() {
    Require.that(workload != Workload.OO7, "oo7 runs in one step, on one machine");
  }

  /** A ship that was found in a cluster, if it is stored as these options ask. */
  Ship checked(Ship found) {
    Require.that(
        workload.runsOn(found.layout())
            && found.typed() == storesRecords()
            && found.compressible() == (workload == Workload.SWARM),
        "The ship of seed "
            + seed
            + " was loaded for another --workload, or differs in --typed. Choose another --seed.");
    return found;
  }

  /** Unless their number was given, takes as many workstations as fit, within reason. */
  void raiseDefaultTo(long fitting) {
    if (workstations == null && workload.workstations() < MAX_BY_DEFAULT) {
      workstations = Math.clamp(fitting, workload.workstations(), MAX_BY_DEFAULT);
    }
  }

  int workstations() {
    return workstations == null
        ? workload.workstations()
        : Require.within("--workstations", workstations, 1, 1_000_000);
  }

  int coldPages() {
    return Require.within("--cold-pages", coldPages, 0, 1_000_000);
  }
}
