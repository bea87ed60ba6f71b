package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/**
 * Limits the transactions that a gateway has under way. Past what the threads can carry, more only
 * make each one slower, a slower one meets more conflicts, and the retries add to the load.
 *
 * <p>The excess waits where waiting costs nothing: a read at its read index, and an update at a
 * refresh before its body. A commit never waits, since it would go stale. Instead its client is
 * told to begin its next updates with that refresh.
 *
 * <p>The limit only stops sudden bursts, until this thread or a core that commits depend on
 * {@linkplain dev.keelson.server.support.Ticker lags} badly. From then until nobody waits, it aims
 * at a short lag. A slow network, a slow disk or a dead shard cause no lag, so they lower nothing.
 */
public final class Admission {
  private static final long ADAPT_MICROS = 50_000;
  private static final int ASK_FIRST_MILLIS = 2000;

  /** Until the cluster is overloaded, the limit is at least this many times its floor. */
  private static final int BURST = 8;

  /** At each tick. An update that sends no commit is forgotten in about a tenth of a second. */
  private static final double FADE = 0.9;

  /** The kinds take turns, so a flood of one does not hold up the others. */
  enum Kind {
    READ,
    UPDATE,
    /** Writers of a hot object go one at a time, so they cannot make up for a wait. */
    HOT_UPDATE
  }

  /** What admission keeps of one session. */
  static final class Standing {
    /** Where its updates wait under overload, judged by its last commit. */
    Kind updateKind = Kind.UPDATE;

    /** When it may next be told that the gateway is crowded. */
    private long remindMicros = Long.MIN_VALUE;
  }

  private record Waiter(long call, long arrivedMicros, Runnable start) {}

  private static final List<Kind> KINDS = List.of(Kind.values());

  private final AgentContext context;

  private final int least;

  /** Counts the read indexes and commits in flight. */
  private final IntSupplier inFlight;

  private final Period adapting = new Period(ADAPT_MICROS);

  /** Within a kind, the sessions take turns. */
  private final Map<Kind, SequencedMap<Writer, ArrayDeque<Waiter>>> queues =
      new EnumMap<>(Kind.class);

  private int waiting;
  private int turn;
  private double limit;
  private boolean overloaded;

  /** About how many updates are running their bodies, and will send commits. */
  private double expected;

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

  /** Whether so much is under way that the limit may matter. */
  public boolean isBusy() {
    return waiting > 0 || inFlight.getAsInt() >= least;
  }

  public void admitRead(Writer writer, long call, Runnable start) {
    admit(writer, call, Kind.READ, start);
  }

  public void admitUpdate(Writer writer, long call, Runnable start) {
    admit(writer, call, writer.admission.updateKind, start);
  }

  /** Starts a call, now or when its turn comes, or refuses it if that takes too long. */
  void admit(Writer writer, long call, Kind kind, Runnable start) {
    if (isCrowded()) {
      context.count(Counter.UPDATES_DEFERRED);
      queue(kind)
          .computeIfAbsent(writer, _ -> new ArrayDeque<>(2))
          .add(new Waiter(call, context.now(), start));
      waiting++;
    } else {
      start(kind, start);
    }
  }

  /** A commit has arrived, whether or not its update was admitted. */
  void onCommit(Writer writer) {
    expected = Math.max(0, expected - 1);
    if (isCrowded() && context.now() >= writer.admission.remindMicros) {
      writer.admission.remindMicros = context.now() + ASK_FIRST_MILLIS * 1000 / 2;
      writer.tell(new Reply.Crowded(ASK_FIRST_MILLIS));
    }
  }

  /** Adapts the limit to the latest lag. While no news of that comes, the limit stands. */
  public void onLag(long lagMicros) {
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
    while (waiting > 0 && hasRoom()) {
      turn = (turn + 1) % KINDS.size();
      startNext(KINDS.get(turn));
    }
    peak = Math.max(peak, inFlight.getAsInt() + expected);
    fewestInFlight = Math.min(fewestInFlight, inFlight.getAsInt());
    wasCrowded |= isCrowded();
  }

  public void tick() {
    expected *= FADE;
    for (Kind kind : KINDS) {
      queue(kind).forEach(this::refuseOverdue);
      queue(kind).values().removeIf(ArrayDeque::isEmpty);
    }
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

  private void startNext(Kind kind) {
    Map.Entry<Writer, ArrayDeque<Waiter>> first = queue(kind).pollFirstEntry();
    if (first != null) {
      Waiter next = first.getValue().remove();
      waiting--;
      if (!first.getValue().isEmpty()) {
        queue(kind).put(first.getKey(), first.getValue());
      }
      if (!first.getKey().isClosed()) {
        start(kind, next.start);
      }
    }
  }

  private void start(Kind kind, Runnable start) {
    expected += kind == Kind.READ ? 0 : 1;
    start.run();
  }

  private SequencedMap<Writer, ArrayDeque<Waiter>> queue(Kind kind) {
    return queues.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
  }

  private boolean isCrowded() {
    return waiting > 0 || !hasRoom();
  }

  private boolean hasRoom() {
    return inFlight.getAsInt() + expected < limit;
  }
}
