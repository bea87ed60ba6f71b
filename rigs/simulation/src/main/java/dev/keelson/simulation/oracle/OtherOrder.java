package dev.keelson.simulation.oracle;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * Looks for a serial order that explains what a discarded run saw of deferred commits: the history
 * up to some number, and then some later commits. It replays that order, so each of them is proved
 * to have read the state just before it.
 */
final class OtherOrder {
  private final History history;
  private final LongFunction<Run> runs;
  private final long base;
  private final NavigableSet<Long> later = new TreeSet<>();

  /** By object, the last commit of the order so far that wrote it, if that is after the base. */
  private final Map<Long, Long> writers = new HashMap<>();

  /** The function gives the run that made each commit. */
  OtherOrder(History history, LongFunction<Run> runs, long base) {
    this.history = history;
    this.runs = runs;
    this.base = base;
  }

  /** Whether there is such an order, all of whose later commits pass the test. */
  boolean explains(Run run, LongPredicate mayBeSeen) {
    while (replay()) {
      OptionalLong unexplained = run.firstSeenOtherwise(this::stateOf);
      if (unexplained.isEmpty()) {
        return later.stream().allMatch(mayBeSeen::test);
      }
      long id = unexplained.getAsLong();
      OptionalLong next = history.nextChange(id, writers.getOrDefault(id, base));
      if (next.isEmpty()) {
        return false;
      }
      include(next.getAsLong());
    }
    return false;
  }

  /** Adds a commit, with those whose writes it read or replaced. */
  private void include(long number) {
    if (number > base && later.add(number)) {
      runs.apply(number).touched().forEach(id -> include(history.at(id, number - 1).number()));
    }
  }

  private boolean replay() {
    writers.clear();
    for (long number : later) {
      if (runs.apply(number).firstSeenOtherwise(this::stateOf).isPresent()) {
        return false;
      }
      runs.apply(number).writes.keySet().forEach(id -> writers.put(id, number));
    }
    return true;
  }

  private History.State stateOf(long id) {
    return history.at(id, writers.getOrDefault(id, base));
  }
}
