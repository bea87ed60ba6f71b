package dev.keelson.server.sequencer;

import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage.Decide;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The commits that have read deferred values with no reservation. Each is decided as soon as the
 * writers of those values have their numbers, and so before the next change has its own. To number
 * the writers at once would be as safe, but would cut their graces short.
 */
final class Successors {
  /** A longer wait is for a holder that has stalled, or for this commit's own reservation. */
  private static final long PATIENCE_MICROS = Graces.LONGEST_MICROS + 50_000;

  private record Waiting(Decide request, long untilMicros, Reservations.Waiter waiter) {}

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final Predicate<Decide> mustWait;
  private boolean someMayBeFree;

  /** The test tells whether a commit has read a value that has no number yet. */
  Successors(Predicate<Decide> mustWait) {
    this.mustWait = mustWait;
  }

  boolean takes(Decide request) {
    return request.hotReads() != null
        && waiting.size() < SequencerLimits.MAX_SUCCESSORS
        && mustWait.test(request);
  }

  /** The waiter hears whether the commit may be decided, or has waited too long. */
  void add(Decide request, long now, Reservations.Waiter waiter) {
    waiting.add(new Waiting(request, now + PATIENCE_MICROS, waiter));
  }

  void onNumbered() {
    someMayBeFree = true;
  }

  /** Ends the waits that are over. */
  void step(long now) {
    while (someMayBeFree) {
      someMayBeFree = false;
      List<Waiting> all = new ArrayList<>(waiting);
      waiting.clear();
      for (Waiting one : all) {
        if (mustWait.test(one.request)) {
          waiting.add(one);
        } else {
          one.waiter.onOutcome(true);
        }
      }
    }
    while (waiting.peek() instanceof Waiting oldest && now >= oldest.untilMicros) {
      waiting.remove().waiter.onOutcome(false);
    }
  }
}
