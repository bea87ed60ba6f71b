package dev.keelson.protocol;

/**
 * Chooses the end of a queue to serve. That is the oldest, until somebody gives up waiting. The
 * queue is then longer than its callers' patience, and whoever reached its head would have no time
 * left to finish. So for as long again as that caller had waited, the newest go first.
 *
 * <p>Times may be in any one unit.
 */
public final class QueueOrder {
  private long gaveUpAt;
  private long lasting;

  public void onGaveUp(long waitingSince, long now) {
    lasting = Math.max(now - waitingSince, isNewestFirst(now) ? gaveUpAt + lasting - now : 0);
    gaveUpAt = now;
  }

  public boolean isNewestFirst(long now) {
    return lasting > 0 && now - gaveUpAt < lasting;
  }
}
