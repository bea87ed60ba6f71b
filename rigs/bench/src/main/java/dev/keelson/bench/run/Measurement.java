package dev.keelson.bench.run;

import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.load.Workload;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One step, and what the workstations and the servers made of it.
 *
 * @param distant whether a network, real or not, lay between them
 */
public record Measurement(
    Workload workload, Step step, Result result, ServerUse servers, boolean distant) {
  boolean hasFarReads() {
    return distant || workload.isLinked();
  }

  public double committedPerSecond() {
    return (double) result.count(Count.COMMITTED) / step.seconds();
  }

  /** How many cores the servers kept busy. */
  public double serverCores() {
    return servers.cpuMicros().stream().mapToLong(micros -> micros).sum() / 1e6 / step.seconds();
  }

  /** A closed loop has no schedule to be late for, so it cannot show that the limits hold. */
  public boolean withinLimits() {
    return !step.saturates() && result.count(Count.COMMITTED) > 0 && missedLimits().isEmpty();
  }

  /** The limits that were missed, in words. */
  public List<String> missedLimits() {
    return result.missedLimits(hasFarReads());
  }

  private String p99(Kind kind) {
    return String.format(
        Locale.ROOT, "%s %.1f ms", Result.words(kind), Result.millis(result.latencies(), kind, 99));
  }

  /** One line for somebody who watches the run. */
  public String summary() {
    List<String> missed = missedLimits();
    return String.format(
        Locale.ROOT,
        "%s: %,.0f tx/s on %.2f server cores; p99 %s%s",
        step.saturates()
            ? step.concurrency() + " in flight"
            : String.format(Locale.ROOT, "%,.0f offered", step.rate()),
        committedPerSecond(),
        serverCores(),
        result.latencies().keySet().stream().map(this::p99).collect(Collectors.joining(", ")),
        missed.isEmpty() || step.saturates() ? "" : " (over: " + String.join(", ", missed) + ")");
  }
}
