package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.node.disk.CheckpointRecord.Kind;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * One version each of some objects of an <em>extent</em>, which is 4,096 neighbouring pages.
 *
 * <p>On disk it is blocks in order of id, and then their {@link RunIndex}, which is read on demand
 * into a cache of fixed size. A block holds objects of one page, and a large object has one to
 * itself. A block of objects that one commit deleted has no bytes, since the index says it all.
 *
 * <pre>
 * block  for each object, its number doubled plus one if it is deleted (8 bytes), and its value;
 *        for each object, where it ends in the block (4); a checksum
 * </pre>
 */
final class Run {
  static final int EXTENT_PAGES = 4096;

  private final Table table;
  private final Place place;
  private final ClockCache indexes;
  private final ClockCache.Slot<RunIndex> cached;
  private final ClockCache.Slot<long[][]> digests;
  private long digestBytes;

  Run(Table table, Place place, ClockCache indexes) {
    this.table = table;
    this.place = place;
    this.indexes = indexes;
    cached = indexes.slot(this, _ -> {});
    digests = indexes.slot(this, _ -> {});
  }

  static long extentOf(long id) {
    return Ids.page(id) / EXTENT_PAGES;
  }

  static long firstIdOf(long extent) {
    return Ids.of(extent * EXTENT_PAGES, 0);
  }

  static int pageInExtent(long id) {
    return (int) (Ids.page(id) % EXTENT_PAGES);
  }

  static long bytesOf(Collection<Run> runs) {
    return runs.stream().mapToLong(Run::bytes).sum();
  }

  Table table() {
    return table;
  }

  Place place() {
    return place;
  }

  long extent() {
    return place.extent();
  }

  long bytes() {
    return place.bytes();
  }

  boolean holdsOnlyDeletions() {
    return place.kind() == Kind.DELETIONS;
  }

  /** Never waits. */
  @Nullable RunIndex cachedIndex() {
    return cached.get();
  }

  /** By block, the digests that a {@link MappedReader} has made. They never displace an index. */
  long @Nullable [][] digests(RunIndex index) {
    long[][] byBlock = digests.get();
    if (byBlock == null) {
      if (digestBytes == 0) {
        digestBytes = MappedReader.digestBytes(index);
      }
      if (indexes.isHalfEmptyWith(digestBytes)) {
        byBlock = new long[index.blocks()][];
        digests.put(byBlock, digestBytes);
      }
    }
    return byBlock;
  }

  /** The index, which is kept for the next read. */
  RunIndex index() {
    RunIndex index = cached.get();
    if (index == null) {
      index = indexOnce();
      cached.put(index, RunIndex.heapBytes(index.blocks()));
    }
    return index;
  }

  /** The index, for work that passes over many runs and must not flush the cache. */
  RunIndex indexOnce() {
    try {
      return cached.peek() instanceof RunIndex index ? index : RunIndex.read(table, place);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
