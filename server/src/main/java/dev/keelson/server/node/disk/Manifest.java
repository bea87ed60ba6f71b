package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The runs that make up the store at one moment: a stack for each extent, newest first. */
final class Manifest {
  static final Manifest EMPTY = new Manifest(new TreeMap<>());

  private final NavigableMap<Long, List<Run>> stacks;
  private final Map<Integer, Long> shardBytes = new HashMap<>();

  private Manifest(NavigableMap<Long, List<Run>> stacks) {
    this.stacks = stacks;
    runs().forEach(run -> shardBytes.merge(shardOf(run.extent()), run.bytes(), Long::sum));
  }

  /** In order of extent. */
  Collection<List<Run>> stacks() {
    return stacks.values();
  }

  Stream<Run> runs() {
    return stacks().stream().flatMap(List::stream);
  }

  long bytes() {
    return shardBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  long bytes(int shard) {
    return shardBytes.getOrDefault(shard, 0L);
  }

  void scan(long fromId, long toId, long since, ObjectVisitor visitor) {
    if (fromId >= toId) {
      return;
    }
    for (List<Run> stack :
        stacks.subMap(Run.extentOf(fromId), Run.extentOf(toId - 1) + 1).values()) {
      if (!Overlay.scan(stack, fromId, toId, since, visitor)) {
        return;
      }
    }
  }

  boolean isAtHand(long page, long since) {
    long id = Ids.of(page, 0);
    return Overlay.isAtHand(stacks.getOrDefault(Run.extentOf(id), List.of()), id, since);
  }

  /** Puts runs on top of their stacks, the last one first. */
  Manifest with(List<Run> newestFirst) {
    NavigableMap<Long, List<Run>> next = new TreeMap<>(stacks);
    for (Run run : newestFirst.reversed()) {
      next.merge(
          run.extent(),
          List.of(run),
          (older, newer) -> Stream.concat(newer.stream(), older.stream()).toList());
    }
    return new Manifest(next);
  }

  Manifest without(List<Integer> shards) {
    NavigableMap<Long, List<Run>> next = new TreeMap<>(stacks);
    next.keySet().removeIf(extent -> shards.contains(shardOf(extent)));
    return new Manifest(next);
  }

  /** Puts each merged run in the place of those that it was made from, if they are here. */
  Manifest replacing(List<List<Run>> sources, List<Run> merged) {
    NavigableMap<Long, List<Run>> next = new TreeMap<>(stacks);
    for (int i = 0; i < merged.size(); i++) {
      Run run = merged.get(i);
      List<Run> stack = new ArrayList<>(next.getOrDefault(run.extent(), List.of()));
      int at = Collections.indexOfSubList(stack, sources.get(i));
      if (at >= 0) {
        stack.removeAll(sources.get(i));
        stack.add(at, run);
        next.put(run.extent(), List.copyOf(stack));
      }
    }
    return new Manifest(next);
  }

  private static int shardOf(long extent) {
    return Ids.shard(Run.firstIdOf(extent));
  }
}
