package dev.keelson.client.internal.session;

import dev.keelson.client.UnavailableException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls of work that can do without the cluster, once no gateway has been heard for some
 * time. An answer that is only slow is waited for as usual.
 */
public final class OptionalWaits {
  private static final long POLL_NANOS = 250_000_000;

  private static final class Patience {
    final long nanos;
    long heardNanos;

    Patience(long nanos, long heardNanos) {
      this.nanos = nanos;
      this.heardNanos = heardNanos;
    }
  }

  private final Session session;
  private final Map<Object, Patience> byThread = new ConcurrentHashMap<>();

  OptionalWaits(Session session) {
    this.session = session;
  }

  /** Runs work whose calls throw {@link UnavailableException} after this much silence. */
  public <T extends @Nullable Object> T run(long patienceNanos, Supplier<T> work) {
    Object thread = session.platform.currentThread();
    Patience own = new Patience(patienceNanos, session.platform.nanoTime());
    try {
      byThread.putIfAbsent(thread, own);
      return work.get();
    } finally {
      byThread.remove(thread, own);
    }
  }

  /**
   * Waits for a call of such work, and tells whether silence has ended that before the deadline.
   */
  boolean givesUpOn(Exchange exchange, long deadlineNanos) {
    if (byThread.isEmpty()
        || !(byThread.get(session.platform.currentThread()) instanceof Patience patience)) {
      return false;
    }
    while (true) {
      long now = session.platform.nanoTime();
      if (session.hearsGateway()) {
        patience.heardNanos = now;
      } else if (now - patience.heardNanos >= patience.nanos) {
        return true;
      }
      if (deadlineNanos - now <= POLL_NANOS
          || Objects.requireNonNull(exchange.signal).await(now + POLL_NANOS)
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
    }
  }
}
