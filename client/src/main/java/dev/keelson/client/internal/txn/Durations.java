package dev.keelson.client.internal.txn;

import java.util.Arrays;

/** The last few times that something took. Their median shrugs off a pause or a cold start. */
final class Durations {
  private final long[] nanos = new long[5];
  private int count;
  private int next;

  void add(long sample) {
    nanos[next] = sample;
    next = (next + 1) % nanos.length;
    count = Math.min(count + 1, nanos.length);
  }

  long shortestOr(long guess) {
    return Arrays.stream(nanos, 0, count).min().orElse(guess);
  }

  long medianOr(long guess) {
    long[] sorted = Arrays.copyOf(nanos, count);
    Arrays.sort(sorted);
    return count == 0 ? guess : sorted[count / 2];
  }
}
