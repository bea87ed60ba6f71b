package dev.keelson.client.internal.cache;

import java.util.Arrays;

/** The version of each object that a transaction looked at, kept to explain a conflict. */
public final class SeenVersions {
  private static final long[] NONE = {};
  private static final int MAX_KEPT_OBJECTS = 1 << 14;

  /** An id and then its version, in the order seen. */
  private long[] pairs = NONE;

  private int size;

  public void add(long id, long version) {
    if (size == pairs.length) {
      pairs = Arrays.copyOf(pairs, Math.max(32, size * 2));
    }
    pairs[size++] = id;
    pairs[size++] = version;
  }

  /** The last version seen of the object. */
  public long versionOf(long id, long otherwise) {
    for (int at = size - 2; at >= 0; at -= 2) {
      if (pairs[at] == id) {
        return pairs[at + 1];
      }
    }
    return otherwise;
  }

  /** Forgets them all. It keeps its room, unless that is very large. */
  void clear() {
    pairs = pairs.length > 2 * MAX_KEPT_OBJECTS ? NONE : pairs;
    size = 0;
  }
}
