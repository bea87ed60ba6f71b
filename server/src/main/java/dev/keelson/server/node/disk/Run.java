package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.node.disk.Place.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Objects;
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
  private final ManifestEntry entry;
  private final Place place;
  private final @Nullable DeletionArchive archive;
  private final ClockCache indexes;
  private final ClockCache.Slot<RunIndex> cached;
  private final ClockCache.Slot<long[][]> digests;
  private long digestBytes;

  /** What newer runs of its tier hide of it, as last tallied. It belongs to {@link Tiers}. */
  long hiddenBytes;

  /** The manifest lists an archive as a run too, of which only {@link #archive} is read. */
  Run(Table table, ManifestEntry entry, @Nullable DeletionArchive archive, ClockCache indexes) {
    this.table = table;
    this.entry = entry;
    this.archive = archive;
    this.indexes = indexes;
    place = entry.place();
    cached = indexes.slot();
    digests = indexes.slot();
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
