package dev.keelson.bench.ship;

import java.util.SplittableRandom;

/**
 * The shape of the data. Assemblies are numbered from 0: first the deck plans, one object each,
 * then the catalogue, then the zones, then the cold pages, one tiny object each. An object's number
 * is its assembly's times 64 plus its slot.
 *
 * @param catalogue assemblies that all workstations read and none writes
 * @param zones assemblies from which the workstations' homes are cut
 * @param coldPages pages that workstations cache and never read, to load the servers' bookkeeping
 * @param compressible whether half of each part compresses
 * @param loadedSmall whether parts have only {@link Part#SMALL_BYTES} until their first write
 * @param typed whether a linked ship's heads and parts are records
 */
public record Ship(
    long seed,
    int plans,
    int planBytes,
    int objectBytes,
    int catalogue,
    int zones,
    int coldPages,
    Layout layout,
    boolean compressible,
    boolean loadedSmall,
    boolean typed) {
  public static final int SLOTS = 64;
  public static final int CATALOGUE = 1000;
  public static final int HOME = 200;

  /** How far apart neighbours' homes start, so that each half of a home is shared with one. */
  public static final int HOME_STRIDE = 100;

  /** The objects of a ship with a full catalogue and room for this many workstations. */
  public static long objectsFor(int workstations) {
    return (CATALOGUE + HOME + HOME_STRIDE * (workstations - 1L)) * SLOTS;
  }

  /** A ship of about this many objects. A very small one has a smaller catalogue. */
  public static Ship of(
      long seed, long objects, int objectBytes, int plans, int planBytes, int coldPages) {
    int assemblies = Math.toIntExact(Math.ceilDiv(objects, SLOTS));
    int catalogue = assemblies >= CATALOGUE + HOME ? CATALOGUE : assemblies / 2;
    return new Ship(
        seed,
        plans,
        Part.roundedSize(planBytes),
        Part.roundedSize(objectBytes),
        catalogue,
        assemblies - catalogue,
        coldPages,
        Layout.FLAT,
        false,
        false,
        false);
  }

  public Ship storedAs(Layout layout, boolean typed) {
    return new Ship(
        seed,
        plans,
        planBytes,
        objectBytes,
        catalogue,
        zones,
        coldPages,
        layout,
        compressible,
        loadedSmall,
        typed);
  }

  public Ship withValues(boolean compressible, boolean loadedSmall) {
    return new Ship(
        seed,
        plans,
        planBytes,
        objectBytes,
        catalogue,
        zones,
        coldPages,
        layout,
        compressible,
        loadedSmall,
        typed);
  }

  /** Whether its parts are found through heads. */
  public boolean hasHeads() {
    return layout != Layout.FLAT;
  }

  /** Whether this is an assembly with a head, as {@link Graph} describes. */
  public boolean isLinked(int assembly) {
    return hasHeads() && assembly >= plans && assembly < firstColdPage();
  }

  public static long object(int assembly, int slot) {
    return (long) assembly * SLOTS + slot;
  }

  public static int assemblyOf(long object) {
    return (int) (object >>> 6);
  }

  public static int slotOf(long object) {
    return (int) object & (SLOTS - 1);
  }

  public int firstOfCatalogue() {
    return plans;
  }

  public int firstOfZones() {
    return plans + catalogue;
  }

  public int firstColdPage() {
    return firstOfZones() + zones;
  }

  public int assemblies() {
    return firstColdPage() + coldPages;
  }

  public long objects() {
    return plans + (long) (catalogue + zones) * SLOTS + coldPages;
  }

  public int objectsIn(int assembly) {
    return assembly < plans || assembly >= firstColdPage() ? 1 : SLOTS;
  }

  /** The mask of the slots in which this assembly has objects. */
  public long slotsOf(int assembly) {
    return objectsIn(assembly) == 1 ? 1 : -1L;
  }

  /** The size of each object of this assembly. */
  public int objectBytesIn(int assembly) {
    return assembly < plans ? planBytes : assembly < firstColdPage() ? objectBytes : Part.MIN_BYTES;
  }

  public long assemblyBytes() {
    return (long) SLOTS * objectBytes;
  }

  /** About what the objects of an assembly among the catalogue or the zones take when loaded. */
  public long loadedAssemblyBytes() {
    return loadedSmall
        ? SLOTS * Part.SMALL_BYTES + (layout == Layout.FLAT ? 0 : Head.MAX_BYTES)
        : assemblyBytes();
  }

  public int homeSize() {
    return Math.min(HOME, zones);
  }

  /** What an object holds when it is loaded. */
  public byte[] initialValue(long object) {
    if (loadedSmall && objectsIn(assemblyOf(object)) == SLOTS) {
      return Part.small(object);
    }
    byte[] value = new byte[objectBytesIn(assemblyOf(object))];
    Part.initialize(value, object, false, new SplittableRandom(Part.weight(object) ^ seed));
    return value;
  }
}
