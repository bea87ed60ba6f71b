package dev.keelson.torture.fault;

import dev.keelson.torture.history.Event.NoGrowth;
import dev.keelson.torture.history.Event.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Turns looks at the disks into the spans in which each shard had a replica on a full one. */
final class FullShards {
  private final Consumer<NoGrowth> recorder;

  /** By shard that is full, the last time at which it was known to have room. */
  private final Map<Integer, Long> roomyUntil = new TreeMap<>();

  private long lastLook;

  FullShards(long start, Consumer<NoGrowth> recorder) {
    this.lastLook = start;
    this.recorder = recorder;
  }

  /** At some moment of this span, these shards were full and no others. */
  void onLook(Span look, Set<Integer> full) {
    for (int shard : List.copyOf(roomyUntil.keySet())) {
      if (!full.contains(shard) && roomyUntil.remove(shard) instanceof Long from) {
        recorder.accept(new NoGrowth(new Span(from, look.to()), shard));
      }
    }
    full.forEach(shard -> roomyUntil.putIfAbsent(shard, lastLook));
    lastLook = look.from();
  }
}
