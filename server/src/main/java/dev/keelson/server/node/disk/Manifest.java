package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs that make up the store at one moment: a stack for each extent, newest first, and below
 * the stacks a {@link DeletionArchive} for some regions.
 */
final class Manifest {
  static final Manifest EMPTY = new Manifest(new TreeMap<>(), new TreeMap<>());

  private final NavigableMap<Long, List<Run>> stacks;
  private final NavigableMap<Long, DeletionArchive> archives;
  private final Map<Integer, Long> shardBytes = new HashMap<>();

  private Manifest(
      NavigableMap<Long, List<Run>> stacks, NavigableMap<Long, DeletionArchive> archives) {
    this.stacks = stacks;
    this.archives = archives;
    places().forEach(place -> shardBytes.merge(shardOf(place.extent()), place.bytes(), Long::sum));
  }

  static int shardOf(long extent) {
    return Ids.shard(Run.firstIdOf(extent));
  }

  /** In order of extent. */
  Collection<List<Run>> stacks() {
    return stacks.values();
  }

  List<Run> stack(long extent) {
    return stacks.getOrDefault(extent, List.of());
  }

  Stream<Run> runs() {
    return stacks().stream().flatMap(List::stream);
  }

  Collection<DeletionArchive> archives() {
    return archives.values();
  }

  @Nullable DeletionArchive archiveOf(long extent) {
    return archives.isEmpty() ? null : archives.get(DeletionArchive.regionOf(extent));
  }

  Stream<Place> places() {
    return Stream.concat(runs().map(Run::place), archives().stream().map(DeletionArchive::place));
  }

  Stream<Table> tables() {
    return Stream.concat(runs().map(Run::table), archives().stream().map(DeletionArchive::table));
  }

  long bytes() {
    return shardBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  long bytes(int shard) {
    return shardBytes.getOrDefault(shard, 0L);
  }

  /**
   * Visits, in order, the objects from one id up to but not including another.
   *
   * @param wanted tells the runs and archives that hold something of interest. The others are read
   *     only as far as they hide something.
   */
  void scan(long fromId, long toId, long since, Predicate<Place> wanted, ObjectVisitor visitor) {
    if (fromId >= toId) {
      return;
    }
    long last = Run.extentOf(toId - 1);
    for (long extent = Run.extentOf(fromId);
        extent <= last;
        extent = extent == last ? last + 1 : nextExtent(extent + 1, wanted)) {
      List<Run> stack = stack(extent);
      if (wantedArchive(extent, wanted) instanceof DeletionArchive archive) {
        stack = concat(stack, List.of(archive.run(extent)));
      }
      stack = downToLast(wanted, stack);
      if (!stack.isEmpty() && !Overlay.scan(stack, fromId, toId, since, visitor)) {
        return;
      }
    }
  }

  /** The runs to read for an extent's versions after a number, or null if that needs the disk. */
  @Nullable List<Run> cachedStack(long extent, long since) {
    Predicate<Place> wanted = place -> place.newest() > since;
    List<Run> stack = stack(extent);
    if (wantedArchive(extent, wanted) instanceof DeletionArchive archive) {
      if (!(archive.cachedRun(extent) instanceof Run archived)) {
        return null;
      }
      stack = concat(stack, List.of(archived));
    }
    return downToLast(wanted, stack);
  }

  /** Puts runs on top of their stacks, the last one first. */
  Manifest with(List<Run> newestFirst) {
    NavigableMap<Long, List<Run>> next = new TreeMap<>(stacks);
    for (Run run : newestFirst.reversed()) {
      next.merge(run.extent(), List.of(run), (older, newer) -> concat(newer, older));
    }
    return new Manifest(next, archives);
  }

  Manifest without(List<Integer> shards) {
    NavigableMap<Long, List<Run>> nextStacks = new TreeMap<>(stacks);
    NavigableMap<Long, DeletionArchive> nextArchives = new TreeMap<>(archives);
    nextStacks.keySet().removeIf(extent -> shards.contains(shardOf(extent)));
    nextArchives.keySet().removeIf(region -> shards.contains(shardOf(region)));
    return new Manifest(nextStacks, nextArchives);
  }

  boolean hasShard(int shard) {
    return shardBytes.containsKey(shard);
  }

  /** Takes all shards but some from another manifest, or is empty if that would change nothing. */
  Optional<Manifest> combinedWith(Manifest other, IntPredicate keeps) {
    List<Integer> taken =
        Stream.concat(shardBytes.keySet().stream(), other.shardBytes.keySet().stream())
            .distinct()
            .filter(
                shard ->
                    !keeps.test(shard)
                        && !(partOf(stacks, shard).equals(partOf(other.stacks, shard))
                            && partOf(archives, shard).equals(partOf(other.archives, shard))))
            .toList();
    return taken.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Manifest(
                combined(stacks, other.stacks, taken), combined(archives, other.archives, taken)));
  }

  private static <T> NavigableMap<Long, T> combined(
      NavigableMap<Long, T> own, NavigableMap<Long, T> other, List<Integer> taken) {
    NavigableMap<Long, T> next = new TreeMap<>(own);
    for (int shard : taken) {
      partOf(next, shard).clear();
      next.putAll(partOf(other, shard));
    }
    return next;
  }

  private static <T> Map<Long, T> partOf(NavigableMap<Long, T> byExtent, int shard) {
    return byExtent.subMap(Run.extentOf(Ids.firstOf(shard)), Run.extentOf(Ids.firstOf(shard + 1)));
  }

  /** Puts what each merge made in the place of the runs that it was made from, if they are here. */
  Manifest replacing(List<Merge> merges, List<List<Run>> made) {
    NavigableMap<Long, List<Run>> next = new TreeMap<>(stacks);
    for (int i = 0; i < merges.size(); i++) {
      replace(next, merges.get(i).runs(), made.get(i));
    }
    return new Manifest(next, archives);
  }

  /**
   * Puts a region's new archive in the place of its old one and of these runs. Nothing changes if
   * their shard has been dropped meanwhile.
   */
  Manifest archiving(List<List<Run>> sources, DeletionArchive archive) {
    NavigableMap<Long, List<Run>> nextStacks = new TreeMap<>(stacks);
    for (List<Run> runs : sources) {
      if (!replace(nextStacks, runs, List.of())) {
        return this;
      }
    }
    NavigableMap<Long, DeletionArchive> nextArchives = new TreeMap<>(archives);
    nextArchives.put(archive.place().extent(), archive);
    return new Manifest(nextStacks, nextArchives);
  }

  Manifest withArchives(List<DeletionArchive> added) {
    NavigableMap<Long, DeletionArchive> next = new TreeMap<>(archives);
    added.forEach(archive -> next.put(archive.place().extent(), archive));
    return new Manifest(stacks, next);
  }

  private @Nullable DeletionArchive wantedArchive(long extent, Predicate<Place> wanted) {
    DeletionArchive archive = archiveOf(extent);
    return archive != null && archive.has(extent) && wanted.test(archive.place()) ? archive : null;
  }

  /** The first extent from this one upwards that holds something, or {@link Long#MAX_VALUE}. */
  long nextExtent(long from, Predicate<Place> wanted) {
    long next = Objects.requireNonNullElse(stacks.ceilingKey(from), Long.MAX_VALUE);
    for (DeletionArchive archive : archives.subMap(DeletionArchive.regionOf(from), next).values()) {
      if (wanted.test(archive.place()) && archive.nextExtent(from) < next) {
        return archive.nextExtent(from);
      }
    }
    return next;
  }

  private static List<Run> downToLast(Predicate<Place> wanted, List<Run> stack) {
    int end = stack.size();
    while (end > 0 && !wanted.test(stack.get(end - 1).place())) {
      end--;
    }
    return end == stack.size() ? stack : stack.subList(0, end);
  }

  private static boolean replace(Map<Long, List<Run>> stacks, List<Run> old, List<Run> made) {
    long extent = old.getFirst().extent();
    List<Run> stack = new ArrayList<>(stacks.getOrDefault(extent, List.of()));
    int at = Collections.indexOfSubList(stack, old);
    if (at >= 0) {
      stack.subList(at, at + old.size()).clear();
      stack.addAll(at, made);
      stacks.compute(extent, (_, _) -> stack.isEmpty() ? null : List.copyOf(stack));
    }
    return at >= 0;
  }

  private static List<Run> concat(List<Run> newer, List<Run> older) {
    return Stream.concat(newer.stream(), older.stream()).toList();
  }
}
