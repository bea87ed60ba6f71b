package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Version;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Everywhere that one page's versions may be, for reading on any thread. */
record PageSource(long page, List<Generation.Chain> newestFirst, StoredObjects stored) {
  /** The most that an agent reads on its own thread at a time. */
  static final int QUICK_BYTES = Limits.BULK_BYTES;

  /** How much a reply may still hold in values. The value that passes the limit is let in. */
  static final class Budget {
    private final long limitBytes;
    private final LongPredicate hasCredit;
    private long bytes;

    Budget(long limitBytes) {
      this(limitBytes, _ -> true);
    }

    /** Past its credit the reply is void, so values are only counted. */
    Budget(long limitBytes, LongPredicate hasCredit) {
      this.limitBytes = limitBytes;
      this.hasCredit = hasCredit;
    }

    long spentBytes() {
      return bytes;
    }

    private boolean spend(int length) {
      bytes += length;
      return hasCredit.test(bytes);
    }

    boolean isSpent() {
      return bytes >= limitBytes;
    }
  }

  /**
   * The versions of these slots at the snapshot, in slot order, leaving out those up to {@code
   * since}. Values longer than {@code longest} or past the budget are withheld.
   */
  List<Version> read(long mask, long snapshot, long since, int longest, Budget budget) {
    Collector collector = new Collector(mask, snapshot, since, longest, budget);
    if (!tryCollect(collector)) {
      long rest = collector.missing;
      stored.scanNewer(
          Ids.of(page, Long.numberOfTrailingZeros(rest)),
          Ids.of(page + 1, 0) - Long.numberOfLeadingZeros(rest),
          since,
          collector);
    }
    return collector.versions();
  }

  /** The answer to a query, or null if that would have to wait for the disk. */
  @Nullable List<Version> tryRead(PageQuery query, long snapshot, Budget budget) {
    Collector collector =
        new Collector(query.mask(), snapshot, query.since(), query.longestValue(), budget);
    return tryCollect(collector) ? collector.versions() : null;
  }

  /**
   * The same from a source that may be newer than the snapshot. It is null too if an object's
   * newest version is not the snapshot's, or the values are many bytes.
   */
  @Nullable List<Version> tryReadUnchanged(PageQuery query, long snapshot) {
    Budget budget = new Budget(QUICK_BYTES);
    Collector collector =
        new Collector(query.mask(), Long.MAX_VALUE, query.since(), query.longestValue(), budget);
    return tryCollect(collector) && collector.newest <= snapshot && !budget.isSpent()
        ? collector.versions()
        : null;
  }

  private boolean tryCollect(Collector collector) {
    for (Generation.Chain chain : newestFirst) {
      if ((chain.slots() & collector.missing) != 0) {
        chain.walk(collector);
      }
    }
    return collector.missing == 0
        || stored.tryRead(page, collector.missing, collector.since, collector)
        || collector.missing == 0;
  }

  /** One object's version at the snapshot, with its value, or null if it had none. */
  @Nullable Version readOne(long id, long snapshot) {
    List<Version> versions = read(Ids.bit(id), snapshot, 0, Integer.MAX_VALUE, new Budget(1));
    return versions.isEmpty() ? null : versions.getFirst();
  }

  /** That very version, or null. */
  @Nullable Version findExactly(long id, long number) {
    return readOne(id, number) instanceof Version version && version.number() == number
        ? version
        : null;
  }

  private static final class Collector implements ObjectVisitor {
    private final @Nullable Version[] byRank;
    private final long mask;
    private final long snapshot;
    private final long since;
    private final int longest;
    private final Budget budget;
    private long missing;
    private long newest;

    Collector(long mask, long snapshot, long since, int longest, Budget budget) {
      this.byRank = new Version[Long.bitCount(mask)];
      this.mask = mask;
      this.missing = mask;
      this.snapshot = snapshot;
      this.since = since;
      this.longest = longest;
      this.budget = budget;
    }

    List<Version> versions() {
      List<Version> versions = new ArrayList<>(Long.bitCount(mask & ~missing));
      for (Version version : byRank) {
        if (version != null) {
          versions.add(version);
        }
      }
      return versions;
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (number <= snapshot && (missing & Ids.bit(id)) != 0) {
        missing &= ~Ids.bit(id);
        newest = Math.max(newest, number);
        int rank = Long.bitCount(mask & (Ids.bit(id) - 1));
        if (number <= since) {
          return missing != 0;
        } else if (length == DELETED
            || length > longest
            || budget.isSpent()
            || !budget.spend(length)) {
          byRank[rank] = Version.mark(id, number, length == DELETED);
        } else {

          byRank[rank] =
              Version.value(id, number, Arrays.copyOfRange(bytes, offset, offset + length));
        }
      }
      return missing != 0;
    }
  }
}
