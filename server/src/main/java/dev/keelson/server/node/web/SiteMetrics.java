package dev.keelson.server.node.web;

import dev.keelson.protocol.Reply.SiteReport;
import dev.keelson.server.node.health.SiteStatus;
import java.util.List;
import java.util.function.ToLongFunction;

/** The site nodes' reports in Prometheus's text format. */
final class SiteMetrics {
  private record Metric(String name, String help, ToLongFunction<SiteReport> value) {}

  private static final List<Metric> REPORTED =
      List.of(
          new Metric("workstations", "Workstations that it serves.", SiteReport::workstations),
          new Metric(
              "round_trip_micros",
              "Its round trip to the cluster, in microseconds.",
              SiteReport::roundTripMicros),
          new Metric("memory_bytes", "Bytes of its cache in memory.", SiteReport::memoryBytes),
          new Metric("disk_bytes", "Bytes of its cache on disk.", SiteReport::diskBytes),
          new Metric("fetches_total", "Fetches that it has answered.", SiteReport::fetches),
          new Metric(
              "local_fetches_total",
              "Fetches that did not wait for the cluster.",
              SiteReport::localFetches),
          new Metric("link_bytes_total", "Bytes to and from the cluster.", SiteReport::linkBytes));

  private SiteMetrics() {}

  static String prometheus(List<SiteStatus> sites) {
    StringBuilder text = new StringBuilder();
    append(
        text,
        "up",
        "1 if it answers and has a session with the cluster.",
        sites,
        site -> site.isUp() ? 1 : 0);
    // Zeros for one that is unreachable would look like a reset of its counters.
    List<SiteStatus> reachable = sites.stream().filter(SiteStatus::isReachable).toList();
    for (Metric metric : REPORTED) {
      append(
          text,
          metric.name,
          metric.help,
          reachable,
          site -> metric.value.applyAsLong(site.report()));
    }
    return text.toString();
  }

  /** The ledger takes no site's name that would need escaping in a label. */
  private static void append(
      StringBuilder text,
      String suffix,
      String help,
      List<SiteStatus> sites,
      ToLongFunction<SiteStatus> value) {
    String name = "keelson_site_" + suffix;
    StatusFormats.describe(text, name, name.endsWith("_total") ? "counter" : "gauge", help);
    for (SiteStatus site : sites) {
      text.append(name + "{site=\"" + site.name() + "\"} " + value.applyAsLong(site) + "\n");
    }
  }
}
