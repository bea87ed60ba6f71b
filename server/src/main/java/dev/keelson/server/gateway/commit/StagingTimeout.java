package dev.keelson.server.gateway.commit;

import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * How long a gateway waits for staged writes. Replicas that are there are waited for as long as the
 * writes live, however slow their disks or long their links: a retry would be no quicker.
 */
final class StagingTimeout {
  private final AgentContext context;

  /** By node, when it last said that it was there and heard this one. */
  private final Int2LongOpenHashMap heardMicros = new Int2LongOpenHashMap();

  private long lifeMillis = GatewayLimits.STAGE_LIFE_MILLIS;

  StagingTimeout(AgentContext context) {
    this.context = context;
  }

  void onHeard(int node) {
    heardMicros.put(node, context.now());
  }

  void onLinkDown(int node) {
    heardMicros.remove(node);
  }

  boolean isThere(int node) {
    return node == context.node()
        || heardMicros.getOrDefault(node, Long.MIN_VALUE)
            > context.now() - GatewayLimits.STAGING_MICROS;
  }

  /**
   * Notes how long the sequencer took to answer. A gateway sees the log's clock up to twice that
   * late, and staging can take as long again, so the writes must live that much longer.
   */
  void onDecided(long tookMicros) {
    lifeMillis =
        Math.min(
            GatewayLimits.STAGE_LIFE_MILLIS + 4 * tookMicros / 1000,
            GatewayLimits.LONGEST_STAGE_LIFE_MILLIS);
  }

  long lifeMillis() {
    return lifeMillis;
  }
}
