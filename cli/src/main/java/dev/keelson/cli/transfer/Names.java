package dev.keelson.cli.transfer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ThreadLocalRandom;

/** Numbers names from 0, in the order they are first seen. It is a hash table in scratch files. */
final class Names {
  private static final int FIRST_CELLS = 1 << 16;
  private static final int CHARS_A_LONG = Long.SIZE / Character.SIZE;

  // An entry: the name's hash, its number, its length, and its chars.
  private static final int NUMBER = 1;
  private static final int LENGTH = 2;
  private static final int CHARS = 3;

  private final Scratch scratch;
  private final DiskLongs entries;

  /** No input can be made to collide. */
  private final long seed = ThreadLocalRandom.current().nextLong();

  /** Open-addressed and at most half full: where each entry begins, plus one. */
  private DiskLongs cells;

  private long count;

  Names(Scratch scratch) throws IOException {
    this.scratch = scratch;
    entries = scratch.longs();
    cells = emptyCells(FIRST_CELLS);
  }

  long count() {
    return count;
  }

  /** Numbers a name, and says whether it is new. */
  boolean add(String name) {
    long known = count;
    return number(name) == known;
  }

  long number(String name) {
    long[] words = wordsOf(name);
    long hash = seed + name.length();
    for (long word : words) {
      hash = (hash ^ word) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    long cell = hash & (cells.size() - 1);
    for (long entry; (entry = cells.get(cell) - 1) >= 0; cell = after(cell)) {
      if (entries.get(entry) == hash && spells(entry, name.length(), words)) {
        return entries.get(entry + NUMBER);
      }
    }
    cells.set(cell, entries.size() + 1);
    entries.add(hash);
    entries.add(count);
    entries.add(name.length());
    for (long word : words) {
      entries.add(word);
    }
    if (2 * count >= cells.size()) {
      grow();
    }
    return count++;
  }

  private boolean spells(long entry, int length, long[] words) {
    boolean same = entries.get(entry + LENGTH) == length;
    for (int i = 0; same && i < words.length; i++) {
      same = entries.get(entry + CHARS + i) == words[i];
    }
    return same;
  }

  private void grow() {
    try {
      cells = emptyCells(2 * cells.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (long entry = 0;
        entry < entries.size();
        entry += CHARS + Math.ceilDiv(entries.get(entry + LENGTH), CHARS_A_LONG)) {
      long cell = entries.get(entry) & (cells.size() - 1);
      while (cells.get(cell) != 0) {
        cell = after(cell);
      }
      cells.set(cell, entry + 1);
    }
  }

  private long after(long cell) {
    return (cell + 1) & (cells.size() - 1);
  }

  private DiskLongs emptyCells(long size) throws IOException {
    DiskLongs empty = scratch.longs();
    while (empty.size() < size) {
      empty.add(0);
    }
    return empty;
  }

  /** The very chars, since an encoder would give names with stray surrogates the same bytes. */
  private static long[] wordsOf(String name) {
    long[] words = new long[Math.ceilDiv(name.length(), CHARS_A_LONG)];
    for (int i = 0; i < name.length(); i++) {
      words[i / CHARS_A_LONG] = words[i / CHARS_A_LONG] << Character.SIZE | name.charAt(i);
    }
    return words;
  }
}
