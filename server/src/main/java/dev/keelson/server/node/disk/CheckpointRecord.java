package dev.keelson.server.node.disk;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file whose replacement commits a checkpoint or a merge: a version byte, this record, and a
 * CRC32C.
 *
 * @param runs all that hold objects, the newest of an extent first, and the archives
 * @param cut where the log that the checkpoint does not cover begins
 * @param state the logic's, or null before the first checkpoint
 * @param olderRuns those that only the snapshots have
 */
public record CheckpointRecord(
    List<Place> runs,
    LogPosition cut,
    byte @Nullable [] state,
    List<Place> olderRuns,
    List<Snapshot> snapshots) {
  /**
   * An old snapshot of the store, which the history reads.
   *
   * @param places its runs and archives, numbered through {@code runs} and then {@code olderRuns}
   */
  public record Snapshot(long name, long[] places) {}

  /**
   * Where a run or an archive is in its table.
   *
   * @param extent an archive's is the first of its region
   * @param indexOffset where its blocks end, and its index or directory begins
   * @param newest its highest commit number
   */
  public record Place(
      Kind kind,
      long extent,
      long table,
      long offset,
      long indexOffset,
      int indexBytes,
      int blocks,
      long newest) {
    long end() {
      return indexOffset + indexBytes;
    }

    long bytes() {
      return end() - offset;
    }

    boolean mayHoldValues() {
      return kind == Kind.VALUES || kind == Kind.FORMAT_3;
    }
  }

  /** What is at a place. */
  public enum Kind {
    /** A run as data folder format 3 wrote it. */
    FORMAT_3,
    VALUES,
    /** A run in which every object is deleted. */
    DELETIONS,
    ARCHIVE
  }

  /** The runs of a {@link DeletionArchive}. */
  public record Directory(List<Place> runs) {
    static final Codec<Directory> CODEC = Codec.of(Directory.class);
  }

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

  static final CheckpointRecord NONE =
      new CheckpointRecord(List.of(), LogPosition.START, null, List.of(), List.of());

  private static final byte VERSION = 3;
  private static final byte FORMAT_3_VERSION = 2;
  private static final Codec<CheckpointRecord> CODEC = Codec.of(CheckpointRecord.class);

  /** The record of the store and of its old snapshots, by name. */
  static CheckpointRecord of(
      Manifest manifest, Map<Long, Manifest> kept, LogPosition cut, byte @Nullable [] state) {
    List<Place> runs = manifest.places().toList();
    Map<Place, Integer> numbers = new LinkedHashMap<>();
    ToLongFunction<Place> number = place -> numbers.computeIfAbsent(place, _ -> numbers.size());
    runs.forEach(place -> numbers.put(place, numbers.size()));
    List<Snapshot> snapshots = new ArrayList<>();
    kept.forEach(
        (name, old) -> snapshots.add(new Snapshot(name, old.places().mapToLong(number).toArray())));
    return new CheckpointRecord(
        runs, cut, state, numbers.keySet().stream().skip(runs.size()).toList(), snapshots);
  }

  List<Place> placesOf(Snapshot snapshot) {
    return Arrays.stream(snapshot.places())
        .mapToObj(n -> n < runs.size() ? runs.get((int) n) : olderRuns.get((int) n - runs.size()))
        .toList();
  }

  static CheckpointRecord read(Path file, Tables tables) throws IOException {
    if (!Files.exists(file)) {
      throw UnusableFolderException.damaged(file, "it is missing");
    }
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length - Integer.BYTES;
    if (end < 1
        || (bytes[0] != VERSION && bytes[0] != FORMAT_3_VERSION)
        || ByteBuffer.wrap(bytes).getInt(end) != crc(bytes, end)) {
      throw UnusableFolderException.damaged(file, "its checksum is wrong");
    } else if (bytes[0] == VERSION) {
      return CODEC.decodeOwn(bytes, 1, end - 1);
    }
    Format3 old = Codec.of(Format3.class).decodeOwn(bytes, 1, end - 1);
    List<Place> runs = new ArrayList<>();
    for (Format3Place run : old.runs()) {
      runs.add(run.complete(tables));
    }
    return new CheckpointRecord(runs, old.cut(), old.state(), List.of(), List.of());
  }

  void write(Path file) throws IOException {
    Output out = new Output();
    out.writeByte(VERSION);
    CODEC.write(this, out);
    int crc = crc(out.array(), out.size());
    out.setInt(out.reserveInt(), crc);
    DurableFiles.replace(file, out.toArray());
  }

  private static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
