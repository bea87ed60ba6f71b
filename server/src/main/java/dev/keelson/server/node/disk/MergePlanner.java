package dev.keelson.server.node.disk;

import static dev.keelson.server.node.disk.Run.bytesOf;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the next merge: the sets of runs that each become one run, in order of extent. A merge
 * writes one table, of at most {@link #TABLE_BYTES} or else of one extent or one checkpoint, so the
 * room that it needs does not grow with the store.
 *
 * <p>Runs are merged only within a <em>tier</em>: neighbours in a stack, of which every picture has
 * all or none. So no picture keeps a merge's input alive, and keeping one costs only the versions
 * that have been replaced since.
 *
 * <p>Waste is tolerated in proportion to the free room, since it saves rewriting. There are two
 * kinds: versions that newer runs hide, and the parts of tables whose runs have been merged away.
 */
final class MergePlanner {
  /** A tier is kept to this many runs, since a page may have to be read from each. */
  static final int TIER_RUNS = 12;

  private static final int WORTHWHILE_RUNS = 4;
  private static final long TABLE_BYTES = 64 << 20;

  /** Each kind of waste, as a share of the rest, on a full disk and on a roomy one. */
  private static final double MIN_WASTE = 0.1;

  private static final double MAX_WASTE = 1;

  private final Space space;
  private final double waste;
  private final Set<Run> used = new HashSet<>();
  private final List<List<Run>> tiers = new ArrayList<>();

  /** What each tier would take once merged. Most tiers stay as they are from plan to plan. */
  private final Map<List<Run>, Long> mergedBytes;

  /** Takes over, and updates, what earlier plans worked out. */
  MergePlanner(
      Manifest manifest,
      Collection<Manifest> pictures,
      Space space,
      Map<List<Run>, Long> mergedBytes) {
    this.mergedBytes = mergedBytes;
    this.space = space;
    waste = Math.clamp(space.roomBytes() / (2.0 * manifest.bytes() + 1), MIN_WASTE, MAX_WASTE);
    Set<Run> tops = new HashSet<>();
    for (Manifest picture : pictures) {
      picture.stacks().forEach(stack -> tops.add(stack.getFirst()));
      picture.runs().forEach(used::add);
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
    mergedBytes.keySet().retainAll(new HashSet<>(tiers));
  }

  /** How many runs too many the deepest tier has. */
  int lag() {
    return Math.max(0, tiers.stream().mapToInt(List::size).max().orElse(0) - TIER_RUNS);
  }

  /** Rises with the lag, and as the waste beyond the budget nears the room that is left. */
  int haste() {
    double urgency = overBudgetBytes() / Math.max(1, space.roomBytes());
    return lag() + (int) (IoRateLimiter.FULL_HASTE * Math.clamp(urgency, 0, 1));
  }

  /** A merge that is due and fits the disk, or nothing. Extents take turns, after this one. */
  List<List<Run>> next(long lastExtent) {
    List<List<Run>> merge = clearTable();
    double bloat = dueBloat();
    if (merge.isEmpty()) {
      merge = mergeTiersAfter(lastExtent, bloat);
    }
    return merge.isEmpty() && lastExtent >= 0 ? mergeTiersAfter(-1, bloat) : merge;
  }

  /** Copies what is left of the emptiest table, so that it can be deleted. */
  private List<List<Run>> clearTable() {
    Map<Table, List<Run>> tables = used.stream().collect(groupingBy(Run::table));
    if (tables.keySet().stream().mapToLong(Table::bytes).sum() <= bytesOf(used) * (1 + waste)) {
      return List.of();
    }
    List<Run> left =
        tables.values().stream()
            .min(comparingDouble(runs -> (double) bytesOf(runs) / runs.getFirst().table().bytes()))
            .orElseThrow();
    return fits(bytesOf(left))
        ? left.stream().sorted(comparingLong(Run::extent)).map(List::of).toList()
        : List.of();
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
        tiers.stream()
            .filter(tier -> fits(mergedBytes(tier)))
            .mapToDouble(this::bloat)
            .max()
            .orElse(1);
    return Math.clamp(worst, 1 + waste, 1 + MAX_WASTE);
  }

  private List<List<Run>> mergeTiersAfter(long lastExtent, double bloat) {
    long mostBytes = Math.min(TABLE_BYTES, space.roomBytes() / 4);
    List<List<Run>> merge = new ArrayList<>();
    long bytes = 0;
    long extent = lastExtent;
    for (List<Run> tier : tiers) {
      List<Run> due =
          tier.size() > 1 && tier.getFirst().extent() > extent ? dueIn(tier, bloat) : List.of();
      if (!due.isEmpty()) {
        bytes += mergedBytes(due);
        if (bytes > mostBytes && !merge.isEmpty()) {
          break;
        }
        merge.add(due);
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
    return mergedBytes.computeIfAbsent(runs, _ -> bytesOf(runs) - Overlay.hiddenBytes(runs));
  }
}
