package dev.keelson.server.support;

/**
 * What is known of the bulk lanes to and from one node. It gives the one rule for transfers:
 * <em>nothing is late while it may be behind bytes that are moving.</em> So a wait for something
 * large is measured on the link's clock, and no size or speed has to be guessed.
 *
 * <p>While bytes move, the core sends soundings down the lane, and the other node sends them back
 * up its own. Lanes keep their order, so all that was sent before a sounding that has returned has
 * arrived or is lost. A lost message is therefore missed in time, however busy its lane stays.
 *
 * @param movedMicros when bytes were last known to move, in either direction
 * @param drainedMicros when the newest sounding that has returned was sent, or the bytes began
 */
public record Transit(long movedMicros, long drainedMicros) {
  /** A link is at rest after this long without bytes. It outlasts a few resent TCP segments. */
  private static final long REST_MICROS = 2_000_000;

  public static final Transit NONE = new Transit(Long.MIN_VALUE, Long.MIN_VALUE);

  public boolean isMoving(long now) {
    return now < movedMicros + REST_MICROS;
  }

  /** The link's clock, which is behind the present by as long as messages queue. */
  public long clockMicros(long now) {
    return isMoving(now) ? drainedMicros : now;
  }
}
