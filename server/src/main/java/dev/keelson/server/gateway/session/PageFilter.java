package dev.keelson.server.gateway.session;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A set of pages that may hold more than was added, but never less. The 64 pages of an extent share
 * a word, so the set is small enough for the processor's cache, and a look-up is one load.
 */
final class PageFilter {
  private static final int MIN_WORDS = 1 << 10;
  private static final int MAX_WORDS = 1 << 22;

  private final long[] words;
  private int size;

  /** With at least 16 bits for each expected page, up to a bound. */
  PageFilter(int expectedPages) {
    words = new long[Integer.highestOneBit(Math.clamp(expectedPages / 2, MIN_WORDS, MAX_WORDS))];
  }

  /** How many pages it has, less those that it cannot tell from another. */
  int size() {
    return size;
  }

  void add(long page) {
    addAll(page / Long.SIZE, 1L << (page % Long.SIZE));
  }

  /** Adds these pages of an extent. */
  void addAll(long extent, long pages) {
    int word = wordOf(extent);
    size += Long.bitCount(pages & ~words[word]);
    words[word] |= pages;
  }

  boolean mayHave(long page) {
    return (words[wordOf(page / Long.SIZE)] & 1L << (page % Long.SIZE)) != 0;
  }

  private int wordOf(long extent) {
    return (int) HashCommon.mix(extent) & (words.length - 1);
  }
}
