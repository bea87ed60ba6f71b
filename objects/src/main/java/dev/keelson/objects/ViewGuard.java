package dev.keelson.objects;

import dev.keelson.client.internal.session.StackHeadroom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Makes a typed operation of several steps atomic among the threads that share a view. The byte
 * layer does that for single steps.
 */
final class ViewGuard {
  /** The lock while it is held. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Held unlock = lock::unlock;
  private final Map<Object, Thread> changing = new HashMap<>();

  /** Takes the view's lock, for a try-with-resources. */
  @SuppressWarnings("LockNotBeforeTry")
  Held lock() {
    StackHeadroom.checkForUnlock();
    lock.lock();
    return unlock;
  }

  /**
   * Runs a change that calls the application, and refuses if another thread is changing the same
   * target. It cannot hold the lock, because the application may wait for threads that need it.
   */
  <T> T changeAlone(Object target, Supplier<T> change) {
    Thread earlier;
    try (var held = lock()) {
      earlier = changing.putIfAbsent(target, Thread.currentThread());
    }
    if (earlier != null && !earlier.equals(Thread.currentThread())) {
      throw new IllegalStateException(
          "Two threads are changing " + target + " in one transaction. Leave it to one of them.");
    }
    try {
      return change.get();
    } finally {
      try (var held = lock()) {
        if (earlier == null) {
          changing.remove(target);
        }
      }
    }
  }
}
