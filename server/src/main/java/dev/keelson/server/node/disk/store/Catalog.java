package dev.keelson.server.node.disk.store;

import static java.util.stream.Collectors.groupingBy;

import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.store.Place.Kind;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Commits each change to the store's runs: first to the {@link ManifestLog}, and then to what is
 * kept in memory for reading and for planning. A commit costs what it changes.
 *
 * <p>Its monitor orders the commits, and guards {@link Tiers}, {@link TableUsage} and {@link
 * RetiredRuns}. It is held while waiting for the disk, so reads and the logic never take it.
 */
final class Catalog {
  final TableUsage usage = new TableUsage();
  final Tiers tiers = new Tiers(usage);
  final RetiredRuns retired = new RetiredRuns();

  private final Manifest manifest;
  private final ManifestLog log;
  private final Snapshots snapshots;
  private final Tables tables;
  private final IndexCaches indexes;

  /** Whether damage to a table is left to the reads that meet it. */
  private final boolean stopped;

  private long lastId;

  Catalog(
      Manifest manifest,
      ManifestLog log,
      Snapshots snapshots,
      Tables tables,
      IndexCaches indexes,
      boolean stopped) {
    this.manifest = manifest;
    this.log = log;
    this.snapshots = snapshots;
    this.tables = tables;
    this.indexes = indexes;
    this.stopped = stopped;
  }

  /** Takes in the entries of the log, in order of id. The snapshots have been recovered. */
  synchronized void recover(List<ManifestEntry> entries) throws IOException {
    IntFunction<NavigableSet<Long>> held = heldSequences();
    for (ManifestEntry entry : entries) {
      Run run = tables.reads.outlast(() -> load(entry));
      manifest.apply(List.of(Swap.adding(run)));
      usage.add(run);
      if (run.isRetired()) {
        retired.add(run);
      } else if (!run.isArchive()) {
        tiers.add(run, Objects.requireNonNull(held.apply(run.shard()).ceiling(entry.from())));
      }
      lastId = entry.id();
    }
  }

  long present() {
    return log.record().sequence();
  }

  /** Commits the next checkpoint, whose table and image have been written. Returns its runs. */
  synchronized List<Run> commitCheckpoint(
      List<Integer> droppedShards, List<Place> places, LogPosition cut, byte[] state)
      throws IOException, InterruptedException {
    long sequence = present() + 1;
    List<Swap> swaps = new ArrayList<>();
    droppedShards.stream()
        .distinct()
        .flatMap(manifest::runsOf)
        .filter(run -> !run.isRetired())
        .collect(groupingBy(run -> run.isArchive() ? ~run.extent() : run.extent()))
        .values()
        .forEach(stack -> swaps.add(Swap.retiring(stack, sequence)));
    List<Run> runs = new ArrayList<>();
    for (Place place : places) {
      runs.add(load(new ManifestEntry(++lastId, sequence, ManifestEntry.PRESENT, place)));
      swaps.add(Swap.adding(runs.getLast()));
    }
    log.commitCheckpoint(Swap.editOf(swaps), cut, state, snapshots.toRecord(), this::entries);
    apply(swaps);
    snapshots.advanceTo(sequence);
    return runs;
  }

  /** Puts what each merge made, at most one run, in the place of its inputs. Returns those runs. */
  synchronized List<Run> commitMerges(List<Merge> merges, List<List<Place>> made)
      throws IOException, InterruptedException {
    List<Swap> swaps = new ArrayList<>();
    for (int i = 0; i < merges.size(); i++) {
      List<Run> inputs = merges.get(i).runs().stream().map(manifest::current).toList();
      List<Run> output = new ArrayList<>();
      for (Place place : made.get(i)) {
        output.add(load(inputs.getFirst().entry().movedTo(place)));
      }
      swaps.add(new Swap(inputs, output));
    }
    commit(swaps);
    return swaps.stream().flatMap(swap -> swap.made().stream()).toList();
  }

  /** Changes nothing if the archive's shard has been dropped meanwhile. */
  synchronized void commitArchive(Archiving archiving, Place place)
      throws IOException, InterruptedException {
    if (manifest.current(archiving.stacks().getFirst().getFirst()).isRetired()) {
      tables.retire(tables.get(place.table()));
      return;
    }
    // It shows what the present's snapshots showed before, so they move to it.
    long present = present();
    List<Run> old = archiving.old() instanceof Run archive ? List.of(archive) : List.of();
    List<Run> made = new ArrayList<>(Swap.retiring(old, present).made());
    try {
      made.addFirst(load(new ManifestEntry(++lastId, present, ManifestEntry.PRESENT, place)));
    } catch (ReadFailedException e) {
      tables.retire(tables.get(place.table()));
      throw e;
    }
    List<Swap> swaps = new ArrayList<>(List.of(new Swap(old, made)));
    archiving.stacks().forEach(stack -> swaps.add(Swap.retiring(stack, present)));
    commit(swaps);
  }

  /**
   * Joins the tiers that released snapshots kept apart, and removes the runs that only they had.
   */
  synchronized void forgetReleasedSnapshots() throws IOException, InterruptedException {
    IntFunction<NavigableSet<Long>> held = heldSequences();
    tiers.join(held);
    List<Run> unshown = retired.unshown(held);
    if (!unshown.isEmpty()) {
      commit(unshown.stream().map(Swap::removing).toList());
    }
  }

  /**
   * Starts a new manifest file if the old one is mostly outdated or damaged, and the new one fits.
   */
  synchronized void rollOverIfDue(long freeBytes) throws IOException, InterruptedException {
    if (log.isDueForRollover(manifest.size())
        && manifest.size() * ManifestLog.ENTRY_BYTES <= freeBytes / 2) {
      log.rollOver(entries());
    }
  }

  /** Reads the indexes that reads are likely to need. See {@link Run#warm}. */
  void warm(List<Run> runs) throws IOException {
    for (Run run : runs) {
      if (run.place().mayHoldValues()) {
        try {
          run.warm();
        } catch (ReadFailedException leftToTheFirstRead) {
          // The error may pass, or the run is merged already.
        } catch (UncheckedIOException damage) {
          throw damage.getCause();
        }
      }
    }
  }

  /**
   * The record lists the snapshots as they are now, so it never has one that a merge has crossed.
   */
  private void commit(List<Swap> swaps) throws IOException, InterruptedException {
    log.commit(Swap.editOf(swaps), snapshots.toRecord(), this::entries);
    apply(swaps);
  }

  private void apply(List<Swap> swaps) {
    manifest.apply(swaps);
    for (Swap swap : swaps) {
      swap.made().forEach(usage::add);
      swap.old().forEach(usage::remove);
      swap.old().stream().filter(Run::isRetired).forEach(retired::remove);
      swap.made().stream().filter(Run::isRetired).forEach(retired::add);
      List<Run> old = inTiers(swap.old());
      List<Run> made = inTiers(swap.made());
      if (old.isEmpty()) {
        made.forEach(run -> tiers.add(run, run.entry().from()));
      } else if (made.isEmpty()) {
        old.forEach(run -> tiers.replace(List.of(run), List.of()));
      } else {
        tiers.replace(old, made);
      }
      swap.old().forEach(Run::evict);
    }
  }

  private static List<Run> inTiers(List<Run> runs) {
    return runs.stream().filter(run -> !run.isRetired() && !run.isArchive()).toList();
  }

  /** By shard, the sequences of the present and of the snapshots that are live now. */
  private IntFunction<NavigableSet<Long>> heldSequences() {
    List<StoreSnapshot> live = snapshots.all();
    Map<Integer, NavigableSet<Long>> byShard = new HashMap<>();
    return shard ->
        byShard.computeIfAbsent(
            shard,
            _ -> {
              NavigableSet<Long> held = new TreeSet<>(List.of(present()));
              live.forEach(snapshot -> held.add(snapshot.sequenceOf(shard)));
              return held;
            });
  }

  private Stream<ManifestEntry> entries() {
    return manifest.runs().map(Run::entry);
  }

  private Run load(ManifestEntry entry) throws IOException {
    Place place = entry.place();
    Table table = tables.get(place.table());
    if (!stopped) {
      table.verifyLength(place.end());
    }
    DeletionArchive archive =
        place.kind() == Kind.ARCHIVE ? new DeletionArchive(table, place, indexes, stopped) : null;
    return new Run(table, entry, archive, indexes);
  }
}
