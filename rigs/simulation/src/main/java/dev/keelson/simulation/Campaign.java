package dev.keelson.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and sums up. */
public final class Campaign {
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<Simulation.Result> failures = new ArrayList<>();
  private long simulatedMicros;

  private Campaign() {}

  /** Runs them all. The listener hears of each as it ends, one at a time. */
  public static Campaign run(
      long firstSeed, long seeds, int threads, Consumer<Simulation.Result> listener) {
    Campaign campaign = new Campaign();
    AtomicLong taken = new AtomicLong();
    Runnable work =
        () -> {
          for (long next; (next = taken.getAndIncrement()) < seeds; ) {
            campaign.add(Simulation.run(firstSeed + next, null), listener);
          }
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(work, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return campaign;
  }

  /** How often each thing happened, over all seeds. */
  public Map<String, Long> counts() {
    return counts;
  }

  public List<Simulation.Result> failures() {
    return failures;
  }

  public long simulatedMicros() {
    return simulatedMicros;
  }

  private synchronized void add(Simulation.Result result, Consumer<Simulation.Result> listener) {
    result.counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
    simulatedMicros += result.micros();
    if (result.failure() != null) {
      failures.add(result);
    }
    listener.accept(result);
  }
}
