package dev.keelson.server.core;

import dev.keelson.protocol.NodeStatus.Contended;
import dev.keelson.server.ledger.Ledger;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Counts recent conflicts and waits for reservations by object, for operators. */
final class ContentionCounts {
  private static final int MAX_OBJECTS = 4096;

  private final Long2ObjectOpenHashMap<Contended> objects = new Long2ObjectOpenHashMap<>();

  void note(long[] conflicts, List<Contended> waits) {
    for (long id : conflicts) {
      objects.merge(id, new Contended(id, 1, ""), Contended::plus);
    }
    waits.forEach(object -> objects.merge(object.id(), object, Contended::plus));
    while (objects.size() > MAX_OBJECTS) {
      fade();
    }
  }

  /** Halves every count. */
  void fade() {
    objects.replaceAll((_, object) -> halved(object));
    objects.values().removeIf(object -> object.conflicts() + object.waits() == 0);
  }

  private static Contended halved(Contended object) {
    long waits = object.waits() / 2;
    return new Contended(
        object.id(), object.conflicts() / 2, "", waits, waits * object.meanWaitMicros());
  }

  List<Contended> worst(Ledger ledger) {
    return Contended.worstOf(objects.values()).stream()
        .map(
            object ->
                ledger.locks().holderAgainst(0, object.id()) instanceof String holder
                    ? object.plus(new Contended(object.id(), 0, holder))
                    : object)
        .toList();
  }
}
