package dev.keelson.server.node.disk;

import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.disk.Place.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the blocks of a {@link Run} are, and which objects each holds. It never changes.
 *
 * <p>On disk it is a series of entries, each of five variable-length numbers: the step from the
 * last block's page, the length, the slot mask, the step from the last block's highest commit
 * number, and how many blocks in a row are so described. So pages that were deleted together take
 * one entry. In data folder format 3 each block had its offset (8 bytes), mask (8), highest commit
 * number (8) and page (2).
 */
final class RunIndex {
  /** What a block took on disk in format 3. */
  static final int BLOCK_BYTES = 3 * Long.BYTES + Character.BYTES;

  private static final int OVERHEAD_BYTES = 208;
  private static final int SHORT_RUN_BLOCKS = 64;

  /** A block, as the writer describes it. */
  record Block(int page, int length, long mask, long newest) {
    private boolean follows(Block last, int pageStep, long newestStep) {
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

  static RunIndex read(Table table, Place place) throws IOException {
    byte[] bytes = table.readSection(place.indexOffset(), place.indexBytes());
    RunIndex index = new RunIndex(place.blocks());
    if (place.kind() == Kind.FORMAT_3) {
      index.decodeFormat3(ByteBuffer.wrap(bytes).order(Table.ORDER), place.indexOffset());
    } else {
      index.decode(new Input(bytes, 0, bytes.length), place.offset());
    }
    for (int block = index.groups.length == 0 ? -1 : index.blocks() - 1; block >= 0; block--) {
      int group = index.page(block) / Long.SIZE * 2;
      index.groups[group] |= 1L << index.page(block);
      index.groups[group + 1] = block;
    }
    return index;
  }

  static byte[] encode(List<Block> blocks) {
    Output out = new Output();
    Block last = new Block(0, 0, 0, 0);
    for (int at = 0; at < blocks.size(); ) {
      Block first = blocks.get(at);
      int pageStep = first.page - last.page;
      long newestStep = first.newest - last.newest;
      int count = 0;
      do {
        last = blocks.get(at++);
        count++;
      } while (at < blocks.size() && blocks.get(at).follows(last, pageStep, newestStep));
      out.writeVarLong(pageStep);
      out.writeVarLong(first.length);
      out.writeVarLong(zigzag(first.mask));
      out.writeVarLong(zigzag(newestStep));
      out.writeVarLong(count);
    }
    return out.toArray();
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

  private void decode(Input in, long firstOffset) {
    long offset = firstOffset;
    long page = 0;
    long number = 0;
    for (int block = 0; block < blocks(); ) {
      long pageStep = in.readVarLong();
      long length = in.readVarLong();
      long mask = unzigzag(in.readVarLong());
      long newestStep = unzigzag(in.readVarLong());
      for (long end = block + in.readVarLong(); block < end; block++) {
        page += pageStep;
        number += newestStep;
        set(block, offset, mask, number, (int) page);
        offset += length;
      }
    }
    entries[blocks * ENTRY_LONGS] = offset * Run.EXTENT_PAGES;
  }

  private void decodeFormat3(ByteBuffer in, long endOffset) {
    for (int block = 0; block < blocks(); block++) {
      set(block, in.getLong(), in.getLong(), in.getLong(), in.getChar());
    }
    entries[blocks * ENTRY_LONGS] = endOffset * Run.EXTENT_PAGES;
  }

  private void set(int block, long offset, long mask, long newest, int page) {
    entries[block * ENTRY_LONGS] = offset * Run.EXTENT_PAGES + page;
    entries[block * ENTRY_LONGS + MASK] = mask;
    entries[block * ENTRY_LONGS + NEWEST] = newest;
  }

  /** Makes numbers near zero short, such as the mask of a full page. */
  private static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
