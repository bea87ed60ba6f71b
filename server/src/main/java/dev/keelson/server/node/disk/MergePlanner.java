package dev.keelson.server.node.disk;

import static dev.keelson.server.node.disk.Run.bytesOf;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the next merge: the sets of runs that each become one run, in order of extent. A merge
 * writes one table, of at most {@link #TABLE_BYTES} or else of one extent or one checkpoint, so the
 * room that it needs does not grow with the store.
 *
 * <p>Runs are merged only within a <em>tier</em>: neighbours in a stack, of which every snapshot
 * has all or none. So no snapshot keeps a merge's input alive, and keeping one costs only the
 * versions that have been replaced since.
 *
 * <p>Waste is tolerated in proportion to the free room, since it saves rewriting. There are two
 * kinds: versions that newer runs hide, and the parts of tables whose runs have been merged away.
 * Once the disk has been full, nearly all of it is cleared, so that deleting makes room.
 */
final class MergePlanner {
  /** A tier is kept to this many runs, since a page may have to be read from each. */
  static final int TIER_RUNS = 12;

  private static final int WORTHWHILE_RUNS = 4;
  private static final long TABLE_BYTES = 64 << 20;

  /** Each kind of waste, as a share of the rest, on a full disk and on a roomy one. */
  private static final double MIN_WASTE = 0.1;

  private static final double MAX_WASTE = 1;

  /** Gathering keeps the number of files in proportion to the data, however light the load. */
  static final int MAX_SMALL_TABLES = 64;

  private static final long SMALL_TABLE_BYTES = TABLE_BYTES / 4;
  private static final int MAX_GATHERED_TABLES = 4096;

  /** The share of a table that must be waste for {@link #reclaim} to rewrite it. */
  private static final double RECLAIMED_WASTE = 0.02;

  private final Manifest manifest;
  private final Space space;
  private final double waste;
  private final Set<Run> used = new HashSet<>();
  private final List<List<Run>> tiers = new ArrayList<>();
  private final Collection<List<Run>> stacks;
  private final Map<Table, List<Run>> tables;

  private final Waste wasted;

  /**
   * Tiers in which a merge has met damage. They and their tables are left alone until they change.
   * A repair goes on top, so below a snapshot that takes until the snapshot goes.
   */
  private final Set<List<Run>> stuckTiers;

  private final Set<Table> stuckTables = new HashSet<>();

  /** Takes over, and updates, what earlier plans worked out. */
  MergePlanner(
      Manifest manifest,
      Collection<Manifest> snapshots,
      Space space,
      Waste wasted,
      Set<List<Run>> stuckTiers) {
    this.stuckTiers = stuckTiers;
    this.wasted = wasted;
    this.manifest = manifest;
    this.space = space;
    waste = Math.clamp(space.roomBytes() / (2.0 * manifest.bytes() + 1), MIN_WASTE, MAX_WASTE);
    Set<Run> tops = new HashSet<>();
    for (Manifest snapshot : snapshots) {
      snapshot.stacks().forEach(stack -> tops.add(stack.getFirst()));
      snapshot.runs().forEach(used::add);
    }
    manifest.runs().forEach(used::add);
    for (List<Run> stack : manifest.stacks()) {
      for (int from = 0, to = 1; to <= stack.size(); to++) {
        if (to == stack.size() || tops.contains(stack.get(to))) {
          tiers.add(stack.subList(from, to));
          from = to;
        }
      }
    }
    tables = used.stream().collect(groupingBy(Run::table));
    stacks = manifest.stacks();
    Set<List<Run>> wanted = new HashSet<>(tiers);
    stuckTiers.retainAll(wanted);
    stuckTiers.forEach(tier -> tier.forEach(run -> stuckTables.add(run.table())));
    wanted.addAll(stacks);
    snapshots.forEach(snapshot -> wanted.addAll(snapshot.stacks()));
    wasted.retain(wanted);
  }

  /** What could go if there were no snapshots, but for dropped shards, which they soon let go. */
  long snapshotBytes() {
    return bytesOf(
            used.stream().filter(run -> manifest.hasShard(Manifest.shardOf(run.extent()))).toList())
        - liveBytes()
        - tiers.stream().mapToLong(tier -> bytesOf(tier) - mergedBytes(tier)).sum();
  }

  /** The same, if the snapshots before this one were gone. */
  long snapshotBytesFrom(Manifest oldest) {
    Set<Run> below = oldest.runs().collect(toSet());
    return oldest.stacks().stream()
            .filter(stack -> manifest.hasShard(Manifest.shardOf(stack.getFirst().extent())))
            .mapToLong(this::mergedBytes)
            .sum()
        + tiers.stream()
            .filter(tier -> !below.contains(tier.getFirst()))
            .mapToLong(this::mergedBytes)
            .sum()
        - liveBytes();
  }

  /** These merges have met damage in an extent. */
  void onDamage(List<Merge> merges, long extent) {
    Set<Run> merged = merges.stream().flatMap(merge -> merge.runs().stream()).collect(toSet());
    tiers.stream()
        .filter(tier -> tier.getFirst().extent() == extent && !Collections.disjoint(tier, merged))
        .forEach(stuckTiers::add);
  }

  /** What the newest version of each object takes. */
  long liveBytes() {
    return stacks.stream().mapToLong(this::mergedBytes).sum();
  }

  /** How many runs too many the deepest tier has. */
  int lag() {
    return Math.max(0, mergeable().mapToInt(List::size).max().orElse(0) - TIER_RUNS);
  }

  /** Rises with the lag, and as the waste beyond the budget nears the room that is left. */
  int haste() {
    double urgency = overBudgetBytes() / Math.max(1, space.roomBytes());
    return lag() + (int) (IoRateLimiter.FULL_HASTE * Math.clamp(urgency, 0, 1));
  }

  /** A merge that is due and fits the disk, or nothing. Extents take turns, after this one. */
  List<Merge> next(long lastExtent) {
    List<Merge> merge = clearTable();
    double bloat = dueBloat();
    if (merge.isEmpty()) {
      merge = mergeTiersAfter(lastExtent, bloat);
    }
    if (merge.isEmpty() && lastExtent >= 0) {
      merge = mergeTiersAfter(-1, bloat);
    }
    return merge.isEmpty() ? gatherSmallTables() : merge;
  }

  /**
   * Rewrites the table with the largest share of waste, or nothing. That never needs more room than
   * the table takes, however large its extents are.
   */
  List<Merge> reclaim() {
    return reclaimable()
        .filter(table -> table.getValue() <= space.freeBytes())
        .min(comparingDouble(table -> (double) table.getValue() / table.getKey().bytes()))
        .map(table -> rewrite(Set.of(table.getKey())))
        .orElse(List.of());
  }

  /** The least free room with which {@link #reclaim} would rewrite a table, or 0 if none is due. */
  long leastRoomToReclaim() {
    return reclaimable().mapToLong(Map.Entry::getValue).min().orElse(0);
  }

  /** The tables that are worth rewriting, with what would be left of each. */
  private Stream<Map.Entry<Table, Long>> reclaimable() {
    Map<Table, Long> left = new HashMap<>();
    tables.forEach((table, runs) -> left.put(table, bytesOf(runs)));
    for (List<Run> tier : tiers) {
      long[] bytes = wasted.of(tier);
      for (int i = 0; i < bytes.length; i++) {
        left.merge(tier.get(i).table(), -bytes[i], Long::sum);
      }
    }
    return left.entrySet().stream()
        .filter(table -> table.getValue() <= table.getKey().bytes() * (1 - RECLAIMED_WASTE))
        .filter(table -> !stuckTables.contains(table.getKey()));
  }

  /** Copies what is left of the emptiest table, so that it can be deleted. */
  private List<Merge> clearTable() {
    List<List<Run>> movable =
        tables.values().stream()
            .filter(runs -> !stuckTables.contains(runs.getFirst().table()))
            .toList();
    if (movable.stream().mapToLong(runs -> runs.getFirst().table().bytes()).sum()
        <= movable.stream().mapToLong(Run::bytesOf).sum() * (1 + waste)) {
      return List.of();
    }
    List<Run> left =
        movable.stream()
            .min(comparingDouble(runs -> (double) bytesOf(runs) / runs.getFirst().table().bytes()))
            .orElseThrow();
    return fits(bytesOf(left)) ? rewrite(Set.of(left.getFirst().table())) : List.of();
  }

  /** Copies the smallest tables into one, if there are too many small ones. */
  private List<Merge> gatherSmallTables() {
    List<Table> small =
        tables.keySet().stream()
            .filter(table -> table.bytes() < SMALL_TABLE_BYTES && !stuckTables.contains(table))
            .sorted(comparingLong(Table::bytes))
            .toList();
    if (small.size() <= MAX_SMALL_TABLES) {
      return List.of();
    }
    Set<Table> gathered = new HashSet<>();
    long bytes = 0;
    int most = Math.min(small.size() - MAX_SMALL_TABLES / 2, MAX_GATHERED_TABLES);
    for (Table table : small.subList(0, most)) {
      bytes += table.bytes();
      if (bytes <= TABLE_BYTES && fits(bytes)) {
        gathered.add(table);
      }
    }
    return gathered.size() > 1 ? rewrite(gathered) : List.of();
  }

  /** Copies each run of these tables, without what its tier hides of it. */
  private List<Merge> rewrite(Set<Table> sources) {
    Map<Run, List<Run>> above = new HashMap<>();
    for (List<Run> tier : tiers) {
      for (int i = 1; i < tier.size(); i++) {
        if (sources.contains(tier.get(i).table())) {
          above.put(tier.get(i), tier.subList(0, i));
        }
      }
    }
    return used.stream()
        .filter(run -> sources.contains(run.table()))
        .sorted(comparingLong(Run::extent))
        .map(run -> new Merge(List.of(run), above.getOrDefault(run, List.of())))
        .toList();
  }

  /**
   * The bloat at which a tier is merged whole. The budget for waste is the store's, so a few busy
   * extents may use all of it. Once it is spent, the worst tiers go.
   */
  private double dueBloat() {
    if (overBudgetBytes() <= 0) {
      return 1 + MAX_WASTE;
    }
    double worst =
        mergeable()
            .filter(tier -> fits(mergedBytes(tier)))
            .mapToDouble(this::bloat)
            .max()
            .orElse(1);
    return Math.clamp(worst, 1 + waste, 1 + MAX_WASTE);
  }

  private List<Merge> mergeTiersAfter(long lastExtent, double bloat) {
    long mostBytes = Math.min(TABLE_BYTES, space.roomBytes() / 4);
    List<Merge> merge = new ArrayList<>();
    long bytes = 0;
    long extent = lastExtent;
    for (List<Run> tier : mergeable().toList()) {
      List<Run> due = tier.getFirst().extent() > extent ? dueIn(tier, bloat) : List.of();
      if (!due.isEmpty()) {
        bytes += mergedBytes(due);
        if (bytes > mostBytes && !merge.isEmpty()) {
          break;
        }
        merge.add(new Merge(due, List.of()));
        extent = tier.getFirst().extent();
      }
    }
    return merge;
  }

  private List<Run> dueIn(List<Run> tier, double bloat) {
    if (bloat(tier) >= bloat && fits(mergedBytes(tier))) {
      return tier;
    } else if (tier.size() <= TIER_RUNS) {
      return List.of();
    }
    // The newest runs, down to the last one that is no larger than those above it together.
    // A larger one ends a merge that is worthwhile, or the few like runs of a load would be taken
    // too.
    int count = 0;
    long above = tier.getFirst().bytes();
    for (int i = 1; i < tier.size() && fits(above + tier.get(i).bytes()); i++) {
      if (i == 1 || tier.get(i).bytes() <= above) {
        count = i + 1;
      } else if (count >= WORTHWHILE_RUNS) {
        break;
      }
      above += tier.get(i).bytes();
    }
    return tier.subList(0, count);
  }

  private Stream<List<Run>> mergeable() {
    return tiers.stream().filter(tier -> stuckTiers.isEmpty() || !stuckTiers.contains(tier));
  }

  /** The other half is left to the log and the checkpoints. */
  private boolean fits(long bytes) {
    return bytes <= space.freeBytes() / 2;
  }

  private double overBudgetBytes() {
    return tiers.stream()
        .mapToDouble(tier -> bytesOf(tier) - mergedBytes(tier) * (1 + waste))
        .sum();
  }

  private double bloat(List<Run> tier) {
    return (double) bytesOf(tier) / mergedBytes(tier);
  }

  private long mergedBytes(List<Run> runs) {
    return bytesOf(runs) - Arrays.stream(wasted.of(runs)).sum();
  }
}
