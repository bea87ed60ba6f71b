package dev.keelson.server.gateway.values;

import dev.keelson.protocol.Ids;
import dev.keelson.server.ledger.ChangeLog;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.Period;

/**
 * The one definition of heat: an object is hot while the feed shows it changing often. Every
 * gateway follows the same feed, so all agree, and they tell their clients. Lost attempts do not
 * count, since delay alone causes those.
 *
 * <p>Where commits keep changing different objects of a page, several at a time, it is chance which
 * of them have changed most. The page is then <i>busy</i>, and none of those objects is hot.
 */
public final class HotObjects {
  /** The commits on a busy page change this many of its objects each, on average. */
  private static final int BUSY_CHANGES_A_COMMIT = 3;

  /** Chance gives an object of a busy page up to this many times the average of changes. */
  private static final int CHANCE_FACTOR = 4;

  private static final int BUSY_COMMITS = 2;

  private final LedgerView feed;
  private final Period period = new Period(GatewayLimits.HOT_PERIOD_MICROS);

  // The commit numbers and times at which this period and the last began.
  private long periodNumber;
  private long recentNumber;
  private long periodMicros;
  private long recentMicros;
  private long nowMicros;

  public HotObjects(LedgerView feed) {
    this.feed = feed;
  }

  public boolean isHot(long id) {
    return changesPerSecond(id) > 0;
  }

  /**
   * How often a hot object changes, or 0 for any other. Among many objects some change twice in a
   * row by chance, so those changes are left out.
   */
  int changesPerSecond(long id) {
    int changes = feed.changes().count(id, recentNumber);
    if (changes < GatewayLimits.HOT_CHANGES) {
      return 0;
    }
    ChangeLog.Activity page = feed.changes().activity(Ids.page(id), recentNumber);
    boolean isInEveryCommit = changes == page.commits() && changes >= 2 * GatewayLimits.HOT_CHANGES;
    int byChance =
        isBusy(page) && !isInEveryCommit
            ? CHANCE_FACTOR * (page.changes() - changes) / Ids.SLOTS
            : 0;
    return perSecond(Math.max(0, changes - byChance - (GatewayLimits.HOT_CHANGES - 1)));
  }

  /** How often a busy page changes, or 0 for any other. */
  public int commitsPerSecondIfBusy(long page) {
    ChangeLog.Activity activity = feed.changes().activity(page, recentNumber);
    return isBusy(activity) ? perSecond(activity.commits()) : 0;
  }

  private static boolean isBusy(ChangeLog.Activity page) {
    return page.commits() >= BUSY_COMMITS
        && page.changes() >= BUSY_CHANGES_A_COMMIT * page.commits();
  }

  private int perSecond(int count) {
    long micros =
        Math.clamp(
            nowMicros - recentMicros,
            GatewayLimits.HOT_PERIOD_MICROS,
            2 * GatewayLimits.HOT_PERIOD_MICROS);
    return (int) (count * 1_000_000L / micros);
  }

  public void tick(long now) {
    nowMicros = now;
    if (period.isDue(now)) {
      recentMicros = periodMicros;
      periodMicros = now;
      recentNumber = periodNumber;
      periodNumber = feed.ledger().commitNumber();
    }
  }
}
