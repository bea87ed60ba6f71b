package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Request;

/** What an update's runs have shown it to need, and so whether and what it reserves. */
final class Needs {
  /** A body this short that lost to a passing writer is likely to win next time, unaided. */
  private static final long SHORT_BODY_NANOS = 8_000_000;

  /** Each reservation makes a hot object's writers wait, so a short body tries twice without. */
  private static final int UNAIDED_RETRIES = 2;

  /** About how long a reservation is held besides the body. */
  private static final long COMMIT_MILLIS = 5;

  /** More pages than this are not reserved just in case. */
  private static final int MODEST_PAGES = 1024;

  /** What conflicted or is hot. */
  private final PageMasks contested = new PageMasks();

  private final PageMasks shared = new PageMasks();
  private final PageMasks exclusive = new PageMasks();
  private long bodyNanos;
  private int losses;
  private boolean wantsReservation;

  /** Learns from an attempt whose body has ended. */
  void learnFrom(Tx tx) {
    tx.conflicts.forEach(newer -> contested.add(newer.id()));
    contested.addAll(tx.hotReads);
    shared.addAll(contested);
    exclusive.addAll(tx.writes.ids().without(tx.created));
    bodyNanos = tx.wasInterrupted() ? Math.max(bodyNanos, tx.computeNanos()) : tx.computeNanos();
    if (tx.ranReserved() || (isLong() && tx.reads.pageCount() <= MODEST_PAGES)) {
      shared.addAll(tx.reads.without(tx.created));
    }
  }

  /** Learns from an attempt that did not commit. */
  void onLost(Tx tx) {
    learnFrom(tx);
    wantsReservation =
        ++losses > UNAIDED_RETRIES || isLong() || tx.lostARaceToWrite() || tx.writesHotObject();
  }

  /** Whether the next attempt should reserve first. */
  boolean wantsReservation() {
    return wantsReservation;
  }

  /** A body that would hold up the writers of something contested gives way to them. */
  Request.Reserve request(long reservation) {
    boolean givesWay = contested.without(exclusive).pageCount() > 0;
    return new Request.Reserve(
        reservation,
        shared.without(exclusive),
        exclusive.toSet(),
        givesWay ? bodyNanos / 1_000_000 + COMMIT_MILLIS : 0);
  }

  private boolean isLong() {
    return bodyNanos > SHORT_BODY_NANOS;
  }
}
