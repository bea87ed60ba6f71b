package dev.keelson.client.internal.heap;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that one kind of thing takes, and their limit. Any thread may use it. */
public final class Account {
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  Account(long limit) {
    this.limit = limit;
  }

  public long limit() {
    return limit;
  }

  public long used() {
    return used.get();
  }

  public boolean isOverdrawn() {
    return used() > limit;
  }

  /** Takes bytes if they fit. An empty account takes any number, so that nothing waits for ever. */
  public boolean tryTake(long bytes) {
    return fits(used.getAndUpdate(now -> fits(now, bytes) ? now + bytes : now), bytes);
  }

  /** Whether {@link #tryTake} would succeed once these others had been taken. */
  public boolean fitsAfter(long others, long bytes) {
    return fits(used() + others, bytes);
  }

  /** Takes bytes whether or not they fit. A negative number gives some back. */
  public void add(long bytes) {
    used.addAndGet(bytes);
  }

  private boolean fits(long before, long bytes) {
    return before == 0 || bytes <= limit - before;
  }
}
