package dev.keelson.server.gateway.session;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The pages that are held whole, and those held in part. It may have more than was added, but never
 * less. The 64 pages of an extent share a pair of words, so it is small enough for the processor's
 * cache, and a look-up touches one line.
 */
final class PageFilter {
  private static final int MIN_PAIRS = 1 << 10;
  private static final int MAX_PAIRS = 1 << 21;

  // A pair's words.
  private static final int WHOLE = 0;
  private static final int PART = 1;

  private final long[] words;
  private int size;

  /** With at least 16 bits in each kind of word for each expected page, up to a bound. */
  PageFilter(int expectedPages) {
    words =
        new long[2 * Integer.highestOneBit(Math.clamp(expectedPages / 2, MIN_PAIRS, MAX_PAIRS))];
  }

  /** How many pages it has of either kind, less those that it cannot tell from another. */
  int size() {
    return size;
  }

  /** Adds these pages of an extent. */
  void addWholes(long extent, long pages) {
    add(pairOf(extent) + WHOLE, pages);
  }

  void addPart(long page) {
    add(pairOf(page / Long.SIZE) + PART, bit(page));
  }

  boolean mayHave(long page) {
    int pair = pairOf(page / Long.SIZE);
    return ((words[pair + WHOLE] | words[pair + PART]) & bit(page)) != 0;
  }

  boolean mayHaveWhole(long page) {
    return (words[pairOf(page / Long.SIZE) + WHOLE] & bit(page)) != 0;
  }

  boolean mayHavePart(long page) {
    return (words[pairOf(page / Long.SIZE) + PART] & bit(page)) != 0;
  }

  private void add(int word, long pages) {
    size += Long.bitCount(pages & ~words[word]);
    words[word] |= pages;
  }

  private int pairOf(long extent) {
    return (int) HashCommon.mix(extent) << 1 & (words.length - 1);
  }

  private static long bit(long page) {
    return 1L << (page % Long.SIZE);
  }
}
