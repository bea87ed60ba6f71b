package dev.keelson.client.internal.view;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * A reentrant lock that makes the threads which share a view take turns. Every cached read takes
 * it, and almost always finds it free. So a waiter polls instead of queueing.
 *
 * <p>Any call can overflow the application's stack, however little it does. So nothing is called
 * between taking it and the {@code try}, or to release it afterwards:
 *
 * {@snippet :
 * long outer = lock.acquire();
 * try {
 *   work();
 * } finally {
 *   lock.holder = outer;
 * }
 * }
 */
public final class ViewLock {
  private static final long FREE = 0;
  private static final long FIRST_PAUSE_NANOS = 10_000;
  private static final long LONGEST_PAUSE_NANOS = 1_000_000;
  private static final VarHandle HOLDER;

  static {
    try {
      HOLDER = MethodHandles.lookup().findVarHandle(ViewLock.class, "holder", long.class);
    } catch (ReflectiveOperationException e) {
      throw new ExceptionInInitializerError(e);
    }
  }

  /** The id of the thread that holds the lock. */
  public volatile long holder;

  private int reentries;

  /** Takes the lock, and returns what {@link #holder} was. If it throws, it has taken nothing. */
  public long acquire() {
    long thread = Thread.currentThread().threadId();
    if (holder == thread) {
      reentries++;
      return thread;
    }
    while (!HOLDER.compareAndSet(this, FREE, thread)) {
      awaitFree();
    }
    return FREE;
  }

  /**
   * Releases it without the fence that assigning to {@link #holder} has. If it throws, the lock is
   * still held. So it comes last in the {@code try}, and a {@code catch} does the assigning.
   */
  void release(long outer) {
    HOLDER.setRelease(this, outer);
  }

  /** Whether the calling thread holds it. */
  public boolean isHeld() {
    return holder == Thread.currentThread().threadId();
  }

  /** A count that changes whenever the holder takes the lock again. */
  int reentries() {
    return reentries;
  }

  /** The holder's own waits have deadlines, so this one needs none. An interrupt stays set. */
  private void awaitFree() {
    boolean interrupted = false;
    long pause = FIRST_PAUSE_NANOS;
    do {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(this, pause);
      pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS);
    } while (holder != FREE);
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
