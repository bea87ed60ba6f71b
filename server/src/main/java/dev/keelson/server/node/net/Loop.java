package dev.keelson.server.node.net;

import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.node.time.Pace;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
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
   * Under load, turns start at least this far apart. A wake-up or a send costs as much as several
   * transactions, so it pays to let work gather.
   */
  private static final long PACE_MICROS = 500;

  private static final long HURRIED_PACE_MICROS = 200;

  /** After a quiet spell this many turns run without a pause, which covers a lone commit. */
  private static final int UNPACED_TURNS = 16;

  private static final long SLOW_NANOS = 10_000_000;

  private final ManualIoEventLoop io;
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final Pace pace = new Pace(PACE_MICROS, HURRIED_PACE_MICROS, UNPACED_TURNS);
  private long polledNanos = System.nanoTime();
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
}
