package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Place.Directory;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The extents of a <em>region</em> (4,096 extents) in which everything was deleted. It takes them
 * out of the {@link Manifest}, so that they cost one bit of memory each.
 *
 * <p>It is a table of its own: a run for each such extent, and then a {@link Directory} of them,
 * which is read on demand. Its runs lie below whatever the manifest has for their extents.
 */
final class DeletionArchive {
  static final int REGION_EXTENTS = 4096;

  private static final int RUN_HEAP_BYTES = 160;

  private final Table table;
  private final Place place;
  private final IndexCaches indexes;
  private final ClockCache.Slot<Run[]> directory;
  private final BitSet extents = new BitSet();

  /**
   * Reads the directory.
   *
   * @param mayBeDamaged whether to do without a directory that cannot be read. It may then have any
   *     extent, and only the reads that need its deletions fail
   */
  DeletionArchive(Table table, Place place, IndexCaches indexes, boolean mayBeDamaged)
      throws UnusableFolderException {
    this.table = table;
    this.place = place;
    this.indexes = indexes;
    directory = indexes.whole().slot();
    try {
      readDirectory().runs().forEach(run -> extents.set(inRegion(run.extent())));
    } catch (UnusableFolderException e) {
      if (!mayBeDamaged) {
        throw e;
      }
      extents.set(0, REGION_EXTENTS);
    }
  }

  /** A region is named by its first extent. */
  static long regionOf(long extent) {
    return extent - inRegion(extent);
  }

  void evict() {
    directory.clear();
  }

  boolean has(long extent) {
    return extents.get(inRegion(extent));
  }

  /** Its first extent from this one upwards, or {@link Long#MAX_VALUE}. */
  long nextExtent(long from) {
    int next = extents.nextSetBit(Math.clamp(from - place.extent(), 0, REGION_EXTENTS));
    return next < 0 ? Long.MAX_VALUE : place.extent() + next;
  }

  /** The run of an extent that it has, if finding that needs no read. */
  @Nullable Run cachedRun(long extent) {
    return directory.get() instanceof Run[] runs ? runs[inRegion(extent)] : null;
  }

  /** The run of an extent that it has. */
  Run run(long extent) {
    Run[] runs = directory.get();
    if (runs == null) {
      runs = new Run[extents.length()];
      try {
        for (Run run : readRuns()) {
          runs[inRegion(run.extent())] = run;
        }
      } catch (UnusableFolderException e) {
        throw new UncheckedIOException(e);
      }
      directory.put(runs, (long) RUN_HEAP_BYTES * runs.length);
    }
    return runs[inRegion(extent)];
  }

  List<Run> readRuns() throws UnusableFolderException {
    return readDirectory().runs().stream()
        .map(
            run ->
                new Run(table, new ManifestEntry(0, 0, ManifestEntry.PRESENT, run), null, indexes))
        .toList();
  }

  Directory readDirectory() throws UnusableFolderException {
    byte[] bytes = table.readSection(place.indexOffset(), place.indexBytes());
    return Directory.CODEC.decodeOwn(bytes, 0, bytes.length - Table.CHECKSUM_BYTES);
  }

  private static int inRegion(long extent) {
    return (int) (extent % REGION_EXTENTS);
  }
}
