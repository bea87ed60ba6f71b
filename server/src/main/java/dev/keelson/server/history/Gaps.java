package dev.keelson.server.history;

import java.util.ArrayDeque;
import java.util.stream.LongStream;

/**
 * The ranges of commit numbers at which a replica cannot be read, because it missed versions that
 * were replaced before it could fetch them. Snapshots before and between the gaps are whole.
 */
final class Gaps {
  private static final int MAX_GAPS = 256;

  private record Gap(long from, long until) {}

  private final ArrayDeque<Gap> ascending = new ArrayDeque<>();

  /**
   * Adds the numbers from one up to, but without, another. If the two are equal, that number can be
   * read, but what its commit did is not known.
   */
  void add(long from, long until) {
    if (from > until || until == 0) {
      return;
    }
    while (!ascending.isEmpty() && ascending.getLast().until >= from) {
      Gap last = ascending.removeLast();
      from = Math.min(from, last.from);
      until = Math.max(until, last.until);
    }
    ascending.add(new Gap(from, until));
    if (ascending.size() > MAX_GAPS) {
      long first = ascending.removeFirst().from;
      ascending.addFirst(new Gap(first, ascending.removeFirst().until));
    }
  }

  /** The start and the end of each gap. */
  long[] toArray() {
    return ascending.stream().flatMapToLong(gap -> LongStream.of(gap.from, gap.until)).toArray();
  }

  boolean contains(long number) {
    if (ascending.isEmpty() || number >= ascending.getLast().until) {
      return false;
    }
    return ascending.stream().anyMatch(gap -> gap.from <= number && number < gap.until);
  }
}
