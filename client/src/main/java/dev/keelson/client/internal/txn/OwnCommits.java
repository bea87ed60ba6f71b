package dev.keelson.client.internal.txn;

import java.util.Arrays;
import java.util.List;

/**
 * The numbers of a client's latest commits. A commit is in the cache before its call returns, so an
 * attempt that lost to one of them ran at the same time as it.
 */
final class OwnCommits {
  private final long[] numbers = new long[4 * ConcurrencyLimiter.PLACES];
  private int next;

  synchronized void add(long number) {
    numbers[next] = number;
    next = (next + 1) % numbers.length;
  }

  synchronized boolean includeAnyOf(List<Long> wanted) {
    return !wanted.isEmpty() && Arrays.stream(numbers).anyMatch(wanted::contains);
  }
}
