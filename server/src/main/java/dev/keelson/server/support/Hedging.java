package dev.keelson.server.support;

/**
 * How long to wait for an answer before asking another node as well: a few times what answers
 * usually take. Each answer earns a tenth of an early hedge, so a cluster that is slow all over is
 * not sent everything twice.
 */
public final class Hedging {
  private static final long SHORTEST_MICROS = 3_000;
  private static final int USUAL_TIMES = 3;
  private static final int ANSWERS_PER_HEDGE = 10;
  private static final int MAX_CREDIT = 100 * ANSWERS_PER_HEDGE;

  private final long longestMicros;
  private long usualMicros;
  private int credit = MAX_CREDIT;

  public Hedging(long longestMicros) {
    this.longestMicros = longestMicros;
  }

  /** One very late answer moves the estimate no more than one that is just late. */
  public void onAnswer(long micros) {
    usualMicros += (Math.min(micros, 2 * delayMicros()) - usualMicros) / 16;
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  public void onHedge() {
    credit = Math.max(credit - ANSWERS_PER_HEDGE, 0);
  }

  /**
   * The delay for large answers, which is never less than a few usual waits. If the network is
   * full, asking twice for them only makes it fuller.
   */
  public long patientDelayMicros() {
    return Math.max(delayMicros(), USUAL_TIMES * usualMicros);
  }

  public long delayMicros() {
    return credit < ANSWERS_PER_HEDGE
        ? longestMicros
        : Math.clamp(USUAL_TIMES * usualMicros, SHORTEST_MICROS, longestMicros);
  }
}
