package dev.keelson.server.replication;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.support.CoreContext;

/**
 * The clock and the exponential backoff of Raft's timeouts. All of them double with each term that
 * follows a timeout, until they outlast the slowest round trip, fsync or step of a leader. So they
 * are never more than a few times the last wait. The clock leaves out this node's own pauses, in
 * which it could not have heard anybody.
 */
final class ElectionBackoff {
  /** The most that one step, or one gap between signs of a working leader, counts for. */
  private static final long LONGEST_GAP_MICROS = 2 * RaftLimits.HEARTBEAT_MICROS;

  private final CoreContext context;

  // The monotonic clock and this one, in microseconds, at the last tick.
  private long tickMicros;
  private long clockAtTick;

  /**
   * The terms that followed a wait since leaders last lasted. The first lengthens no timeout.
   * {@code 0 <= terms <= MAX_DOUBLINGS + 1}.
   */
  private int terms;

  /** When {@link #terms} last rose. {@code raisedAt <= now()}. */
  private long raisedAt;

  /** When a leader was last seen to work. {@code workedAt <= now()}. */
  private long workedAt;

  /** For how long leaders have worked since {@link #raisedAt}. */
  private long workedMicros;

  ElectionBackoff(CoreContext context) {
    this.context = context;
    this.tickMicros = context.now();
  }

  /** For how long this node has been listening. */
  long now() {
    return clockAtTick + Math.min(context.now() - tickMicros, LONGEST_GAP_MICROS);
  }

  void tick() {
    clockAtTick = now();
    tickMicros = context.now();
  }

  /** The present length of a timeout. */
  long stretch(long micros) {
    return micros << Math.max(0, terms - 1);
  }

  /**
   * A term that comes sooner than the shortest timeout does not show that to be too short. It is a
   * rival's in the same election, or its leader has handed over or has been seen to die.
   */
  void onNewTerm() {
    if (now() - Math.max(raisedAt, workedAt) >= stretch(RaftLimits.VOTING_MICROS)) {
      workedMicros = 0;
      terms = Math.min(terms, RaftLimits.MAX_DOUBLINGS) + 1;
      raisedAt = now();
    }
  }

  /** The term's leader has committed an entry, and is in contact now. */
  void onTermWorks() {
    workedMicros += Math.min(now() - workedAt, LONGEST_GAP_MICROS);
    workedAt = now();
    if (workedMicros >= RaftLimits.LASTING_TERM_MICROS) {
      terms = 0;
    }
  }
}
