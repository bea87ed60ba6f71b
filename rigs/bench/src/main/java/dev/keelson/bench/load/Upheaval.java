package dev.keelson.bench.load;

/**
 * What befalls the workstations at a step's {@link Step#faultSecond}.
 *
 * @param restart whether all end and start again at once, on their cache files
 * @param latecomers how many more connect at once, and fill empty caches as fast as they can
 * @param starve whether one process of them runs for only a tenth of the time from then on
 */
public record Upheaval(boolean restart, int latecomers, boolean starve) {
  public static final Upheaval NONE = new Upheaval(false, 0, false);
}
