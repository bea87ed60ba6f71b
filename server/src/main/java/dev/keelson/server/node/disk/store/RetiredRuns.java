package dev.keelson.server.node.disk.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** The runs that only old snapshots may show. The {@link Catalog}'s monitor guards it. */
final class RetiredRuns {
  private record Retirement(int shard, long sequence) {}

  /** The runs that were retired together. */
  private static final class Group {
    final Set<Run> runs = new LinkedHashSet<>();
    long bytes;

    /** A snapshot's sequence that showed all the runs when they were last looked at. */
    long shownAt = Long.MAX_VALUE;
  }

  private final Map<Retirement, Group> groups = new HashMap<>();

  void add(Run run) {
    Group group = groups.computeIfAbsent(retirementOf(run), _ -> new Group());
    group.runs.add(run);
    group.bytes += run.bytes();
    group.shownAt = Long.MAX_VALUE;
  }

  void remove(Run run) {
    Group group = Objects.requireNonNull(groups.get(retirementOf(run)));
    group.runs.remove(run);
    group.bytes -= run.bytes();
    if (group.runs.isEmpty()) {
      groups.remove(retirementOf(run));
    }
  }

  boolean contains(Run run) {
    return groups.get(retirementOf(run)) instanceof Group group && group.runs.contains(run);
  }

  long bytesOf(IntPredicate shards) {
    return groups.entrySet().stream()
        .filter(group -> shards.test(group.getKey().shard))
        .mapToLong(group -> group.getValue().bytes)
        .sum();
  }

  /**
   * Those that no snapshot shows. A group is searched only if its newest snapshot has gone.
   *
   * @param held by shard, the sequences of the snapshots
   */
  List<Run> unshown(IntFunction<NavigableSet<Long>> held) {
    List<Run> unshown = new ArrayList<>();
    groups.forEach(
        (retirement, group) -> {
          long newest =
              Objects.requireNonNullElse(
                  held.apply(retirement.shard).lower(retirement.sequence), -1L);
          if (newest != group.shownAt) {
            List<Run> found =
                group.runs.stream().filter(run -> run.entry().from() > newest).toList();
            group.shownAt = found.isEmpty() ? newest : Long.MAX_VALUE;
            unshown.addAll(found);
          }
        });
    return unshown;
  }

  private static Retirement retirementOf(Run run) {
    return new Retirement(run.shard(), run.entry().until());
  }
}
