package dev.keelson.client.internal;

import dev.keelson.client.internal.platform.Platform;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The time of a {@link ScriptedCluster}, and the one thread that runs its messages and timers.
 *
 * <p>A client adapts to how long its bodies and round trips take, so on the real clock a slow
 * machine would change what it does. Here computing takes no time and each message takes the same.
 * Otherwise time passes only while every thread that has read the clock is waiting.
 */
final class ScriptedClock implements AutoCloseable {
  private static final long MESSAGE_NANOS = 50_000;
  private static final long IDLE_STEP_NANOS = 1_000_000;

  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final Set<Thread> readers = ConcurrentHashMap.newKeySet();
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final Thread runner = Thread.ofPlatform().daemon().unstarted(this::run);
  private volatile long nowNanos;
  private volatile boolean closed;
  private long scheduled;

  ScriptedClock() {
    runner.start();
  }

  long nanoTime() {
    Thread reader = Thread.currentThread();
    if (!reader.equals(runner) && !readers.contains(reader)) {
      readers.add(reader);
    }
    return nowNanos;
  }

  synchronized void pass(long nanos) {
    nowNanos = nowNanos + nanos;
  }

  void schedule(long delayNanos, Runnable action) {
    synchronized (this) {
      tasks.add(new Task(nowNanos + delayNanos, scheduled++, action));
    }
    LockSupport.unpark(runner);
  }

  /** Runs the arrival of a message, after those that were sent before it. */
  void deliver(Runnable arrival) {
    schedule(
        0,
        () -> {
          pass(MESSAGE_NANOS);
          arrival.run();
        });
  }

  void start(Thread.Builder kind, Runnable task) {
    Thread thread = kind.unstarted(task);
    readers.add(thread);
    thread.start();
  }

  Platform.Signal newSignal() {
    return new Wait();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run() {
    while (!closed) {
      waits.forEach(Wait::wakeIfDue);
      Task due = takeDue();
      if (due != null) {
        runCatching(due.action);
        continue;
      }
      long before = System.nanoTime();
      LockSupport.parkNanos(IDLE_STEP_NANOS);
      if (System.nanoTime() - before >= IDLE_STEP_NANOS && isIdle()) {
        pass(IDLE_STEP_NANOS);
      }
    }
  }

  /** A script that throws must not stop the clock. */
  private void runCatching(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | AssertionError e) {
      runner.getUncaughtExceptionHandler().uncaughtException(runner, e);
    }
  }

  private synchronized Task takeDue() {
    return hasDue() ? tasks.remove() : null;
  }

  private synchronized boolean hasDue() {
    return !tasks.isEmpty() && tasks.peek().dueNanos <= nowNanos;
  }

  private boolean isIdle() {
    readers.removeIf(reader -> reader.getState() == Thread.State.TERMINATED);
    return waits.stream().noneMatch(Wait::isOver)
        && readers.stream().map(Thread::getState).allMatch(ScriptedClock::isWaiting)
        && !hasDue();
  }

  private static boolean isWaiting(Thread.State state) {
    return state == Thread.State.WAITING || state == Thread.State.TIMED_WAITING;
  }

  private final class Wait implements Platform.Signal {
    private final Thread waiter = Thread.currentThread();
    private volatile long deadlineNanos;
    private volatile boolean raised;

    @Override
    public boolean await(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      waits.add(this);
      while (!isOver() && !waiter.isInterrupted()) {
        LockSupport.park(this);
      }
      waits.remove(this);
      return raised;
    }

    @Override
    public void raise() {
      raised = true;
      LockSupport.unpark(waiter);
    }

    boolean isOver() {
      return raised || deadlineNanos - nowNanos <= 0;
    }

    void wakeIfDue() {
      if (isOver()) {
        LockSupport.unpark(waiter);
      }
    }
  }
}
