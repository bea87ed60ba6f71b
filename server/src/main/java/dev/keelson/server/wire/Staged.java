package dev.keelson.server.wire;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Pieces;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * A transaction's writes to one shard, in ascending order of id, before they are decided.
 *
 * @param key chosen by the gateway, so that no client can touch what another has staged
 * @param expiryMillis on the log's clock; the sequencer commits nothing past it
 */
public record Staged(long key, int shard, long expiryMillis, List<Write> writes) {
  /** Whether writes of this weight must not hold up heartbeats and small commits. */
  public static boolean isBulk(long weight) {
    return Limits.isBulk(weight);
  }

  /** Slack for reading, encoding or syncing this many bytes. It is no guess at a link's speed. */
  public static long transferMicros(long bytes) {
    return bytes / 10;
  }

  /** Cuts writes, which ascend by id, into one part for each shard. */
  public static List<Staged> split(long key, long expiryMillis, List<Write> writes) {
    List<Staged> parts = new ArrayList<>(2);
    for (int from = 0, to = 0; from < writes.size(); from = to) {
      int shard = Ids.shard(writes.get(from).id());
      while (to < writes.size() && Ids.shard(writes.get(to).id()) == shard) {
        to++;
      }
      List<Write> part = to - from == writes.size() ? writes : writes.subList(from, to);
      parts.add(new Staged(key, shard, expiryMillis, part));
    }
    return parts;
  }

  public long weight() {
    return weightOf(writes);
  }

  /** About how much memory the writes take. */
  public static long weightOf(List<Write> writes) {
    long weight = 128;
    for (Write write : writes) {
      weight += Pieces.WRITE_BYTES + write.value().length;
    }
    return weight;
  }
}
