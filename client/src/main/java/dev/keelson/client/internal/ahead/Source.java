package dev.keelson.client.internal.ahead;

/**
 * One reason for guessing, and its account. A guess costs one credit, and a guess that is read
 * earns what a wait is worth. A source in debt goes on guessing, but its guesses are only noted and
 * not fetched. So it is judged for free, and comes back once it would pay.
 */
final class Source {
  /** In waits saved. It bounds what is wasted when a source stops paying. */
  private static final int MAX_SAVINGS = 128;

  /** It takes several good guesses to get out of debt, so that luck does not. */
  private static final int MAX_DEBT = 16;

  /** Far from the cluster, a source may guess this much for each step of worth before it earns. */
  private static final int ADVANCE = 20;

  private final Distance distance;
  private final int cheapness;
  private final boolean imminent;
  private int credit;

  Source(Distance distance) {
    this(distance, 1, false);
  }

  /** For guesses of which this many cost as much as an ordinary one. */
  Source(Distance distance, int cheapness, boolean imminent) {
    this.imminent = imminent;
    this.cheapness = cheapness;
    this.distance = distance;
  }

  /** See {@link Guess#imminent}. */
  boolean isImminent() {
    return imminent;
  }

  boolean canPay() {
    return credit + advance() > 0;
  }

  void charge() {
    credit = Math.max(credit - 1, -advance() - MAX_DEBT);
  }

  void reward() {
    int worth = distance.worthOfAWait();
    credit = Math.min(credit + worth * cheapness, MAX_SAVINGS * worth);
  }

  private int advance() {
    return ADVANCE * (distance.worthOfAWait() - Distance.MIN_WORTH);
  }
}
