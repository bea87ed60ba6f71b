package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.node.disk.io.ClockCache;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Place.Kind;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version each of some objects of an <em>extent</em>, which is 4,096 neighbouring pages.
 *
 * <p>On disk it is blocks in order of id, and then their {@link RunIndex}, which is read on demand
 * into a cache of fixed size. One that does not fit is read in parts: see {@link IndexSummary}. A
 * block holds objects of one page, and a large object has one to itself. A block of objects that
 * one commit deleted has no bytes, since the index says it all.
 *
 * <pre>
 * block  for each object, its number doubled plus one if it is deleted (8 bytes), and its value;
 *        for each object, where it ends in the block (4); a checksum
 * </pre>
 */
final class Run {
  static final int EXTENT_PAGES = 4096;

  /** An index earns a place in a full cache once each of its parts has been read this often. */
  private static final int READS_PER_PART = 4;

  private final Table table;
  private final ManifestEntry entry;
  private final Place place;
  private final @Nullable DeletionArchive archive;
  private final IndexCaches indexes;
  private final ClockCache.Slot<RunIndex> cached;
  private final ClockCache.Slot<long[][]> digests;
  private final ClockCache.Slot<IndexSummary> summary;
  private long digestBytes;

  /**
   * How many parts of the index were read since it was cached. Only a hint, so races do no harm.
   */
  private int partReads;

  /** What newer runs of its tier hide of it, as last tallied. It belongs to {@link Tiers}. */
  long hiddenBytes;

  /** The manifest lists an archive as a run too, of which only {@link #archive} is read. */
  Run(Table table, ManifestEntry entry, @Nullable DeletionArchive archive, IndexCaches indexes) {
    this.table = table;
    this.entry = entry;
    this.archive = archive;
    this.indexes = indexes;
    place = entry.place();
    cached = indexes.whole().slot();
    summary = indexes.summaries().slot();
    digests = indexes.whole().slot();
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

  ManifestEntry entry() {
    return entry;
  }

  long id() {
    return entry.id();
  }

  int shard() {
    return place.shard();
  }

  boolean isRetired() {
    return entry.isRetired();
  }

  Run retiredAt(long sequence) {
    return new Run(table, entry.retiredAt(sequence), archive, indexes);
  }

  boolean isArchive() {
    return archive != null;
  }

  DeletionArchive archive() {
    return Objects.requireNonNull(archive);
  }

  /** Frees what is cached of a run that has left the manifest. */
  void evict() {
    cached.clear();
    summary.clear();
    digests.clear();
    if (archive != null) {
      archive.evict();
    }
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

  /** An index that has at least this page's blocks, or null if that needs the disk. */
  @Nullable RunIndex cachedIndexOf(int page) {
    if (cached.get() instanceof RunIndex index) {
      return index;
    }
    return summary.get() instanceof IndexSummary known && !known.has(page) ? RunIndex.EMPTY : null;
  }

  /** An index that has at least this page's blocks. */
  RunIndex indexOf(int page) {
    if (cachedIndexOf(page) instanceof RunIndex index) {
      return index;
    } else if (summary.peek() instanceof IndexSummary known
        && !indexFitsInCache()
        && partReads++ < READS_PER_PART * (place.blocks() / IndexSummary.PART_BLOCKS)) {
      try {
        return Table.confirmingDamage(() -> known.read(table, place, page));
      } catch (UnusableFolderException e) {
        throw new UncheckedIOException(e);
      }
    }
    return index();
  }

  /** Whether the cache could take its index, and push out no other. */
  boolean indexFitsInCache() {
    return indexes.whole().fits(RunIndex.mostHeapBytes(place.blocks()));
  }

  /** By block, the digests that a {@link MappedReader} has made. They never displace an index. */
  long @Nullable [][] digests(RunIndex index) {
    long[][] byBlock = digests.get();
    if (byBlock == null) {
      if (digestBytes == 0) {
        digestBytes = MappedReader.digestBytes(index);
      }
      if (indexes.whole().isHalfEmptyWith(digestBytes)) {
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
      partReads = 0;
      cached.put(index, index.heapBytes());
    }
    return index;
  }

  /** The index, for work that passes over many runs and must not flush the cache. */
  RunIndex indexOnce() {
    if (cached.peek() instanceof RunIndex index) {
      return index;
    }
    return RunIndex.decode(readIndex(), place);
  }

  /** Caches the index if there is room, and in any case its summary. */
  void warm() {
    if (indexFitsInCache()) {
      index();
    } else {
      readIndex();
    }
  }

  /** Also makes the summary. */
  private byte[] readIndex() {
    try {
      byte[] section = table.readSection(place.indexOffset(), place.indexBytes());
      if (place.kind() != Kind.FORMAT_3 && summary.peek() == null) {
        IndexSummary made = IndexSummary.of(section, place);
        summary.put(made, made.heapBytes());
      }
      return section;
    } catch (UnusableFolderException e) {
      throw new UncheckedIOException(e);
    }
  }
}
