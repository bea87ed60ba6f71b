package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Result;
import dev.keelson.torture.history.Event.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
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

  /**
   * From when on fresh runs must see all that this one saw. A discarded attempt may have read the
   * values of a deferred commit, which bind others only once that is acknowledged.
   */
  long bindsFrom() {
    if (result != Result.ABORTED) {
      return to;
    }
    long micros = to;
    Set<Run> open = new HashSet<>();
    Deque<Run> readers = new ArrayDeque<>(List.of(this));
    while (!readers.isEmpty()) {
      for (Run writer : readers.pop().predecessors()) {
        if (writer.to > to && open.add(writer)) {
          if (!writer.acknowledged() || writer.from > to) {
            return to; // It may not have been certain to commit, or had not even begun.
          }
          micros = Math.max(micros, writer.to);
          readers.push(writer);
        }
      }
    }
    return micros;
  }

  /** The writers of what it read, and of what it replaced if it took effect. */
  private List<Run> predecessors() {
    List<Run> writers = new ArrayList<>();
    for (Version read : reads) {
      writers.add(read.writer);
    }
    for (Version write : tookEffect() ? writes : NONE) {
      if (write.previous != null) {
        writers.add(write.previous.writer);
      }
    }
    return writers;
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
