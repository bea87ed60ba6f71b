package dev.keelson.client.internal.view;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * A reentrant lock that makes the threads which share a view take turns. Every cached read takes
 * it, and almost always finds it free. So a waiter polls instead of queueing.
 */
public final class ViewLock implements AutoCloseable {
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
  private volatile long holder;

  private int depth;
  private int reentries;

  /** Takes the lock, for a try-with-resources. */
  public ViewLock acquire() {
    long thread = Thread.currentThread().threadId();
    if (holder == thread) {
      depth++;
      reentries++;
    } else if (!HOLDER.compareAndSet(this, FREE, thread)) {
      await(thread);
    }
    return this;
  }

  /** Whether the calling thread holds it. */
  boolean isHeld() {
    return holder == Thread.currentThread().threadId();
  }

  /** A count that changes whenever the holder takes the lock again. */
  int reentries() {
    return reentries;
  }

  /** It calls nothing, so it needs less stack than taking the lock did. */
  @Override
  public void close() {
    if (depth > 0) {
      depth--;
    } else {
      holder = FREE;
    }
  }

  /** The holder's own waits have deadlines, so this one needs none. An interrupt stays set. */
  private void await(long thread) {
    boolean interrupted = false;
    long pause = FIRST_PAUSE_NANOS;
    do {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(this, pause);
      pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS);
    } while (!HOLDER.compareAndSet(this, FREE, thread));
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
