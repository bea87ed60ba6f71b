package dev.keelson.bench;

import dev.keelson.bench.load.Swarm;
import picocli.CommandLine.Option;

/** The options of {@code swarm} alone. */
final class SwarmOptions {
  @Option(
      names = "--longest-run",
      paramLabel = "N",
      description = "In swarm, the most whole assemblies that a visit reads. Default: 6.")
  int longestRun = 6;

  @Option(
      names = "--busy-assemblies",
      paramLabel = "N",
      description = "In swarm, the size of the busy area. Default: 80.")
  int assemblies = 80;

  @Option(
      names = "--busy-seconds",
      paramLabel = "N",
      description = "How long it stays in one place. Default: 5.")
  double seconds = 5;

  @Option(
      names = "--busy-skew",
      paramLabel = "S",
      description = "The Zipf exponent within it. Default: 0.9.")
  double skew = 0.9;

  @Option(
      names = "--busy-visit-share",
      paramLabel = "0..1",
      description = "Visits that go there. Default: 0.1.")
  double visitShare = 0.1;

  @Option(
      names = "--busy-update-share",
      paramLabel = "0..1",
      description =
          "Updates that write there. Default: 0.1, which is 200 a second from Keelworks' 3,000 workstations.")
  double updateShare = 0.1;

  Swarm swarm() {
    return new Swarm(
        Require.within("--longest-run", longestRun, 1, 1000),
        Require.within("--busy-assemblies", assemblies, 1, 100_000),
        Require.within("--busy-seconds", seconds, 1, 86_400),
        Require.within("--busy-skew", skew, 0, 10),
        Require.within("--busy-visit-share", visitShare, 0, 1),
        Require.within("--busy-update-share", updateShare, 0, 1));
  }
}
