package dev.keelson.server.node.disk.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A table of numbers that are not negative, in which a column takes only the bits that its range
 * needs. A row's numbers lie side by side, so that a read finds them in one cache line.
 */
final class PackedRows {
  // For each column: its least number, where in a row its bits begin, and a mask of as many bits.
  private static final int LEAST = 0;
  private static final int START = 1;
  private static final int MASK = 2;
  private static final int COLUMN_LONGS = 3;

  private final int rowBits;

  /** The columns' descriptions, and then the rows. A spare word lets every read take two. */
  private final long[] words;

  /** Columns may differ in length. */
  PackedRows(LongArrayList... columns) {
    long[] head = new long[columns.length * COLUMN_LONGS];
    int bits = 0;
    int rows = 0;
    for (int column = 0; column < columns.length; column++) {
      long least = columns[column].longStream().min().orElse(0);
      long range = columns[column].longStream().max().orElse(0) - least;
      int width = Long.SIZE - Long.numberOfLeadingZeros(range);
      head[column * COLUMN_LONGS + LEAST] = least;
      head[column * COLUMN_LONGS + START] = (long) head.length * Long.SIZE + bits;
      head[column * COLUMN_LONGS + MASK] = (1L << width) - 1;
      bits += width;
      rows = Math.max(rows, columns[column].size());
    }
    rowBits = bits;
    words = Arrays.copyOf(head, head.length + (int) ((long) rows * rowBits / Long.SIZE) + 2);
    for (int column = 0; column < columns.length; column++) {
      for (int row = 0; row < columns[column].size(); row++) {
        set(row, column, columns[column].getLong(row));
      }
    }
  }

  long bytes() {
    return (long) words.length * Long.BYTES;
  }

  long get(int row, int column) {
    long bit = bitOf(row, column);
    int word = (int) (bit >>> 6);
    // Shifts count modulo 64, so the second word's takes two steps.
    long both = words[word] >>> bit | words[word + 1] << 1 << ~bit;
    return words[column * COLUMN_LONGS + LEAST] + (both & words[column * COLUMN_LONGS + MASK]);
  }

  private void set(int row, int column, long number) {
    long bit = bitOf(row, column);
    int word = (int) (bit >>> 6);
    long above = number - words[column * COLUMN_LONGS + LEAST];
    words[word] |= above << bit;
    words[word + 1] |= above >>> 1 >>> ~bit;
  }

  private long bitOf(int row, int column) {
    return words[column * COLUMN_LONGS + START] + (long) row * rowBits;
  }
}
