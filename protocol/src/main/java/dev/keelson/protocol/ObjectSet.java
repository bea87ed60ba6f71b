package dev.keelson.protocol;

import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** An immutable set of object ids, held as ascending pages with a non-empty slot mask each. */
public final class ObjectSet {
  public static final ObjectSet EMPTY = new ObjectSet(new long[0], new long[0]);

  /** The memory that a set takes for each of its pages. */
  public static final int PAGE_HEAP_BYTES = 2 * Long.BYTES;

  private final long[] pages;
  private final long[] masks;

  private ObjectSet(long[] pages, long[] masks) {
    this.pages = pages;
    this.masks = masks;
  }

  /** The set of these distinct pages, in any order, with the masks given. Keeps the array. */
  public static ObjectSet ofPages(long[] pages, LongUnaryOperator maskOfPage) {
    Arrays.sort(pages);
    long[] masks = new long[pages.length];
    Arrays.setAll(masks, i -> maskOfPage.applyAsLong(pages[i]));
    return new ObjectSet(pages, masks);
  }

  /** The set of these ids, in any order and with any repeats. */
  public static ObjectSet of(long... ids) {
    long[] sorted = ids.clone();
    Arrays.sort(sorted);
    long[] masks = new long[sorted.length];
    int count = 0;
    for (long id : sorted) {
      if (count == 0 || sorted[count - 1] != Ids.page(id)) {
        sorted[count++] = Ids.page(id);
      }
      masks[count - 1] |= Ids.bit(id);
    }
    return new ObjectSet(Arrays.copyOf(sorted, count), Arrays.copyOf(masks, count));
  }

  public int pageCount() {
    return pages.length;
  }

  public long page(int index) {
    return pages[index];
  }

  public long mask(int index) {
    return masks[index];
  }

  /** The slots of this page that are in the set. */
  public long maskOf(long page) {
    int index = Arrays.binarySearch(pages, page);
    return index < 0 ? 0 : masks[index];
  }

  public boolean contains(long id) {
    return (maskOf(Ids.page(id)) & Ids.bit(id)) != 0;
  }

  public int size() {
    int size = 0;
    for (long mask : masks) {
      size += Long.bitCount(mask);
    }
    return size;
  }

  /** Visits the ids in ascending order. */
  public void forEach(LongConsumer visitor) {
    for (int i = 0; i < pages.length; i++) {
      for (long rest = masks[i]; rest != 0; rest &= rest - 1) {
        visitor.accept(Ids.of(pages[i], Long.numberOfTrailingZeros(rest)));
      }
    }
  }

  /** The ids in ascending order. */
  public long[] toArray() {
    LongStream.Builder ids = LongStream.builder();
    forEach(ids);
    return ids.build().toArray();
  }

  public boolean intersects(ObjectSet other) {
    if (other.pages.length < pages.length) {
      return other.intersects(this);
    }
    for (int i = 0; i < pages.length; i++) {
      if ((masks[i] & other.maskOf(pages[i])) != 0) {
        return true;
      }
    }
    return false;
  }

  public ObjectSet without(ObjectSet other) {
    long[] keptPages = new long[pages.length];
    long[] keptMasks = new long[pages.length];
    int count = 0;
    for (int i = 0; i < pages.length; i++) {
      keptPages[count] = pages[i];
      keptMasks[count] = masks[i] & ~other.maskOf(pages[i]);
      count += keptMasks[count] == 0 ? 0 : 1;
    }
    return new ObjectSet(Arrays.copyOf(keptPages, count), Arrays.copyOf(keptMasks, count));
  }

  /** Each page is its distance from the last, then one byte for a single slot or else the mask. */
  void write(Output out) {
    out.writeVarLong(pages.length);
    long previous = -1;
    for (int i = 0; i < pages.length; i++) {
      boolean single = Long.bitCount(masks[i]) == 1;
      out.writeVarLong((pages[i] - previous) << 1 | (single ? 1 : 0));
      if (single) {
        out.writeByte(Long.numberOfTrailingZeros(masks[i]));
      } else {
        out.writeFixedLong(masks[i]);
      }
      previous = pages[i];
    }
  }

  static ObjectSet read(Input in) {
    int count = in.readCount(PAGE_HEAP_BYTES);
    if (count == 0) {
      return EMPTY;
    }
    long[] pages = new long[count];
    long[] masks = new long[pages.length];
    long previous = -1;
    for (int i = 0; i < pages.length; i++) {
      long head = in.readVarLong();
      pages[i] = previous + (head >>> 1);
      masks[i] = (head & 1) == 1 ? 1L << in.readBelow(Ids.SLOTS) : in.readFixedLong();
      if (pages[i] <= previous || !Ids.isValidPage(pages[i]) || masks[i] == 0) {
        throw new MalformedException("a set of objects is out of order or out of range");
      }
      previous = pages[i];
    }
    return new ObjectSet(pages, masks);
  }
}
