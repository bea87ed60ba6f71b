package dev.keelson.server.node.web;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Measure;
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
    append(text, "leader", "gauge", status.leader());
    append(text, "term", "gauge", status.term());
    append(text, "commit_number", "gauge", status.commitNumber());
    append(text, "nodes", "gauge", status.members().size());
    append(text, "shards", "gauge", status.shards().size());
    status.gauges().forEach(gauge -> append(text, gauge.name(), "gauge", gauge.value()));
    status
        .counters()
        .forEach(total -> append(text, total.name() + "_total", "counter", total.value()));
    return text.toString();
  }

  private static void putAll(ObjectNode object, List<Measure> measures) {
    measures.forEach(measure -> object.put(measure.name(), measure.value()));
  }

  private static void append(StringBuilder text, String name, String type, long value) {
    text.append("# TYPE keelson_" + name + " " + type + "\nkeelson_" + name + " " + value + "\n");
  }
}
