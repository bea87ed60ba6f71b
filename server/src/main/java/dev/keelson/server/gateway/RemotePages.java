package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.ChangeLog;
import dev.keelson.server.ledger.LedgerView;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whole pages lately read from other nodes. Without them, the pages that every workstation wants
 * would all come from one shard's replicas, however many nodes there are. A copy serves any
 * snapshot that the feed shows no change to the page between.
 *
 * <p>A page is kept only when it is read a second time. Most are wanted by one workstation, once.
 */
final class RemotePages {
  private static final int OVERHEAD_BYTES = 64;

  private static final int READ_ONCE_PAGES = 1 << 14;

  private record Copy(long snapshot, List<Version> versions, long bytes) {}

  private final LedgerView feed;
  private final int node;
  private final long capacityBytes;
  private final Long2ObjectLinkedOpenHashMap<Copy> leastRecentFirst =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The pages that were lately read and not kept, each in the cell that its hash picks. */
  private final long[] readOnce = new long[READ_ONCE_PAGES];

  private long bytes;

  RemotePages(LedgerView feed, int node, long capacityBytes) {
    this.node = node;
    this.feed = feed;
    this.capacityBytes = capacityBytes;
  }

  long bytes() {
    return bytes;
  }

  /** What a replica would answer, or null if no copy can tell. */
  @Nullable List<Version> answer(PageQuery query, long snapshot) {
    Copy copy = leastRecentFirst.getAndMoveToLast(query.page());
    if (copy == null) {
      return null;
    }
    ChangeLog changes = feed.changes();
    long earlier = Math.min(copy.snapshot, snapshot);
    long later = Math.max(copy.snapshot, snapshot);
    if (earlier < changes.floor()
        || changes.newest(query.page(), query.mask(), earlier, later, new ArrayList<>()) != 0) {
      return null;
    }
    List<Version> wanted = new ArrayList<>(copy.versions);
    wanted.removeIf(
        version ->
            version.number() <= query.since() || (query.mask() & Ids.bit(version.id())) == 0);
    return wanted;
  }

  /** Keeps a replica's answer, if it is the whole page with all its values. */
  void offer(PageQuery query, long snapshot, List<Version> versions) {
    if (!query.wantsWholePage()
        || feed.ledger().topology().places(Ids.shardOfPage(query.page()), node)) {
      return;
    }
    int cell = (int) HashCommon.mix(query.page()) & (READ_ONCE_PAGES - 1);
    if (readOnce[cell] != query.page()) {
      readOnce[cell] = query.page();
      return;
    }
    long size = OVERHEAD_BYTES;
    for (Version version : versions) {
      if (version.kind() == Version.Kind.WITHHELD) {
        return;
      }
      size += OVERHEAD_BYTES + version.bytes().length;
    }
    Copy old =
        leastRecentFirst.putAndMoveToLast(
            query.page(), new Copy(snapshot, List.copyOf(versions), size));
    bytes += size - (old == null ? 0 : old.bytes);
    while (bytes > capacityBytes) {
      bytes -= leastRecentFirst.removeFirst().bytes;
    }
  }
}
