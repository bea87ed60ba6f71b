package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.client.Database;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which id each of a ship's objects got. The loaders keep it in the database, one piece under a
 * root for each range of assemblies, so a workstation needs only the seed to find its way.
 *
 * <p>Objects that are created together get consecutive ids, so it is kept as runs. Of a linked
 * assembly, it holds only the head.
 *
 * @param starts the number of each run's first object, ascending
 * @param offsets what to add to a number in that run to get the id
 * @param borders the first assembly of each piece
 */
record Catalog(Ship ship, long[] starts, long[] offsets, int[] borders) {
  private static final long FORMAT = 4;
  private static final List<Layout> LAYOUTS =
      List.of(Layout.FLAT, Layout.LINKED, Layout.SCATTERED, Layout.INDEXED);

  /** Some of a ship has been loaded, and some has not. */
  static final class IncompleteException extends IllegalStateException {
    IncompleteException(long seed, long assembly) {
      super(
          "The ship of seed %d breaks off at assembly %d. Load every slice with the same options, or choose another --seed."
              .formatted(seed, assembly));
    }
  }

  /** Describes the assemblies of one range, as they are created. */
  static final class Piece {
    private final LongStream.Builder words = LongStream.builder();
    private final String root;
    private long lastOffset = Long.MIN_VALUE;

    Piece(Ship ship, int from, int to) {
      root = prefix(ship.seed()) + "%010d".formatted(from);
      words.add(FORMAT).add(LAYOUTS.indexOf(ship.layout()));
      words
          .add(ship.compressible() ? 1 : 0)
          .add(ship.loadedSmall() ? 1 : 0)
          .add(ship.typed() ? 1 : 0);
      words.add(ship.plans()).add(ship.planBytes()).add(ship.objectBytes());
      words.add(ship.catalogue()).add(ship.zones()).add(ship.coldPages()).add(from).add(to);
    }

    void add(long object, long id) {
      if (id - object != lastOffset) {
        lastOffset = id - object;
        words.add(object).add(lastOffset);
      }
    }

    /** Ends the piece. */
    Note note() {
      return new Note(root, words.build().toArray());
    }
  }

  /** Reads the catalog of the ship with this seed, unless nothing of it has been loaded. */
  static Optional<Catalog> find(Database database, long seed) {
    List<byte @Nullable []> pieces =
        database.read(
            view ->
                view.getMany(
                    view.roots().entrySet().stream()
                        .filter(root -> root.getKey().startsWith(prefix(seed)))
                        .mapToLong(Map.Entry::getValue)
                        .toArray()));
    LongStream.Builder starts = LongStream.builder();
    LongStream.Builder offsets = LongStream.builder();
    IntStream.Builder borders = IntStream.builder();
    Ship ship = null;
    long covered = 0;
    for (byte[] piece : pieces) {
      LongBuffer words = ByteBuffer.wrap(Objects.requireNonNull(piece)).asLongBuffer();
      Ship described = readShip(seed, words);
      if (words.get() != covered || (ship != null && !ship.equals(described))) {
        throw new IncompleteException(seed, covered);
      }
      ship = described;
      borders.add((int) covered);
      covered = words.get();
      while (words.hasRemaining()) {
        starts.add(words.get());
        offsets.add(words.get());
      }
    }
    if (ship == null) {
      return Optional.empty();
    }
    if (covered != ship.assemblies()) {
      throw new IncompleteException(seed, covered);
    }
    return Optional.of(
        new Catalog(
            ship, starts.build().toArray(), offsets.build().toArray(), borders.build().toArray()));
  }

  /** Turns numbers into ids, quickly while they stay within one run. For one thread. */
  final class Cursor {
    private long from;
    private long to;
    private long offset;

    long head(int assembly) {
      return id(Ship.object(assembly, 0));
    }

    long id(long object) {
      if (object < from || object >= to) {
        int found = Arrays.binarySearch(starts, object);
        int run = found >= 0 ? found : -found - 2;
        from = starts[run];
        to = run + 1 < starts.length ? starts[run + 1] : Long.MAX_VALUE;
        offset = offsets[run];
      }
      return object + offset;
    }
  }

  private static Ship readShip(long seed, LongBuffer words) {
    if (words.get() != FORMAT) {
      throw new IllegalStateException(
          "Another version of bench loaded the ship of seed " + seed + ". Choose another --seed.");
    }
    Layout layout = LAYOUTS.get((int) words.get());
    boolean compressible = words.get() == 1;
    boolean loadedSmall = words.get() == 1;
    boolean typed = words.get() == 1;
    int[] shape = new int[6];
    Arrays.setAll(shape, _ -> (int) words.get());
    return new Ship(
        seed,
        shape[0],
        shape[1],
        shape[2],
        shape[3],
        shape[4],
        shape[5],
        layout,
        compressible,
        loadedSmall,
        typed);
  }

  private static String prefix(long seed) {
    return "bench/" + seed + "/";
  }
}
