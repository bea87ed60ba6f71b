package dev.keelson.server.node.web;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Histogram;
import dev.keelson.protocol.NodeStatus.Measure;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;

/** A node's status as JSON, and in Prometheus's text format. */
final class StatusFormats {
  private static final ObjectMapper JSON = new ObjectMapper();

  private StatusFormats() {}

  /** The identity is in hexadecimal, since it does not fit a JSON number. */
  static String json(NodeStatus status) {
    ObjectNode root = JSON.valueToTree(status);
    root.put("identity", HexFormat.of().toHexDigits(status.identity()));
    putAll(root.putObject("counters"), status.counters());
    putAll(root.putObject("gauges"), status.gauges());
    return root.toString();
  }

  static String prometheus(NodeStatus status) {
    StringBuilder text = new StringBuilder();
    append(text, "ready", "gauge", status.waiting().isEmpty() ? 1 : 0);
    append(text, "slow_nodes", "gauge", status.slow().size());
    append(text, "leader", "gauge", status.leader());
    append(text, "term", "gauge", status.term());
    append(text, "commit_number", "gauge", status.commitNumber());
    append(text, "nodes", "gauge", status.members().size());
    append(text, "shards", "gauge", status.shards().size());
    status.gauges().forEach(gauge -> append(text, gauge.name(), "gauge", gauge.value()));
    status
        .counters()
        .forEach(total -> append(text, total.name() + "_total", "counter", total.value()));
    text.append("# TYPE keelson_slow_node gauge\n");
    for (NodeStatus.Slow slow : status.slow()) {
      text.append(
          "keelson_slow_node{node=\"" + slow.node() + "\",reason=\"" + slow.reason() + "\"} 1\n");
    }
    status.latencies().forEach(histogram -> append(text, histogram));
    return text.toString();
  }

  private static void append(StringBuilder text, Histogram histogram) {
    String name = "keelson_" + histogram.name() + "_seconds";
    text.append("# TYPE " + name + " histogram\n");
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

  private static void append(StringBuilder text, String name, String type, long value) {
    text.append("# TYPE keelson_" + name + " " + type + "\nkeelson_" + name + " " + value + "\n");
  }
}
