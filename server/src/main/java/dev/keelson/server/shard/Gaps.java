package dev.keelson.server.shard;

import java.util.ArrayDeque;

/**
 * The ranges of commit numbers at which a replica cannot be read, because it missed versions that
 * were replaced before it could fetch them. Snapshots before and between the gaps are whole.
 */
final class Gaps {
  private static final int MAX_GAPS = 256;

  private record Gap(long from, long until) {}

  private final ArrayDeque<Gap> ascending = new ArrayDeque<>();

  /** Adds the numbers from one up to, but without, another. */
  void add(long from, long until) {
    if (from >= until) {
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

  boolean contains(long number) {
    if (ascending.isEmpty() || number >= ascending.getLast().until) {
      return false;
    }
    return ascending.stream().anyMatch(gap -> gap.from <= number && number < gap.until);
  }
}
