package dev.keelson.simulation.world;

/**
 * How the hardware behaves when nothing has failed.
 *
 * @param hiccups the share of messages and disk operations that take up to a thousand times longer
 * @param loss the share of messages between nodes that are lost
 * @param drift the share by which a clock may gain or lose
 * @param warm whether half of the stored pages are in memory after a checkpoint, or none
 */
public record Conditions(
    long latencyMicros, long fsyncMicros, double hiccups, double loss, double drift, boolean warm) {
  public static final Conditions CALM = new Conditions(200, 500, 0, 0, 0, true);

  /** The same speeds, with nothing lost or late. */
  public Conditions calmed() {
    return new Conditions(latencyMicros, fsyncMicros, 0, 0, drift, warm);
  }
}
