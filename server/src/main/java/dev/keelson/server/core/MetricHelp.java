package dev.keelson.server.core;

import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HostCounter;
import dev.keelson.server.host.Metric;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Latency;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** The help texts of all metrics, by their names in a node's status. */
public final class MetricHelp {
  public static final Map<String, String> GAUGES = byKey(Gauge.values());
  public static final Map<String, String> COUNTERS = byKey(Counter.values(), HostCounter.values());
  public static final Map<String, String> LATENCIES = byKey(Latency.values());

  private MetricHelp() {}

  private static Map<String, String> byKey(Metric[]... kinds) {
    return Arrays.stream(kinds)
        .flatMap(Arrays::stream)
        .collect(Collectors.toUnmodifiableMap(Metric::key, Metric::help));
  }
}
