package dev.keelson.bench.load;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Ship;
import java.util.LinkedHashMap;
import java.util.stream.IntStream;

/**
 * The version of each object that a workstation last had. It gives the <em>needed bytes</em>, the
 * least that any store could have sent: each object read that the workstation never had, and the
 * bytes that changed in each stale one. It learns only from the warm-up and from committed runs.
 *
 * <p>The methods of a visit are called while holding this object's monitor.
 */
final class Holdings {
  private static final int NEVER = -1;

  /** The version that the object had when this run began. */
  private static final int WARMED = -2;

  /** Assemblies share these until one of their objects differs. */
  private static final int[] ALL_NEVER = slots(0);

  private static final int[] ALL_WARMED = slots(Ship.SLOTS);

  /** To bound its memory, it forgets assemblies that were last read this many cachefuls ago. */
  private static final int CACHEFULS = 4;

  private static final int FEWEST_ASSEMBLIES = 4096;

  private final LinkedHashMap<Integer, int[]> versions = new LinkedHashMap<>(256, 0.75f, true);
  private final Edits edits;
  private final long mostAssemblies;
  private int assembly;
  private int[] held = ALL_NEVER;

  Holdings(Edits edits, int cachedAssemblies) {
    this.edits = edits;
    mostAssemblies = Math.max(FEWEST_ASSEMBLIES, (long) CACHEFULS * cachedAssemblies);
  }

  synchronized void warmed(int assembly) {
    versions.put(assembly, ALL_WARMED);
  }

  /** Turns to the assembly whose objects are named next. */
  void visit(int assembly) {
    this.assembly = assembly;
    held = versions.getOrDefault(assembly, ALL_NEVER);
  }

  /**
   * Takes in an object that was read, and returns the bytes that were needed for it.
   *
   * @param writesInRun how many of its versions this run has made
   */
  int read(long object, int slot, int length, int version, int writesInRun) {
    int had = held[slot] == WARMED ? Math.max(0, version - writesInRun) : held[slot];
    if (had >= version) {
      return 0;
    }
    hold(slot, version);
    return had == NEVER ? length : edits.bytesBetween(object, length, had, version);
  }

  /** Takes in a version that the workstation has, such as one that it wrote. */
  @SuppressWarnings("ReferenceEquality")
  void hold(int slot, int version) {
    if (held == ALL_NEVER || held == ALL_WARMED) {
      held = held.clone();
      versions.put(assembly, held);
      if (versions.size() > mostAssemblies) {
        versions.pollFirstEntry();
      }
    }
    held[slot] = Math.max(held[slot], version);
  }

  private static int[] slots(int warmed) {
    return IntStream.range(0, Graph.SLOTS).map(slot -> slot < warmed ? WARMED : NEVER).toArray();
  }
}
