package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.disk.store.RunIndex.Block;
import java.util.List;

/**
 * Goes through the blocks of a stored {@link RunIndex}, from its start or from any entry.
 *
 * <p>On disk an index is a series of entries, each of five variable-length numbers: the step from
 * the last block's page, the length, the slot mask, the step from the last block's highest commit
 * number, and how many blocks in a row are so described. So pages that were deleted together take
 * one entry.
 */
final class IndexEntries {
  private final Input in;

  // The block that it is at.
  private int page;
  private long offset;
  private long length;
  private long mask;
  private long newest;

  // The entry that it is in.
  private int pageStep;
  private long newestStep;
  private long blocksLeft;

  /**
   * Starts before the first of some whole entries.
   *
   * @param offset that of their first block
   * @param page that of the block before, or 0. So too {@code newest}
   */
  IndexEntries(byte[] entries, int length, long offset, int page, long newest) {
    in = new Input(entries, 0, length);
    this.offset = offset;
    this.page = page;
    this.newest = newest;
  }

  static byte[] encode(List<Block> blocks) {
    Output out = new Output();
    Block last = new Block(0, 0, 0, 0);
    for (int at = 0; at < blocks.size(); ) {
      Block first = blocks.get(at);
      int pageStep = first.page() - last.page();
      long newestStep = first.newest() - last.newest();
      int count = 0;
      do {
        last = blocks.get(at++);
        count++;
      } while (at < blocks.size() && blocks.get(at).follows(last, pageStep, newestStep));
      out.writeVarLong(pageStep);
      out.writeVarLong(first.length());
      out.writeVarLong(zigzag(first.mask()));
      out.writeVarLong(zigzag(newestStep));
      out.writeVarLong(count);
    }
    return out.toArray();
  }

  /** Moves to the next block, or returns false if there is none. */
  boolean next() {
    if (blocksLeft == 0 && in.remaining() == 0) {
      return false;
    }
    offset += length;
    if (blocksLeft == 0) {
      pageStep = (int) in.readVarLong();
      length = in.readVarLong();
      mask = unzigzag(in.readVarLong());
      newestStep = unzigzag(in.readVarLong());
      blocksLeft = in.readVarLong();
    }
    blocksLeft--;
    page += pageStep;
    newest += newestStep;
    return true;
  }

  /** Whether this block is the last of its entry. */
  boolean endsEntry() {
    return blocksLeft == 0;
  }

  /** The bytes of the entries after this block's. */
  int remainingBytes() {
    return in.remaining();
  }

  int page() {
    return page;
  }

  long offset() {
    return offset;
  }

  long endOffset() {
    return offset + length;
  }

  long mask() {
    return mask;
  }

  long newest() {
    return newest;
  }

  /** Makes numbers near zero short, such as the mask of a full page. */
  private static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }
}
