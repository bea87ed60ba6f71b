package dev.keelson.client.internal.cachefile;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.ClientLock;
import java.util.ArrayList;
import java.util.List;

/**
 * Disk work that callers wait for and another thread does, so that they can give up on a disk that
 * hangs. All who ask during one run share the next. In a program that is out of threads, the caller
 * does the work.
 */
final class DiskTask {
  private final Platform platform;
  private final String threadName;
  private final long patienceNanos;
  private final Runnable work;

  /** Guards all below, and is never held during the work. */
  private final ClientLock lock = new ClientLock();

  private final List<Platform.Signal> waiting = new ArrayList<>();
  private boolean isDue;
  private boolean isRunning;
  private long beganNanos;

  DiskTask(Platform platform, String threadName, long patienceNanos, Runnable work) {
    this.platform = platform;
    this.threadName = threadName;
    this.patienceNanos = patienceNanos;
    this.work = work;
  }

  /**
   * Asks for a run that begins after this call, and waits for its end, for this long or the task's
   * patience at most. Nobody waits behind a run that has already outlasted that patience. Tells
   * whether the run has ended.
   */
  boolean runAndAwait(long mostNanos) {
    Platform.Signal done = platform.newSignal();
    long now = platform.nanoTime();
    boolean hasNoThread = false;
    try (var held = lock.acquire()) {
      isDue = true;
      if (!isRunning) {
        hasNoThread = !platform.tryStartPreemptible(threadName, this::runWhileDue);
        isRunning = true;
        beganNanos = now;
      } else if (now - beganNanos >= patienceNanos) {
        return false;
      }
      if (!hasNoThread) {
        waiting.add(done);
      }
    }
    if (hasNoThread) {
      runWhileDue();
    } else if (!awaitUninterruptibly(done, now + Math.min(mostNanos, patienceNanos))) {
      try (var held = lock.acquire()) {
        waiting.remove(done);
      }
      return false;
    }
    return true;
  }

  /** An interrupt stays set. */
  static boolean awaitUninterruptibly(Platform.Signal signal, long deadlineNanos) {
    boolean interrupted = false;
    boolean isRaised = signal.await(deadlineNanos);
    while (!isRaised && Thread.interrupted()) {
      interrupted = true;
      isRaised = signal.await(deadlineNanos);
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return isRaised;
  }

  private void runWhileDue() {
    try {
      while (runIfDue()) {}
    } catch (RuntimeException | Error e) {
      try (var held = lock.acquire()) {
        isRunning = false;
      }
      throw e;
    }
  }

  private boolean runIfDue() {
    List<Platform.Signal> served;
    try (var held = lock.acquire()) {
      isRunning = isDue;
      if (!isDue) {
        return false;
      }
      isDue = false;
      beganNanos = platform.nanoTime();
      served = List.copyOf(waiting);
      waiting.clear();
    }
    work.run();
    served.forEach(Platform.Signal::raise);
    return true;
  }
}
