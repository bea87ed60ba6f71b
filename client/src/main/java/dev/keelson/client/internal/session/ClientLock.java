package dev.keelson.client.internal.session;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A reentrant lock that cannot be left idle by a waiter that is unable to run.
 *
 * <p>An ordinary lock wakes its first waiter, and the others sleep on. If that is a virtual thread
 * and the application has every carrier busy or pinned, all of them wait for the application. So
 * each waiter also tries again by itself, at growing intervals.
 *
 * <p>The holder of the client's lock must never block, not even on a monitor: a virtual thread
 * would give up its carrier, and might not get another.
 */
public final class ClientLock implements AutoCloseable {
  private static final long FIRST_PATIENCE_MILLIS = 1;
  private static final long LONGEST_PATIENCE_MILLIS = 128;

  private final ReentrantLock lock = new ReentrantLock();

  /** Takes the lock, for a try-with-resources. An interrupt stays set. */
  public ClientLock acquire() {
    if (!lock.isHeldByCurrentThread()) {
      StackHeadroom.checkForLock();
    }
    if (!lock.tryLock()) {
      await();
    }
    return this;
  }

  /** Like {@link #acquire}, but null if another thread holds the lock. */
  @Nullable ClientLock tryAcquire() {
    return lock.tryLock() ? this : null;
  }

  @Override
  public void close() {
    lock.unlock();
  }

  private void await() {
    boolean interrupted = false;
    boolean locked = false;
    for (long millis = FIRST_PATIENCE_MILLIS; !locked; ) {
      try {
        locked = lock.tryLock(millis, TimeUnit.MILLISECONDS);
        millis = Math.min(2 * millis, LONGEST_PATIENCE_MILLIS);
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
