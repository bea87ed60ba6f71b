package dev.keelson.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A take-over by the second site. The commits after {@code lastKept} that the old main site had
 * made are lost, and their numbers are never used again.
 *
 * @param era counts the take-overs. It is also the high bits of the sequencer's terms
 * @param resumedAt the number from which the commits went on. The state there is that at {@code
 *     lastKept}
 * @param millis the last time of day that the old main site had logged, or {@link
 *     CommitRecord#UNDATED}
 */
public record TakeOver(long era, long lastKept, long resumedAt, long millis) {
  private static final long STEP = 1_000_000_000_000L;

  /** A take-over skips at least this many numbers, which the old main site could not use up. */
  public static final long FEWEST_SKIPPED = STEP / 10 * 9;

  /** The round number from which the commits go on after this one. */
  public static long resumeAfter(long lastKept) {
    return Math.ceilDiv(lastKept + FEWEST_SKIPPED, STEP) * STEP;
  }

  /**
   * The number after which the log has so many lines up to this one. It may be negative.
   *
   * @param all oldest first
   */
  public static long countBack(long from, long lines, List<TakeOver> all) {
    for (TakeOver one : all.reversed()) {
      long since = Math.max(0, from - one.resumedAt + 1);
      if (from > one.lastKept && lines >= since) {
        lines -= since;
        from = one.lastKept;
      }
    }
    return from - lines;
  }

  /** The one of these that lost a commit with this number, if there was such a commit; or null. */
  public static @Nullable TakeOver thatLost(long commit, List<TakeOver> all) {
    for (TakeOver one : all) {
      if (one.lastKept < commit && commit < one.resumedAt) {
        return one;
      }
    }
    return null;
  }

  /** What the log of commits shows in place of the lost ones. */
  public CommitRecord record() {
    String message =
        "The second site took over. Any commits after %d were lost".formatted(lastKept);
    return new CommitRecord(millis, "", message, new long[0], new long[0], List.of(), null);
  }
}
