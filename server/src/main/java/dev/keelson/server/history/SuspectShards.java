package dev.keelson.server.history;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The shards whose history may be incomplete, so that the others cost nothing between checkpoints.
 * One that the spans alone cover stays complete until they change or are damaged, the horizon rises
 * or a pin lies before it, or a shard is opened, copied or given a gap.
 */
final class SuspectShards {
  private record Basis(
      long coverageChanges,
      List<Span> soundSpans,
      long damagedSnapshots,
      long horizon,
      List<Long> oldPins) {}

  private final History history;
  private Basis basis = new Basis(-1, List.of(), 0, 0, List.of());
  private Set<ShardHistory> suspects = Set.of();

  SuspectShards(History history) {
    this.history = history;
  }

  /** In order of number. The test is put to all shards again if anything has changed. */
  Set<ShardHistory> get(Pins pins, Predicate<ShardHistory> isComplete) {
    Basis now =
        new Basis(
            history.coverageChanges(),
            history.spans.stream().filter(span -> !span.isDamaged()).toList(),
            damagedSnapshots(),
            pins.horizon(),
            Arrays.stream(pins.all()).takeWhile(pin -> pin < pins.horizon()).boxed().toList());
    if (!now.equals(basis)) {
      basis = now;
      suspects =
          history.shards().stream()
              .filter(
                  shard ->
                      !shard.patches.isEmpty()
                          || !shard.archives.isEmpty()
                          || !isComplete.test(shard))
              .collect(Collectors.toCollection(LinkedHashSet::new));
    }
    return suspects;
  }

  /** Counts each store snapshot once for each of its shards that is damaged. */
  private long damagedSnapshots() {
    return history.spans.stream()
        .filter(Span::hasStoreSnapshot)
        .mapToLong(span -> span.storeSnapshot().damagedShards().size())
        .sum();
  }
}
