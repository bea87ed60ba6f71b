package dev.keelson.client.internal.ahead;

/**
 * One reason for guessing, and its account. A guess costs what it ships. One that is read gets that
 * back, and earns what a wait is worth. A source in debt goes on guessing, but its guesses are only
 * noted and not fetched. So it is judged for free, and comes back once it would pay.
 *
 * <p>While answers queue, a source of pages goes on only if its guesses are nearly all read,
 * whatever it has saved. Single objects go on, since missing them one by one would lengthen the
 * queue.
 */
final class Source {

  /** When a source's guesses should be read. */
  enum Horizon {
    /** See {@link Guess#imminent}. */
    IMMINENT,
    /**
     * Within a few transactions. A page that is read later only gets its cost back. Otherwise each
     * that came true would pay for several more, ever further ahead of the reader.
     */
    SOON,
    /** At any time, since reading one leads to one more guess at most. */
    EVER
  }

  /** What one of a source's guesses ships. */
  enum Size {
    PAGE,
    /** What has changed in a cached page. */
    CHANGES,
    /** An object or two. */
    OBJECTS
  }

  /** What a guess costs beside its values, in bytes: reading, tracking and forgetting it. */
  private static final int OVERHEAD_BYTES = 2500;

  /** A new page also takes the room of another, and is sent its changes. */
  private static final int PAGE_OVERHEAD_BYTES = 9 << 10;

  private static final double CHANGED_SHARE = 0.25;

  private static final int SOON_TRANSACTIONS = 8;

  /**
   * In guesses, and again for each step of distance. It bounds what is wasted when a source stops
   * paying.
   */
  private static final int MAX_SAVINGS = 128;

  /** It takes several good guesses to get out of debt, so that luck does not. */
  private static final int MAX_DEBT = 16;

  /**
   * Far from the cluster, a source may guess this much for each step of distance before it earns.
   */
  private static final int ADVANCE = 20;

  /** The share of its guesses that must be read for it to go on while answers queue. */
  private static final double SURE_SHARE = 0.75;

  /** The weight of one guess in that share. */
  private static final double SHARE_STEP = 1.0 / 32;

  private final Distance distance;
  private final Size size;
  private final Horizon horizon;

  /** In guesses. */
  private double credit;

  private double readShare;

  Source(Distance distance, Horizon horizon) {
    this(distance, Size.PAGE, horizon);
  }

  Source(Distance distance, Size size, Horizon horizon) {
    this.horizon = horizon;
    this.size = size;
    this.distance = distance;
  }

  /** One whose guesses are imminent checks, and which is believed until they prove wrong. */
  static Source trusted(Distance distance) {
    Source source = new Source(distance, Size.CHANGES, Horizon.IMMINENT);
    source.credit = MAX_SAVINGS;
    source.readShare = 1;
    return source;
  }

  boolean isImminent() {
    return horizon == Horizon.IMMINENT;
  }

  boolean canPay() {
    return credit + advance() > 0
        && (size == Size.OBJECTS || readShare >= SURE_SHARE || !distance.isQueueing());
  }

  void charge() {
    readShare *= 1 - SHARE_STEP;
    credit = Math.max(credit - 1, -advance() - MAX_DEBT);
  }

  /** A guess was read, this many transactions after it was made. */
  void reward(long transactions) {
    boolean isTimely =
        horizon == Horizon.EVER || size == Size.OBJECTS || transactions <= SOON_TRANSACTIONS;
    readShare += isTimely ? SHARE_STEP : 0;
    double earned = isTimely ? distance.bytesOfAWait() / bytes() : 0;
    credit = Math.min(credit + 1 + earned, MAX_SAVINGS * (1 + distance.steps()));
  }

  private double bytes() {
    return switch (size) {
      case PAGE -> PAGE_OVERHEAD_BYTES + distance.pageBytes();
      case CHANGES -> OVERHEAD_BYTES + distance.pageBytes() * CHANGED_SHARE;
      case OBJECTS -> OVERHEAD_BYTES;
    };
  }

  private int advance() {
    return ADVANCE * distance.steps();
  }
}
