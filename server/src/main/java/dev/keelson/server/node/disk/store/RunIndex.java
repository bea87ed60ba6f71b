package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Place.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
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
  static final RunIndex EMPTY = new Builder().endingAt(0);

  /** What a block has for each object beside its value. */
  static final int OBJECT_OVERHEAD_BYTES = Long.BYTES + Integer.BYTES;

  private static final int OVERHEAD_BYTES = 320;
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

  /** Gathers the blocks in order. */
  private static final class Builder {
    final LongArrayList pages = new LongArrayList();
    final LongArrayList offsets = new LongArrayList();
    final LongArrayList maskCodes = new LongArrayList();
    final LongArrayList newest = new LongArrayList();
    final LongArrayList masks = new LongArrayList();

    void add(long offset, long mask, long newestNumber, int page) {
      boolean isOneSlot = Long.bitCount(mask) == 1;
      if (!isOneSlot && (masks.isEmpty() || masks.topLong() != mask)) {
        masks.add(mask);
      }
      maskCodes.add(isOneSlot ? Long.numberOfTrailingZeros(mask) : Ids.SLOTS + masks.size() - 1);
      pages.add(page);
      offsets.add(offset);
      newest.add(newestNumber);
    }

    RunIndex endingAt(long offset) {
      offsets.add(offset);
      return new RunIndex(this);
    }
  }

  private static final int PAGE = 0;
  private static final int OFFSET = 1;
  private static final int MASK_CODE = 2;
  private static final int NEWEST = 3;

  /** What a block's row and its mask can take. Most take a third of that. */
  private static final int MOST_BLOCK_BYTES = 28;

  private final int blocks;

  /** A row for each block, and one more whose offset ends the last. */
  private final PackedRows rows;

  /** Those of several slots. A mask's code is its only slot, or else 64 plus its place here. */
  private final long[] masks;

  /**
   * For each 64 pages, a mask of those that have blocks and then the first such block. Most runs of
   * a stack lack any one page, and so tell that from one cache line. A short run needs none.
   */
  private final long[] groups;

  private RunIndex(Builder all) {
    blocks = all.pages.size();
    rows = new PackedRows(all.pages, all.offsets, all.maskCodes, all.newest);
    masks = all.masks.toLongArray();
    groups = new long[groupLongs(blocks)];
    for (int block = groups.length == 0 ? -1 : blocks - 1; block >= 0; block--) {
      int group = page(block) / Long.SIZE * 2;
      groups[group] |= 1L << page(block);
      groups[group + 1] = block;
    }
  }

  static RunIndex read(Table table, Place place) throws UnusableFolderException {
    return decode(table.readSection(place.indexOffset(), place.indexBytes()), place);
  }

  static RunIndex decode(byte[] bytes, Place place) {
    Builder index = new Builder();
    if (place.kind() == Kind.FORMAT_3) {
      ByteBuffer in = ByteBuffer.wrap(bytes).order(Table.ORDER);
      for (int block = 0; block < place.blocks(); block++) {
        index.add(in.getLong(), in.getLong(), in.getLong(), in.getChar());
      }
      return index.endingAt(place.indexOffset());
    }
    IndexEntries stored =
        new IndexEntries(bytes, bytes.length - Table.CHECKSUM_BYTES, place.offset(), 0, 0);
    while (stored.next()) {
      index.add(stored.offset(), stored.mask(), stored.newest(), stored.page());
    }
    return index.endingAt(stored.endOffset());
  }

  /** An index of only one page's blocks. */
  static RunIndex ofPage(IndexEntries stored, int page) {
    Builder index = new Builder();
    long end = 0;
    while (stored.next() && stored.page() <= page) {
      if (stored.page() == page) {
        index.add(stored.offset(), stored.mask(), stored.newest(), page);
        end = stored.endOffset();
      }
    }
    return index.endingAt(end);
  }

  static long mostHeapBytes(int blocks) {
    return OVERHEAD_BYTES
        + (long) blocks * MOST_BLOCK_BYTES
        + (long) groupLongs(blocks) * Long.BYTES;
  }

  long heapBytes() {
    return OVERHEAD_BYTES + rows.bytes() + (long) (masks.length + groups.length) * Long.BYTES;
  }

  int blocks() {
    return blocks;
  }

  long offset(int block) {
    return rows.get(block, OFFSET);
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
    int code = (int) rows.get(block, MASK_CODE);
    return code < Ids.SLOTS ? 1L << code : masks[code - Ids.SLOTS];
  }

  /** The highest commit number in the block, so that checking a cached page needs no read. */
  long newest(int block) {
    return rows.get(block, NEWEST);
  }

  long newest() {
    return IntStream.range(0, blocks).mapToLong(this::newest).max().orElse(0);
  }

  /** Counted from the start of the extent. */
  int page(int block) {
    return (int) rows.get(block, PAGE);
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
}
