package dev.keelson.client.internal.platform;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One thread that repeats the checks of all clients in a process. A full heap can end any task
 * before it has set its next timer. This thread needs no memory and no other thread to go on.
 */
final class Watchdog {
  static final long PERIOD_NANOS = 500_000_000;

  private final Set<BooleanSupplier> checks = ConcurrentHashMap.newKeySet();
  private boolean running;

  /** Repeats the check for as long as it returns true. */
  synchronized void add(BooleanSupplier check) {
    checks.add(check);
    if (!running) {
      Thread.ofPlatform().name("keelson-watchdog").daemon().start(this::run);
      running = true;
    }
  }

  private void run() {
    while (hasChecks()) {
      LockSupport.parkNanos(PERIOD_NANOS);
      try {
        Task.startPostponed();
        checks.removeIf(check -> !check.getAsBoolean());
      } catch (OutOfMemoryError e) {
        // The next round tries again.
      }
    }
  }

  /** The thread ends with the last client, so that it keeps no class loader alive. */
  private synchronized boolean hasChecks() {
    running = !checks.isEmpty();
    return running;
  }
}
