package dev.keelson.cli.backup;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.util.random.RandomGenerator;

/** Chooses the number from which a restored database's commits go on. */
final class Leap {
  /** Room for 16 take-overs that the backup knows nothing of, and for the commits between them. */
  private static final long MARGIN = TakeOver.resumeAfter(0) * 17;

  /** Near the highest number, each part of a leap takes at most this fraction of what is left. */
  private static final int DIVISOR = 16;

  private Leap() {}

  /**
   * A number past all that a history can have reached from this one. Its random part keeps apart
   * two restores that know nothing of each other.
   */
  static long past(long known, RandomGenerator random) {
    long least = leastPast(known);
    long margin = Math.min(MARGIN, (Limits.HIGHEST_SKIPPED_COMMIT - least) / DIVISOR);
    return least + margin + random.nextLong(margin + 1);
  }

  /** No leap from this number ends lower, and a restore's commits before its leap stay lower. */
  static long leastPast(long known) {
    return Math.min(known + Limits.COMMITS_SINCE_BACKUP, Limits.HIGHEST_SKIPPED_COMMIT);
  }
}
