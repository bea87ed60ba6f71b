package dev.keelson.server.node.loop;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread that runs agents. Each iteration polls their sockets, runs them until they have
 * answered each other, and then flushes all that they sent.
 */
final class Loop {
  /**
   * Under load, iterations start at least this far apart. A wake-up or a send costs as much as
   * several transactions, so it pays to let work gather.
   */
  private static final long PACE_MICROS = 500;

  private static final long HURRIED_PACE_MICROS = 200;

  /** After a quiet spell this many iterations run without a pause, which covers a lone commit. */
  private static final int UNPACED_ITERATIONS = 16;

  /** Enough for a call to go from a gateway to the core and back, twice. */
  private static final int MAX_PASSES = 3;

  private static final long MAX_SLEEP_NANOS = 1_000_000_000;
  private static final long SLOW_NANOS = 10_000_000;

  final Thread thread;

  // Other threads may read these, for metrics.
  long iterations;
  long slowIterations;

  private final ManualIoEventLoop io;
  private final Pace pace = new Pace(PACE_MICROS, HURRIED_PACE_MICROS, UNPACED_ITERATIONS);

  /** Gateways come before the core, which then has all of their requests in one step. */
  private final List<AgentRunner> runners = new ArrayList<>();

  private volatile boolean blocking;

  Loop(Thread thread, IoHandlerFactory handlers) {
    this.thread = thread;
    io = new ManualIoEventLoop(thread, handlers);
  }

  EventLoop io() {
    return io;
  }

  /** Runs a task on the loop's thread, outside any agent, unless the loop has stopped. */
  void execute(Runnable task) {
    try {
      io.execute(task);
    } catch (RejectedExecutionException stopped) {
      // Nobody is left to wait for it.
    }
  }

  /** Ends a wait for sockets. A loop that is letting work gather is left to do so. */
  void wake() {
    if (blocking) {
      blocking = false;
      execute(() -> {});
    }
  }

  void hurry() {
    pace.hurry();
  }

  // The rest is for the loop's own thread.

  boolean has(AgentRunner runner) {
    return runners.contains(runner);
  }

  void add(AgentRunner runner) {
    runners.addFirst(runner);
  }

  /** Lets go of an agent and its sockets, and leaves nothing of theirs queued on this thread. */
  void remove(AgentRunner runner) {
    runners.remove(runner);
    runner.deregisterChannels();
    while (io.runNonBlockingTasks(0) > 0) {
      // A task of Netty's may queue another.
    }
  }

  void iterate() {
    poll();
    long start = System.nanoTime();
    boolean ran = true;
    for (int pass = 0; ran && pass < MAX_PASSES; pass++) {
      ran = false;
      for (AgentRunner runner : runners) {
        if (runner.hasEvents() || (pass == 0 && runner.nanosUntilDue(start) <= 0)) {
          runner.run();
          ran = true;
        }
      }
    }
    // The core goes first, since many clients wait for what it sends to other nodes.
    runners.reversed().forEach(AgentRunner::flush);
    iterations++;
    slowIterations += System.nanoTime() - start > SLOW_NANOS ? 1 : 0;
  }

  /** Closes the loop's connections and frees it. No more events run. */
  void stop() {
    var _ = io.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!io.isTerminated()) {
      io.runNow();
    }
  }

  private void poll() {
    pace.await();
    if (runners.size() == 1 && runners.getFirst().isBackedUp()) {
      LockSupport.parkNanos(1000 * PACE_MICROS);
      return;
    }
    // Set first, so that mail is either seen below or wakes the poll.
    blocking = true;
    long now = System.nanoTime();
    long sleepNanos = MAX_SLEEP_NANOS;
    for (AgentRunner runner : runners) {
      sleepNanos = Math.min(sleepNanos, runner.hasEvents() ? 0 : runner.nanosUntilDue(now));
    }
    if (sleepNanos > 0) {
      io.run(sleepNanos);
    } else {
      blocking = false;
      io.runNow();
    }
    blocking = false;
  }
}
