package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import java.util.ArrayDeque;

/**
 * Bounds a gateway's commits in flight by holding back their answers. A workstation with a backlog
 * starts its next attempt when an answer comes, and the answer moves its cache. So the excess waits
 * where it cannot go stale, and at the cost of no request.
 *
 * <p>While answers are held, each client is told its share of the window. If the window keeps
 * applying while many clients wait, they are told to refuse what does not fit. Otherwise their
 * backlogs would outlast the overload.
 */
final class CommitWindow {
  /** A crowd has ended once no answer has been held for this long. */
  private static final long CALM_MICROS = 300_000;

  /** How long a client heeds the news of a crowd. It is reminded after half of that. */
  private static final int NEWS_MILLIS = 1000;

  /** The most updates that a client runs at once while it refuses others. */
  private static final int OVERLOAD_SHARE = 2;

  /** At each tick. An answer that brings no commit is soon forgotten. */
  private static final double FADE = 0.5;

  /** What the window keeps of one session. */
  static final class Share {
    private final Occupancy.Share occupancy = new Occupancy.Share();
    private long remindMicros = Long.MIN_VALUE;
  }

  /** One commit in the window, and the sample in which it arrived. */
  record Place(Writer writer, long sample, long arrivedMicros) {}

  private record Held(Writer writer, long sinceMicros, Runnable answer) {}

  private final AgentContext context;
  private final WindowSize size;
  private final Occupancy writers = new Occupancy();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** About how many of the answers that were let go will soon bring a commit. */
  private double expected;

  private long heldMicros = Long.MIN_VALUE;

  // When the window began to apply to many waiting writers, and when it last did.
  private long overloadSinceMicros;
  private long overloadMicros = Long.MIN_VALUE;

  CommitWindow(AgentContext context) {
    this.context = context;
    size = new WindowSize(context.tuning().leastAdmitted(), context.now());
  }

  /** The size that it has, or would have if commits queued. */
  int limit() {
    return size.commits();
  }

  void onLag(long micros) {
    size.onLag(micros);
  }

  /** A commit has arrived. It must {@link #leave} once. */
  Place enter(Writer writer) {
    writers.onArrived(writer.window.occupancy);
    expected = Math.max(0, expected - 1);
    return new Place(writer, size.onArrived(), context.now());
  }

  /** A commit has ended. Its answer is sent now, or in a later step. */
  void leave(Place place, boolean wasSent, Runnable answer) {
    Writer writer = place.writer;
    size.onEnded(place.sample, context.now() - place.arrivedMicros, wasSent);
    if (held.isEmpty() && hasRoom()) {
      release(writer, answer);
    } else {
      context.count(Counter.UPDATES_DEFERRED);
      held.add(new Held(writer, context.now(), answer));
    }
  }

  void step() {
    while (held.peek() instanceof Held first
        && (hasRoom() || context.now() > first.sinceMicros + GatewayLimits.MAX_HOLD_MICROS)) {
      held.remove();
      release(first.writer, first.answer);
    }
    heldMicros = held.isEmpty() ? heldMicros : context.now();
  }

  void tick() {
    long now = context.now();
    expected *= FADE;
    writers.tick(now);
    boolean areMany = writers.waiting() > context.tuning().leastAdmitted();
    size.tick(now, isHolding(), areMany && writers.isSaturated());
    if (size.applies() && areMany && (writers.isSaturated() || !held.isEmpty())) {
      if (now > overloadMicros + (isRefusing() ? GatewayLimits.OVERLOAD_MICROS : CALM_MICROS)) {
        overloadSinceMicros = now;
      }
      overloadMicros = now;
    }
  }

  private void release(Writer writer, Runnable answer) {
    boolean refuses = isRefusing() && context.now() < overloadMicros + CALM_MICROS;
    if ((refuses || isHolding()) && context.now() >= writer.window.remindMicros) {
      writer.window.remindMicros = context.now() + NEWS_MILLIS * 1000 / 2;
      int share = Math.ceilDiv(size.commits(), writers.waiting());
      writer.tell(
          new Reply.Crowded(
              NEWS_MILLIS, refuses ? Math.min(share, OVERLOAD_SHARE) : share, refuses));
    }
    writers.onAnswered(writer.window.occupancy);
    expected++;
    answer.run();
  }

  private boolean isRefusing() {
    return overloadMicros > overloadSinceMicros + GatewayLimits.OVERLOAD_MICROS;
  }

  private boolean isHolding() {
    return size.applies() && context.now() < heldMicros + CALM_MICROS;
  }

  private boolean hasRoom() {
    return !size.applies() || size.inFlight() + expected < size.commits();
  }
}
