package dev.keelson.simulation.world;

import java.util.ArrayList;
import java.util.List;

/** One run of a program: its clock, and whether it is running, frozen or gone. */
public final class Program {
  private final World world;
  private final double clockRate;
  private final List<Runnable> backlog = new ArrayList<>();
  private long clockOffsetMicros;
  private boolean frozen;
  private long frozeMicros;

  /** The sum, over all moments since the delay was last taken, of the wait until it ran again. */
  private double delayedMicros;

  private long delayTakenMicros;
  private int throttles;
  private boolean gone;

  /** Its clock starts anywhere, and gains or loses up to the given share. */
  Program(World world, double drift) {
    this.world = world;
    clockRate = 1 + drift * world.random().nextDouble(-1, 1);
    clockOffsetMicros = world.spread(1, 1L << 42);
  }

  long nowMicros() {
    return clockOffsetMicros + (long) (world.nowMicros() * clockRate);
  }

  /** The true time that it takes this clock to advance so far, at least. */
  public long trueMicros(long localMicros) {
    return (long) (Math.clamp(localMicros, 0, 1L << 40) / clockRate) + 2;
  }

  public void jumpClock(long micros) {
    clockOffsetMicros += micros;
  }

  public void freeze() {
    frozeMicros = frozen ? frozeMicros : world.nowMicros();
    frozen = true;
  }

  public void thaw() {
    long micros = frozen ? world.nowMicros() - frozeMicros : 0;
    delayedMicros += micros * (double) micros / 2;
    frozen = false;
    List<Runnable> due = List.copyOf(backlog);
    backlog.clear();
    due.forEach(this::run);
  }

  /** Lets it run for a tenth of the time, until the result is run. */
  public Runnable throttle() {
    int number = ++throttles;
    cycle(number);
    return () -> {
      throttles++;
      thaw();
    };
  }

  private void cycle(int number) {
    if (number == throttles && !gone) {
      freeze();
      world.after(90 * World.MILLIS, this::thaw);
      world.after(100 * World.MILLIS, () -> cycle(number));
    }
  }

  /** Since the last call, how long an event at a random moment has waited for its freezes. */
  long takeWakeDelayMicros() {
    long micros = (long) (delayedMicros / Math.max(1, world.nowMicros() - delayTakenMicros));
    delayedMicros = 0;
    delayTakenMicros = world.nowMicros();
    return micros;
  }

  public boolean isGone() {
    return gone;
  }

  void kill() {
    gone = true;
  }

  /** Does something as soon as the program can, if ever. */
  void run(Runnable action) {
    if (frozen) {
      backlog.add(action);
    } else if (!gone) {
      action.run();
    }
  }

  void after(long trueMicros, Runnable action) {
    world.after(trueMicros, () -> run(action));
  }
}
