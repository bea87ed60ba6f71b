package dev.keelson.bench.load;

/**
 * What the workstations of {@code crowd} have in common. It takes up the last of the ship's zones.
 *
 * @param zone how many assemblies the common zone has
 * @param holders how many workstations cache and read the zone: those with the lowest numbers
 * @param readShare the share of their transactions that read there
 * @param counters how many counters there are, each a part of an assembly of its own
 * @param counterRate how many of the engineers' updates a second also raise a counter
 */
public record Crowd(int zone, int holders, double readShare, int counters, double counterRate) {
  public static final Crowd NONE = new Crowd(0, 0, 0, 0, 0);

  /** How many assemblies are nobody's home. */
  public int assemblies() {
    return zone + counters;
  }
}
