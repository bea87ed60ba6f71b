package dev.keelson.server.gateway.values;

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
 * fallen behind is brought up from the {@link Values} at hand, or else by reading only what has
 * changed.
 */
public final class SharedPages {
  private static final int OVERHEAD_BYTES = 64;
  private static final int COUNTED_PAGES = 1 << 14;

  // A page is kept at this read of it. Most are wanted by one workstation or two, once.
  private static final int REMOTE_READS_TO_KEEP = 2;
  private static final int LOCAL_READS_TO_KEEP = 4;

  /** All versions of a page, in slot order. */
  private static final class Copy {
    final long snapshot;
    long bytes = OVERHEAD_BYTES;

    /** Compressed once they have been asked for whole. */
    List<Version> versions;

    Copy(long snapshot, List<Version> versions) {
      this.snapshot = snapshot;
      this.versions = versions;
      for (Version version : versions) {
        bytes += OVERHEAD_BYTES + version.bytes().length;
      }
    }

    @Nullable Version find(long id) {
      for (int at = Math.min(Ids.slot(id), versions.size() - 1); at >= 0; at--) {
        if (versions.get(at).id() <= id) {
          return versions.get(at).id() == id ? versions.get(at) : null;
        }
      }
      return null;
    }
  }

  /**
   * What to read from a shard for a client's query.
   *
   * @param base if the result is to be kept, the page's versions as of the read's {@code since}
   */
  public record Read(PageQuery asked, PageQuery query, @Nullable List<Version> base) {}

  private final LedgerView feed;
  private final int node;
  private final long capacityBytes;
  private final Values values;
  private final VersionCompressor compressor = new VersionCompressor();
  private final Long2ObjectLinkedOpenHashMap<Copy> leastRecentFirst =
      new Long2ObjectLinkedOpenHashMap<>();

  // The pages that were lately read and not kept, and how often, in the cells that their hashes
  // pick.
  private final long[] countedPages = new long[COUNTED_PAGES];
  private final byte[] readCounts = new byte[COUNTED_PAGES];

  private long bytes;

  SharedPages(LedgerView feed, int node, long capacityBytes, Values values) {
    this.node = node;
    this.feed = feed;
    this.capacityBytes = capacityBytes;
    this.values = values;
  }

  public long bytes() {
    return bytes;
  }

  public boolean has(long page) {
    return leastRecentFirst.containsKey(page);
  }

  /** What a replica would answer, or null if no copy can tell. */
  public @Nullable List<Version> answer(PageQuery query, long snapshot) {
    Copy copy = leastRecentFirst.getAndMoveToLast(query.page());
    if (copy != null && !serves(copy, query.page(), query.mask(), snapshot)) {
      copy = broughtUp(query.page(), copy, snapshot);
    }
    return copy == null ? null : select(copy, query);
  }

  /** The object's value at a commit number, if a copy can tell. */
  @Nullable Version valueAt(long id, long number) {
    return leastRecentFirst.get(Ids.page(id)) instanceof Copy copy
            && serves(copy, Ids.page(id), Ids.bit(id), number)
            && copy.find(id) instanceof Version version
            && version.kind() == Version.Kind.VALUE
        ? version
        : null;
  }

  /**
   * Plans the read for a query that no copy answers.
   *
   * @param isInUse whether a transaction wants the page. A check of a whole cache keeps none.
   */
  public Read plan(PageQuery asked, long snapshot, boolean isInUse) {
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
  public List<Version> onRead(Read read, long snapshot, List<Version> result) {
    if (read.base == null) {
      return result;
    }
    List<Version> whole = merge(read.base, result);
    for (Version version : result) {
      if (version.kind() == Version.Kind.WITHHELD) {
        return select(whole, read.asked);
      }
    }
    return select(keep(read.asked.page(), snapshot, whole), read.asked);
  }

  /** Whether the feed shows that these slots are at a snapshot as they are in the copy. */
  private boolean serves(Copy copy, long page, long slots, long snapshot) {
    ChangeLog changes = feed.changes();
    long earlier = Math.min(copy.snapshot, snapshot);
    long later = Math.max(copy.snapshot, snapshot);
    return earlier >= changes.completeAfter()
        && changes.newest(page, slots, earlier, later, new ArrayList<>()) == 0;
  }

  private @Nullable Copy broughtUp(long page, Copy old, long snapshot) {
    if (old.snapshot > snapshot || old.snapshot < feed.changes().completeAfter()) {
      return null;
    }
    List<Version> newer = new ArrayList<>();
    feed.changes().newest(page, Ids.ALL_SLOTS, old.snapshot, snapshot, newer);
    for (int i = 0; i < newer.size(); i++) {
      Version mark = newer.get(i);
      if (!(values.complete(mark, old.find(mark.id())) instanceof Version version)) {
        return null;
      }
      newer.set(i, version);
    }
    return keep(page, snapshot, merge(old.versions, newer));
  }

  private static List<Version> merge(List<Version> older, List<Version> newer) {
    @Nullable Version[] bySlot = new Version[Ids.SLOTS];
    older.forEach(version -> bySlot[Ids.slot(version.id())] = version);
    newer.forEach(version -> bySlot[Ids.slot(version.id())] = version);
    List<Version> whole = new ArrayList<>(Ids.SLOTS);
    for (Version version : bySlot) {
      if (version != null) {
        whole.add(version);
      }
    }
    return whole;
  }

  /** A read that was slow does not replace a later copy. */
  private Copy keep(long page, long snapshot, List<Version> whole) {
    Copy copy = new Copy(snapshot, whole);
    Copy old = leastRecentFirst.get(page);
    if (old == null || old.snapshot < snapshot) {
      leastRecentFirst.putAndMoveToLast(page, copy);
      charge(copy.bytes - (old == null ? 0 : old.bytes));
    }
    return copy;
  }

  private void charge(long more) {
    bytes += more;
    while (bytes > capacityBytes) {
      bytes -= leastRecentFirst.removeFirst().bytes;
    }
  }

  private List<Version> select(Copy copy, PageQuery query) {
    List<Version> wanted = select(copy.versions, query);
    if (wanted.size() < copy.versions.size() || wanted instanceof VersionList) {
      return wanted;
    }
    VersionList compressed = compressor.compress(wanted);
    copy.versions = compressed;
    if (copy.equals(leastRecentFirst.get(query.page()))) {
      copy.bytes += compressed.compressedBytes();
      charge(compressed.compressedBytes());
    }
    return compressed;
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
