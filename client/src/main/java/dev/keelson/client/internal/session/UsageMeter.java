package dev.keelson.client.internal.session;

import dev.keelson.client.ClientStats;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Usage;
import org.jspecify.annotations.Nullable;

/** Divides the client's counts into the periods that heartbeats report. It needs the lock. */
final class UsageMeter {
  private static final long PERIOD_NANOS = 5_000_000_000L;

  private final Counters counters;

  // Of the period under way.
  private long beganNanos;
  private ClientStats atBeginning;
  private long updates;
  private long calls;
  private long callNanos;
  private long slowestCallNanos;

  private @Nullable Usage last;

  UsageMeter(Counters counters, long nowNanos) {
    this.counters = counters;
    beganNanos = nowNanos;
    atBeginning = counters.toStats(0, null);
  }

  void onAnswered(Exchange exchange, Reply reply, long nowNanos) {
    if (exchange.signal != null) {
      updates += reply instanceof Reply.Committed ? 1 : 0;
      calls++;
      callNanos += nowNanos - exchange.sentNanos;
      slowestCallNanos = Math.max(slowestCallNanos, nowNanos - exchange.sentNanos);
    }
  }

  /** Ends the period if it is due. Returns whether that gives news for the gateway. */
  boolean tick(long nowNanos) {
    if (nowNanos - beganNanos < PERIOD_NANOS) {
      return false;
    }
    ClientStats now = counters.toStats(0, null);
    last =
        calls == 0
            ? null
            : new Usage(
                (nowNanos - beganNanos) / 1_000_000,
                now.commits() - atBeginning.commits(),
                updates,
                now.retries() - atBeginning.retries(),
                now.misses() - atBeginning.misses(),
                calls,
                callNanos / 1000,
                slowestCallNanos / 1000,
                (now.reservationWaitNanos() - atBeginning.reservationWaitNanos()) / 1000);
    beganNanos = nowNanos;
    atBeginning = now;
    updates = 0;
    calls = 0;
    callNanos = 0;
    slowestCallNanos = 0;
    return last != null;
  }

  /** The last whole period, or null if the client was idle in it. */
  @Nullable Usage last() {
    return last;
  }
}
