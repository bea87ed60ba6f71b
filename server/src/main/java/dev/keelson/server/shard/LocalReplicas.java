package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.History;
import dev.keelson.server.history.PageSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's replicas as they stood at one commit number, for its gateways to read on their own
 * threads. It holds nothing back from being merged or dropped, so any read may fail, and is then
 * asked of the core like one from another node.
 */
public final class LocalReplicas {
  public static final LocalReplicas NONE = new LocalReplicas(null, new int[0], new int[0], 0);

  /** One fetch reads this much on the gateway's thread. The core's readers do the rest. */
  private static final int QUICK_BYTES = 1 << 20;

  private final History.@Nullable ReadView newest;

  /** In ascending order, the node's shards. */
  private final int[] shards;

  /** In ascending order, those of them that are not whole, or have not applied this number. */
  private final int[] behind;

  private final long number;

  LocalReplicas(History.@Nullable ReadView newest, int[] shards, int[] behind, long number) {
    this.behind = behind;
    this.newest = newest;
    this.shards = shards;
    this.number = number;
  }

  public boolean holds(long page) {
    int shard = Ids.shardOfPage(page);
    return Arrays.binarySearch(shards, shard) >= 0 && Arrays.binarySearch(behind, shard) < 0;
  }

  /**
   * By query, what a replica would answer, or null. It is null if that would wait for the disk or
   * pass {@link #QUICK_BYTES}, and if one of the objects has changed since the snapshot.
   *
   * @param queries of pages that it {@link #holds}
   */
  public List<@Nullable List<Version>> tryRead(List<PageQuery> queries, long snapshot) {
    return newest == null || snapshot > number
        ? Collections.<@Nullable List<Version>>nCopies(queries.size(), null)
        : PageSource.tryRead(newest, queries, Long.MAX_VALUE, snapshot, QUICK_BYTES);
  }

  /**
   * An object's newest version up to a number, as far as the replica has applied. Null if it has
   * none, or reading it would wait for the disk or take long.
   */
  public @Nullable Version tryReadAt(long id, long snapshot) {
    if (newest == null || !holds(Ids.page(id))) {
      return null;
    }
    List<PageQuery> query = List.of(new PageQuery(Ids.page(id), Ids.bit(id), 0, false));
    List<Version> found =
        PageSource.tryRead(newest, query, snapshot, snapshot, QUICK_BYTES).getFirst();
    return found == null || found.isEmpty() ? null : found.getFirst();
  }

  /** The commit number that the replicas have applied at least. */
  public long number() {
    return number;
  }

  boolean shows(int[] otherShards, int[] otherBehind, long otherNumber) {
    return number == otherNumber
        && Arrays.equals(shards, otherShards)
        && Arrays.equals(behind, otherBehind);
  }
}
