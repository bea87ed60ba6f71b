package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;

import dev.keelson.protocol.Ids;
import dev.keelson.server.node.disk.store.Tier.Extent;
import dev.keelson.server.node.disk.store.Tier.Layer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * The present's runs in {@link Tier}s, with the running totals and the queues from which merges are
 * planned. Each change updates only the tiers that it touches. The {@link Catalog}'s monitor guards
 * it.
 *
 * <p>Every checkpoint adds a {@link Layer} to each shard that it writes. Two layers are joined once
 * no snapshot lies between them, at the cost of the smaller.
 */
final class Tiers {
  /**
   * An extent is tallied at once when this fraction of it is stale, which bounds the work a run.
   */
  private static final int STALE_SHARE = 4;

  /** By shard, and then by the sequence of their newest checkpoint. */
  private final Map<Integer, NavigableMap<Long, Layer>> layers = new HashMap<>();

  private final Map<Long, Extent> extents = new HashMap<>();

  /** Tiers that are not stuck: those that have several runs, and those that have hidden bytes. */
  private final NavigableSet<Tier> deepestFirst =
      new TreeSet<>(comparingInt(Tier::depth).reversed().thenComparingLong(tier -> tier.serial));

  private final NavigableSet<Tier> mostBloatedFirst =
      new TreeSet<>(comparingDouble(Tier::bloat).reversed().thenComparingLong(tier -> tier.serial));

  /**
   * Tiers in which a merge has met damage. They and their tables are left alone until they change.
   * A repair goes on top, so below a snapshot that takes until the snapshot goes.
   */
  private final Set<Tier> stuck = new HashSet<>();

  /** Extents that have changed since their tally, and those of them that have changed much. */
  private final SequencedSet<Extent> stale = new LinkedHashSet<>();

  private final SequencedSet<Extent> veryStale = new LinkedHashSet<>();

  /** Extents whose tally guessed at the sizes of objects. */
  private final SequencedSet<Extent> guessed = new LinkedHashSet<>();

  private final Set<Extent> onlyDeletions = new LinkedHashSet<>();

  /** By shard, the sum of {@link Extent#outdatedBytes}. */
  private final Map<Integer, Long> outdatedBytes = new ConcurrentHashMap<>();

  private final TableUsage usage;
  private long lastSerial;
  private long bytes;
  private long hiddenBytes;
  private long liveBytes;

  Tiers(TableUsage usage) {
    this.usage = usage;
  }

  long bytes() {
    return bytes;
  }

  long hiddenBytes() {
    return hiddenBytes;
  }

  /** What the newest version of each object takes, as last tallied. */
  long liveBytes() {
    return liveBytes;
  }

  /** What a copy of a shard is sure to leave out of its runs. Any thread may ask. */
  long outdatedBytes(int shard) {
    return outdatedBytes.getOrDefault(shard, 0L);
  }

  /** What only snapshots need, from those with these sequences on, by shard. */
  long replacedBytesAfter(IntToLongFunction sequences) {
    long sum = 0;
    for (Map.Entry<Integer, NavigableMap<Long, Layer>> shard : layers.entrySet()) {
      for (Layer layer :
          shard.getValue().tailMap(sequences.applyAsLong(shard.getKey()), false).values()) {
        sum += layer.replacedBytes;
      }
    }
    return sum;
  }

  /** The most runs that a tier has which is not stuck. */
  int greatestDepth() {
    return deepestFirst.isEmpty() ? 1 : deepestFirst.first().depth();
  }

  Iterable<Tier> deepestFirst() {
    return deepestFirst;
  }

  Iterable<Tier> mostBloatedFirst() {
    return mostBloatedFirst;
  }

  Collection<Tier> stuck() {
    return stuck;
  }

  SequencedSet<Extent> stale() {
    return stale;
  }

  SequencedSet<Extent> veryStale() {
    return veryStale;
  }

  SequencedSet<Extent> guessed() {
    return guessed;
  }

  Set<Extent> onlyDeletions() {
    return onlyDeletions;
  }

  /** The tier of a run that is not retired. */
  Tier of(Run run) {
    Layer layer = layersOf(run.shard()).ceilingEntry(run.entry().from()).getValue();
    return Objects.requireNonNull(layer.tiers.get(extents.get(run.extent())));
  }

  /** Puts a run on top of its extent, in the layer of the first snapshot that may show it. */
  void add(Run run, long sequence) {
    Extent extent = extents.computeIfAbsent(run.extent(), Extent::new);
    Layer layer = layersOf(run.shard()).computeIfAbsent(sequence, _ -> new Layer());
    Tier tier = layer.tiers.get(extent);
    if (tier == null) {
      tier = new Tier(extent, layer, ++lastSerial);
      layer.tiers.put(extent, tier);
      extent.tiers.addFirst(tier);
    }
    unlist(tier);
    tier.runs.addFirst(run);
    count(tier, run, 1);
    list(tier);
    markStale(extent, Waste.workFor(run));
  }

  /** Puts runs in the place of neighbours in one tier. What a merge has dropped is known waste. */
  void replace(List<Run> old, List<Run> made) {
    Tier tier = of(old.getFirst());
    unlist(tier);
    int at = tier.runs.indexOf(old.getFirst());
    tier.runs.subList(at, at + old.size()).clear();
    tier.runs.addAll(at, made);
    old.forEach(run -> count(tier, run, -1));
    made.forEach(run -> count(tier, run, 1));
    Extent extent = tier.extent;
    long droppedBytes = Math.max(0, Run.bytesOf(old) - Run.bytesOf(made));
    setOutdatedBytes(extent, Math.max(0, extent.outdatedBytes - droppedBytes));
    if (tier.runs.isEmpty()) {
      setReplacedBytes(tier, 0);
      tier.layer.tiers.remove(extent);
      extent.tiers.remove(tier);
    } else {
      list(tier);
    }
    if (extent.tiers.isEmpty()) {
      forget(extent);
    } else if (Run.bytesOf(made) != Run.bytesOf(old)) {
      markStale(extent, 0);
    }
  }

  /**
   * Joins the layers that no snapshot keeps apart.
   *
   * @param held by shard, the sequences of the snapshots and of the present
   */
  void join(IntFunction<NavigableSet<Long>> held) {
    layers.forEach(
        (shard, bySequence) -> {
          bySequence.values().removeIf(layer -> layer.tiers.isEmpty());
          if (bySequence.size() > 1) {
            join(bySequence, held.apply(shard));
          }
        });
  }

  /** Leaves a tier alone until it changes. */
  void markStuck(Tier tier) {
    deepestFirst.remove(tier);
    mostBloatedFirst.remove(tier);
    stuck.add(tier);
  }

  /** Starts an extent's tally, and returns the runs of each tier. Later changes make it stale. */
  List<List<Run>> beginTally(Extent extent) {
    extent.staleWork = 0;
    stale.remove(extent);
    veryStale.remove(extent);
    guessed.remove(extent);
    return extent.tiers.stream().map(tier -> List.copyOf(tier.runs)).toList();
  }

  /** Has a tally that could not be finished made again. */
  void abandonTally(Extent extent) {
    if (!extent.tiers.isEmpty()) {
      stale.add(extent);
      veryStale.add(extent);
    }
  }

  /**
   * Takes over a tally, unless the extent has been dropped meanwhile. Runs may have come on top.
   */
  void endTally(Extent extent, Waste.Tally tally) {
    if (extent.tiers.isEmpty()) {
      return;
    }
    List<Tier> tallied =
        extent.tiers.subList(extent.tiers.size() - tally.tiers().size(), extent.tiers.size());
    long live = 0;
    for (int i = 0; i < tallied.size(); i++) {
      Tier tier = tallied.get(i);
      Waste.TierTally found = tally.tiers().get(i);
      setHiddenBytes(tier, found.hiddenBytes());
      setReplacedBytes(tier, found.replacedBytes());
      live += tier.mergedBytes() - tier.replacedBytes;
    }
    liveBytes += live - extent.liveBytes;
    extent.liveBytes = live;
    setOutdatedBytes(extent, Math.max(extent.outdatedBytes, tally.surelyHiddenBytes()));
    if (tally.guesses() > 0) {
      guessed.add(extent);
    }
  }

  private void join(NavigableMap<Long, Layer> bySequence, NavigableSet<Long> held) {
    for (Long lower = bySequence.firstKey(), upper;
        (upper = bySequence.higherKey(lower)) != null;
        lower = upper) {
      if (Objects.requireNonNull(held.ceiling(lower)) >= upper) {
        bySequence.put(
            upper,
            join(
                Objects.requireNonNull(bySequence.remove(lower)),
                Objects.requireNonNull(bySequence.get(upper))));
      }
    }
  }

  private Layer join(Layer lower, Layer upper) {
    boolean keepsLower = lower.tiers.size() >= upper.tiers.size();
    Layer kept = keepsLower ? lower : upper;
    for (Tier tier : (keepsLower ? upper : lower).tiers.values()) {
      Tier other = kept.tiers.get(tier.extent);
      tier.layer = kept;
      kept.replacedBytes += tier.replacedBytes;
      kept.tiers.put(
          tier.extent, other == null ? tier : keepsLower ? join(other, tier) : join(tier, other));
    }
    return kept;
  }

  /** How much of what the upper tier replaced lies in the lower one is left to the next tally. */
  private Tier join(Tier lower, Tier upper) {
    unlist(lower);
    unlist(upper);
    setReplacedBytes(upper, 0);
    lower.runs.addAll(0, upper.runs);
    lower.bytes += upper.bytes;
    lower.hiddenBytes += upper.hiddenBytes;
    lower.extent.tiers.remove(upper);
    list(lower);
    markStale(lower.extent, upper.runs.stream().mapToLong(Waste::workFor).sum());
    return lower;
  }

  private void setHiddenBytes(Tier tier, long[] byRun) {
    boolean changes = false;
    for (int i = 0; i < byRun.length; i++) {
      changes |= byRun[i] != tier.runs.get(i).hiddenBytes;
    }
    if (changes) {
      boolean wasStuck = stuck.contains(tier);
      unlist(tier);
      for (int i = 0; i < byRun.length; i++) {
        Run run = tier.runs.get(i);
        long more = byRun[i] - run.hiddenBytes;
        run.hiddenBytes += more;
        tier.hiddenBytes += more;
        hiddenBytes += more;
        usage.onHidden(run, more);
      }
      list(tier);
      if (wasStuck) {
        markStuck(tier);
      }
    }
  }

  private void setOutdatedBytes(Extent extent, long now) {
    outdatedBytes.merge(
        Ids.shard(Run.firstIdOf(extent.number)), now - extent.outdatedBytes, Long::sum);
    extent.outdatedBytes = now;
  }

  private static void setReplacedBytes(Tier tier, long replacedBytes) {
    tier.layer.replacedBytes += replacedBytes - tier.replacedBytes;
    tier.replacedBytes = replacedBytes;
  }

  private void count(Tier tier, Run run, int sign) {
    tier.bytes += sign * run.bytes();
    tier.hiddenBytes += sign * run.hiddenBytes;
    bytes += sign * run.bytes();
    hiddenBytes += sign * run.hiddenBytes;
    Extent extent = tier.extent;
    extent.work += sign * Waste.workFor(run);
    extent.valueRuns += run.holdsOnlyDeletions() ? 0 : sign;
    if (extent.valueRuns == 0) {
      onlyDeletions.add(extent);
    } else {
      onlyDeletions.remove(extent);
    }
  }

  private void markStale(Extent extent, long work) {
    extent.staleWork += work;
    stale.add(extent);
    if (extent.staleWork * STALE_SHARE >= extent.work) {
      veryStale.add(extent);
    }
  }

  private void forget(Extent extent) {
    extents.remove(extent.number);
    setOutdatedBytes(extent, 0);
    liveBytes -= extent.liveBytes;
    List.of(stale, veryStale, guessed, onlyDeletions).forEach(set -> set.remove(extent));
  }

  /** Must come before any change to what the queues are sorted by. */
  private void unlist(Tier tier) {
    if (tier.depth() > 1) {
      deepestFirst.remove(tier);
    }
    if (tier.hiddenBytes > 0) {
      mostBloatedFirst.remove(tier);
    }
    stuck.remove(tier);
  }

  private void list(Tier tier) {
    if (tier.depth() > 1) {
      deepestFirst.add(tier);
    }
    if (tier.hiddenBytes > 0) {
      mostBloatedFirst.add(tier);
    }
  }

  private NavigableMap<Long, Layer> layersOf(int shard) {
    return layers.computeIfAbsent(shard, _ -> new TreeMap<>());
  }
}
