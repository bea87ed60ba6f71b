package dev.keelson.server.gateway;

import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.Period;

/**
 * The one definition of heat: an object is hot while the feed shows it changing often. Every
 * gateway follows the same feed, so all agree, and they tell their clients. Lost attempts do not
 * count, since delay alone causes those.
 */
final class HotObjects {

  private final LedgerView feed;
  private final Period period = new Period(GatewayLimits.HOT_PERIOD_MICROS);

  // The commit numbers and times at which this period and the last began.
  private long periodNumber;
  private long recentNumber;
  private long periodMicros;
  private long recentMicros;
  private long nowMicros;

  HotObjects(LedgerView feed) {
    this.feed = feed;
  }

  boolean isHot(long id) {
    return changesPerSecond(id) > 0;
  }

  /**
   * How often a hot object changes, or 0 for any other. Among many objects some change twice in a
   * row by chance, so those changes are left out.
   */
  int changesPerSecond(long id) {
    int changes = feed.changes().count(id, recentNumber);
    long micros =
        Math.clamp(
            nowMicros - recentMicros,
            GatewayLimits.HOT_PERIOD_MICROS,
            2 * GatewayLimits.HOT_PERIOD_MICROS);
    return (int) (Math.max(0, changes - (GatewayLimits.HOT_CHANGES - 1)) * 1_000_000L / micros);
  }

  void tick(long now) {
    nowMicros = now;
    if (period.isDue(now)) {
      recentMicros = periodMicros;
      periodMicros = now;
      recentNumber = periodNumber;
      periodNumber = feed.ledger().commitNumber();
    }
  }
}
