package dev.keelson.bench.load;

/**
 * What befalls the workstations at a step's {@link Step#faultSecond}.
 *
 * @param restart whether all end and start again at once, on their cache files
 * @param latecomers how many more connect at once, and fill empty caches as fast as they can
 */
public record Upheaval(boolean restart, int latecomers) {
  public static final Upheaval NONE = new Upheaval(false, 0);
}
