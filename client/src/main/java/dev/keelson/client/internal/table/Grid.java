package dev.keelson.client.internal.table;

import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.KeyRange;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps boxes in a B+tree. A box is six numbers: the low corner and then the high one.
 *
 * <p>On each axis a box has a <i>level</i>, at which cells are 8<sup>level</sup> long and longer
 * than the box. Its key is its three levels, the cell of its low corner, and the box itself. So no
 * unit or size is configured, and a search as a rule reads no member. A search skips from one
 * occupied run of cells to the next.
 */
public final class Grid {
  static final int AXES = 3;

  private static final int BITS_A_LEVEL = 3;
  private static final int LOWEST_LEVEL = -40;
  private static final double LARGEST = 1e30;

  /** From here on, a double stands for several whole numbers. */
  private static final double ROUNDED = 0x1p53;

  /**
   * How many levels a cell may be below the box's distance from 0, so that its number is an int.
   */
  private static final int FINEST = 10;

  /** The same for a point, which has no size to go by. */
  private static final int FINEST_FOR_POINTS = 3;

  /** A place is three levels and three cell numbers. */
  private static final int PLACE_BYTES = 1 + AXES + AXES * Integer.BYTES;

  // What follows the place. The start of a search sorts before all entries there.
  private static final byte SEARCH = 0;
  private static final byte FLOATS = 1;
  private static final byte DOUBLES = 2;

  private Grid() {}

  /** A box from the two corners of one with up to three axes. */
  public static double[] box(List<? extends Number> corners) {
    int axes = corners.size() / 2;
    double[] box = new double[2 * AXES];
    for (int axis = 0; axis < axes; axis++) {
      box[axis] = corners.get(axis).doubleValue();
      box[AXES + axis] = corners.get(axes + axis).doubleValue();
      if (!(box[axis] <= box[AXES + axis])) {
        throw new IllegalArgumentException(
            corners + " is no box: it needs its low corner and then its high one");
      }
    }
    return box;
  }

  /**
   * Whether a change to this entry matters to a scan of a range that has it. A search for a box
   * passes entries that do not meet the box, which the start of each of its ranges holds. In a
   * range that starts at any other key, every entry matters.
   */
  public static boolean matters(KeyRange scanned, Object key) {
    return !(scanned.from().key() instanceof TableKey start && isSearch(start))
        || meet(boxIn(start), boxIn((TableKey) key));
  }

  static TableKey keyOf(double[] box) {
    double reach = Arrays.stream(box).map(Math::abs).max().orElseThrow();
    if (reach > LARGEST) {
      throw new IllegalArgumentException(Arrays.toString(box) + " reaches beyond " + LARGEST);
    }
    int[] place = new int[2 * AXES];
    int longest = LOWEST_LEVEL;
    for (int axis = 0; axis < AXES; axis++) {
      place[axis] = levelAbove(box[AXES + axis] - box[axis]);
      longest = Math.max(longest, place[axis]);
    }
    // Thin cells for flat boxes would make a search skip once for each box.
    int lowest =
        Math.max(
            longest - 1,
            levelAbove(reach) - (longest == LOWEST_LEVEL ? FINEST_FOR_POINTS : FINEST));
    for (int axis = 0; axis < AXES; axis++) {
      place[axis] = Math.max(place[axis], lowest);
      place[AXES + axis] = (int) cell(box[axis], place[axis]);
    }
    return key(place, Arrays.stream(box).allMatch(at -> at == (float) at) ? FLOATS : DOUBLES, box);
  }

  /**
   * The members whose boxes meet or touch this one.
   *
   * @param meetsExactly decides for a member that may touch the box only by rounding
   */
  static Entries.Scan search(
      double[] box, Function<KeyRange, Entries.Scan> scans, LongPredicate meetsExactly) {
    return new Entries.Scan() {
      private Entries.Scan scan = from(firstPlace());

      @Override
      public @Nullable Entry next() {
        for (Entry entry = scan.next(); entry != null; entry = scan.next()) {
          TableKey key = (TableKey) entry.key();
          int[] place = placeIn(key);
          if (skip(place, box)) {
            scan = from(place);
          } else if (meet(box, boxIn(key))
              && (!touchWhereRounded(box, boxIn(key)) || meetsExactly.test(entry.id()))) {
            return entry;
          }
        }
        return null;
      }

      private Entries.Scan from(int[] place) {
        return scans.apply(KeyRange.halfOpen(key(place, SEARCH, box), null));
      }
    };
  }

  /** All that a {@link #search} goes through. */
  static KeyRange rangeOf(double[] box) {
    return KeyRange.halfOpen(key(firstPlace(), SEARCH, box), null);
  }

  /** Where a scan with this start goes on when it meets a key. Only a search skips. */
  static TableKey nextWanted(TableKey start, TableKey met) {
    if (!isSearch(start)) {
      return met;
    }
    double[] box = boxIn(start);
    int[] place = placeIn(met);
    return skip(place, box) ? key(place, SEARCH, box) : met;
  }

  /** It lies before all entries. */
  private static int[] firstPlace() {
    return new int[] {LOWEST_LEVEL - 1, 0, 0, 0, 0, 0};
  }

  /** Whether the box in an entry's key meets this one. */
  static boolean meets(TableKey key, double[] box) {
    return meet(box, boxIn(key));
  }

  static String describe(TableKey key) {
    return Arrays.toString(boxIn(key));
  }

  /** Moves a place on to the next whose boxes can meet this one, unless its own can. */
  private static boolean skip(int[] place, double[] box) {
    for (int axis = 0; axis < AXES; axis++) {
      if (place[AXES + axis] < firstCell(box, place, axis)) {
        rewind(place, box, axis);
        return true;
      } else if (place[AXES + axis] > lastCell(box, place, axis)) {
        int carry = axis - 1;
        while (carry >= 0 && place[AXES + carry] == lastCell(box, place, carry)) {
          carry--;
        }
        place[AXES + carry]++; // Before the first cell number stands the last level.
        rewind(place, box, carry + 1);
        return true;
      }
    }
    return false;
  }

  private static void rewind(int[] place, double[] box, int firstAxis) {
    for (int axis = firstAxis; axis < AXES; axis++) {
      place[AXES + axis] = firstCell(box, place, axis);
    }
  }

  private static int firstCell(double[] box, int[] place, int axis) {
    return (int) (cell(box[axis], place[axis]) - 1);
  }

  private static int lastCell(double[] box, int[] place, int axis) {
    return (int) cell(box[AXES + axis], place[axis]);
  }

  private static double cell(double coordinate, int level) {
    return Math.floor(Math.scalb(coordinate, -BITS_A_LEVEL * level));
  }

  private static int levelAbove(double length) {
    return Math.max(LOWEST_LEVEL, Math.ceilDiv(Math.getExponent(length) + 1, BITS_A_LEVEL));
  }

  private static boolean meet(double[] one, double[] other) {
    for (int axis = 0; axis < AXES; axis++) {
      if (one[axis] > other[AXES + axis] || other[axis] > one[AXES + axis]) {
        return false;
      }
    }
    return true;
  }

  /** Whether a {@link #search} may have to ask a member. */
  static boolean mayBeRounded(double[] box) {
    return Arrays.stream(box)
        .anyMatch(corner -> Math.abs(corner) >= ROUNDED && Math.abs(corner) <= LARGEST);
  }

  /** Rounding keeps the order of two numbers, unless it makes them equal. */
  private static boolean touchWhereRounded(double[] one, double[] other) {
    return IntStream.range(0, 2 * AXES)
        .anyMatch(i -> Math.abs(one[i]) >= ROUNDED && one[i] == other[(i + AXES) % (2 * AXES)]);
  }

  /** Like {@link #meet}, for corners as {@link #box} takes them. */
  static boolean meetExactly(List<? extends Number> one, List<? extends Number> other) {
    int axes = one.size() / 2;
    return IntStream.range(0, axes)
        .noneMatch(
            axis ->
                isAbove(one.get(axis), other.get(axes + axis))
                    || isAbove(other.get(axis), one.get(axes + axis)));
  }

  private static boolean isAbove(Number low, Number high) {
    return (low.doubleValue() == high.doubleValue() && Double.isFinite(low.doubleValue()))
        ? exact(low).compareTo(exact(high)) > 0
        : low.doubleValue() > high.doubleValue();
  }

  private static BigDecimal exact(Number number) {
    return number instanceof Double || number instanceof Float
        ? new BigDecimal(number.doubleValue())
        : new BigDecimal(number.toString());
  }

  static boolean isEntry(TableKey key) {
    return key.bytes().length > PLACE_BYTES
        && key.bytes()[0] == TableKey.CELL
        && !isSearch(key)
        && key.bytes().length
            == PLACE_BYTES
                + 1
                + 2 * AXES * (key.bytes()[PLACE_BYTES] == FLOATS ? Float.BYTES : Double.BYTES)
                + TableKey.ID_BYTES;
  }

  static boolean isSearch(TableKey key) {
    byte[] bytes = key.bytes();
    return bytes.length > PLACE_BYTES && bytes[0] == TableKey.CELL && bytes[PLACE_BYTES] == SEARCH;
  }

  private static TableKey key(int[] place, byte form, double[] box) {
    ByteBuffer out =
        ByteBuffer.allocate(
            PLACE_BYTES + 1 + box.length * (form == FLOATS ? Float.BYTES : Double.BYTES));
    out.put(TableKey.CELL);
    for (int axis = 0; axis < AXES; axis++) {
      out.put((byte) (place[axis] ^ Byte.MIN_VALUE));
    }
    for (int axis = 0; axis < AXES; axis++) {
      out.putInt(place[AXES + axis] ^ Integer.MIN_VALUE);
    }
    out.put(form);
    for (double coordinate : box) {
      if (form == FLOATS) {
        out.putFloat((float) coordinate);
      } else {
        out.putDouble(coordinate);
      }
    }
    return new TableKey(out.array());
  }

  private static int[] placeIn(TableKey key) {
    ByteBuffer in = ByteBuffer.wrap(key.bytes()).position(1);
    int[] place = new int[2 * AXES];
    for (int i = 0; i < place.length; i++) {
      place[i] = i < AXES ? in.get() ^ Byte.MIN_VALUE : in.getInt() ^ Integer.MIN_VALUE;
    }
    return place;
  }

  private static double[] boxIn(TableKey key) {
    ByteBuffer in = ByteBuffer.wrap(key.bytes()).position(PLACE_BYTES);
    boolean hasFloats = in.get() == FLOATS;
    double[] box = new double[2 * AXES];
    for (int i = 0; i < box.length; i++) {
      box[i] = hasFloats ? in.getFloat() : in.getDouble();
    }
    return box;
  }
}
