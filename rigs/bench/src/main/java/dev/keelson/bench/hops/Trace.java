package dev.keelson.bench.hops;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's time by phase. Only its own thread uses it. Each call gives the time since the
 * last one to one phase, so the phases add up to the whole.
 */
@SuppressWarnings("EnumOrdinal") // Only to index arrays, which every process of a run does alike.
public final class Trace {
  static final int PHASES = Phase.values().length;

  private static final ScopedValue<Trace> CURRENT = ScopedValue.newInstance();

  final long[] nanos = new long[PHASES];

  /** How often it entered each phase, for the bodies and the waits. */
  final int[] times = new int[PHASES];

  private long markNanos;
  private Phase running = Phase.LIBRARY;

  /**
   * Starts the trace of a transaction that was due at one time and begins at another.
   *
   * @param queued whether it waited for a lane
   */
  public Trace(long scheduled, long began, boolean queued) {
    markNanos = scheduled;
    spend(queued ? Phase.LANE : Phase.START, began);
    times[(queued ? Phase.LANE : Phase.START).ordinal()]++;
  }

  /** The trace of the transaction that this thread is running, if any. */
  public static @Nullable Trace current() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Runs the transaction. */
  public void follow(Runnable transaction) {
    ScopedValue.where(CURRENT, this).run(transaction);
  }

  /** Runs a body once, and tells the current trace of it, if there is one. */
  public static void runBody(Runnable body) {
    Trace trace = current();
    if (trace == null) {
      body.run();
      return;
    }
    trace.enterBody(System.nanoTime());
    try {
      body.run();
    } finally {
      trace.leaveBody(System.nanoTime());
    }
  }

  void enterBody(long now) {
    spend(running, now);
    int body = Phase.BODY.ordinal();
    nanos[Phase.LOST_BODY.ordinal()] += nanos[body];
    times[Phase.LOST_BODY.ordinal()] += times[body];
    nanos[body] = 0;
    times[body] = 1;
    running = Phase.BODY;
  }

  void leaveBody(long now) {
    spend(running, now);
    running = Phase.LIBRARY;
  }

  /**
   * Notes a wait, with the times when it began, when it was over, and when the thread ran again.
   */
  public void waited(Phase phase, long began, long over, long resumed) {
    spend(running, began);
    spend(phase, over);
    spend(Phase.WAKING, resumed);
    times[phase.ordinal()]++;
  }

  /** Ends the trace. The last body's own compute is left out, as it is of the latency. */
  public void end(long now, long computedNanos) {
    spend(running, now);
    // Only Keelson's driver tells of bodies.
    nanos[(times[Phase.BODY.ordinal()] > 0 ? Phase.BODY : running).ordinal()] -= computedNanos;
  }

  long totalNanos() {
    return Arrays.stream(nanos).sum();
  }

  private void spend(Phase phase, long until) {
    if (until - markNanos > 0) {
      nanos[phase.ordinal()] += until - markNanos;
      markNanos = until;
    }
  }
}
