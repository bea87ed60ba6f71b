package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.PageSource.Budget;
import dev.keelson.server.host.PageLookup;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers a page's versions at a snapshot. Each object's must be shown to it newest first. */
final class Collector implements PageLookup {
  private static final byte[] NO_BYTES = {};

  private final @Nullable Version[] byRank;
  private final long page;
  private final long mask;
  private final long snapshot;
  private final long since;
  private final int longest;
  private final Budget budget;
  private long missing;
  private long newest;
  private boolean gaveUp;
  private boolean overBudget;

  /** Values longer than {@code longest} or past the budget are withheld. */
  Collector(long page, long mask, long snapshot, long since, int longest, Budget budget) {
    this.byRank = new Version[Long.bitCount(mask)];
    this.page = page;
    this.mask = mask;
    this.missing = mask;
    this.snapshot = snapshot;
    this.since = since;
    this.longest = longest;
    this.budget = budget;
  }

  @Override
  public long page() {
    return page;
  }

  @Override
  public long missing() {
    return missing;
  }

  @Override
  public long since() {
    return since;
  }

  @Override
  public void giveUp() {
    gaveUp |= missing != 0;
  }

  boolean gaveUp() {
    return gaveUp;
  }

  /** Whether it withheld a value for lack of budget. */
  boolean isOverBudget() {
    return overBudget;
  }

  /** The highest number among the versions that it took. */
  long newest() {
    return newest;
  }

  /** In slot order. Ends the gathering. */
  @SuppressWarnings("NullAway") // The nulls are squeezed out.
  List<Version> versions() {
    int count = 0;
    for (Version version : byRank) {
      if (version != null) {
        byRank[count++] = version;
      }
    }
    return Arrays.asList(count == byRank.length ? byRank : Arrays.copyOf(byRank, count));
  }

  @Override
  public boolean takesWithoutValue(long id, long number, int length) {
    if (length <= longest && budget.wouldAdmit(length)) {
      return false;
    }
    visit(id, number, NO_BYTES, 0, length); // It withholds the value, and so copies nothing.
    return true;
  }

  @Override
  public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
    if (number <= snapshot && (missing & Ids.bit(id)) != 0) {
      missing &= ~Ids.bit(id);
      newest = Math.max(newest, number);
      if (number > since) {
        boolean wantsValue = length != DELETED && length <= longest;
        boolean admitted = wantsValue && budget.admits(length);
        overBudget |= wantsValue && !admitted;
        byRank[Long.bitCount(mask & (Ids.bit(id) - 1))] =
            admitted
                ? Version.value(id, number, Arrays.copyOfRange(bytes, offset, offset + length))
                : Version.mark(id, number, length == DELETED);
      }
    }
    return missing != 0;
  }
}
