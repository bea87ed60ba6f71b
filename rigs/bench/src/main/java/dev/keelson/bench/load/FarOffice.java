package dev.keelson.bench.load;

/**
 * The engineers who work behind a long link.
 *
 * @param share their share of all engineers
 * @param roundTripMillis what the link adds to each of their round trips
 * @param siteNode whether each machine runs a site node for its own
 * @param slices in place of a share, how many of the last machines are behind real links
 */
public record FarOffice(double share, double roundTripMillis, boolean siteNode, int slices) {
  public static final FarOffice NONE = new FarOffice(0, 0);

  /** The time of a transaction at the head office, roughly, which the lanes are meant for. */
  private static final double USUAL_MILLIS = 20;

  public FarOffice(double share, double roundTripMillis) {
    this(share, roundTripMillis, false, 0);
  }

  public boolean exists() {
    return roundTripMillis > 0;
  }

  /** The round trip that the benchmark itself must add. */
  public double addedMillis() {
    return slices > 0 ? 0 : roundTripMillis;
  }

  /**
   * No commit can take less. Real links may each have another length, so little is known of them.
   */
  double leastMillis() {
    return slices > 0 ? Math.min(1, roundTripMillis) : roundTripMillis;
  }

  /** More lanes, as transactions last longer. Or else they would queue at the workstation. */
  int lanes(int usual) {
    return (int) Math.ceil(usual * (1 + roundTripMillis / USUAL_MILLIS));
  }
}
