package dev.keelson.server.history.files;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of commit numbers, both ends included. Two join only where they share a number, since
 * the step from one number to the next is itself something that a node may lack.
 */
public final class Ranges {
  /** From one number through another. */
  public record Range(long from, long through) {}

  private final TreeMap<Long, Long> throughByFrom = new TreeMap<>();

  public void add(long from, long through) {
    if (from > through) {
      return;
    }
    while (throughByFrom.floorEntry(through) instanceof Map.Entry<Long, Long> other
        && other.getValue() >= from) {
      from = Math.min(from, other.getKey());
      through = Math.max(through, other.getValue());
      throughByFrom.remove(other.getKey());
    }
    throughByFrom.put(from, through);
  }

  /** Removes the numbers from one up to, but without, another. */
  public void remove(long from, long until) {
    while (throughByFrom.lowerEntry(until) instanceof Map.Entry<Long, Long> other
        && other.getValue() >= from) {
      throughByFrom.remove(other.getKey());
      add(other.getKey(), from - 1);
      add(until, other.getValue());
    }
  }

  public boolean covers(long from, long through) {
    return throughByFrom.floorEntry(from) instanceof Map.Entry<Long, Long> range
        && range.getValue() >= through;
  }

  public boolean contains(long number) {
    return covers(number, number);
  }

  public List<Range> newestFirst() {
    return throughByFrom.descendingMap().entrySet().stream()
        .map(entry -> new Range(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** The last range that starts at this number or below it. */
  public @Nullable Range atOrBelow(long number) {
    return throughByFrom.floorEntry(number) instanceof Map.Entry<Long, Long> entry
        ? new Range(entry.getKey(), entry.getValue())
        : null;
  }
}
