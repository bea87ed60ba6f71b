package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Limits;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Place.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the blocks of a {@link Run} are, and which objects each holds. It never changes.
 *
 * <p>On disk it is {@link IndexEntries}. In data folder format 3 each block had its offset (8
 * bytes), mask (8), highest commit number (8) and page (2).
 */
final class RunIndex {
  /** What a block took on disk in format 3. */
  static final int BLOCK_BYTES = 3 * Long.BYTES + Character.BYTES;

  /** The index of a page that a run lacks. */
  static final RunIndex EMPTY = new RunIndex(0);

  /** What a block has for each object beside its value. */
  static final int OBJECT_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;

  private static final int OVERHEAD_BYTES = 208;
  private static final int SHORT_RUN_BLOCKS = 64;

  /** A block, as the writer describes it. */
  record Block(int page, int length, long mask, long newest) {
    boolean follows(Block last, int pageStep, long newestStep) {
      return mask == last.mask
          && length == last.length
          && page == last.page + pageStep
          && newest == last.newest + newestStep;
    }
  }

  // A block's numbers lie side by side, so that a read finds them in one cache line. The first is
  // its offset times the pages of an extent, plus its page.
  private static final int MASK = 1;
  private static final int NEWEST = 2;
  private static final int ENTRY_LONGS = 3;

  private final int blocks;

  /** One more offset follows the last block's numbers, to end it. */
  private final long[] entries;

  /**
   * For each 64 pages, a mask of those that have blocks and then the first such block. Most runs of
   * a stack lack any one page, and so tell that from one cache line. A short run needs none.
   */
  private final long[] groups;

  private RunIndex(int blocks) {
    groups = new long[groupLongs(blocks)];
    this.blocks = blocks;
    entries = new long[blocks * ENTRY_LONGS + 1];
  }

  static RunIndex read(Table table, Place place) throws UnusableFolderException {
    return decode(table.readSection(place.indexOffset(), place.indexBytes()), place);
  }

  static RunIndex decode(byte[] bytes, Place place) {
    RunIndex index = new RunIndex(place.blocks());
    if (place.kind() == Kind.FORMAT_3) {
      index.decodeFormat3(ByteBuffer.wrap(bytes).order(Table.ORDER), place.indexOffset());
    } else {
      IndexEntries stored =
          new IndexEntries(bytes, bytes.length - Table.CHECKSUM_BYTES, place.offset(), 0, 0);
      for (int block = 0; stored.next(); block++) {
        index.set(block, stored.offset(), stored.mask(), stored.newest(), stored.page());
      }
      index.setEnd(stored.endOffset());
    }
    for (int block = index.groups.length == 0 ? -1 : index.blocks() - 1; block >= 0; block--) {
      int group = index.page(block) / Long.SIZE * 2;
      index.groups[group] |= 1L << index.page(block);
      index.groups[group + 1] = block;
    }
    return index;
  }

  /** An index of only one page's blocks. */
  static RunIndex ofPage(IndexEntries stored, int page) {
    List<Block> found = new ArrayList<>();
    long offset = 0;
    while (stored.next() && stored.page() <= page) {
      if (stored.page() == page) {
        offset = found.isEmpty() ? stored.offset() : offset;
        int length = (int) (stored.endOffset() - stored.offset());
        found.add(new Block(page, length, stored.mask(), stored.newest()));
      }
    }
    RunIndex index = new RunIndex(found.size());
    for (int at = 0; at < found.size(); at++) {
      Block block = found.get(at);
      index.set(at, offset, block.mask, block.newest, page);
      offset += block.length;
    }
    index.setEnd(offset);
    return index;
  }

  static long heapBytes(int blocks) {
    return OVERHEAD_BYTES + ((long) blocks * ENTRY_LONGS + groupLongs(blocks)) * Long.BYTES;
  }

  int blocks() {
    return blocks;
  }

  long offset(int block) {
    return entries[block * ENTRY_LONGS] / Run.EXTENT_PAGES;
  }

  /** It is 0 if all the block's objects were deleted by one commit, its newest. */
  int length(int block) {
    return (int) (offset(block + 1) - offset(block));
  }

  /** The length of a block's value if that is large, and so alone in it. Otherwise 0. */
  int largeValueLength(int block) {
    int length = length(block) - OBJECT_OVERHEAD_BYTES - Table.CHECKSUM_BYTES;
    return length > Limits.SMALL_OBJECT_BYTES && Long.bitCount(mask(block)) == 1 ? length : 0;
  }

  long mask(int block) {
    return entries[block * ENTRY_LONGS + MASK];
  }

  /** The highest commit number in the block, so that checking a cached page needs no read. */
  long newest(int block) {
    return entries[block * ENTRY_LONGS + NEWEST];
  }

  long newest() {
    return IntStream.range(0, blocks).mapToLong(this::newest).max().orElse(0);
  }

  /** Counted from the start of the extent. */
  int page(int block) {
    return (int) entries[block * ENTRY_LONGS] & (Run.EXTENT_PAGES - 1);
  }

  /** The first block of this page or of a later one, or else the number of blocks. */
  int firstBlockFrom(int page) {
    int low = 0;
    for (int high = blocks; low < high; ) {
      int middle = (low + high) >>> 1;
      if (page(middle) < page) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The first block of this page. If it has none, any block of another page, or past the last. */
  int firstBlockOf(int page) {
    if (groups.length == 0) {
      return firstBlockFrom(page);
    }
    long present = groups[page / Long.SIZE * 2];
    if ((present & 1L << page) == 0) {
      return blocks();
    }
    int block =
        (int) groups[page / Long.SIZE * 2 + 1] + Long.bitCount(present & ((1L << page) - 1));
    while (page(block) < page) {
      block++;
    }
    return block;
  }

  private static int groupLongs(int blocks) {
    return blocks <= SHORT_RUN_BLOCKS ? 0 : Run.EXTENT_PAGES / Long.SIZE * 2;
  }

  private void decodeFormat3(ByteBuffer in, long endOffset) {
    for (int block = 0; block < blocks(); block++) {
      set(block, in.getLong(), in.getLong(), in.getLong(), in.getChar());
    }
    setEnd(endOffset);
  }

  private void setEnd(long offset) {
    entries[blocks * ENTRY_LONGS] = offset * Run.EXTENT_PAGES;
  }

  private void set(int block, long offset, long mask, long newest, int page) {
    entries[block * ENTRY_LONGS] = offset * Run.EXTENT_PAGES + page;
    entries[block * ENTRY_LONGS + MASK] = mask;
    entries[block * ENTRY_LONGS + NEWEST] = newest;
  }
}
