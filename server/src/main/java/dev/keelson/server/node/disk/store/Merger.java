package dev.keelson.server.node.disk.store;

import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.FullDisk;
import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Space;
import dev.keelson.server.node.disk.store.MergePlanner.Reason;
import dev.keelson.server.node.disk.store.Tier.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The merging thread's work, in short steps: it follows the release of snapshots, tallies waste,
 * merges, and deletes the tables that are no longer used. Any thread may ask for its figures.
 *
 * <p>A tally reads all of an extent's indexes, so a checkpoint cannot pay for one of each extent
 * that it touches. An extent is tallied when a good part of it has changed. The others take turns,
 * within a fixed budget, unless the disk is short of room.
 */
final class Merger {
  /** Free room changes without notice, so even a quiet store is looked at this often. */
  static final long QUIET_NANOS = 5_000_000_000L;

  /** The first deletions give a full disk room. The rest of them come in the next checkpoints. */
  private static final int CHECKPOINTS_TO_CLEAR = 3;

  private static final long MAX_SPARE_BYTES = 2L << 30;

  /** As {@link #awaitedBytes}: a write has failed, and any more room may be enough. */
  private static final long ANY_MORE = 1;

  /** After this much tallying, merges get a turn. See {@link Waste#workFor}. */
  private static final long TALLY_WORK_PER_STEP = 1 << 21;

  /** What each change, and each quiet period, allows for extents that have changed little. */
  private static final long TALLY_BUDGET = 1 << 17;

  /** What the snapshots from one on cost, when it was the oldest of those asked about. */
  private record SnapshotCost(@Nullable StoreSnapshot oldest, long bytes) {}

  /** Merges to do, how fast, and what a short disk waits for if there are none. */
  private record Plan(List<Merge> merges, int lag, double haste, long awaitedBytes) {}

  private final Catalog catalog;
  private final Tiers tiers;
  private final Manifest manifest;
  private final Snapshots snapshots;
  private final Tables tables;
  private final StoreLimits limits;
  private final TableWriter writer;
  private final Waste waste = new Waste();
  private final MergePace pace = new MergePace(System.nanoTime());

  /** Counts the checkpoints and the released snapshots, either of which may leave waste. */
  private final AtomicLong version = new AtomicLong();

  /** How many more checkpoints may bring the deletions that a full disk has called for. */
  private final AtomicInteger checkpointsToClear = new AtomicInteger();

  private final AtomicLong mergedBytes = new AtomicLong();
  private volatile SnapshotCost snapshotCost = new SnapshotCost(null, 0);
  private volatile SnapshotCost chargedCost = snapshotCost;
  private volatile long chargedFrom;
  private volatile long liveBytes;

  /** The version at which a disk that was short of room had nothing left to clear, or -1. */
  private volatile long clearedVersion = -1;

  /** How far behind the merge under way is, or 0 if none is. */
  private volatile int lag;

  /** The free room for which clearing a short disk waits, or 0. */
  private volatile long awaitedBytes;

  /** Whether idle time goes into measuring what tallies have guessed. */
  volatile boolean measuresCopies;

  /** Whether what is left of the budget for tallies does, so that snapshots are charged in full. */
  volatile boolean measuresSnapshots;

  private final Deque<Reason> turns = new ArrayDeque<>(List.of(Reason.values()));

  /**
   * The retired runs in which a merge has met damage. Their tables are left alone until they go.
   */
  private final Set<Run> stuckRetired = new HashSet<>();

  /** The version at which archiving last met damage. Only a checkpoint can hide that. */
  private long stuckArchivingVersion = -1;

  private long tallyBudget;
  private long budgetVersion = -1;
  private long budgetNanos;

  /** Whether the disk has been full, and there may still be waste to clear. */
  private boolean reclaiming;

  /** Whether runs that no snapshot shows are kept only because there is no room to commit. */
  private boolean isRecordStale;

  Merger(
      Catalog catalog, Manifest manifest, Snapshots snapshots, Tables tables, StoreLimits limits) {
    this.catalog = catalog;
    this.manifest = manifest;
    this.snapshots = snapshots;
    this.tables = tables;
    this.limits = limits;
    tiers = catalog.tiers;
    writer = new TableWriter(tables);
  }

  void onCheckpoint(long bytes) {
    pace.onCheckpoint(bytes, System.nanoTime());
    checkpointsToClear.updateAndGet(left -> Math.max(0, left - 1));
    version.incrementAndGet();
  }

  void onRelease() {
    version.incrementAndGet();
  }

  /** Returns whether that is a change. */
  boolean chargeFrom(long name) {
    boolean changes = name != chargedFrom;
    chargedFrom = name;
    return changes;
  }

  /** What the store holds only for old snapshots, or 0 while that is being worked out again. */
  long snapshotBytes() {
    SnapshotCost cost = snapshotCost;
    return cost.oldest != null && snapshots.isLive(cost.oldest) ? cost.bytes : 0;
  }

  /** The same, as if those that are not charged were gone. */
  long chargedSnapshotBytes() {
    SnapshotCost cost = chargedCost;
    return cost.oldest != null && cost.oldest.name() >= chargedFrom && snapshots.isLive(cost.oldest)
        ? cost.bytes
        : 0;
  }

  /** Until merging has run out of work, it errs on the high side. */
  Space.Clearable clearable() {
    return clearedVersion == version.get()
        ? new Space.Clearable(snapshotBytes(), true)
        : new Space.Clearable(Math.max(0, tables.bytes() - liveBytes), false);
  }

  long liveBytes() {
    return liveBytes;
  }

  long awaitedBytes() {
    return awaitedBytes;
  }

  int lag() {
    return lag;
  }

  long mergedBytes() {
    return mergedBytes.get();
  }

  /**
   * Takes a step. Returns false if no work is due.
   *
   * @throws ReadFailedException if the step must wait for an error to pass, or for a repair
   */
  boolean step(Space.Gauge gauge) throws IOException, InterruptedException {
    long seen = version.get();
    retireUnusedTables();
    Space space = gauge.measure();
    if (space.isShort()) {
      checkpointsToClear.set(CHECKPOINTS_TO_CLEAR);
    }
    reclaiming |= checkpointsToClear.get() > 0;
    // What is cleared from a full disk is given back, and not kept to be overwritten.
    tables.trimSpares(reclaiming ? 0 : Math.clamp(space.roomBytes() / 8, 0, MAX_SPARE_BYTES));
    boolean mayBeCleared = true;
    try {
      rollOverIfDue(space);
      boolean owesTallies = tallyChanges(seen);
      boolean worked = archive(seen) || merge(gauge.measure(), owesTallies);
      mayBeCleared = !worked;
      return worked;
    } catch (ReadFailedException e) {
      lag = 0; // Checkpoints must not wait for this merge, least of all one with its repair.
      mayBeCleared = e instanceof DamagedBlockException;
      throw e;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (IOException e) {
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
      lag = 0;
      awaitedBytes = space.isShort() ? ANY_MORE : 0;
      return false; // Something else took the room. The next plan allows for that.
    } finally {
      clearedVersion = space.isShort() && mayBeCleared ? seen : -1;
    }
  }

  private void retireUnusedTables() throws IOException, InterruptedException {
    isRecordStale = !FullDisk.tryOnce(catalog::forgetReleasedSnapshots);
    List<Table> unused;
    synchronized (catalog) {
      unused = catalog.usage.takeUnused();
    }
    for (Table table : unused) {
      tables.retire(table);
    }
  }

  private void rollOverIfDue(Space space) throws IOException, InterruptedException {
    var _ = FullDisk.tryOnce(() -> catalog.rollOverIfDue(space.freeBytes()));
  }

  /** Returns whether more must be tallied before the store may rest. */
  private boolean tallyChanges(long seen) {
    if (seen != budgetVersion || System.nanoTime() - budgetNanos >= QUIET_NANOS) {
      tallyBudget = TALLY_BUDGET;
      budgetVersion = seen;
      budgetNanos = System.nanoTime();
    }
    long work = tally(tiers.veryStale(), TALLY_WORK_PER_STEP, false);
    tallyBudget -=
        tally(tiers.stale(), reclaiming ? TALLY_WORK_PER_STEP - work : tallyBudget, false);
    if (measuresSnapshots) {
      tallyBudget -= tally(tiers.guessed(), tallyBudget, true);
    }
    synchronized (catalog) {
      return !(reclaiming ? tiers.stale() : tiers.veryStale()).isEmpty();
    }
  }

  /** Tallies extents from the head of a queue, until that has cost so much. Returns the cost. */
  private long tally(SequencedSet<Extent> queue, long mostWork, boolean measures) {
    long work = 0;
    while (work < mostWork) {
      Extent extent;
      List<List<Run>> runs;
      synchronized (catalog) {
        if (queue.isEmpty()) {
          break;
        }
        extent = queue.getFirst();
        runs = tiers.beginTally(extent);
      }
      Waste.Tally tally;
      try {
        tally = waste.tally(runs, measures);
      } catch (ReadFailedException e) {
        synchronized (catalog) {
          tiers.abandonTally(extent);
        }
        throw e;
      }
      synchronized (catalog) {
        tiers.endTally(extent, tally);
      }
      work += tally.work();
    }
    return work;
  }

  private boolean merge(Space space, boolean owesTallies) throws IOException, InterruptedException {
    Plan plan = plan(space);
    if (plan.merges.isEmpty() && (reclaiming || measuresCopies) && hasGuesses()) {
      tally(tiers.guessed(), TALLY_WORK_PER_STEP, true);
      plan = plan(space);
    }
    List<Merge> merges = plan.merges;
    awaitedBytes = 0;
    if (merges.isEmpty()) {
      lag = 0;
      reclaiming = reclaiming && (owesTallies || hasGuesses());
      if (space.isShort() && !reclaiming) {
        awaitedBytes = isRecordStale ? ANY_MORE : plan.awaitedBytes;
      }
      return reclaiming || owesTallies || (measuresCopies && hasGuesses());
    }
    lag = plan.lag;
    List<List<Place>> made;
    try {
      made = writer.write(tables.newNumber(), merges, rateLimiter(plan));
    } catch (DamagedBlockException e) {
      markStuck(merges, e.page() / Run.EXTENT_PAGES);
      throw e;
    }
    List<Run> runs = new ArrayList<>();
    FullDisk.outlast("a merge", () -> runs.addAll(catalog.commitMerges(merges, made)));
    mergedBytes.addAndGet(Run.bytesOf(runs));
    catalog.warm(runs);
    return true;
  }

  private IoRateLimiter rateLimiter(Plan plan) {
    double haste = plan.haste + (reclaiming ? MergePace.RECLAIMING_HASTE : 0);
    return pace.rateLimiter(plan.lag, haste, System.nanoTime());
  }

  /** Also brings up to date what the data and the snapshots are known to take. */
  private Plan plan(Space space) {
    StoreSnapshot oldest = snapshots.oldestFrom(0);
    StoreSnapshot charged = snapshots.oldestFrom(chargedFrom);
    synchronized (catalog) {
      updateCosts(oldest, charged);
      stuckRetired.removeIf(run -> !catalog.retired.contains(run));
      MergePlanner planner =
          new MergePlanner(
              tiers, stuckRetired, catalog.usage, space, manifest.size() > limits.runs());
      List<Merge> merges = List.of();
      for (int i = 0; i < turns.size() && merges.isEmpty(); i++) {
        turns.addLast(turns.removeFirst());
        merges = planner.dueFor(turns.getLast());
      }
      merges = merges.isEmpty() ? planner.gatherSmallTables() : merges;
      merges = merges.isEmpty() && reclaiming ? planner.reclaim() : merges;
      long awaited = merges.isEmpty() && space.isShort() ? planner.leastRoomToReclaim() : 0;
      return new Plan(merges, planner.lag(), planner.haste(), awaited);
    }
  }

  /** Dropped shards are not counted, since the snapshots soon let go of them. */
  private void updateCosts(@Nullable StoreSnapshot oldest, @Nullable StoreSnapshot charged) {
    liveBytes = tiers.liveBytes();
    long all =
        oldest == null
            ? 0
            : tiers.replacedBytesAfter(oldest::sequenceOf)
                + catalog.retired.bytesOf(shard -> manifest.bytes(shard) > 0);
    snapshotCost = new SnapshotCost(oldest, all);
    chargedCost =
        charged == null || charged.equals(oldest)
            ? new SnapshotCost(charged, all)
            : new SnapshotCost(charged, tiers.replacedBytesAfter(charged::sequenceOf));
  }

  private boolean hasGuesses() {
    synchronized (catalog) {
      return !tiers.guessed().isEmpty();
    }
  }

  private void markStuck(List<Merge> merges, long damagedExtent) {
    synchronized (catalog) {
      merges.stream()
          .map(merge -> manifest.current(merge.runs().getFirst()))
          .filter(run -> run.extent() == damagedExtent)
          .forEach(
              run -> {
                if (run.isRetired()) {
                  stuckRetired.add(run);
                } else {
                  tiers.markStuck(tiers.of(run));
                }
              });
    }
  }

  private boolean archive(long seen) throws IOException, InterruptedException {
    if (seen == stuckArchivingVersion) {
      return false;
    }
    Optional<Archiving> due;
    synchronized (catalog) {
      due = Archiving.dueIn(tiers, manifest, catalog.present());
    }
    if (due.isPresent()) {
      Place place;
      try {
        place = writer.writeArchive(tables.newNumber(), due.get(), new IoRateLimiter(0));
      } catch (DamagedBlockException e) {
        stuckArchivingVersion = seen;
        throw e;
      }
      FullDisk.outlast("a merge", () -> catalog.commitArchive(due.get(), place));
      mergedBytes.addAndGet(place.bytes());
    }
    return due.isPresent();
  }
}
