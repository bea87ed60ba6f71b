package dev.keelson.server.node.net;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.node.time.Pace;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * The turn of the one thread that owns a node's logic and its open connections.
 *
 * <p>Handlers of sockets never call the logic. They post events, which run after the poll. So the
 * logic is never re-entered, and none of its exceptions can be swallowed by a pipeline.
 */
public final class Loop {
  /**
   * Under load, turns are spaced out. A wake-up or a send costs as much as several transactions, so
   * it pays to let work gather, and the more so the less time the thread has to spare.
   */
  private static final long IDLE_PACE_MICROS = 250;

  private static final long BUSY_PACE_MICROS = 500;

  // The shares of time at work up to and from which those apply, and how often that is looked at.
  private static final double IDLE_SHARE = 0.3;
  private static final double BUSY_SHARE = 0.45;
  private static final long LOOK_NANOS = 100_000_000;

  private static final long HURRIED_PACE_MICROS = 200;

  /** After a quiet spell this many turns run without a pause, which covers a lone commit. */
  private static final int UNPACED_TURNS = 16;

  private static final long SLOW_NANOS = 10_000_000;

  private final ManualIoEventLoop io;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final Pace pace = new Pace(IDLE_PACE_MICROS, HURRIED_PACE_MICROS, UNPACED_TURNS);
  private long polledNanos = System.nanoTime();
  private long lookedNanos = polledNanos;
  private long lookedCpuNanos;
  private long turns;
  private long slowTurns;

  public Loop(Thread owner) {
    io = new ManualIoEventLoop(owner, Transport.handlers());
  }

  /** Queues an event, from the loop's own thread. */
  public void post(Runnable event) {
    events.add(event);
  }

  /** Queues an event from any thread. It is dropped if the loop has stopped. */
  public void submit(Runnable event) {
    try {
      io.execute(() -> post(event));
    } catch (RejectedExecutionException stopped) {
      // Nobody is left to hear it.
    }
  }

  /**
   * Waits for something to happen, until a {@link System#nanoTime} at most, and runs the events.
   */
  public void turn(long deadlineNanos) {
    slowTurns += System.nanoTime() - polledNanos > SLOW_NANOS ? 1 : 0;
    adaptPace();
    pace.await();
    long now = System.nanoTime();
    if (deadlineNanos - now > 0 && events.isEmpty()) {
      io.run(deadlineNanos - now);
    } else {
      io.runNow();
    }
    polledNanos = System.nanoTime();
    for (Runnable event; (event = events.poll()) != null; ) {
      event.run();
    }
    turns++;
  }

  public void hurry() {
    pace.hurry();
  }

  public List<Measure> counters() {
    return List.of(new Measure("loop_turns", turns), new Measure("loop_slow_turns", slowTurns));
  }

  /** Closes the loop's connections and frees it, on its own thread. No more events run. */
  public void stop() {
    var _ = io.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!io.isTerminated()) {
      io.runNow();
    }
    events.clear();
  }

  EventLoop io() {
    return io;
  }

  private void adaptPace() {
    long elapsedNanos = polledNanos - lookedNanos;
    if (elapsedNanos >= LOOK_NANOS) {
      long cpuNanos = threads.getCurrentThreadCpuTime();
      double share = (double) (cpuNanos - lookedCpuNanos) / elapsedNanos;
      double busy = Math.clamp((share - IDLE_SHARE) / (BUSY_SHARE - IDLE_SHARE), 0, 1);
      pace.relaxTo(IDLE_PACE_MICROS + (long) (busy * (BUSY_PACE_MICROS - IDLE_PACE_MICROS)));
      lookedNanos = polledNanos;
      lookedCpuNanos = cpuNanos;
    }
  }
}
