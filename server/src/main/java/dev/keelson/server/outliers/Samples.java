package dev.keelson.server.outliers;

import java.util.Arrays;

/** The last few measurements of something. They start as zeros, so one alone proves nothing. */
final class Samples {
  private final long[] values;
  private int next;

  Samples(int count) {
    values = new long[count];
  }

  void add(long value) {
    values[next] = value;
    next = (next + 1) % values.length;
  }

  long median() {
    return ranked(values.length / 2);
  }

  /** The value that has so many below it. */
  long ranked(int rank) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[rank];
  }
}
