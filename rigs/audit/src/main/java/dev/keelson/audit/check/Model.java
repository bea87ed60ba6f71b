package dev.keelson.audit.check;

import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Every state that the database should have had. {@link Step} describes its keys and groups. */
final class Model {
  static final long FOREVER = Long.MAX_VALUE / 2;

  private final Map<String, NavigableMap<Long, String>> versions = new HashMap<>();
  private final NavigableMap<Long, Map<String, String>> writes = new TreeMap<>();
  private final Map<String, Set<String>> everIn = new HashMap<>();
  private final Map<String, Map<String, List<Span>>> spans = new HashMap<>();

  static List<String> groupsOf(String value) {
    return value.contains("=")
        ? Step.partsOf(value).stream().filter(part -> part.contains("=")).toList()
        : List.of();
  }

  NavigableMap<Long, String> versionsOf(String key) {
    return versions.getOrDefault(key, Collections.emptyNavigableMap());
  }

  String valueAt(String key, long commit) {
    var version = versionsOf(key).floorEntry(commit);
    return version == null ? Step.ABSENT : version.getValue();
  }

  Map<String, String> writesOf(long commit) {
    return writes.getOrDefault(commit, Map.of());
  }

  Set<String> writtenBetween(long one, long other) {
    return writes.subMap(Math.min(one, other), false, Math.max(one, other), true).values().stream()
        .flatMap(written -> written.keySet().stream())
        .collect(Collectors.toSet());
  }

  boolean wasEverIn(String group, String key) {
    return everIn.getOrDefault(group, Set.of()).contains(key);
  }

  /** What these steps would write just after a commit. */
  Map<String, String> effectOf(List<Step> steps, long commit) {
    Map<String, String> effect = new HashMap<>();
    for (Step step : steps) {
      if (step.op() == Step.Op.WRITE) {
        effect.put(step.key(), step.value());
      } else if (step.op() == Step.Op.ADD) {
        long before = Long.parseLong(effect.getOrDefault(step.key(), valueAt(step.key(), commit)));
        effect.put(step.key(), Long.toString(before + Long.parseLong(step.value())));
      }
    }
    return effect;
  }

  void apply(long commit, Map<String, String> effect) {
    writes.put(commit, effect);
    groupsAfter(effect, commit - 1)
        .forEach((group, members) -> put(group, commit, Step.listOf(members)));
    effect.forEach(
        (key, value) -> {
          put(key, commit, value);
          groupsOf(value)
              .forEach(group -> everIn.computeIfAbsent(group, _ -> new HashSet<>()).add(key));
        });
  }

  private void put(String key, long commit, String value) {
    versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(commit, value);
  }

  /** The members of the groups that this effect would touch. */
  private Map<String, Set<String>> groupsAfter(Map<String, String> effect, long commit) {
    Map<String, Set<String>> groups = new HashMap<>();
    Function<String, Set<String>> before =
        group -> new HashSet<>(Step.partsOf(valueAt(group, commit)));
    effect.forEach(
        (key, value) -> {
          groupsOf(valueAt(key, commit))
              .forEach(group -> groups.computeIfAbsent(group, before).remove(key));
          groupsOf(value).forEach(group -> groups.computeIfAbsent(group, before).add(key));
        });
    return groups;
  }

  /** The refusals that this effect deserves just after a commit. */
  Set<String> constraintsBrokenBy(Map<String, String> effect, long commit) {
    Map<String, Set<String>> groups = groupsAfter(effect, commit);
    effect.forEach(
        (key, value) -> {
          if (value.isEmpty()) {
            groups.computeIfAbsent(
                "uses=" + key, users -> Set.copyOf(Step.partsOf(valueAt(users, commit))));
          }
        });
    Set<String> refusals = new HashSet<>();
    groups.forEach(
        (group, members) -> {
          if ((group.startsWith("tag=") || group.startsWith("code=")) && members.size() > 1) {
            refusals.add("DuplicateKey");
          } else if (group.startsWith("uses=") && !members.isEmpty()) {
            String target = group.substring("uses=".length());
            if (effect.getOrDefault(target, valueAt(target, commit)).isEmpty()) {
              refusals.add("DanglingReference");
            }
          }
        });
    return refusals;
  }

  /** The commits after which a key or group had this value. Only once all commits are applied. */
  List<Span> spansOf(String key, String value) {
    return spans.computeIfAbsent(key, this::spansByValue).getOrDefault(value, List.of());
  }

  private Map<String, List<Span>> spansByValue(String key) {
    Map<String, List<Span>> byValue = new HashMap<>();
    byValue.put(Step.ABSENT, new ArrayList<>(spanOfVersion(key, 0)));
    versionsOf(key)
        .forEach(
            (commit, value) ->
                byValue
                    .computeIfAbsent(value, _ -> new ArrayList<>())
                    .addAll(spanOfVersion(key, commit)));
    return byValue;
  }

  List<Span> spanOfVersion(String key, long commit) {
    NavigableMap<Long, String> all = versionsOf(key);
    Long next = all.higherKey(commit);
    return commit == 0 || all.containsKey(commit)
        ? List.of(new Span(commit, next == null ? FOREVER : next - 1))
        : List.of();
  }
}
