package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Limits;
import java.util.Arrays;

/**
 * How long one workstation's last turns took, each from a reservation's grant until its commit or
 * release. A workstation that lacks CPU cannot tell, since it also sees its grants late.
 *
 * <p>One turn is timed at a time, so that one stall spoils only one sample.
 */
public final class TurnTimes {
  private final long[] tookMicros = new long[5];
  private int next;

  /** The reservation whose turn is being timed, or 0. */
  private long timed;

  private long grantedMicros;

  public void onGranted(long reservation, long now) {
    if (timed == 0 || now - grantedMicros > Limits.RESERVATION_LIFE_MILLIS * 1000) {
      timed = reservation;
      grantedMicros = now;
    }
  }

  /** A commit or a release has come, for any reservation or none. */
  public void onEnded(long reservation, long now) {
    if (timed != 0 && timed == reservation) {
      timed = 0;
      tookMicros[next] = now - grantedMicros;
      next = (next + 1) % tookMicros.length;
    }
  }

  /** Their median, which is 0 until there have been three. */
  public long usualMicros() {
    long[] sorted = tookMicros.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
