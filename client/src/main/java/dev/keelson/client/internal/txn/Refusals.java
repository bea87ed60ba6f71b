package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply.Refused;
import org.jspecify.annotations.Nullable;

/**
 * The passing refusals that the commits of one update have met. A refusal ends the reservation, so
 * beside a hot object it costs the attempt. Later attempts must not meet it just as this one did.
 */
final class Refusals {
  /** After two refused attempts, the next begins this long after the first refusal. */
  private static final long FIRST_SPAN_NANOS = 300_000_000;

  /** Each further one multiplies the span by this, so eight attempts outlast about 20 s. */
  private static final int GROWTH = 3;

  /** With less time left, another attempt would end in a timeout that hides the refusal. */
  private static final long LAST_ATTEMPT_NANOS = 2_000_000_000;

  private boolean needsWholeValues;

  /** The latest that the current attempt has met. */
  private @Nullable Refused pending;

  private long firstNanos;
  private long spanNanos;
  private int lostAttempts;

  /** Whether a gateway has been unable to apply the deltas. */
  boolean needsWholeValues() {
    return needsWholeValues;
  }

  void onDeltasRefused() {
    needsWholeValues = true;
  }

  /** Notes a refusal that passes with time. */
  void onRefused(Refused refusal, Platform platform) {
    if (pending == null && lostAttempts == 0) {
      firstNanos = platform.nanoTime();
    }
    pending = refusal;
  }

  /**
   * Follows a lost attempt. If that was refused too, it waits until another is worth it, or throws
   * the refusal once the time is up.
   */
  void awaitNextAttempt(Session session, Deadline deadline) {
    if (!(pending instanceof Refused refusal)) {
      return;
    }
    pending = null;
    if (++lostAttempts == 1) {
      return;
    }
    spanNanos = Math.clamp(GROWTH * spanNanos, FIRST_SPAN_NANOS, Long.MAX_VALUE / GROWTH);
    Platform platform = session.platform;
    if (deadline.remainingNanos() < Math.min(LAST_ATTEMPT_NANOS, deadline.timeoutNanos() / 10)) {
      platform.newSignal().await(deadline.endNanos());
      throw new Caller(session, deadline).timedOutAfter(refusal);
    }
    long now = platform.nanoTime();
    long pause = Math.min(spanNanos - (now - firstNanos), deadline.remainingNanos() / 2);
    platform.newSignal().await(now + pause);
  }
}
