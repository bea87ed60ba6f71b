package dev.keelson.simulation;

import dev.keelson.protocol.Limits;
import dev.keelson.simulation.world.World;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** The ids that clients know of, those of creates that never committed among them. */
final class Catalogue {
  private static final int BULKY_BYTES = 300 << 10;

  private final World world;
  private final int hot;
  private final double largeShare;
  private final boolean bulky;
  private int bulkLoadsLeft;
  private final LongArrayList ids = new LongArrayList();
  private final Long2IntOpenHashMap lengths = new Long2IntOpenHashMap();

  Catalogue(World world, boolean largeObjects) {
    this.world = world;
    this.hot = (int) world.spread(2, 24);
    this.largeShare = largeObjects ? 0.15 : 0;
    this.bulky = world.chance(0.03);
    this.bulkLoadsLeft = largeObjects && world.chance(0.2) ? 4 : 0;
  }

  /** How many objects there are at first. They get most of the traffic. */
  int hot() {
    return hot;
  }

  void add(long id, int length) {
    ids.add(id);
    lengths.put(id, length);
  }

  /** Forgets the ids of creates that failed before anything else had happened. */
  void clear() {
    ids.clear();
  }

  /** A hot object, a new one, any other, or the slot after one. */
  long any() {
    SplittableRandom random = world.random();
    int size = ids.size();
    return switch (random.nextInt(10)) {
      case 0, 1 -> ids.getLong(random.nextInt(Math.max(0, size - 4), size));
      case 2 -> ids.getLong(random.nextInt(size));
      case 3 -> ids.getLong(random.nextInt(size)) + 1;
      default -> ids.getLong(random.nextInt(hot));
    };
  }

  long[] some(int most) {
    return LongStream.generate(this::any).limit(world.random().nextInt(1, most + 1)).toArray();
  }

  long hottest() {
    return ids.getLong(0);
  }

  /** One or two of the very hottest. */
  long[] plans() {
    int count = world.random().nextInt(1, 3);
    return world.random().ints(count, 0, Math.min(hot, 3)).mapToLong(ids::getLong).toArray();
  }

  /** Many objects, a few times in the few runs that can afford them, and otherwise none. */
  long[] takeBulk() {
    int count = bulkLoadsLeft-- > 0 ? (int) world.spread(30, bulky ? 200 : 3000) : 0;
    return world.random().ints(count, 0, ids.size()).mapToLong(ids::getLong).toArray();
  }

  boolean mayDelete(long id) {
    return ids.indexOf(id) >= hot || world.chance(0.05);
  }

  int newLength() {
    long length = world.spread(8, 300) * (world.chance(0.3) ? 8 : 1);
    if (world.chance(largeShare)) {
      length = bulky && world.chance(0.3) ? BULKY_BYTES : Limits.SMALL_OBJECT_BYTES + length - 50;
    }

    return (int) length;
  }

  /** Mostly the length that it had, so that it can travel as a delta. */
  int lengthOf(long id) {
    return lengths.containsKey(id) && world.chance(0.9) ? lengths.get(id) : newLength();
  }
}
