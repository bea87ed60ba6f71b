package dev.keelson.server.sequencer;

/**
 * The share of its time limit that a quick reader of hot objects gets. A change waits for the
 * slowest of hundreds of those, and the next readers wait for the change. So the share adapts to
 * leave out the slowest few, which lose only if a change is waiting.
 */
final class ReaderAllowance {
  private static final double LATE_SHARE = 0.03;

  /** By how much one late reader raises it. */
  private static final double STEP = 0.03;

  private static final double LEAST = 0.2;
  private static final double MOST = 2;

  /** The factor on the time that a reader asks for. {@code LEAST <= share <= MOST}. */
  private double share = 1;

  long limitFor(Reservation request, long askedMicros) {
    return request.isQuickAndOnlyReads() ? (long) (share * askedMicros) : askedMicros;
  }

  /** Late and timely readers push in opposite directions, and balance at {@link #LATE_SHARE}. */
  void onEnded(Reservation holder, long now) {
    if (holder.isQuickAndOnlyReads()
        && !holder.passedCommit
        && holder.state == Reservation.State.HELD) {
      double change = STEP * ((holder.hasExpired(now) ? 1 : 0) - LATE_SHARE);
      share = Math.clamp(share * (1 + change), LEAST, MOST);
    }
  }
}
