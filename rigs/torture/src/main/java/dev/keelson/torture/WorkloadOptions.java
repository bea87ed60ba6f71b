package dev.keelson.torture;

import dev.keelson.torture.workload.Fleet;
import dev.keelson.torture.workload.Supervisor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How much work the workstations do. */
final class WorkloadOptions {
  @Option(names = "--seconds", paramLabel = "N", description = "How long to run.")
  int seconds = 120;

  @Option(names = "--workstations", paramLabel = "N", description = "Client processes.")
  int workstations = 4;

  @Option(names = "--threads", paramLabel = "N", description = "Transactions at a time in each.")
  int threads = 6;

  @Option(
      names = "--seed",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "Fixes the choice of transactions and faults, but not their timing.")
  long seed = new SplittableRandom().nextInt(1_000_000);

  void validate() {
    if (seconds < 1 || workstations < 1 || threads < 1) {
      throw new IllegalArgumentException(
          "--seconds, --workstations and --threads must be at least 1");
    }
  }

  Fleet start(Supervisor supervisor, Path folder, String prefix, List<String> addresses)
      throws IOException {
    Fleet fleet = new Fleet(supervisor, folder, prefix, threads, seed);
    for (int desk = 0; desk < workstations; desk++) {
      fleet.start(desk, addresses);
    }
    return fleet;
  }
}
