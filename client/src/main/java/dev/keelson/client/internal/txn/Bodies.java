package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which threads are inside a transaction's body, and governs their nested calls to the same
 * client. A body may run again, so a nested call with a lasting effect is refused. A {@code read}
 * in an update is a {@link NestedRead}, and one in another read is a transaction of its own.
 */
public final class Bodies {
  /**
   * A body that computes for longer than this is <em>long</em>. Running it again costs more than a
   * round trip, so it starts on a fresh cache and reserves what it read after its first loss.
   */
  static final long LONG_NANOS = 8_000_000;

  private final Platform platform;

  /** By thread, the attempt of the outermost body. */
  private final Map<Object, Attempt> running = new ConcurrentHashMap<>();

  Bodies(Platform platform) {
    this.platform = platform;
  }

  public <T extends @Nullable Object> T run(Attempt attempt, Supplier<T> body) {
    Object thread = platform.currentThread();
    Attempt outer = running.putIfAbsent(thread, attempt);
    try {
      return body.get();
    } finally {
      if (outer == null) {
        running.remove(thread);
      }
    }
  }

  /** The update or edit in whose body this thread is, if any. */
  @Nullable Tx updateAround() {
    return running.get(platform.currentThread()) instanceof Tx update ? update : null;
  }

  boolean isInside() {
    return running.containsKey(platform.currentThread());
  }

  public void checkOfflineRead() {
    checkUnvalidatedRead("offline() and its views");
  }

  /** Nothing validates such a read, so a write that rested on one could be stale. */
  void checkUnvalidatedRead(String call) {
    if (updateAround() != null) {
      throw new IllegalStateException(
          call
              + " cannot be used inside the body of an update, write or edit,"
              + " which could then commit a stale result. Read through the body's own transaction.");
    }
  }

  public void checkOutside(String call) {
    if (isInside()) {
      throw new IllegalStateException(
          call
              + " cannot be called inside the body of a read, update or write, which may run more"
              + " than once. Use the body's own transaction, or call it before or after.");
    }
  }
}
