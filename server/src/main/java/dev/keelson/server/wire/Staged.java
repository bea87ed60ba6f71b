package dev.keelson.server.wire;

import dev.keelson.protocol.Write;
import java.util.List;

/**
 * A transaction's writes to one shard, in ascending order of id, before they are decided.
 *
 * @param key chosen by the gateway, so that no client can touch what another has staged
 * @param expiryMillis on the log's clock; the sequencer commits nothing past it
 */
public record Staged(long key, int shard, long expiryMillis, List<Write> writes) {
  /** About how much memory the writes take. */
  public long weight() {
    long weight = 128;
    for (Write write : writes) {
      weight += 48 + write.value().length;
    }
    return weight;
  }
}
