package dev.keelson.server.wire;

import java.util.List;

/**
 * What a checkpoint records of a node's shards, beside their objects.
 *
 * @param abandoned shards that have left the node, whose objects the next checkpoint removes
 */
public record ShardsImage(List<ReplicaImage> replicas, List<Integer> abandoned) {
  public static final ShardsImage EMPTY = new ShardsImage(List.of(), List.of());

  /**
   * One replica.
   *
   * @param wholeThrough less than {@code applied} if a copy of what changed since was under way
   * @param readableFrom the lowest commit number at which no write is missing
   */
  public record ReplicaImage(int shard, long applied, long wholeThrough, long readableFrom) {}
}
