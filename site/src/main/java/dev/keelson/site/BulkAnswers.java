package dev.keelson.site;

import dev.keelson.protocol.Limits;

/** Bounds the large answers that workstations' connections have yet to take. */
final class BulkAnswers {
  /** An answer is in memory about three times while it is encoded. */
  private static final int MEMORY_SHARE = 16;

  private record Waiter(SiteSession session, Runnable retry) {}

  private final Timers timers;
  private final SharedBudget<SiteSession> unsentBytes;
  private final FairQueue<Waiter> waiting = new FairQueue<>();

  BulkAnswers(Timers timers, long memoryBytes) {
    this.timers = timers;
    this.unsentBytes =
        new SharedBudget<>(Math.max(Limits.OBJECT_BYTES, memoryBytes / MEMORY_SHARE));
  }

  /**
   * Runs {@code send} now if the answer is small or has room, and otherwise {@code retry} later.
   */
  void sendOrRetry(SiteSession session, long bytes, Runnable send, Runnable retry) {
    if (!Limits.isBulk(bytes)) {
      send.run();
    } else if (unsentBytes.admits(session)) {
      unsentBytes.take(session, bytes);
      send.run();
      session.link.afterSent(() -> releaseLater(session, bytes));
    } else {
      waiting.add(session, new Waiter(session, retry));
    }
  }

  void onClosed(SiteSession session) {
    releaseLater(session, Long.MAX_VALUE);
  }

  private void releaseLater(SiteSession session, long bytes) {
    timers.after(
        0,
        () -> {
          unsentBytes.release(session, bytes);
          while (waiting.poll(this::mayRetry) instanceof Waiter next) {
            next.retry.run();
          }
        });
  }

  private boolean mayRetry(Waiter waiter) {
    return waiter.session.isClosed() || unsentBytes.admits(waiter.session);
  }
}
