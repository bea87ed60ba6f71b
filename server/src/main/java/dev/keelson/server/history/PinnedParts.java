package dev.keelson.server.history;

import dev.keelson.server.history.ShardHistory.Patch;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/** The spans, patches and copies from which the pinned snapshots are read. */
final class PinnedParts {
  /** Gives the lowest pin at or above a number, or {@link Long#MAX_VALUE}. */
  static final LongUnaryOperator NO_PINS = _ -> Long.MAX_VALUE;

  /** For each shard, oldest first. */
  final Set<Span> spans = new LinkedHashSet<>();

  final Set<Patch> patches = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * @param nextPin see {@link #NO_PINS}
   */
  PinnedParts(History history, LongUnaryOperator nextPin) {
    long first = nextPin.applyAsLong(0);
    for (ShardHistory shard : history.shards()) {
      if (first != Long.MAX_VALUE && shard.shard != CommitLog.SHARD) {
        // Between two of these, all pins are read from the same parts.
        NavigableSet<Long> changes = changesOfSource(history, shard);
        for (long pin = first; pin != Long.MAX_VALUE; ) {
          add(history, shard, pin);
          pin =
              changes.higher(pin) instanceof Long next ? nextPin.applyAsLong(next) : Long.MAX_VALUE;
        }
      }
    }
  }

  private static NavigableSet<Long> changesOfSource(History history, ShardHistory shard) {
    NavigableSet<Long> changes = new TreeSet<>();
    shard.copies.keySet().forEach(number -> Collections.addAll(changes, number, number + 1));
    shard
        .pieces(history.spans)
        .forEach(
            piece ->
                Collections.addAll(changes, piece.from(), piece.through(), piece.through() + 1));
    return changes;
  }

  private void add(History history, ShardHistory shard, long pin) {
    if (shard.copyAt(pin) instanceof Patch copy) {
      patches.add(copy);
      return;
    }
    List<Patch> chain = shard.patchesFrom(pin);
    patches.addAll(chain);
    int index =
        chain.isEmpty()
            ? history.indexOf(shard.shard, pin)
            : history.indexOnDisk(shard.shard, chain.getLast().stretch().through());
    if (index >= 0) {
      spans.add(history.spans.get(index));
    }
  }
}
