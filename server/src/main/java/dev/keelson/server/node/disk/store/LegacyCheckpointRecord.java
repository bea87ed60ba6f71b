package dev.keelson.server.node.disk.store;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.keelson.protocol.Codec;
import dev.keelson.server.node.disk.store.Place.Kind;
import dev.keelson.server.node.disk.wal.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint record of data folder formats 3 to 5, which held the whole manifest of every
 * snapshot, and the logic's state. The first commit replaces it.
 *
 * @param runs all that hold objects, the newest of an extent first, and the archives
 * @param olderRuns those that only the snapshots have
 */
public record LegacyCheckpointRecord(
    List<Place> runs,
    LogPosition cut,
    byte @Nullable [] state,
    List<Place> olderRuns,
    List<Snapshot> snapshots) {
  /**
   * An old snapshot of the store.
   *
   * @param places its runs and archives, numbered through {@code runs} and then {@code olderRuns}
   */
  public record Snapshot(long name, long[] places) {}

  /** The record of data folder format 3, which left more to a run's index. */
  public record Format3(List<Format3Place> runs, LogPosition cut, byte @Nullable [] state) {}

  /** Where a run of format 3 is. */
  public record Format3Place(long extent, long table, long indexOffset, int blocks) {
    /** Reads the index for the rest. */
    private Place complete(Tables tables) throws IOException {
      RunIndex index = RunIndex.read(tables.get(table), with(0, 0));
      return with(index.offset(0), index.newest());
    }

    private Place with(long offset, long newest) {
      int indexBytes = blocks * RunIndex.BLOCK_BYTES + Table.CHECKSUM_BYTES;
      return new Place(
          Kind.FORMAT_3, extent, table, offset, indexOffset, indexBytes, blocks, newest);
    }
  }

  /** Names an extent's runs, or a region's archive. */
  private record Stack(long extent, boolean isArchive) {}

  static final byte VERSION = 3;
  static final byte FORMAT_3_VERSION = 2;

  static LegacyCheckpointRecord decode(VersionedFile file, Tables tables) throws IOException {
    if (file.version() == VERSION) {
      return file.decode(Codec.of(LegacyCheckpointRecord.class));
    }
    Format3 old = file.decode(Codec.of(Format3.class));
    List<Place> runs = new ArrayList<>();
    for (Format3Place run : old.runs()) {
      runs.add(tables.reads.outlast(() -> run.complete(tables)));
    }
    return new LegacyCheckpointRecord(runs, old.cut(), old.state(), List.of(), List.of());
  }

  /** Gives the snapshots sequences in the order of their names, and the present the last. */
  ManifestLog.Contents migrate() {
    List<ManifestEntry> entries = new ArrayList<>();
    Map<Stack, List<ManifestEntry>> shown = new HashMap<>();
    List<CheckpointRecord.Snapshot> kept = new ArrayList<>();
    for (Snapshot snapshot : snapshots.stream().sorted(comparingLong(Snapshot::name)).toList()) {
      long sequence = kept.size() + 1L;
      show(placesOf(snapshot), sequence, shown, entries);
      kept.add(new CheckpointRecord.Snapshot(snapshot.name(), sequence, List.of()));
    }
    long present = kept.size() + 1L;
    show(runs, present, shown, entries);
    return new ManifestLog.Contents(
        new CheckpointRecord(present, cut, 0, 0, 0, kept), state, entries);
  }

  /**
   * Makes the entries show exactly these places from a sequence on. A stack that has only grown
   * keeps its entries, and any other is retired whole.
   *
   * @param shown the stacks of the sequence before, oldest run first
   * @param entries by id
   */
  private static void show(
      List<Place> newestFirst,
      long sequence,
      Map<Stack, List<ManifestEntry>> shown,
      List<ManifestEntry> entries) {
    Map<Stack, List<Place>> wanted =
        newestFirst.reversed().stream()
            .collect(groupingBy(place -> new Stack(place.extent(), place.kind() == Kind.ARCHIVE)));
    shown.forEach(
        (stack, old) -> {
          List<Place> places = wanted.getOrDefault(stack, List.of());
          List<Place> bottom = places.subList(0, Math.min(old.size(), places.size()));
          if (!old.stream().map(ManifestEntry::place).toList().equals(bottom)) {
            old.forEach(entry -> entries.set((int) entry.id(), entry.retiredAt(sequence)));
            old.clear();
          }
        });
    wanted.forEach(
        (stack, places) -> {
          List<ManifestEntry> old = shown.computeIfAbsent(stack, _ -> new ArrayList<>());
          for (Place place : places.subList(old.size(), places.size())) {
            entries.add(new ManifestEntry(entries.size(), sequence, ManifestEntry.PRESENT, place));
            old.add(entries.getLast());
          }
        });
  }

  private List<Place> placesOf(Snapshot snapshot) {
    return Arrays.stream(snapshot.places())
        .mapToObj(n -> n < runs.size() ? runs.get((int) n) : olderRuns.get((int) n - runs.size()))
        .toList();
  }
}
