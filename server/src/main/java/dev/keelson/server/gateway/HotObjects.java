package dev.keelson.server.gateway;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.Period;
import java.util.ArrayList;
import java.util.List;

/** Tells from the feed which objects keep changing. */
final class HotObjects {

  private final LedgerView feed;
  private final Period period = new Period(GatewayLimits.HOT_PERIOD_MICROS);

  // The commit numbers at which this period and the last began.
  private long periodNumber;
  private long recentNumber;

  HotObjects(LedgerView feed) {
    this.feed = feed;
  }

  boolean isHot(long id) {
    List<Version> changes = new ArrayList<>(GatewayLimits.HOT_CHANGES);
    long through = Long.MAX_VALUE;
    while (changes.size() < GatewayLimits.HOT_CHANGES
        && feed.changes().newest(Ids.page(id), Ids.bit(id), recentNumber, through, changes) != 0) {
      through = changes.getLast().number() - 1;
    }
    return changes.size() == GatewayLimits.HOT_CHANGES;
  }

  void tick(long now) {
    if (period.isDue(now)) {
      recentNumber = periodNumber;
      periodNumber = feed.ledger().commitNumber();
    }
  }
}
