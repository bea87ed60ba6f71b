package dev.keelson.server.node.web;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Histogram;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.SessionList;
import dev.keelson.server.core.MetricHelp;
import dev.keelson.server.host.BrokenBulkLinks;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.node.health.Health;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's status as JSON, and in Prometheus's text format. */
final class StatusFormats {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(
              new SimpleModule().addSerializer(ReleaseNumber.class, ToStringSerializer.instance));

  private StatusFormats() {}

  /** The identity is in hexadecimal, since it does not fit a JSON number. */
  static String json(NodeStatus status) {
    ObjectNode root = JSON.valueToTree(status);
    root.put("identity", HexFormat.of().toHexDigits(status.identity()));
    putAll(root.putObject("counters"), status.counters());
    putAll(root.putObject("gauges"), status.gauges());
    return root.toString();
  }

  static String json(SessionList sessions) {
    return JSON.valueToTree(sessions).toString();
  }

  static String prometheus(NodeStatus status) {
    StringBuilder text = new StringBuilder();
    appendGauge(text, Gauge.READY.of(status.waiting().isEmpty() ? 1 : 0));
    appendGauge(text, Gauge.LEADER.of(status.leader()));
    appendGauge(text, Gauge.TERM.of(status.term()));
    if (Health.isWithheld(status)) {
      return text.toString(); // A zero would end an alert.
    }
    appendGauge(text, Gauge.SLOW_NODES.of(status.slow().size()));
    appendGauge(text, Gauge.COMMIT_NUMBER.of(status.commitNumber()));
    appendGauge(text, Gauge.NODES.of(status.members().size()));
    appendGauge(text, Gauge.SHARDS.of(status.shards().size()));
    status.gauges().stream()
        .filter(gauge -> !BrokenBulkLinks.isOne(gauge))
        .forEach(gauge -> appendGauge(text, gauge));
    appendBrokenLinks(text, status.standing().unheard(), BrokenBulkLinks.in(status));
    status.counters().forEach(total -> appendCounter(text, total));
    describe(text, "keelson_slow_node", "gauge", Gauge.SLOW_NODE.help());
    for (NodeStatus.Slow slow : status.slow()) {
      text.append(
          "keelson_slow_node{node=\"" + slow.node() + "\",reason=\"" + slow.reason() + "\"} 1\n");
    }
    status.latencies().forEach(histogram -> append(text, histogram));
    return text.toString();
  }

  private static void appendBrokenLinks(
      StringBuilder text, List<Integer> small, List<Integer> large) {
    appendGauge(text, Gauge.BROKEN_LINKS.of(small.size() + large.size()));
    describe(text, "keelson_broken_link", "gauge", Gauge.BROKEN_LINK.help());
    String line = "keelson_broken_link{node=\"%s\",messages=\"%s\"} 1\n";
    small.forEach(node -> text.append(line.formatted(node, "small")));
    large.forEach(node -> text.append(line.formatted(node, "large")));
  }

  private static void append(StringBuilder text, Histogram histogram) {
    String name = "keelson_" + histogram.name() + "_seconds";
    describe(text, name, "histogram", MetricHelp.LATENCIES.get(histogram.name()));
    List<Long> bounds = Histogram.BOUNDS_MICROS;
    long count = 0;
    for (int bucket = 0; bucket <= bounds.size(); bucket++) {
      count += histogram.counts().get(bucket);
      String bound = bucket < bounds.size() ? seconds(bounds.get(bucket)) : "+Inf";
      text.append(name + "_bucket{le=\"" + bound + "\"} " + count + "\n");
    }
    text.append(name + "_sum " + seconds(histogram.sumMicros()) + "\n");
    text.append(name + "_count " + count + "\n");
  }

  private static String seconds(long micros) {
    return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
  }

  private static void putAll(ObjectNode object, List<Measure> measures) {
    measures.forEach(measure -> object.put(measure.name(), measure.value()));
  }

  private static void appendGauge(StringBuilder text, Measure gauge) {
    String name = "keelson_" + gauge.name();
    describe(text, name, "gauge", MetricHelp.GAUGES.get(gauge.name()));
    text.append(name + " " + gauge.value() + "\n");
  }

  private static void appendCounter(StringBuilder text, Measure counter) {
    String name = "keelson_" + counter.name() + "_total";
    describe(text, name, "counter", MetricHelp.COUNTERS.get(counter.name()));
    text.append(name + " " + counter.value() + "\n");
  }

  static void describe(StringBuilder text, String name, String type, @Nullable String help) {
    if (help != null) {
      text.append("# HELP " + name + " " + help + "\n");
    }
    text.append("# TYPE " + name + " " + type + "\n");
  }
}
