package dev.keelson.client.internal.platform;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Parks the threads that wait for one client's answers.
 *
 * <p>A virtual thread's timed wait wakes the JDK's timer thread, which costs as much as sending the
 * call. So one whose deadline is far parks with no timer, and the watchdog wakes it now and then.
 */
final class ParkedCallers {
  private static final long FAR_NANOS = 4 * Watchdog.PERIOD_NANOS;

  private final Set<Thread> untimed = ConcurrentHashMap.newKeySet();
  private volatile boolean isWatched;

  /** Wakes the waiters that have no timer, and says whether the watchdog will do so again. */
  void wake(boolean again) {
    isWatched = again;
    untimed.forEach(LockSupport::unpark);
  }

  Platform.Signal newSignal() {
    return new ParkingSignal();
  }

  /** An interrupt ends the wait like a deadline, and stays set. */
  private final class ParkingSignal implements Platform.Signal {
    private final Thread waiter = Thread.currentThread();
    private volatile boolean raised;

    @Override
    public boolean await(long deadlineNanos) {
      while (!raised) {
        long left = deadlineNanos - System.nanoTime();
        if (left <= 0 || waiter.isInterrupted()) {
          return false;
        } else if (left > FAR_NANOS && isWatched && waiter.isVirtual()) {
          parkUntimed();
        } else {
          LockSupport.parkNanos(this, left);
        }
      }
      return true;
    }

    private void parkUntimed() {
      untimed.add(waiter);
      try {
        if (isWatched && !raised) { // The last wake may have come before the waiter was added.
          LockSupport.park(this);
        }
      } finally {
        untimed.remove(waiter);
      }
    }

    @Override
    public void raise() {
      raised = true;
      LockSupport.unpark(waiter);
    }
  }
}
