package dev.keelson.server.node.loop;

import dev.keelson.server.host.Batching;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One thread that runs agents. Each iteration polls their sockets, runs them until they have
 * answered each other, and then flushes all that they sent.
 */
final class Loop {
  /** Enough for a call to go from a gateway to the core and back, twice. */
  private static final int MAX_PASSES = 3;

  private static final long MAX_SLEEP_NANOS = 1_000_000_000;
  private static final long SLOW_MICROS = 10_000;
  private static final long BACKED_UP_NANOS = 500_000;

  final Thread thread;
  final Batching batching = new Batching();

  // Other threads may read these, for metrics.
  long iterations;
  long slowIterations;

  /** The time that its iterations have taken, without their waits. The main thread samples it. */
  long busyMicros;

  private final ManualIoEventLoop io;
  private final Clock clock;

  /** By kind, so that the core has all the requests of the others in one step. */
  private final List<AgentRunner> runners = new ArrayList<>();

  private volatile boolean blocking;
  private volatile boolean hurried;

  Loop(Thread thread, Clock clock, IoHandlerFactory handlers) {
    this.thread = thread;
    this.clock = clock;
    io = new ManualIoEventLoop(thread, handlers);
  }

  IoEventLoop io() {
    return io;
  }

  /** Runs a task on the loop's thread, outside any agent, unless the loop has stopped. */
  void execute(Runnable task) {
    try {
      Background.execute(io, task);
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

  /** Brings the next iteration forward. The one after it stays as late, so the rate is the same. */
  void hurry() {
    if (!hurried) {
      hurried = true;
      LockSupport.unpark(thread);
    }
  }

  // The rest is for the loop's own thread.

  boolean has(AgentRunner runner) {
    return runners.contains(runner);
  }

  void add(AgentRunner runner) {
    runners.add(runner);
    runners.sort(Comparator.comparing(each -> each.kind));
  }

  void remove(AgentRunner runner) {
    runners.remove(runner);
  }

  void iterate() {
    rest();
    long startMicros = poll();
    hurried = false;
    long nowNanos = System.nanoTime();
    boolean ran = true;
    for (int pass = 0; ran && pass < MAX_PASSES; pass++) {
      ran = false;
      for (AgentRunner runner : runners) {
        if (runner.hasEvents() || (pass == 0 && runner.nanosUntilDue(nowNanos) <= 0)) {
          runner.run();
          ran = true;
        }
      }
    }
    runners.forEach(AgentRunner::handOver);
    // Other nodes come before clients, since many clients wait for each message to a node.
    runners.forEach(AgentRunner::flush);
    iterations++;
    long workMicros = clock.nowMicros() - startMicros;
    slowIterations += workMicros > SLOW_MICROS ? 1 : 0;
    busyMicros += workMicros;
    batching.onWorked(workMicros);
  }

  /** Closes the loop's connections and frees it. No more events run. */
  void stop() {
    var _ = io.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!io.isTerminated()) {
      io.runNow();
    }
  }

  private void rest() {
    for (long micros; (micros = microsToRest()) > 0; ) {
      LockSupport.parkNanos(1000 * micros);
    }
    batching.batches().begin(clock.nowMicros());
  }

  private long microsToRest() {
    Batching.Pace pace = batching.batches();
    return (hurried ? pace.earliestMicros() : pace.dueMicros()) - clock.nowMicros();
  }

  /** Reads the sockets, or waits if there is nothing to do. Returns when the work began. */
  private long poll() {
    long startMicros = clock.nowMicros();
    if (isBackedUp()) {
      LockSupport.parkNanos(BACKED_UP_NANOS);
      return startMicros;
    } else if (io.runNow() > 0 || nanosUntilWork() <= 0) {
      return startMicros;
    }
    // Set first, so that mail is either seen below or wakes the poll.
    blocking = true;
    long sleepNanos = nanosUntilWork();
    if (sleepNanos > 0) {
      io.run(sleepNanos);
    }
    blocking = false;
    return clock.nowMicros();
  }

  /** Never with the core, whose own turns are what relieves the others. */
  private boolean isBackedUp() {
    boolean isBackedUp = false;
    for (AgentRunner runner : runners) {
      if (runner.kind == AgentRunner.Kind.CORE) {
        return false;
      }
      isBackedUp |= runner.isBackedUp();
    }
    return isBackedUp;
  }

  private long nanosUntilWork() {
    long now = System.nanoTime();
    long nanos = MAX_SLEEP_NANOS;
    for (AgentRunner runner : runners) {
      nanos = Math.min(nanos, runner.hasEvents() ? 0 : runner.nanosUntilDue(now));
    }
    return nanos;
  }
}
