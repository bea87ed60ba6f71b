package dev.keelson.server.gateway.commit;

import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.WriterLoad;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Where and when one session's last few commits wrote. */
final class RecentWrites {
  private static final int KEPT = 8;

  /** So many of them must have one home for it to be the session's. */
  private static final int MOST = 5;

  /** A session that has not written for this long has no home. */
  private static final long IDLE_MICROS = 60_000_000;

  /** A rate is taken over no less, so that a burst does not pass for a load. */
  private static final long SHORTEST_MICROS = 1_000_000;

  /** A rate forgets half of its past once that is this long. */
  private static final long MEMORY_MICROS = 20_000_000;

  private final long[] pages = new long[KEPT];
  private long count;
  private long lastMicros;

  // The rate is so many commits since then.
  private double commits;
  private long sinceMicros;

  void add(long page, long now) {
    sinceMicros = count == 0 ? now : sinceMicros;
    while (now - sinceMicros > MEMORY_MICROS) {
      sinceMicros += (now - sinceMicros) / 2;
      commits /= 2;
    }
    pages[(int) (count++ % KEPT)] = page;
    lastMicros = now;
    commits++;
  }

  /** Whether it is not known to belong on this node, and has too few writes to be sent home. */
  boolean isHomeless(int here, HomeTable table, long now) {
    return isIdle(now) || (count < KEPT && homeBy(table, now) != here);
  }

  /** Whether it would be referred back if it left. */
  boolean belongsTo(int here, HomeTable table, long now) {
    return count >= KEPT && homeBy(table, now) == here;
  }

  /** The home of most of its writes, or 0. */
  int homeBy(HomeTable table, long now) {
    return load(now) instanceof WriterLoad load ? table.homeOf(load.page()) : 0;
  }

  private boolean isIdle(long now) {
    return count == 0 || now > lastMicros + IDLE_MICROS;
  }

  /** Null if it is idle. */
  @Nullable WriterLoad load(long now) {
    if (isIdle(now)) {
      return null;
    }
    long[] sorted = Arrays.copyOf(pages, (int) Math.min(count, KEPT));
    Arrays.sort(sorted);
    double perSecond = commits * 1e6 / Math.max(SHORTEST_MICROS, now - sinceMicros);
    return new WriterLoad(sorted[sorted.length / 2], 1 + (int) perSecond);
  }

  /**
   * The node that the session should move to from this one, or 0. One that works on both sides of a
   * border stays on either.
   */
  int homeAwayFrom(int here, HomeTable table) {
    if (count < KEPT) {
      return 0;
    }
    int[] homes = new int[KEPT];
    for (int i = 0; i < KEPT; i++) {
      homes[i] = table.homeOf(pages[i]);
      if (homes[i] == here) {
        return 0;
      }
    }
    Arrays.sort(homes);
    int middle = homes[KEPT / 2];
    return Arrays.stream(homes).filter(home -> home == middle).count() >= MOST ? middle : 0;
  }
}
