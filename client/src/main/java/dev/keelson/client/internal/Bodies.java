package dev.keelson.client.internal;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which threads are inside a transaction's body, and governs their nested calls to the same
 * client. A body may run again, so a nested call with a lasting effect is refused. A nested {@code
 * read} is a transaction of its own, but the update around it must validate what it read.
 */
final class Bodies {
  private final Platform platform;

  /** By thread, the run of the outermost body. */
  private final Map<Object, Run> running = new ConcurrentHashMap<>();

  Bodies(Platform platform) {
    this.platform = platform;
  }

  <T extends @Nullable Object> T run(Run run, Supplier<T> body) {
    Object thread = platform.currentThread();
    Run outer = running.putIfAbsent(thread, run);
    try {
      return body.get();
    } finally {
      if (outer == null) {
        running.remove(thread);
      } else if (outer instanceof Tx update) {
        try (var guard = run.viewLock.acquire()) {
          update.dependOn(run.reads);
        }
      }
    }
  }

  void checkOutside(String call) {
    if (running.containsKey(platform.currentThread())) {
      throw new IllegalStateException(
          call
              + " cannot be called inside the body of a read, update or write, which may run more"
              + " than once. Use the body's own transaction, or call it before or after.");
    }
  }
}
