package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.store.TableUsage.Use;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the next merge: the sets of runs that each become one run. A merge writes one table, of
 * at most {@link #TABLE_BYTES} or else of one extent or one checkpoint, so the room that it needs
 * does not grow with the store. It takes its work from the heads of the queues in {@link Tiers}, so
 * its cost does not either. A planner serves for one choice, under the {@link Catalog}'s monitor.
 *
 * <p>Runs are merged only within a {@link Tier}. So no snapshot keeps a merge's input alive, and
 * keeping one costs only the versions that have been replaced since.
 *
 * <p>Waste is tolerated in proportion to the free room, since it saves rewriting. There are two
 * kinds: versions that newer runs hide, and the parts of tables whose runs have been merged away.
 * Once the disk has been full, nearly all of it is cleared, so that deleting makes room.
 */
final class MergePlanner {
  /** Why a merge is due. Reasons take turns, so that none starves another. */
  enum Reason {
    EMPTY_TABLE,
    BLOATED_TIER,
    DEEP_TIER,
    /**
     * Even writes make all extents due for a large merge at once. Tiers that wait for theirs have
     * their newest runs merged meanwhile, which is cheap.
     */
    WAITING_TIER
  }

  /** A tier is kept to this many runs, since a page may have to be read from each. */
  static final int TIER_RUNS = 12;

  /** The same while the runs take more than their share of the heap. */
  static final int CROWDED_TIER_RUNS = 3;

  /** How many runs may gather on a tier that is due, before they are merged by themselves. */
  static final int WAITING_RUNS = 8;

  private static final int WORTHWHILE_RUNS = 4;
  private static final long TABLE_BYTES = 64 << 20;

  /** Bounds a merge of tiny runs, and so how long it keeps the monitor. */
  private static final int MAX_MERGED_RUNS = 1 << 15;

  /** Each kind of waste, as a share of the rest, on a full disk and on a roomy one. */
  private static final double MIN_WASTE = 0.1;

  private static final double MAX_WASTE = 1;

  /** Gathering keeps the number of files in proportion to the data, however light the load. */
  static final int MAX_SMALL_TABLES = 64;

  private static final long SMALL_TABLE_BYTES = TABLE_BYTES / 4;
  private static final int MAX_GATHERED_TABLES = 4096;

  /**
   * The share of a table that must be waste for {@link #reclaim} to rewrite it, unless the store
   * has more waste than it tolerates.
   */
  private static final double RECLAIMED_WASTE = 0.02;

  private final Tiers tiers;
  private final TableUsage usage;
  private final Space space;
  private final int tierRuns;
  private final double waste;
  private final Set<Use> stuckTables;

  MergePlanner(
      Tiers tiers, Collection<Run> stuckRetired, TableUsage usage, Space space, boolean isCrowded) {
    this.tiers = tiers;
    this.usage = usage;
    this.space = space;
    tierRuns = isCrowded ? CROWDED_TIER_RUNS : TIER_RUNS;
    waste = Math.clamp(space.roomBytes() / (2.0 * tiers.bytes() + 1), MIN_WASTE, MAX_WASTE);
    stuckTables =
        Stream.concat(
                stuckRetired.stream(), tiers.stuck().stream().flatMap(tier -> tier.runs.stream()))
            .map(run -> Objects.requireNonNull(usage.of(run.table())))
            .collect(toSet());
  }

  /** How many runs too many the deepest tier has. */
  int lag() {
    return Math.max(0, tiers.greatestDepth() - TIER_RUNS);
  }

  /** Rises with the lag, and as the waste beyond the budget nears the room that is left. */
  double haste() {
    double urgency = overBudgetBytes() / Math.max(1, space.roomBytes());
    return MergePace.hasteFor(lag()) + IoRateLimiter.FULL_HASTE * Math.clamp(urgency, 0, 1);
  }

  /** A merge that is due for this reason and fits the disk, or nothing. */
  List<Merge> dueFor(Reason reason) {
    return switch (reason) {
      case EMPTY_TABLE -> clearTable();
      case BLOATED_TIER -> mergeBloatedTiers();
      case DEEP_TIER -> mergeTiersDeeperThan(tierRuns, tier -> newestRuns(tier.runs));
      case WAITING_TIER -> mergeTiersDeeperThan(TIER_RUNS + WAITING_RUNS, this::runsOnTop);
    };
  }

  /**
   * Rewrites the table with the largest share of waste, or nothing. That never needs more room than
   * the table takes, however large its extents are.
   */
  List<Merge> reclaim() {
    return reclaimable()
        .filter(use -> leftOf(use) <= space.freeBytes())
        .min(comparingDouble(use -> (double) leftOf(use) / use.table.bytes()))
        .map(use -> rewrite(List.of(use)))
        .orElse(List.of());
  }

  /** The least free room with which {@link #reclaim} would rewrite a table, or 0 if none is due. */
  long leastRoomToReclaim() {
    return reclaimable().mapToLong(MergePlanner::leftOf).min().orElse(0);
  }

  /** Copies the smallest tables into one, if there are too many small ones. */
  List<Merge> gatherSmallTables() {
    List<Use> small =
        movable()
            .takeWhile(use -> use.table.bytes() < SMALL_TABLE_BYTES)
            .limit(MAX_GATHERED_TABLES + MAX_SMALL_TABLES / 2)
            .toList();
    if (small.size() <= MAX_SMALL_TABLES) {
      return List.of();
    }
    List<Use> gathered = new ArrayList<>();
    long bytes = 0;
    for (Use use : small.subList(0, small.size() - MAX_SMALL_TABLES / 2)) {
      bytes += use.table.bytes();
      if (bytes <= TABLE_BYTES && fits(bytes)) {
        gathered.add(use);
      }
    }
    return gathered.size() > 1 ? rewrite(gathered) : List.of();
  }

  private Stream<Use> reclaimable() {
    boolean hasTooMuch =
        movable().mapToLong(use -> use.hiddenBytes).sum() > space.toleratedWasteBytes();
    return movable()
        .filter(
            use ->
                (hasTooMuch && use.hiddenBytes > 0)
                    || leftOf(use) <= use.table.bytes() * (1 - RECLAIMED_WASTE));
  }

  private static long leftOf(Use use) {
    return use.bytes - use.hiddenBytes;
  }

  /** Copies what is left of the emptiest table, so that it can be deleted. */
  private List<Merge> clearTable() {
    long tableBytes = usage.tableBytes();
    long runBytes = usage.runBytes();
    for (Use stuck : stuckTables) {
      tableBytes -= stuck.table.bytes();
      runBytes -= stuck.bytes;
    }
    if (tableBytes <= runBytes * (1 + waste)) {
      return List.of();
    }
    Use emptiest =
        movable().min(comparingDouble(use -> (double) use.bytes / use.table.bytes())).orElseThrow();
    return fits(emptiest.bytes) ? rewrite(List.of(emptiest)) : List.of();
  }

  private Stream<Use> movable() {
    return usage.smallestFirst().stream().filter(use -> !stuckTables.contains(use));
  }

  /** Copies each run of these tables, without what its tier hides of it. */
  private List<Merge> rewrite(Collection<Use> sources) {
    return sources.stream()
        .flatMap(use -> use.runs.stream())
        .sorted(comparingLong(Run::extent).thenComparingLong(Run::id))
        .map(run -> new Merge(List.of(run), run.isRetired() ? List.of() : above(run)))
        .toList();
  }

  private List<Run> above(Run run) {
    List<Run> tier = tiers.of(run).runs;
    return List.copyOf(tier.subList(0, tier.indexOf(run)));
  }

  /**
   * Merges tiers whole. The budget for waste is the store's, so a few busy extents may use all of
   * it. Once it is spent, the worst tiers go.
   */
  private List<Merge> mergeBloatedTiers() {
    Batch batch = new Batch();
    double excess = overBudgetBytes();
    for (Tier tier : tiers.mostBloatedFirst()) {
      if (tier.bloat() < 1 + (excess > 0 ? waste : MAX_WASTE)) {
        break;
      } else if (fits(tier.mergedBytes())) {
        if (!batch.add(tier.runs)) {
          break;
        }
        excess -= tier.hiddenBytes;
      }
    }
    return batch.merges;
  }

  private List<Merge> mergeTiersDeeperThan(int depth, Function<Tier, List<Run>> choice) {
    Batch batch = new Batch();
    for (Tier tier : tiers.deepestFirst()) {
      if (tier.depth() <= depth || !batch.add(choice.apply(tier))) {
        break;
      }
    }
    return batch.merges;
  }

  /** What has come since a tier was due, unless the merge that is due costs little more. */
  private List<Run> runsOnTop(Tier tier) {
    List<Run> due = newestRuns(tier.runs);
    List<Run> onTop = newestRuns(tier.runs.subList(0, tier.depth() - TIER_RUNS));
    return mergedBytes(due) <= 2 * mergedBytes(onTop) ? due : onTop;
  }

  /**
   * The newest runs, down to the last one that is no larger than those above it together. A larger
   * one ends a merge that is worthwhile, or the few like runs of a load would be taken too.
   */
  private List<Run> newestRuns(List<Run> runs) {
    int count = 0;
    long above = runs.getFirst().bytes();
    for (int i = 1; i < runs.size() && fits(above + runs.get(i).bytes()); i++) {
      if (i == 1 || runs.get(i).bytes() <= above) {
        count = i + 1;
      } else if (count >= WORTHWHILE_RUNS) {
        break;
      }
      above += runs.get(i).bytes();
    }
    return runs.subList(0, count);
  }

  /** The other half is left to the log and the checkpoints. */
  private boolean fits(long bytes) {
    return bytes <= Math.min(space.freeBytes(), space.allowedBytes()) / 2;
  }

  private double overBudgetBytes() {
    return tiers.bytes() - (tiers.bytes() - tiers.hiddenBytes()) * (1 + waste);
  }

  private static long mergedBytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.bytes() - run.hiddenBytes).sum();
  }

  /** The merges that go into one table. */
  private final class Batch {
    final List<Merge> merges = new ArrayList<>();
    private long bytes;
    private int inputs;

    /** Takes a merge of these runs, if there are any. Returns false if the table is full. */
    boolean add(List<Run> runs) {
      bytes += mergedBytes(runs);
      inputs += runs.size();
      if (!merges.isEmpty()
          && (bytes > Math.min(TABLE_BYTES, space.roomBytes() / 4) || inputs > MAX_MERGED_RUNS)) {
        return false;
      } else if (!runs.isEmpty()) {
        merges.add(new Merge(List.copyOf(runs), List.of()));
      }
      return true;
    }
  }
}
