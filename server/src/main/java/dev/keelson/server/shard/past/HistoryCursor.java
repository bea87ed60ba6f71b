package dev.keelson.server.shard.past;

import static dev.keelson.server.shard.past.HistoryFile.CHILD_BYTES;
import static dev.keelson.server.shard.past.HistoryFile.NUMBER;

import dev.keelson.server.host.ObjectVisitor;
import java.nio.ByteBuffer;

/** Goes forward through a {@link HistoryFile}, and reads only the blocks that it stops in. */
final class HistoryCursor {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final HistoryFile file;
  private ByteBuffer leaf = NOTHING;
  private ByteBuffer block = NOTHING;
  private int at;

  // The last version of the block at hand.
  private long blockId = -1;
  private long blockNumber;

  HistoryCursor(HistoryFile file) {
    this.file = file;
  }

  /**
   * Moves to the object's newest version up to a number, or to whatever follows where that would
   * be. Returns false at the file's end. It never moves back.
   */
  boolean seek(long id, long number) {
    if (HistoryFile.compare(id, number, blockId, blockNumber) > 0 && !loadBlock(id, number)) {
      return false;
    }
    while (HistoryFile.compare(id(), number(), id, number) < 0) {
      at += HistoryFile.VALUE + Math.max(0, block.getInt(at + HistoryFile.VALUE_LENGTH));
    }
    return true;
  }

  boolean next() {
    return seek(id(), number() - 1);
  }

  long id() {
    return block.getLong(at);
  }

  long number() {
    return block.getLong(at + NUMBER);
  }

  @SuppressWarnings("ByteBufferBackingArray") // A section is a whole array.
  boolean visit(ObjectVisitor visitor) {
    int length = block.getInt(at + HistoryFile.VALUE_LENGTH);
    return visitor.visit(id(), number(), block.array(), at + HistoryFile.VALUE, length);
  }

  private boolean loadBlock(long id, long number) {
    int entry = search(leaf, id, number);
    if (entry == leaf.limit()) {
      ByteBuffer root = file.root();
      int rootEntry = search(root, id, number);
      if (rootEntry == root.limit()) {
        return false;
      }
      leaf = child(root, rootEntry);
      entry = search(leaf, id, number);
    }
    block = child(leaf, entry);
    blockId = leaf.getLong(entry);
    blockNumber = leaf.getLong(entry + NUMBER);
    at = 0;
    return true;
  }

  private ByteBuffer child(ByteBuffer index, int entry) {
    return file.section(
        index.getLong(entry + HistoryFile.CHILD_OFFSET),
        index.getInt(entry + HistoryFile.CHILD_LENGTH));
  }

  /** Where the first entry is whose child does not end before this version, or else the end. */
  private static int search(ByteBuffer index, long id, long number) {
    int low = 0;
    for (int high = index.limit() / CHILD_BYTES; low < high; ) {
      int middle = (low + high) >>> 1;
      int entry = middle * CHILD_BYTES;
      if (HistoryFile.compare(index.getLong(entry), index.getLong(entry + NUMBER), id, number)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * CHILD_BYTES;
  }
}
