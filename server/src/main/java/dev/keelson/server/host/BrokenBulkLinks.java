package dev.keelson.server.host;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.NodeStatus.Measure;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The nodes with which one has no working connection for large messages. Its status has a gauge for
 * each, since a new field would not be sent until an upgrade is finished.
 */
public final class BrokenBulkLinks {
  private static final String PREFIX = "broken_bulk_link_";
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\d{1,10}");

  private BrokenBulkLinks() {}

  public static Measure gaugeOf(int node) {
    return new Measure(PREFIX + node, 1);
  }

  public static boolean isOne(Measure gauge) {
    return NAME.matcher(gauge.name()).matches();
  }

  public static List<Integer> in(NodeStatus status) {
    return status.gauges().stream()
        .filter(BrokenBulkLinks::isOne)
        .map(gauge -> Integer.valueOf(gauge.name().substring(PREFIX.length())))
        .toList();
  }
}
