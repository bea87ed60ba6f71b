package dev.keelson.audit.record;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A closed range of commit numbers, or of the machine's monotonic clock in nanoseconds. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Span(long from, long to) {
  public static final long SECOND = 1_000_000_000L;

  public static Span since(long start) {
    return new Span(start, System.nanoTime());
  }

  public static Span at(long point) {
    return new Span(point, point);
  }

  public long length() {
    return to - from;
  }

  public boolean meets(Span other) {
    return from <= other.to && to >= other.from;
  }

  public long overlap(Span other) {
    return Math.max(0, Math.min(to, other.to) - Math.max(from, other.from));
  }

  public boolean encloses(Span other) {
    return from < other.from && other.to < to;
  }

  public Span widened(long before, long after) {
    return new Span(from - before, to + after);
  }

  @Override
  public String toString() {
    return from + ".." + to;
  }
}
