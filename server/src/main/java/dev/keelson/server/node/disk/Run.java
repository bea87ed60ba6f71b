package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;

/**
 * One version each of some objects of an <em>extent</em>, which is 4,096 neighbouring pages.
 *
 * <p>On disk it is blocks in order of id, and then their index, which is also kept in memory. A
 * block holds objects of one page, and a large object has one to itself.
 *
 * <pre>
 * block  for each object, its number doubled plus one if it is deleted (8 bytes), and its value;
 *        for each object, where it ends in the block (4); a checksum
 * index  for each block, its offset in the table (8), the mask of its slots (8), its highest
 *        commit number (8), and its page within the extent (2); a checksum
 * </pre>
 */
final class Run {
  static final int EXTENT_PAGES = 4096;
  static final int INDEX_ENTRY_BYTES = 3 * Long.BYTES + Character.BYTES;

  private final Table table;
  private final CheckpointRecord.Place place;

  /** One longer than the others, to end the last block. */
  private final long[] offsets;

  private final long[] masks;
  private final long[] newest;
  private final char[] pages;

  /** Reads the index. */
  Run(Table table, CheckpointRecord.Place place) throws IOException {
    this.table = table;
    this.place = place;
    offsets = new long[place.blocks() + 1];
    masks = new long[place.blocks()];
    newest = new long[place.blocks()];
    pages = new char[place.blocks()];
    ByteBuffer index = ByteBuffer.allocate(indexBytes()).order(Table.ORDER);
    table.read(place.indexOffset(), index.array(), index.capacity());
    table.verify(place.indexOffset(), index.array(), 0, index.capacity());
    for (int block = 0; block < blocks(); block++) {
      offsets[block] = index.getLong();
      masks[block] = index.getLong();
      newest[block] = index.getLong();
      pages[block] = index.getChar();
    }
    offsets[blocks()] = place.indexOffset();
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

  CheckpointRecord.Place place() {
    return place;
  }

  long extent() {
    return place.extent();
  }

  long bytes() {
    return place.indexOffset() - offsets[0] + indexBytes();
  }

  int indexBytes() {
    return blocks() * INDEX_ENTRY_BYTES + Table.CHECKSUM_BYTES;
  }

  int blocks() {
    return place.blocks();
  }

  long offset(int block) {
    return offsets[block];
  }

  int length(int block) {
    return (int) (offsets[block + 1] - offsets[block]);
  }

  long mask(int block) {
    return masks[block];
  }

  /** The highest commit number in the block, so that checking a cached page needs no read. */
  long newest(int block) {
    return newest[block];
  }

  /** Counted from the start of the extent. */
  int page(int block) {
    return pages[block];
  }

  /** The first block of this page or of a later one, or else the number of blocks. */
  int firstBlockFrom(int page) {
    int block = Arrays.binarySearch(pages, (char) page);
    while (block > 0 && pages[block - 1] == page) {
      block--;
    }
    return block < 0 ? ~block : block;
  }
}
