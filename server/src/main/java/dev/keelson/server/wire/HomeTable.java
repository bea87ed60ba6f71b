package dev.keelson.server.wire;

import dev.keelson.protocol.Ids;
import java.util.List;

/**
 * The home of each page: the node whose gateways should serve the workstations that write there. It
 * is advice, and is not logged.
 *
 * @param shards by shard, its ranges in ascending order. A shard may have none
 */
public record HomeTable(List<ShardHomes> shards) {
  public static final HomeTable EMPTY = new HomeTable(List.of());

  /** The pages from this one up to the next range. A shard's first also has those before it. */
  public record Range(long firstPage, int node) {}

  /** One shard's ranges. */
  public record ShardHomes(List<Range> ranges) {}

  public List<Range> rangesOf(int shard) {
    return shard < shards.size() ? shards.get(shard).ranges() : List.of();
  }

  /** The page's home, or 0. */
  public int homeOf(long page) {
    int home = 0;
    for (Range range : rangesOf(Ids.shardOfPage(page))) {
      home = home == 0 || range.firstPage <= page ? range.node : home;
    }
    return home;
  }
}
