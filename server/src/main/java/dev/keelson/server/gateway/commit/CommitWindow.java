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
 * <p>It applies only once most writers have backlogs. Slow commits and lagging threads prove
 * nothing, since a healthy cluster on busy machines has both. While answers are held, each client
 * is told its share of the window. If many writers' backlogs last, they are told to refuse what
 * does not fit, unless the cluster is catching up after a pause. Otherwise those would outlast the
 * overload. Only a client whose own backlog lasts does so.
 */
final class CommitWindow {
  /** A crowd has begun, or ended, once it has been so for this long. */
  private static final long SETTLE_MICROS = 300_000;

  /** How long a client heeds the news of a crowd. It is reminded after half of that. */
  private static final int NEWS_MILLIS = 1000;

  /** The last writers' backlogs outlast the cluster's arrears by about this long. */
  private static final long STRAGGLING_MICROS = 1_000_000;

  /** At each tick. An answer that brings no commit is soon forgotten. */
  private static final double FADE = 0.5;

  private enum State {
    OPEN,
    LIMITING,
    REFUSING
  }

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
  private final Arrears arrears = new Arrears();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** About how many of the answers that were let go will soon bring a commit. */
  private double expected;

  private long heldMicros = Long.MIN_VALUE;

  private long refusedMicros = Long.MIN_VALUE;
  private State state = State.OPEN;

  /** When the writers were last seen without backlogs. */
  private long calmMicros;

  /** When the cluster was last seen to be catching up. */
  private long catchingUpMicros = Long.MIN_VALUE;

  /** Since when there have been backlogs and queues at no less than the usual rate of commits. */
  private long burstMicros;

  CommitWindow(AgentContext context) {
    this.context = context;
    size = new WindowSize(context.tuning().leastAdmitted(), context.now());
    calmMicros = context.now();
    burstMicros = calmMicros;
  }

  /** The size that it has, or would have if commits queued. */
  int limit() {
    return size.commits();
  }

  /** Whether it holds answers back, or did so lately that backlogs may be left. */
  boolean hasLatelyHeld() {
    return context.now() < heldMicros + GatewayLimits.OVERLOAD_MICROS;
  }

  void onLag(long micros) {
    size.onLag(micros);
    writers.onLag(micros);
  }

  /** A read index has taken this long. It passes a full network card twice, as a call does. */
  void onRoundTrip(long micros) {
    writers.onRoundTrip(micros);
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
    if (held.isEmpty() && isBelowLimit()) {
      release(writer, answer);
    } else {
      context.count(Counter.UPDATES_DEFERRED);
      held.add(new Held(writer, context.now(), answer));
    }
  }

  void step() {
    while (held.peek() instanceof Held first
        && (isBelowLimit() || context.now() > first.sinceMicros + GatewayLimits.MAX_HOLD_MICROS)) {
      held.remove();
      release(first.writer, first.answer);
    }
    heldMicros = held.isEmpty() ? heldMicros : context.now();
  }

  /** Takes the newest commit number in the feed. */
  void tick(long commitNumber) {
    long now = context.now();
    expected *= FADE;
    writers.tick(now);
    size.tick(now, isHolding(), arrears.exist());
    if (!writers.haveBacklogs()) {
      calmMicros = now;
    }
    arrears.tick(commitNumber, writers.haveBacklogs(), now);
    if (arrears.areShrinking()) {
      catchingUpMicros = now;
    }
    boolean commitsQueue = isHolding() || size.seesQueue();
    if (!writers.haveBacklogs() || !commitsQueue || arrears.exist()) {
      burstMicros = now;
    }
    if (haveBacklogsLasted(now)
        && now > catchingUpMicros + STRAGGLING_MICROS
        && writers.waiting() > context.tuning().leastAdmitted()
        && commitsQueue) {
      state = State.REFUSING;
      refusedMicros = now;
    } else if (now < calmMicros + SETTLE_MICROS) {
      state = State.OPEN;
    } else if (state == State.OPEN || !isHolding()) {
      state = State.LIMITING;
    }
  }

  private boolean haveBacklogsLasted(long now) {
    // Refusals themselves relieve the writers, so an overload that is back soon has never ended.
    boolean isBack = now < refusedMicros + GatewayLimits.OVERLOAD_MICROS;
    return now > calmMicros + (isBack ? SETTLE_MICROS : GatewayLimits.OVERLOAD_MICROS)
        || (isHolding() && now > burstMicros + GatewayLimits.BURST_MICROS);
  }

  private void release(Writer writer, Runnable answer) {
    boolean refuses = state == State.REFUSING;
    if ((refuses || isHolding()) && context.now() >= writer.window.remindMicros) {
      writer.window.remindMicros = context.now() + NEWS_MILLIS * 1000 / 2;
      int share = isHolding() ? Math.ceilDiv(size.commits(), writers.waiting()) : Integer.MAX_VALUE;
      writer.tell(new Reply.Crowded(NEWS_MILLIS, share, refuses));
    }
    writers.onAnswered(writer.window.occupancy);
    expected++;
    answer.run();
  }

  private boolean isHolding() {
    return state != State.OPEN && context.now() < heldMicros + SETTLE_MICROS;
  }

  private boolean isBelowLimit() {
    return state == State.OPEN || size.inFlight() + expected < size.commits();
  }
}
