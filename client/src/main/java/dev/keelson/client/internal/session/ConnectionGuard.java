package dev.keelson.client.internal.session;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the connection that is in use, and runs the steps that change it or the cache.
 *
 * <p>An {@link Error} can strike any thread half-way through such a step. The guard then stops
 * using the connection at once. The cache stands still and stays right, and the next tick starts a
 * new session.
 *
 * <p>The client's lock guards it. The connection, and whether it is closed, may be read without.
 */
final class ConnectionGuard {
  private final ClientLock lock;
  private volatile @Nullable Connection connection;
  private volatile boolean closed;

  /** Whether an error has left work half done. There is no connection until that is mended. */
  private boolean failed;

  private @Nullable Connection abandoned;

  ConnectionGuard(ClientLock lock) {
    this.lock = lock;
  }

  /** Runs a step under the client's lock. It must not wait. */
  void runInOrder(Runnable task) {
    try (var held = lock.acquire()) {
      try {
        task.run();
      } catch (Error e) {
        abandon();
        throw e;
      }
    }
  }

  <T extends @Nullable Object> T callInOrder(Supplier<T> task) {
    try (var held = lock.acquire()) {
      try {
        return task.get();
      } catch (Error e) {
        abandon();
        throw e;
      }
    }
  }

  /** Needs no memory. */
  private void abandon() {
    failed = true;
    abandoned = connection != null ? connection : abandoned;
    connection = null;
  }

  boolean hasFailed() {
    return failed;
  }

  /** The last connection that an error has put out of use, until it is closed. */
  @Nullable Connection abandoned() {
    return abandoned;
  }

  void onAbandonedClosed() {
    abandoned = null;
  }

  void onMended() {
    failed = false;
  }

  @Nullable Connection current() {
    return connection;
  }

  boolean isCurrent(Connection other) {
    return other.equals(connection);
  }

  void use(@Nullable Connection next) {
    connection = next;
  }

  boolean isOpen() {
    Connection current = connection;
    return current != null && current.open;
  }

  /** Writes what has been sent. It may block, so the caller must not hold the lock. */
  void flush() {
    Connection current = connection;
    if (current != null) {
      current.link.flush();
    }
  }

  /** No connection is made after this. */
  void close() {
    closed = true;
  }

  boolean isClosed() {
    return closed;
  }
}
