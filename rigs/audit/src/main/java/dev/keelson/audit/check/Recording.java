package dev.keelson.audit.check;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.CutOff;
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

  /**
   * For how much of this time the caller's process was paused: stalled, and using no CPU itself.
   */
  long pausedNanos(String caller, Span time) {
    return stallsOf(caller)
        .mapToLong(
            stall -> Math.min(stall.time().overlap(time), stall.time().length() - stall.cpuNanos()))
        .filter(paused -> paused > 0)
        .sum();
  }

  /** This time, or the end of the pause that it lies in. */
  long runningFrom(String caller, long time) {
    long end =
        stallsOf(caller)
            .map(Stalled::time)
            .filter(Span.at(time)::meets)
            .mapToLong(Span::to)
            .max()
            .orElse(time);
    return time + pausedNanos(caller, new Span(time, end));
  }

  private Stream<Stalled> stallsOf(String caller) {
    return all(Stalled.class).stream().filter(stall -> caller.startsWith(stall.process()));
  }

  /** Whether the caller itself was frozen or cut off. A cut of everybody is an outage instead. */
  boolean wasOutOfContact(String caller, Span time) {
    return wasFrozen(caller, time)
        || all(CutOff.class).stream()
            .anyMatch(
                cut ->
                    !cut.prefix().isEmpty()
                        && caller.startsWith(cut.prefix())
                        && cut.time().meets(time));
  }

  private boolean wasFrozen(String caller, Span time) {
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
