package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import java.util.ArrayDeque;

/**
 * Bounds a gateway's commits and read indexes in flight by holding back their answers. A workstation with a backlog
 * starts its next attempt when an answer comes, and the answer moves its cache. So the excess waits
 * where it cannot go stale, and at the cost of no request.
 *
 * <p>It applies only once most writers, or most of all workstations, have backlogs. Slow commits and lagging threads prove
 * nothing, since a healthy cluster on busy machines has both. While answers are held, each writer
 * is told its share of the window. If many writers' backlogs last, they are told to refuse what
 * does not fit, unless the cluster is catching up after a pause. Otherwise those would outlast the
 * overload. Only a client whose own backlog lasts does so.
 */
public final class CommitWindow {
  /** A crowd has begun, or ended, once it has been so for this long. */
  private static final long SETTLE_MICROS = 300_000;

  /** How long a client heeds the news of a crowd. It is reminded after half of that. */
  private static final int NEWS_MILLIS = 1000;

  /** The last writers' backlogs outlast the cluster's arrears by about this long. */
  private static final long STRAGGLING_MICROS = 1_000_000;

  /** How often a busy gateway asks for the lag of threads, while that is short. */
  private static final long LAG_PERIOD_MICROS = 50_000;

  /** At each tick. An answer that brings no commit is soon forgotten. */
  private static final double FADE = 0.5;

  private enum State {
    OPEN,
    LIMITING,
    REFUSING
  }

  /** What the window keeps of one session. */
  static final class Share {
    private final Occupancy.Share asWriter = new Occupancy.Share();
    private final Occupancy.Share asCaller = new Occupancy.Share();
    private long remindMicros = Long.MIN_VALUE;
  }

  /** One commit or read index in the window, and the sample in which it arrived. */
  public record Place(Writer writer, boolean isCommit, long sample, long arrivedMicros) {}

  private record Held(Place place, long sinceMicros, Runnable answer) {}

  private final AgentContext context;
  private final WindowSize size;
  private final Occupancy writers = new Occupancy();
  private final Occupancy callers = new Occupancy();
  private final Arrears arrears = new Arrears();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** About how many of the answers that were let go will soon bring a commit. */
  private double expected;

  private long heldMicros = Long.MIN_VALUE;

  private long heldWritersMicros = Long.MIN_VALUE;
  private long refusedMicros = Long.MIN_VALUE;
  private State state = State.OPEN;

  /** When the writers were last seen without backlogs. */
  private long calmMicros;

  /** The same of both the writers and all workstations. */
  private long allCalmMicros;

  /** When it next wants to hear the lag of threads. */
  private long lagDueMicros;

  /** When the cluster was last seen to be catching up. */
  private long catchingUpMicros = Long.MIN_VALUE;

  /** Since when there have been backlogs and queues at no less than the usual rate of commits. */
  private long burstMicros;

  public CommitWindow(AgentContext context) {
    this.context = context;
    size = new WindowSize(context.tuning().leastAdmitted(), context.now());
    calmMicros = context.now();
    allCalmMicros = calmMicros;
    lagDueMicros = calmMicros;
    burstMicros = calmMicros;
  }

  /** The size that it has, or would have if commits queued. */
  public int limit() {
    return size.commits();
  }

  /** Whether it holds answers back from writers with backlogs, or did so lately. */
  public boolean hasLatelyHeldWriters() {
    return context.now() < heldWritersMicros + GatewayLimits.OVERLOAD_MICROS;
  }

  /** Whether so much is under way that fresh news of the threads' lag is of use. */
  public boolean wantsLag() {
    return size.inFlight() + held.size() >= context.tuning().leastAdmitted() && context.now() >= lagDueMicros;
  }

  public void onLag(long micros) {
    lagDueMicros = context.now() + (micros > GatewayLimits.TARGET_LAG_MICROS ? 0 : LAG_PERIOD_MICROS);
    callers.onLag(micros);
    size.onLag(micros);
    writers.onLag(micros);
  }

  /** A read index has taken this long. It passes a full network card twice, as a call does. */
  public void onRoundTrip(long micros) {
    callers.onRoundTrip(micros);
    writers.onRoundTrip(micros);
  }

  /** A commit has arrived. It must {@link #leave} once. */
  Place enter(Writer writer) {
    writers.onArrived(writer.window.asWriter);
    return enter(writer, true);
  }

  /** The same for a read index. */
  public Place enterRead(Writer session) {
    return enter(session, false);
  }

  private Place enter(Writer session, boolean isCommit) {
    callers.onArrived(session.window.asCaller);
    expected = Math.max(0, expected - 1);
    return new Place(session, isCommit, size.onArrived(), context.now());
  }

  /** A call has ended. Its answer is sent now, or in a later step. */
  public void leave(Place place, boolean wasSent, Runnable answer) {
    size.onEnded(place.sample, context.now() - place.arrivedMicros, wasSent);
    if (held.isEmpty() && isBelowLimit()) {
      release(place, answer);
    } else {
      context.count(Counter.UPDATES_DEFERRED);
      held.add(new Held(place, context.now(), answer));
    }
  }

  void step() {
    while (held.peek() instanceof Held first
        && (isBelowLimit() || context.now() > first.sinceMicros + GatewayLimits.MAX_HOLD_MICROS)) {
      held.remove();
      release(first.place, first.answer);
    }
    if (!held.isEmpty()) {
      heldMicros = context.now();
      heldWritersMicros = writers.haveBacklogs() ? heldMicros : heldWritersMicros;
    }
  }

  /** Takes the newest commit number in the feed. */
  void tick(long commitNumber) {
    long now = context.now();
    expected *= FADE;
    writers.tick(now);
    callers.tick(now);
    size.tick(now, isHolding(), arrears.exist());
    if (!writers.haveBacklogs()) {
      calmMicros = now;
      allCalmMicros = callers.haveBacklogs() ? allCalmMicros : now;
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
    } else if (now < allCalmMicros + SETTLE_MICROS) {
      state = State.OPEN;
    } else if (state == State.OPEN || !isHolding() || !writers.haveBacklogs()) {
      state = State.LIMITING;
    }
  }

  private boolean haveBacklogsLasted(long now) {
    // Refusals themselves relieve the writers, so an overload that is back soon has never ended.
    boolean isBack = now < refusedMicros + GatewayLimits.OVERLOAD_MICROS;
    return now > calmMicros + (isBack ? SETTLE_MICROS : GatewayLimits.OVERLOAD_MICROS)
        || (isHolding() && now > burstMicros + GatewayLimits.BURST_MICROS);
  }

  private void release(Place place, Runnable answer) {
    if (place.isCommit) {
      remind(place.writer);
      writers.onAnswered(place.writer.window.asWriter);
    }
    callers.onAnswered(place.writer.window.asCaller);
    expected++;
    answer.run();
  }

  private void remind(Writer writer) {
    boolean refuses = state == State.REFUSING;
    if ((refuses || isHolding()) && context.now() >= writer.window.remindMicros) {
      writer.window.remindMicros = context.now() + NEWS_MILLIS * 1000 / 2;
      int share = isHolding() ? Math.ceilDiv(size.commits(), writers.waiting()) : Integer.MAX_VALUE;
      writer.tell(new Reply.Crowded(NEWS_MILLIS, share, refuses));
    }
  }

  private boolean isHolding() {
    return state != State.OPEN && context.now() < heldMicros + SETTLE_MICROS;
  }

  private boolean isBelowLimit() {
    return state == State.OPEN || size.inFlight() + expected < size.commits();
  }
}
