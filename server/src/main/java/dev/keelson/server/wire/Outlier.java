package dev.keelson.server.wire;

import dev.keelson.protocol.NodeStatus;
import java.util.Locale;

/**
 * A node that the others should not wait for.
 *
 * @param value its figure from {@link Vitals}, if the reason has one
 * @param typical the same figure of its peers
 */
public record Outlier(int node, Reason reason, long value, long typical) {
  public enum Reason {
    CPU,
    NETWORK,
    LOSS,
    DISK,
    FEED,
    /** The leader hears nothing from it. */
    SILENT,
    /** It is being shut down in good order. */
    STOPPING
  }

  /** In words that follow the node's name. */
  public String describe() {
    String times = millis(value) + ", against " + millis(typical) + " on its peers";
    return switch (reason) {
      case CPU -> "is short of CPU: its work waits " + times;
      case NETWORK -> "has a slow network: its round trips take " + times;
      case LOSS ->
          String.format(
              Locale.ROOT,
              "loses packets: it sends %.1f%% again, against %.1f%% on its peers",
              value / 10.0,
              typical / 10.0);
      case DISK -> "has a slow disk: writes to its log take " + times;
      case FEED -> "hears the leader late: its feed lags by " + times;
      case SILENT -> "does not answer the leader";
      case STOPPING -> "is stopping";
    };
  }

  public NodeStatus.Slow toStatus() {
    return new NodeStatus.Slow(node, reason.name().toLowerCase(Locale.ROOT), describe());
  }

  private static String millis(long micros) {
    return String.format(Locale.ROOT, micros < 10_000 ? "%.1f ms" : "%.0f ms", micros / 1000.0);
  }
}
