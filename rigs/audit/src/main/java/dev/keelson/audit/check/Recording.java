package dev.keelson.audit.check;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.Frozen;
import dev.keelson.audit.record.Event.Stalled;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A record's events, by type and by name. */
final class Recording {
  final List<Event> events;
  final Map<String, Attempt> attempts = new HashMap<>();
  final Map<String, Ended> ends = new HashMap<>();
  private final Map<Class<?>, List<Event>> byType;

  /** By time, the highest commit that had been acknowledged. */
  private final NavigableMap<Long, Long> acknowledged = new TreeMap<>();

  Recording(List<Event> events) {
    this.events = events;
    byType = events.stream().collect(Collectors.groupingBy(Event::getClass));
    all(Attempt.class).forEach(attempt -> attempts.put(attempt.id(), attempt));
    for (Ended end : all(Ended.class)) {
      ends.put(end.call(), end);
      if (end.number() > 0) {
        acknowledged.merge(end.time().to(), end.number(), Math::max);
      }
    }
    keepRunningMaximum(acknowledged);
  }

  static void keepRunningMaximum(NavigableMap<Long, Long> numbers) {
    long highest = 0;
    for (var entry : numbers.entrySet()) {
      highest = Math.max(highest, entry.getValue());
      entry.setValue(highest);
    }
  }

  static long before(NavigableMap<Long, Long> numbers, long time) {
    var entry = numbers.lowerEntry(time);
    return entry == null ? 0 : entry.getValue();
  }

  <T extends Event> List<T> all(Class<T> type) {
    return byType.getOrDefault(type, List.of()).stream().map(type::cast).toList();
  }

  /** A snapshot that has been opened counts too, since nothing may go back behind it. */
  long acknowledgedBefore(long time) {
    return before(acknowledged, time);
  }

  List<Faulted> faultsDuring(Span time) {
    return all(Faulted.class).stream().filter(fault -> fault.time().meets(time)).toList();
  }

  long stalledNanos(String caller, Span time) {
    return stallsOf(caller)
        .mapToLong(
            stall ->
                Math.max(0, Math.min(stall.to(), time.to()) - Math.max(stall.from(), time.from())))
        .sum();
  }

  /** This time, or the end of the stall that it lies in. */
  long runningFrom(String caller, long time) {
    return stallsOf(caller).filter(Span.at(time)::meets).mapToLong(Span::to).max().orElse(time);
  }

  private Stream<Span> stallsOf(String caller) {
    return all(Stalled.class).stream()
        .filter(stall -> caller.startsWith(stall.process()))
        .map(Stalled::time);
  }

  boolean wasFrozen(String caller, Span time) {
    return all(Frozen.class).stream()
        .anyMatch(frozen -> caller.startsWith(frozen.prefix()) && frozen.time().meets(time));
  }

  /** Its steps, after those of the edits under it. Only a save rests on what those read. */
  List<Step> stepsOf(Attempt attempt, boolean withReadsOfEdits) {
    if (attempt.edits().isEmpty()) {
      return attempt.steps();
    }
    Stream<Step> earlier =
        attempt.edits().stream()
            .flatMap(edit -> Objects.requireNonNull(attempts.get(edit), edit).steps().stream());
    return Stream.concat(
            earlier.filter(step -> withReadsOfEdits || step.writes()), attempt.steps().stream())
        .toList();
  }
}
