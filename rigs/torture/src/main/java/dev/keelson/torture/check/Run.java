package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.Event.Span;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of a body, and what the checker has learned about it. */
final class Run {
  private static final Version[] NONE = {};

  /** Its node in the dependency graph. */
  final int index;

  final long id;
  final Event.Opened source;

  /** In ascending order of key. */
  Version[] writes = NONE;

  Version[] reads = NONE;
  private Set<Version> deferred = Set.of();
  Result result = Result.IN_DOUBT;
  long from = Long.MIN_VALUE;
  long to = Long.MAX_VALUE;
  long number;

  /** Whether anybody read one of its writes. */
  boolean seen;

  Run(int index, long id, Event.Opened source) {
    this.index = index;
    this.id = id;
    this.source = source;
  }

  boolean acknowledged() {
    return result == Result.COMMITTED || result == Result.AUDITED;
  }

  /** Whether its writes are known to be part of the database's history. */
  boolean tookEffect() {
    return acknowledged() || (result == Result.IN_DOUBT && seen);
  }

  /** Whether it must have seen every commit acknowledged before {@link #from}. */
  boolean mustBeFresh() {
    return from != Long.MIN_VALUE && (tookEffect() || result == Result.THREW);
  }

  void readDeferred(Version version) {
    if (deferred.isEmpty()) {
      deferred = new HashSet<>();
    }
    deferred.add(version);
  }

  boolean hasReadDeferred(Version version) {
    return deferred.contains(version);
  }

  /** Whether it read a deferred value, and was discarded without waiting for that one's number. */
  boolean endedBeforeNumbers() {
    return !deferred.isEmpty() && (result == Result.ABORTED || result == Result.FAILED);
  }

  Span span() {
    return new Span(from, to);
  }

  @Nullable Version writeOf(long key) {
    int low = 0;
    int high = writes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (writes[middle].key < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < writes.length && writes[low].key == key ? writes[low] : null;
  }

  @Override
  public String toString() {
    String times = to == Long.MAX_VALUE ? "" : ", " + span();
    return "run %x of %s (%s, number %d%s)".formatted(id, source.client(), result, number, times);
  }
}
