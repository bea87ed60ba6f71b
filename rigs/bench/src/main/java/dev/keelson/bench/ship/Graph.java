package dev.keelson.bench.ship;

import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The shape of a linked ship. An assembly is loaded as a {@link Head} in slot 0 and parts in slots
 * 1 to 63, and may grow into 16 spare slots. Slots and object numbers serve the loader and the
 * checks: the tool reaches an object only by an id that it has read.
 */
public record Graph(Ship ship) {
  public static final int SLOTS = 80;
  public static final int NEIGHBOURS = 6;

  /** The direction of the neighbour with the next number. */
  public static final int NEXT = 1;

  /** No neighbour's number is further away. */
  public static final int REACH = 25;

  /** The most assemblies that are loaded or audited together, which takes memory for each part. */
  public static final int STRETCH = 400_000;

  /** Assemblies fill a hull with a cross-section of five by five. */
  private static final int[] STEPS = {-1, 1, -5, 5, -REACH, REACH};

  private static final int SPARE_SLOTS = SLOTS - Ship.SLOTS;

  /** The standard deviation of the logarithm of a part's size. */
  private static final double SIGMA = 0.8;

  private static final int LARGEST_OVER_MEAN = 16;

  /** An object's number. Those in spare slots come after all others. */
  public long object(int assembly, int slot) {
    return slot < Ship.SLOTS
        ? Ship.object(assembly, slot)
        : firstSpare() + (long) assembly * SPARE_SLOTS + slot - Ship.SLOTS;
  }

  public int assemblyOf(long object) {
    long spare = object - firstSpare();
    return spare < 0 ? Ship.assemblyOf(object) : (int) (spare / SPARE_SLOTS);
  }

  public int slotOf(long object) {
    long spare = object - firstSpare();
    return spare < 0 ? Ship.slotOf(object) : Ship.SLOTS + (int) (spare % SPARE_SLOTS);
  }

  /** At the ends of the ship, an assembly is its own neighbour. */
  public int neighbour(int assembly, int direction) {
    int next = assembly + STEPS[direction];
    return ship.isLinked(next) ? next : assembly;
  }

  public int largestPart() {
    return LARGEST_OVER_MEAN * ship.objectBytes();
  }

  /** A part of log-normal size, whose mean is the ship's object size. */
  public byte[] newPart(long object, int version, RandomGenerator random) {
    double size = ship.objectBytes() * Math.exp(SIGMA * (random.nextGaussian() - SIGMA / 2));
    byte[] value = new byte[Part.roundedSize((int) Math.min(size + 4, largestPart()))];
    Part.setVersion(value, version);
    Part.initialize(value, object, ship.compressible(), random);
    return value;
  }

  /** What a part holds when it is loaded. */
  public byte[] initialPart(long object) {
    return ship.loadedSmall()
        ? Part.small(object)
        : newPart(object, 0, new SplittableRandom(Part.weight(object) ^ ship.seed()));
  }

  /** An assembly's head as it is loaded, given the ids of its slots and of all heads. */
  public Head initialHead(int assembly, IntToLongFunction idOfSlot, IntToLongFunction idOfHead) {
    var head = new Head();
    for (int slot = 1; slot < Ship.SLOTS; slot++) {
      head.add(slot, idOfSlot.applyAsLong(slot));
    }
    link(head, assembly, idOfHead);
    Part.seal(head.header, Ship.object(assembly, 0));
    return head;
  }

  /** What any object holds when it is loaded, in a store whose ids are the objects' numbers. */
  public byte[] initialValue(long object) {
    int assembly = Ship.assemblyOf(object);
    if (!ship.isLinked(assembly)) {
      return ship.initialValue(object);
    }
    return Ship.slotOf(object) != 0
        ? initialPart(object)
        : initialHead(assembly, slot -> object + slot, at -> Ship.object(at, 0)).toBytes();
  }

  /** Points a head at its neighbours. */
  public void link(Head head, int assembly, IntToLongFunction idOfHead) {
    for (int direction = 0; direction < NEIGHBOURS; direction++) {
      head.neighbours[direction] = idOfHead.applyAsLong(neighbour(assembly, direction));
    }
  }

  /** The objects of a range of assemblies, counted from its first, in the order of storing. */
  public int[] storageOrder(int from, int to) {
    int objects = Math.multiplyExact(to - from, Ship.SLOTS);
    return ship.layout() == Layout.SCATTERED
        ? shuffled(objects, ship.seed() + from)
        : IntStream.range(0, objects).toArray();
  }

  /** The numbers below {@code count} in a seeded random order. */
  public static int[] shuffled(int count, long seed) {
    var random = new SplittableRandom(seed);
    int[] order = new int[count];
    for (int next = 0; next < count; next++) {
      int other = random.nextInt(next + 1);
      order[next] = order[other];
      order[other] = next;
    }
    return order;
  }

  private long firstSpare() {
    return Ship.object(ship.assemblies(), 0);
  }
}
