package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/**
 * Makes reads wait at their read index while a gateway has too much under way. Past what the
 * threads can carry, more would only delay the commits, and above all those of hot objects.
 *
 * <p>The limit only stops sudden bursts, until this thread or a core that commits depend on
 * {@linkplain dev.keelson.server.support.Ticker lags} badly. From then until nobody waits, it aims
 * at a short lag. A slow network, a slow disk or a dead shard cause no lag, so they lower nothing.
 */
public final class Admission {
  private static final long ADAPT_MICROS = 50_000;

  /** Until the cluster is overloaded, the limit is at least this many times its minimum. */
  private static final int BURST = 8;

  private record Waiter(long call, long arrivedMicros, Runnable start) {}

  private final AgentContext context;

  private final int least;

  /** Counts the read indexes and commits in flight. */
  private final IntSupplier inFlight;

  private final Period adapting = new Period(ADAPT_MICROS);

  /** The sessions take turns. */
  private final SequencedMap<Writer, ArrayDeque<Waiter>> queue = new LinkedHashMap<>();

  private int waiting;

  private double limit;
  private boolean overloaded;
  private boolean lags;

  // Since the limit last adapted.
  private double peak;
  private int fewestInFlight;
  private boolean wasCrowded;

  public Admission(AgentContext context, IntSupplier inFlight) {
    this.inFlight = inFlight;
    this.context = context;

    least = context.tuning().leastAdmitted();
    limit = BURST * least;
  }

  public int limit() {
    return (int) limit;
  }

  /**
   * Whether so much is under way that the limit may matter, and fresh news of the lag is of use.
   */
  public boolean isBusy() {
    return (waiting > 0 || inFlight.getAsInt() >= least)
        && (lags || context.now() >= adapting.nextMicros());
  }

  /** Starts a call, now or when its turn comes, or refuses it if that takes too long. */
  public void admit(Writer writer, long call, Runnable start) {
    if (isCrowded()) {
      context.count(Counter.UPDATES_DEFERRED);
      queue
          .computeIfAbsent(writer, _ -> new ArrayDeque<>(2))
          .add(new Waiter(call, context.now(), start));
      waiting++;
    } else {
      start.run();
    }
  }

  /** Adapts the limit to the latest lag. While no news of that comes, the limit stands. */
  public void onLag(long lagMicros) {
    lags = lagMicros > GatewayLimits.TARGET_LAG_MICROS;
    if (!adapting.isDue(context.now())) {
      return;
    }
    overloaded = lagMicros > GatewayLimits.OVERLOAD_LAG_MICROS || (overloaded && wasCrowded);
    if (overloaded) {
      double factor = Math.sqrt((double) GatewayLimits.TARGET_LAG_MICROS / Math.max(1, lagMicros));
      // What stayed in flight and caused no lag is stuck, and must not keep others out.
      double carried = Math.max(Math.min(limit, peak), factor > 1 ? fewestInFlight : 0);
      limit = Math.max(least, carried * Math.clamp(factor, 0.6, 1.1));
    } else {
      limit = Math.max(Math.max(BURST * least, 2 * peak), 0.99 * limit);
    }
    peak = 0;
    fewestInFlight = inFlight.getAsInt();
    wasCrowded = false;
  }

  public void step() {
    while (waiting > 0 && isBelowLimit()) {

      startNext();
    }
    peak = Math.max(peak, inFlight.getAsInt());
    fewestInFlight = Math.min(fewestInFlight, inFlight.getAsInt());
    wasCrowded |= isCrowded();
  }

  public void tick() {

    queue.forEach(this::refuseOverdue);
    queue.values().removeIf(ArrayDeque::isEmpty);
  }

  private void refuseOverdue(Writer writer, ArrayDeque<Waiter> waiters) {
    long overdueMicros = context.now() - GatewayLimits.MAX_ADMISSION_WAIT_MICROS;
    while (waiters.peek() instanceof Waiter first && first.arrivedMicros < overdueMicros) {
      waiters.remove();
      waiting--;
      writer.answer(
          first.call,
          new Reply.Refused(Reply.Reason.OVERLOADED, "Too many transactions are waiting"));
    }
  }

  private void startNext() {
    Map.Entry<Writer, ArrayDeque<Waiter>> first = queue.pollFirstEntry();
    if (first != null) {
      Waiter next = first.getValue().remove();
      waiting--;
      if (!first.getValue().isEmpty()) {
        queue.put(first.getKey(), first.getValue());
      }
      if (!first.getKey().isClosed()) {
        next.start.run();
      }
    }
  }

  private boolean isCrowded() {
    return waiting > 0 || !isBelowLimit();
  }

  private boolean isBelowLimit() {
    return inFlight.getAsInt() < limit;
  }
}
