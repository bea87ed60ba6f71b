package dev.keelson.cli.backup;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.util.random.RandomGenerator;

/** Chooses the number from which a restored database's commits go on. */
public final class Leap {
  /** Room for the take-overs that nothing tells of, and for the commits between them. */
  private static final long MARGIN = TakeOver.resumeAfter(0) * (Limits.TAKE_OVERS_SINCE_BACKUP + 1);

  /** Near the highest number, each part of a leap takes at most this fraction of what is left. */
  private static final int DIVISOR = 16;

  private Leap() {}

  /**
   * A number past all that a history can have reached from this one. Its random part keeps apart
   * two restores that know nothing of each other.
   */
  public static long past(long known, RandomGenerator random) {
    return leastPast(known) + marginAt(known) + random.nextLong(marginAt(known) + 1);
  }

  /** Whether a number is as far on as a leap from the known one. */
  public static boolean isPast(long number, long known) {
    return number >= leastPast(known) + marginAt(known);
  }

  private static long marginAt(long known) {
    return Math.min(MARGIN, (Limits.HIGHEST_SKIPPED_COMMIT - leastPast(known)) / DIVISOR);
  }

  /** No leap from this number ends lower, and a restore's commits before its leap stay lower. */
  static long leastPast(long known) {
    return Math.min(known + Limits.COMMITS_SINCE_BACKUP, Limits.HIGHEST_SKIPPED_COMMIT);
  }
}
