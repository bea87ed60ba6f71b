package dev.keelson.client.internal.ahead;

/**
 * One reason for guessing, and its account. A guess costs one credit, and a guess that is read
 * earns what a wait is worth. A source in debt goes on guessing, but its guesses are only noted and
 * not fetched. So it is judged for free, and comes back once it would pay.
 *
 * <p>While answers queue, bytes are what is short. Only a source whose guesses are nearly all read
 * goes on then, whatever it has saved.
 */
final class Source {
  /** In waits saved. It bounds what is wasted when a source stops paying. */
  private static final int MAX_SAVINGS = 128;

  /** It takes several good guesses to get out of debt, so that luck does not. */
  private static final int MAX_DEBT = 16;

  /** Far from the cluster, a source may guess this much for each step of worth before it earns. */
  private static final int ADVANCE = 20;

  /** The share of its guesses that must be read for it to go on while answers queue. */
  private static final double SURE_SHARE = 0.75;

  /** The weight of one guess in that share. */
  private static final double SHARE_STEP = 1.0 / 32;

  private final Distance distance;
  private final int cheapness;
  private final boolean imminent;
  private int credit;
  private double readShare;

  Source(Distance distance) {
    this(distance, 1, false);
  }

  /** For guesses of which this many cost as much as an ordinary one. */
  Source(Distance distance, int cheapness, boolean imminent) {
    this.imminent = imminent;
    this.cheapness = cheapness;
    this.distance = distance;
  }

  /** One whose guesses are imminent, and which is believed until they prove wrong. */
  static Source trusted(Distance distance) {
    Source source = new Source(distance, 1, true);
    source.credit = MAX_SAVINGS;
    source.readShare = 1;
    return source;
  }

  /** See {@link Guess#imminent}. */
  boolean isImminent() {
    return imminent;
  }

  boolean canPay() {
    return credit + advance() > 0 && (readShare >= SURE_SHARE || !distance.isQueueing());
  }

  void charge() {
    readShare *= 1 - SHARE_STEP;
    credit = Math.max(credit - 1, -advance() - MAX_DEBT);
  }

  void reward() {
    readShare += SHARE_STEP;
    earn(distance.worthOfAWait());
  }

  void refund() {
    earn(1);
  }

  private void earn(int guesses) {
    credit = Math.min(credit + guesses * cheapness, MAX_SAVINGS * distance.worthOfAWait());
  }

  private int advance() {
    return ADVANCE * (distance.worthOfAWait() - Distance.MIN_WORTH);
  }
}
