package dev.keelson.simulation.world;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The true time, the events to come and the one source of chance. */
public final class World {
  public static final long MILLIS = 1_000;
  public static final long SECONDS = 1_000_000;

  /** Time that stands still for this many events means that something spins. */
  private static final int EVENTS_PER_INSTANT = 200_000;

  private record Event(long micros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Trace trace;
  private long nowMicros;
  private long scheduled;
  private int eventsThisInstant;

  /** A world that tells all that happens to the narrator, if there is one. */
  public World(long seed, @Nullable Consumer<String> narrator) {
    random = new SplittableRandom(seed);
    trace = new Trace(this::nowMicros, narrator);
  }

  public long nowMicros() {
    return nowMicros;
  }

  public SplittableRandom random() {
    return random;
  }

  public Trace trace() {
    return trace;
  }

  public void after(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, scheduled++, action));
  }

  public void run(long micros) {
    long end = nowMicros + micros;
    while (!events.isEmpty() && events.element().micros <= end) {
      Event event = events.remove();
      eventsThisInstant = event.micros == nowMicros ? eventsThisInstant + 1 : 0;
      if (eventsThisInstant > EVENTS_PER_INSTANT) {
        throw new Violation("progress", "something spins while time stands still");
      }
      nowMicros = event.micros;
      event.action.run();
    }
    nowMicros = end;
  }

  /** Runs until the condition holds, which it must within the limit. */
  public void await(long limitMicros, BooleanSupplier condition, Supplier<String> complaint) {
    long start = nowMicros;
    while (!condition.getAsBoolean()) {
      long waited = nowMicros - start;
      if (waited > limitMicros) {
        throw new Violation("progress", complaint.get());
      }
      run(Math.min(SECONDS / 2, MILLIS + waited / 3));
    }
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** A number in a range, each order of magnitude being as likely as the next. */
  public long spread(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
