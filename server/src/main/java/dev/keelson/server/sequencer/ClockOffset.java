package dev.keelson.server.sequencer;

import static dev.keelson.server.limits.ClockLimits.AGREEMENT_MILLIS;

import java.util.List;
import java.util.OptionalLong;

/**
 * How far a clock is ahead of this node's. A message takes time, so only a range is known, with
 * {@code leastMillis <= mostMillis}.
 */
record ClockOffset(long leastMillis, long mostMillis) {
  static final ClockOffset NONE = new ClockOffset(0, 0);

  long widthMillis() {
    return mostMillis - leastMillis;
  }

  /** What an earlier reading adds. That is nothing if the two conflict, since clocks move. */
  ClockOffset narrowedBy(ClockOffset earlier) {
    long least = Math.max(leastMillis, earlier.leastMillis);
    long most = Math.min(mostMillis, earlier.mostMillis);
    return least <= most ? new ClockOffset(least, most) : this;
  }

  /**
   * An offset that this many of the clocks may be within half a second of, if there is one. It is 0
   * if that will do, and otherwise the middle of the longest run of such offsets.
   */
  static OptionalLong agreedBy(int needed, List<ClockOffset> clocks) {
    long reach = AGREEMENT_MILLIS / 2;
    long[] starts = clocks.stream().mapToLong(one -> one.leastMillis - reach).sorted().toArray();
    long[] ends = clocks.stream().mapToLong(one -> one.mostMillis + reach).sorted().toArray();
    OptionalLong middle = OptionalLong.empty();
    long longest = -1;
    long runStart = 0;
    // Between two of these points, started - ended clocks are in reach.
    for (int started = 0, ended = 0; ended < ends.length; ) {
      if (started < starts.length && starts[started] <= ends[ended]) {
        runStart = ++started - ended == needed ? starts[started - 1] : runStart;
      } else if (started - ended++ == needed) {
        long runEnd = ends[ended - 1];
        if (runStart <= 0 && 0 <= runEnd) {
          return OptionalLong.of(0);
        } else if (runEnd - runStart > longest) {
          longest = runEnd - runStart;
          middle = OptionalLong.of(runStart + longest / 2);
        }
      }
    }
    return middle;
  }
}
