package dev.keelson.server.node.loop;

import dev.keelson.protocol.Request;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells whether a node's calls have time for longer batches: almost all are updates, and those are
 * quick. A read crosses several batches and little else, so it never has. See
 * journal/decisions/longer-batches-for-updates.md.
 */
public final class CallMix {
  /** With fewer, batches are small anyway. A leader that only serves other nodes has fewer too. */
  private static final double MANY_COMMITS_A_SECOND = 1000;

  private static final double COMMITS_FOR_A_READ = 20;

  /** A fifth of an update's limit. Where most take longer, the network has used up the slack. */
  private static final long QUICK_COMMIT_NANOS = 10_000_000;

  /** About a second counts, so that neither a pause nor a burst changes the answer. */
  private static final double MEMORY_MICROS = 1_000_000;

  private final LongAdder commits = new LongAdder();
  private final LongAdder reads = new LongAdder();

  /** The timed commits that were quick, less those that were not. */
  private final LongAdder quickLessSlow = new LongAdder();

  private double usualQuickLessSlow;
  private double commitsASecond;
  private double readsASecond;

  /** Any thread may call it. */
  public void onCall(Request request) {
    if (request instanceof Request.Commit) {
      commits.increment();
    } else if (request instanceof Request.Sync) {
      reads.increment();
    }
  }

  /** Learns how long one of the commits took at this node. Any thread may call it. */
  public void onCommitted(long nanos) {
    quickLessSlow.add(nanos < QUICK_COMMIT_NANOS ? 1 : -1);
  }

  /** Takes in the calls since the last sample, which was this long ago. */
  void sample(long micros) {
    double weight = Math.min(1, micros / MEMORY_MICROS);
    commitsASecond += weight * (1e6 * commits.sumThenReset() / micros - commitsASecond);
    readsASecond += weight * (1e6 * reads.sumThenReset() / micros - readsASecond);
    usualQuickLessSlow += weight * (quickLessSlow.sumThenReset() - usualQuickLessSlow);
  }

  boolean hasTimeToSpare() {
    return usualQuickLessSlow > 0
        && commitsASecond > Math.max(MANY_COMMITS_A_SECOND, COMMITS_FOR_A_READ * readsASecond);
  }
}
