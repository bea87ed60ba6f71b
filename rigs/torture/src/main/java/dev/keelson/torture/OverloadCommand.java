package dev.keelson.torture;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.torture.workload.Surge;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "overload",
    description = "Find a small local cluster's capacity, offer three times that, then 85%% of it.",
    showDefaultValues = true)
final class OverloadCommand implements Callable<Integer> {
  private static final int HEAP_MEGABYTES = 1024;
  private static final int CLIENTS = 60;
  private static final long FIRST_RATE = 1000;
  private static final int STEP_SECONDS = 3;
  private static final int WARM_UP_SECONDS = 10;
  private static final int CALM_SECONDS = 15;
  private static final int CALM_PERCENT = 85;

  @Spec CommandSpec command = CommandSpec.create();

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "The cores that all three nodes share.")
  String cpus = "0-2";

  @Option(names = "--reads", description = "Offer reads that miss the cache, in place of updates.")
  boolean reads;

  @Option(
      names = "--read-cache-kb",
      paramLabel = "N",
      description = "With --reads, each client's cache. Its running reads need about 3,400.")
  int readCacheKb = 256;

  @Option(names = "--seconds", paramLabel = "N", description = "How long the overload lasts.")
  int seconds = 20;

  @Option(names = "--timeout-seconds", paramLabel = "N", description = "When a call gives up.")
  int timeoutSeconds = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || timeoutSeconds < 1) {
      throw new IllegalArgumentException("--seconds and --timeout-seconds must be at least 1");
    }
    var spec = LocalCluster.Spec.of(3).withCpus(cpus).withHeapMegabytes(HEAP_MEGABYTES);
    LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("keelson-overload"), spec);
    try {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(2));
      try (Surge surge =
          new Surge(
              cluster.clientOptions(),
              CLIENTS,
              Duration.ofSeconds(timeoutSeconds),
              reads ? Surge.Load.READS : Surge.Load.UPDATES,
              readCacheKb * 1024L)) {
        measure(surge);
        boolean alive = cluster.nodes().stream().allMatch(cluster::isRunning);
        Surge.Audit audit = surge.audit();
        boolean correct = audit.addsUp();
        out()
            .printf(
                "Every node lived in its %d MiB of heap: %s. The counters add up: %s, %s.%n",
                HEAP_MEGABYTES, alive, correct, audit);
        return alive && correct ? 0 : 1;
      }
    } finally {
      cluster.delete();
    }
  }

  private void measure(Surge surge) throws InterruptedException {
    out()
        .printf(
            "%9s %9s %9s %9s %9s %9s%n",
            "offered", "committed", "refused", "timed out", "in doubt", "mean ms");
    // The first seconds and the first climb only warm the nodes up.
    offer(surge, FIRST_RATE / 4, WARM_UP_SECONDS);
    long warm = climb(surge, Math.max(FIRST_RATE, climb(surge, FIRST_RATE) / 2));
    long goodput = mean(offer(surge, 3 * warm, seconds));
    List<Surge.Second> calm = offer(surge, warm * CALM_PERCENT / 100, CALM_SECONDS);
    int recovery = calm.size();
    while (recovery > 0 && isHealthy(calm.get(recovery - 1))) {
      recovery--;
    }
    out()
        .printf(
            "Capacity %,d a second. At three times that, %,d (%d%%). At %d%%, recovered %s.%n",
            warm,
            goodput,
            100 * goodput / Math.max(1, warm),
            CALM_PERCENT,
            recovery == calm.size()
                ? "not within " + CALM_SECONDS + " s"
                : "within " + recovery + " s");
  }

  /** Raises the rate until the cluster falls behind, lets it rest, and returns its best goodput. */
  private long climb(Surge surge, long first) throws InterruptedException {
    long best = 0;
    for (long rate = first; rate == first || best > rate / 2; rate = rate * 3 / 2) {
      best = Math.max(best, mean(offer(surge, rate, STEP_SECONDS)));
    }
    offer(surge, 0, timeoutSeconds + 2);
    return best;
  }

  private List<Surge.Second> offer(Surge surge, long rate, int count) throws InterruptedException {
    List<Surge.Second> results = new ArrayList<>();
    while (results.size() < count) {
      Surge.Second s = surge.offer(rate);
      out()
          .printf(
              "%,9d %,9d %,9d %,9d %,9d %,9d%n",
              s.offered(), s.committed(), s.refused(), s.timedOut(), s.inDoubt(), s.meanMs());
      results.add(s);
    }
    return results;
  }

  private static boolean isHealthy(Surge.Second second) {
    return second.refused() + second.timedOut() + second.inDoubt() == 0
        && second.committed() >= second.offered() * 8 / 10
        && second.meanMs() < 200;
  }

  private static long mean(List<Surge.Second> results) {
    return results.stream().mapToLong(Surge.Second::committed).sum() / results.size();
  }

  private PrintWriter out() {
    return command.commandLine().getOut();
  }
}
