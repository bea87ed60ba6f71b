package dev.keelson.protocol;

/**
 * What a workstation did in its last period of about five seconds, by its own count.
 *
 * @param millis the period's length
 * @param transactions those that committed, read-only ones included
 * @param updates those of them that wrote
 * @param reruns runs of a body that were thrown away
 * @param misses objects that it had to ask for
 * @param calls calls to its gateway that a thread waited for
 * @param callMicros their time from sending to the answer, in all
 * @param reservationMicros the time that updates waited for reservations, in all
 */
public record Usage(
    long millis,
    long transactions,
    long updates,
    long reruns,
    long misses,
    long calls,
    long callMicros,
    long slowestCallMicros,
    long reservationMicros) {
  public static final Usage IDLE = new Usage(0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** One of the counts as a rate. */
  public double perSecond(long count) {
    return millis <= 0 ? 0 : count * 1000.0 / millis;
  }
}
