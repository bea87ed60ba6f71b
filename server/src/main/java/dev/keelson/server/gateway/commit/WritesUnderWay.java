package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Throughput;
import dev.keelson.server.limits.GatewayLimits;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The small writes that a gateway has sent down one way to the disks, which keeps them in order.
 * Heartbeats and read indexes queue with them, and what is sent cannot be taken back. So the way is
 * full once it holds more than it passes in a short time.
 */
final class WritesUnderWay {
  private record Sent(long weight, long micros) {}

  private final Long2ObjectLinkedOpenHashMap<Sent> sent = new Long2ObjectLinkedOpenHashMap<>();
  private final Throughput throughput = new Throughput(GatewayLimits.WRITE_QUEUE_MICROS);
  private long bytes;

  long bytes() {
    return bytes;
  }

  boolean isFull(long now) {
    return bytes >= GatewayLimits.WRITE_BURST_BYTES
        && bytes >= GatewayLimits.WRITE_BURST_BYTES + throughput.lately(now);
  }

  /** For how long the oldest write has been under way, or 0. */
  long delayMicros(long now) {
    return sent.isEmpty() ? 0 : now - sent.get(sent.firstLongKey()).micros;
  }

  void add(long key, long weight, long now) {
    Sent before = sent.putAndMoveToLast(key, new Sent(weight, now));
    bytes += weight - (before == null ? 0 : before.weight);
  }

  /**
   * Tells whether the write was under way. One that is durable shows that all before it have passed
   * too, or are lost, or wait for something else.
   */
  boolean end(long key, boolean isDurable, long now) {
    if (!(sent.get(key) instanceof Sent ended)) {
      return false;
    } else if (isDurable) {
      throughput.onPassed(ended.weight, ended.micros, now);
      while (sent.firstLongKey() != key) {
        bytes -= sent.removeFirst().weight;
      }
    }
    bytes -= sent.remove(key).weight;
    return true;
  }

  void clear() {
    sent.clear();
    bytes = 0;
  }
}
