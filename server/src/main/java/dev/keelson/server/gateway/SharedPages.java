package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.VersionList;
import dev.keelson.server.ledger.ChangeLog;
import dev.keelson.server.ledger.LedgerView;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole pages that many sessions fetch, kept as they are sent. So such a page is read and
 * compressed once for each change, and not once for each workstation, and the pages that everybody
 * wants do not all come from one shard's replicas.
 *
 * <p>A copy serves any snapshot that the feed shows no change to the page between. One that has
 * fallen behind is brought up by reading only what has changed.
 */
final class SharedPages {
  private static final int OVERHEAD_BYTES = 64;
  private static final int COUNTED_PAGES = 1 << 14;

  // A page is kept at this read of it. Most are wanted by one workstation or two, once.
  private static final int REMOTE_READS_TO_KEEP = 2;
  private static final int LOCAL_READS_TO_KEEP = 4;

  /** All versions of a page, in slot order. */
  private record Copy(long snapshot, VersionList versions, long bytes) {}

  /**
   * What to read from a shard for a client's query.
   *
   * @param base if the result is to be kept, the page's versions as of the read's {@code since}
   */
  record Read(PageQuery asked, PageQuery query, @Nullable List<Version> base) {}

  private final LedgerView feed;
  private final int node;
  private final long capacityBytes;
  private final VersionCompressor compressor;
  private final Long2ObjectLinkedOpenHashMap<Copy> leastRecentFirst =
      new Long2ObjectLinkedOpenHashMap<>();

  // The pages that were lately read and not kept, and how often, in the cells that their hashes
  // pick.
  private final long[] countedPages = new long[COUNTED_PAGES];
  private final byte[] readCounts = new byte[COUNTED_PAGES];

  private long bytes;

  SharedPages(LedgerView feed, int node, long capacityBytes, VersionCompressor compressor) {
    this.node = node;
    this.feed = feed;
    this.capacityBytes = capacityBytes;
    this.compressor = compressor;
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
    return select(copy.versions, query);
  }

  /**
   * Plans the read for a query that no copy answers.
   *
   * @param isInUse whether a transaction wants the page. A check of a whole cache keeps none.
   */
  Read plan(PageQuery asked, long snapshot, boolean isInUse) {
    long page = asked.page();
    if (asked.mask() == Ids.ALL_SLOTS) {
      Copy copy = leastRecentFirst.get(page);
      if (copy != null && copy.snapshot < snapshot) {
        return new Read(
            asked, new PageQuery(page, Ids.ALL_SLOTS, copy.snapshot, false), copy.versions);
      } else if (copy == null && (isInUse || asked.since() == 0) && isReadOften(page)) {
        return new Read(asked, new PageQuery(page, Ids.ALL_SLOTS, 0, false), List.of());
      }
    }
    return new Read(asked, asked, null);
  }

  /** Takes a shard's result, and returns the answer to the client's query. */
  List<Version> onRead(Read read, long snapshot, List<Version> result) {
    if (read.base == null) {
      return result;
    }
    @Nullable Version[] bySlot = new Version[Ids.SLOTS];
    read.base.forEach(version -> bySlot[Ids.slot(version.id())] = version);
    result.forEach(version -> bySlot[Ids.slot(version.id())] = version);
    List<Version> whole = new ArrayList<>(Ids.SLOTS);
    boolean hasAllValues = true;
    for (Version version : bySlot) {
      if (version != null) {
        whole.add(version);
        hasAllValues &= version.kind() != Version.Kind.WITHHELD;
      }
    }
    return select(hasAllValues ? keep(read.asked.page(), snapshot, whole) : whole, read.asked);
  }

  private VersionList keep(long page, long snapshot, List<Version> whole) {
    VersionList versions = compressor.compress(whole);
    long size = (long) OVERHEAD_BYTES + versions.compressedBytes();
    for (Version version : whole) {
      size += OVERHEAD_BYTES + version.bytes().length;
    }
    Copy old = leastRecentFirst.putAndMoveToLast(page, new Copy(snapshot, versions, size));
    bytes += size - (old == null ? 0 : old.bytes);
    while (bytes > capacityBytes) {
      bytes -= leastRecentFirst.removeFirst().bytes;
    }
    return versions;
  }

  private boolean isReadOften(long page) {
    int cell = (int) HashCommon.mix(page) & (COUNTED_PAGES - 1);
    int reads = countedPages[cell] == page ? readCounts[cell] + 1 : 1;
    boolean isLocal = feed.ledger().topology().places(Ids.shardOfPage(page), node);
    boolean isOften = reads >= (isLocal ? LOCAL_READS_TO_KEEP : REMOTE_READS_TO_KEEP);
    countedPages[cell] = page;
    readCounts[cell] = (byte) (isOften ? 0 : reads);
    return isOften;
  }

  /** The same list if the query wants all of it, so that it stays compressed. */
  private static List<Version> select(List<Version> whole, PageQuery query) {
    if (query.wantsWholePage()) {
      return whole;
    }
    List<Version> wanted = new ArrayList<>();
    for (Version version : whole) {
      if (version.number() > query.since() && (query.mask() & Ids.bit(version.id())) != 0) {
        wanted.add(version);
      }
    }
    return wanted.size() == whole.size() ? whole : wanted;
  }
}
