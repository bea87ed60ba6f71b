package dev.keelson.server.core;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.ledger.Ledger;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Counts recent conflicts by object, for operators. */
final class Contention {
  private static final int MAX_OBJECTS = 4096;
  private static final int SHOWN = 10;

  private final Long2LongOpenHashMap conflicts = new Long2LongOpenHashMap();

  void note(long[] ids) {
    for (long id : ids) {
      conflicts.addTo(id, 1);
    }
    while (conflicts.size() > MAX_OBJECTS) {
      fade();
    }
  }

  /** Halves every count. */
  void fade() {
    conflicts.replaceAll((_, count) -> count / 2);
    conflicts.values().removeIf((long count) -> count == 0);
  }

  List<NodeStatus.Contended> worst(Ledger ledger) {
    return conflicts.long2LongEntrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .limit(SHOWN)
        .map(
            e ->
                new NodeStatus.Contended(
                    e.getLongKey(),
                    e.getLongValue(),
                    Objects.requireNonNullElse(
                        ledger.locks().holderAgainst(0, e.getLongKey()), "")))
        .toList();
  }
}
