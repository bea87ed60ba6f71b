package dev.keelson.bench.load;

import dev.keelson.bench.ship.Ship;
import java.util.Set;

/**
 * The workstations' caches.
 *
 * @param bytes each one's size, beside the room for its cold pages
 * @param warm whether they are filled before the first transaction
 * @param coldPages how many of the ship's cold pages each also holds
 * @param full the workstations that instead have a cache of 2 GiB, and fill it
 */
public record Caches(long bytes, boolean warm, int coldPages, Set<Integer> full) {
  static final long FULL_BYTES = 2L << 30;

  /** Allowances for a cache's own bookkeeping. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  private static final int COLD_PAGE_BYTES = 512;

  /**
   * A cache that holds a home, the catalogue, the deck plans, what is under review and a hundred
   * stray assemblies. On an aged ship, one that holds a tenth of it.
   */
  public static long ampleBytes(Ship ship) {
    int usual = ship.homeSize() + ship.catalogue() + 100;
    long assemblies =
        switch (ship.layout()) {
          case FLAT -> usual;
          case LINKED -> usual + Walks.UNDER_REVIEW;
          // Indexed fields and their entries take about as much again.
          case INDEXED -> 2L * (usual + Walks.UNDER_REVIEW);
          case SCATTERED -> (ship.catalogue() + ship.zones()) / 10;
        };
    return assemblies * assemblyBytes(ship) + planBytes(ship);
  }

  /** The size of this workstation's cache. */
  public long bytesOf(int workstation) {
    return full.contains(workstation) ? FULL_BYTES : bytes + (long) coldPages * COLD_PAGE_BYTES;
  }

  /** How many assemblies a usual cache holds with little risk of eviction. */
  int assemblies(Ship ship) {
    long room = bytes - planBytes(ship);
    return (int) Math.max(0, room / assemblyBytes(ship) * 19 / 20);
  }

  /** Room for a few versions of each deck plan. */
  public static long planBytes(Ship ship) {
    return 4L * ship.plans() * ship.planBytes();
  }

  private static long assemblyBytes(Ship ship) {
    return ship.assemblyBytes() + Ship.SLOTS * OBJECT_OVERHEAD_BYTES;
  }
}
