package dev.keelson.server.node.loop;

import dev.keelson.protocol.Request;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells whether a node's workstations do almost nothing but update. A read crosses several batches
 * and little else, while an update also waits for the log. So only then can batches be longer. See
 * journal/decisions/longer-batches-for-updates.md.
 */
public final class CallMix {
  /** With fewer, batches are small anyway. A leader that only serves other nodes has fewer too. */
  private static final double MANY_COMMITS_A_SECOND = 1000;

  private static final double COMMITS_FOR_A_READ = 20;

  /** About a second counts, so that neither a pause nor a burst changes the answer. */
  private static final double MEMORY_MICROS = 1_000_000;

  private final LongAdder commits = new LongAdder();
  private final LongAdder reads = new LongAdder();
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

  /** Takes in the calls since the last sample, which was this long ago. */
  void sample(long micros) {
    double weight = Math.min(1, micros / MEMORY_MICROS);
    commitsASecond += weight * (1e6 * commits.sumThenReset() / micros - commitsASecond);
    readsASecond += weight * (1e6 * reads.sumThenReset() / micros - readsASecond);
  }

  boolean isAlmostAllUpdates() {
    return commitsASecond > Math.max(MANY_COMMITS_A_SECOND, COMMITS_FOR_A_READ * readsASecond);
  }
}
