package dev.keelson.server.wire;

import java.util.List;

/**
 * A gateway's word that a commit leaves less data than it found, over all its shards.
 *
 * @param growths the nodes on which it may still leave more
 */
public record Saving(List<Growth> growths) {
  public record Growth(int node, long bytes) {}

  public long growthOn(int node) {
    return growths.stream().filter(growth -> growth.node == node).mapToLong(Growth::bytes).sum();
  }
}
