package dev.keelson.bench.load;

/**
 * The engineers who work behind a long link.
 *
 * @param share their share of all engineers
 * @param roundTripMillis what the link adds to each of their round trips
 */
public record FarOffice(double share, double roundTripMillis) {
  public static final FarOffice NONE = new FarOffice(0, 0);

  /** The time of a transaction at the head office, roughly, which the lanes are meant for. */
  private static final double USUAL_MILLIS = 20;

  /** More lanes, as transactions last longer. Or else they would queue at the workstation. */
  int lanes(int usual) {
    return (int) Math.ceil(usual * (1 + roundTripMillis / USUAL_MILLIS));
  }
}
