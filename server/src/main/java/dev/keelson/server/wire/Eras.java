package dev.keelson.server.wire;

/**
 * Each take-over begins an <em>era</em>, which is the high bits of the log's terms and of its count
 * of voter changes. So whatever the old main site goes on to do, it stays behind the new one, and
 * every message shows which of the two it is from.
 */
public final class Eras {
  private static final int TERM_BITS = 40;
  private static final int VOTER_CHANGE_BITS = 32;
  private static final int SERIAL_BITS = 32;

  private Eras() {}

  public static long of(long term) {
    return term >>> TERM_BITS;
  }

  public static long firstTerm(long era) {
    return era << TERM_BITS;
  }

  public static long firstVoterChange(long era) {
    return era << VOTER_CHANGE_BITS;
  }

  /** An era's baselines have the serials after this one. */
  public static long firstSerial(long era) {
    return era << SERIAL_BITS;
  }
}
