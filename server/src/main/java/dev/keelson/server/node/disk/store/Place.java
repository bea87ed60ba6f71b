package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import java.util.List;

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

  int shard() {
    return Ids.shard(Run.firstIdOf(extent));
  }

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
