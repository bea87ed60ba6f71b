package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the store's runs, for all its snapshots: a stack for each extent, newest first, and below the
 * stacks a {@link DeletionArchive} for some regions. A snapshot is only a sequence, which selects a
 * part of each stack (see {@link ManifestEntry}). So no change has to visit the snapshots.
 *
 * <p>One thread changes it at a time, and any may read. A stack is replaced in one step, and no
 * change alters what a live snapshot shows, so a reader may see some stacks before a change and
 * some after. It must look at a stack before it looks at the archive.
 */
final class Manifest {
  private final Map<Long, List<Run>> stacks = new ConcurrentHashMap<>();
  private final NavigableSet<Long> extents = new ConcurrentSkipListSet<>();

  /** By region. A snapshot shows at most one of a region's archives. */
  private final NavigableMap<Long, List<Run>> archives = new ConcurrentSkipListMap<>();

  /** For each shard that has runs, what the present shows of it. */
  private final Map<Integer, Long> shardBytes = new ConcurrentHashMap<>();

  private final AtomicLong size = new AtomicLong();
  private final AtomicLong changes = new AtomicLong();

  /** How many runs and archives there are. */
  long size() {
    return size.get();
  }

  /** Rises after each change. */
  long changes() {
    return changes.get();
  }

  /** Those that have runs, if only retired ones. */
  Set<Integer> shards() {
    return shardBytes.keySet();
  }

  long bytes(int shard) {
    return shardBytes.getOrDefault(shard, 0L);
  }

  /** All runs and archives, the retired ones too. */
  Stream<Run> runs() {
    return Stream.concat(stacks.values().stream(), archives.values().stream())
        .flatMap(List::stream);
  }

  Stream<Run> runsOf(int shard) {
    long first = Run.extentOf(Ids.firstOf(shard));
    long end = Run.extentOf(Ids.firstOf(shard + 1));
    return Stream.concat(
            extents.subSet(first, end).stream().map(this::stack),
            archives.subMap(first, end).values().stream())
        .flatMap(List::stream);
  }

  /** The run that now has this one's id. It may have been retired since. */
  Run current(Run run) {
    List<Run> stack = mapOf(run).getOrDefault(run.extent(), List.of());
    return stack.get(indexOf(stack, run.id()));
  }

  /** The runs of an extent that a snapshot at this sequence shows. */
  List<Run> stack(long extent, long sequence) {
    return shown(stack(extent), sequence);
  }

  @Nullable Run archiveOf(long extent, long sequence) {
    if (archives.isEmpty()) {
      return null;
    }
    List<Run> shown =
        shown(archives.getOrDefault(DeletionArchive.regionOf(extent), List.of()), sequence);
    return shown.isEmpty() ? null : shown.getFirst();
  }

  /**
   * The runs to read for an extent, which may need the disk.
   *
   * @param wanted tells the runs and archives that hold something of interest. The others are read
   *     only as far as they hide something.
   */
  List<Run> runsToRead(long extent, long sequence, Predicate<Place> wanted) {
    List<Run> stack = stack(extent, sequence);
    if (wantedArchive(extent, sequence, wanted) instanceof DeletionArchive archive) {
      stack = over(stack, archive.run(extent));
    }
    return downToLast(wanted, stack);
  }

  /** The runs to read for an extent's versions after a number, or null if that needs the disk. */
  @Nullable List<Run> cachedRunsToRead(long extent, long sequence, long since) {
    Predicate<Place> wanted = place -> place.newest() > since;
    List<Run> stack = stack(extent, sequence);
    if (wantedArchive(extent, sequence, wanted) instanceof DeletionArchive archive) {
      if (!(archive.cachedRun(extent) instanceof Run archived)) {
        return null;
      }
      stack = over(stack, archived);
    }
    return downToLast(wanted, stack);
  }

  /**
   * The first extent from this one upwards that may hold something, or {@link Long#MAX_VALUE}.
   *
   * @param sequences by shard
   */
  long nextExtent(long from, IntToLongFunction sequences, Predicate<Place> wanted) {
    long next = Objects.requireNonNullElse(extents.ceiling(from), Long.MAX_VALUE);
    for (List<Run> region : archives.subMap(DeletionArchive.regionOf(from), next).values()) {
      for (Run run : shown(region, sequences.applyAsLong(region.getFirst().shard()))) {
        if (wanted.test(run.place()) && run.archive().nextExtent(from) < next) {
          return run.archive().nextExtent(from);
        }
      }
    }
    return next;
  }

  /** Archives change first, so that a reader never misses what has moved into one. */
  void apply(List<Swap> swaps) {
    swaps.stream().filter(swap -> swap.any().isArchive()).forEach(this::apply);
    swaps.stream().filter(swap -> !swap.any().isArchive()).forEach(this::apply);
    changes.incrementAndGet();
  }

  private void apply(Swap swap) {
    Run any = swap.any();
    Map<Long, List<Run>> map = mapOf(any);
    List<Run> stack = new ArrayList<>(map.getOrDefault(any.extent(), List.of()));
    long growth = 0;
    for (Run run : swap.old()) {
      stack.remove(indexOf(stack, run.id()));
      growth -= run.isRetired() ? 0 : run.bytes();
    }
    for (Run run : swap.made()) {
      stack.add(indexOf(stack, run.id()), run);
      growth += run.isRetired() ? 0 : run.bytes();
    }
    if (stack.isEmpty()) {
      map.remove(any.extent());
      if (!any.isArchive()) {
        extents.remove(any.extent());
      }
    } else if (map.put(any.extent(), List.copyOf(stack)) == null && !any.isArchive()) {
      extents.add(any.extent());
    }
    if (shardBytes.merge(any.shard(), growth, Long::sum) == 0
        && runsOf(any.shard()).findAny().isEmpty()) {
      shardBytes.remove(any.shard());
    }
    size.addAndGet((long) swap.made().size() - swap.old().size());
  }

  private List<Run> stack(long extent) {
    return stacks.getOrDefault(extent, List.of());
  }

  private Map<Long, List<Run>> mapOf(Run run) {
    return run.isArchive() ? archives : stacks;
  }

  private @Nullable DeletionArchive wantedArchive(
      long extent, long sequence, Predicate<Place> wanted) {
    return archiveOf(extent, sequence) instanceof Run run
            && run.archive().has(extent)
            && wanted.test(run.place())
        ? run.archive()
        : null;
  }

  /** Where the run with this id is, or belongs. */
  private static int indexOf(List<Run> stack, long id) {
    int at = 0;
    while (at < stack.size() && stack.get(at).id() > id) {
      at++;
    }
    return at;
  }

  /** Neither {@code from} nor {@code until} rises on the way down a stack. */
  private static List<Run> shown(List<Run> stack, long sequence) {
    int start = 0;
    int end = stack.size();
    while (start < end && stack.get(start).entry().from() > sequence) {
      start++;
    }
    while (end > start && stack.get(end - 1).entry().until() <= sequence) {
      end--;
    }
    return end - start == stack.size() ? stack : stack.subList(start, end);
  }

  private static List<Run> downToLast(Predicate<Place> wanted, List<Run> stack) {
    int end = stack.size();
    while (end > 0 && !wanted.test(stack.get(end - 1).place())) {
      end--;
    }
    return end == stack.size() ? stack : stack.subList(0, end);
  }

  private static List<Run> over(List<Run> stack, Run bottom) {
    return Stream.concat(stack.stream(), Stream.of(bottom)).toList();
  }
}
