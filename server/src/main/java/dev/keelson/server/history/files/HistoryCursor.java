package dev.keelson.server.history.files;

import static dev.keelson.server.history.files.HistoryFile.CHILD_BYTES;
import static dev.keelson.server.history.files.HistoryFile.NUMBER;

import dev.keelson.protocol.Delta;
import dev.keelson.server.history.files.HistoryFile.Form;
import dev.keelson.server.host.ObjectVisitor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Goes forward through a {@link HistoryFile}, and reads only the blocks that it stops in. A read
 * has a cursor for each of many files, so a large value is read only while it is visited.
 */
@SuppressWarnings("ByteBufferBackingArray") // A section is a whole array.
final class HistoryCursor {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);
  private static final Form[] FORMS = Form.values();
  private static final int PLAIN_HEADER_BYTES = 20;

  /** A longer plain block holds one version. */
  private static final int PLAIN_BLOCK_BYTES =
      (16 << 10) + PLAIN_HEADER_BYTES + HistoryFile.CHECKSUM_BYTES;

  private final HistoryFile file;
  private final TableValueReader table;
  private ByteBuffer leaf = NOTHING;

  /** Its position is after the version at hand. */
  private ByteBuffer block = NOTHING;

  // The last version of the block.
  private long blockId = -1;
  private long blockNumber;

  // The version at hand.
  private long id;
  private long number;

  // The last version that is no difference: its form, and where its value is in the block or file.
  private Form form = Form.DELETED;
  private long offset;
  private int length;

  // Of the last value in this block that the table has.
  private long sharedOffset;
  private int sharedChecksum;

  /** The start and end in the block of each difference since then. */
  private final IntArrayList differences = new IntArrayList();

  /** The value after so many of those bounds, so that a scan applies each difference once. */
  private byte @Nullable [] value;

  private int applied;

  HistoryCursor(HistoryFile file) {
    this.file = file;
    table = new TableValueReader(file);
  }

  /**
   * Moves to the object's newest version up to a number, or to whatever follows where that would
   * be. Returns false at the file's end. It never moves back, and does not move if it throws.
   */
  boolean seek(long wantedId, long atMost) {
    if (HistoryFile.compare(wantedId, atMost, blockId, blockNumber) > 0
        && !loadBlock(wantedId, atMost)) {
      return false;
    }
    while (HistoryFile.compare(id, number, wantedId, atMost) < 0) {
      readEntry();
    }
    return true;
  }

  boolean next() {
    return seek(id, number - 1);
  }

  long id() {
    return id;
  }

  long number() {
    return number;
  }

  boolean visit(ObjectVisitor visitor) {
    if (form == Form.DELETED) {
      return visitor.visit(id, number, NOTHING.array(), 0, ObjectVisitor.DELETED);
    } else if (differences.isEmpty() && form == Form.WHOLE) {
      return visitor.visit(id, number, block.array(), (int) offset, length);
    } else if (visitor.takesWithoutValue(id, number, valueLength())) {
      return true;
    }
    byte[] bytes = value == null ? readValue() : value;
    for (int i = value == null ? 0 : applied; i < differences.size(); i += 2) {
      boolean isLent = value != null && i == applied; // The last visitor may still hold it.
      bytes = isLent ? Delta.apply(bytes, difference(i)) : Delta.applyOver(bytes, difference(i));
    }
    value = bytes;
    applied = differences.size();
    return visitor.visit(id, number, bytes, 0, bytes.length);
  }

  /** Reads and checks the value at hand, if the block does not have it. Returns about its size. */
  int checkValue() {
    if (!differences.isEmpty()) {
      return differences.topInt() - differences.peekInt(1);
    }
    return form == Form.APART || form == Form.SHARED ? readValue().length : Math.max(0, length);
  }

  /** Lets go of the last value visited. */
  void forgetValue() {
    value = null;
  }

  private int valueLength() {
    return differences.isEmpty() ? length : Delta.lengthOf(difference(differences.size() - 2));
  }

  private byte[] difference(int bound) {
    return Arrays.copyOfRange(
        block.array(), differences.getInt(bound), differences.getInt(bound + 1));
  }

  private byte[] readValue() {
    if (form == Form.WHOLE) {
      return Arrays.copyOfRange(block.array(), (int) offset, (int) offset + length);
    }
    if (form == Form.SHARED) {
      return table.read(id, offset, length, sharedChecksum);
    }
    int start = file.image().packed() ? 0 : PLAIN_HEADER_BYTES;
    ByteBuffer section = file.section(offset, start + length + HistoryFile.CHECKSUM_BYTES, id);
    return Arrays.copyOfRange(section.array(), start, start + length);
  }

  private void readEntry() {
    if (!file.image().packed()) {
      id = block.getLong();
      number = block.getLong();
      int size = block.getInt();
      beginValue(size < 0 ? Form.DELETED : Form.WHOLE, skip(Math.max(0, size)), size);
      return;
    }
    id += readVarLong();
    long step = readVarLong();
    number += (step >>> 1) ^ -(step & 1);
    long head = readVarLong();
    int size = (int) (head >>> HistoryFile.FORM_BITS);
    Form next = FORMS[(int) head & ((1 << HistoryFile.FORM_BITS) - 1)];
    switch (next) {
      case WHOLE, DELETED -> beginValue(next, skip(size), size);
      case APART -> beginValue(next, readVarLong(), size);
      case SHARED -> {
        sharedOffset += readVarLong();
        sharedChecksum = Integer.reverseBytes(block.getInt());
        beginValue(next, sharedOffset, size);
      }
      case DIFFERENCE -> {
        differences.add(skip(size));
        differences.add(block.position());
      }
    }
  }

  private void beginValue(Form newForm, long newOffset, int newLength) {
    form = newForm;
    offset = newOffset;
    length = newLength;
    differences.clear();
    value = null;
  }

  /** Returns where the bytes began. */
  private int skip(int bytes) {
    int start = block.position();
    block.position(start + bytes);
    return start;
  }

  private long readVarLong() {
    long result = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = block.get();
      result |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return result;
      }
    }
  }

  private boolean loadBlock(long wantedId, long atMost) {
    int entry = search(leaf, wantedId, atMost);
    if (entry == leaf.limit()) {
      ByteBuffer root = file.root();
      int rootEntry = search(root, wantedId, atMost);
      if (rootEntry == root.limit()) {
        return false;
      }
      leaf = child(root, rootEntry);
      entry = search(leaf, wantedId, atMost);
    }
    long lastId = leaf.getLong(entry);
    long lastNumber = leaf.getLong(entry + NUMBER);
    int bytes = leaf.getInt(entry + HistoryFile.CHILD_LENGTH);
    if (!file.image().packed() && bytes > PLAIN_BLOCK_BYTES) {
      id = lastId;
      number = lastNumber;
      beginValue(
          Form.APART,
          leaf.getLong(entry + HistoryFile.CHILD_OFFSET),
          bytes - PLAIN_HEADER_BYTES - HistoryFile.CHECKSUM_BYTES);
    } else {
      block = child(leaf, entry);
      id = 0;
      number = 0;
      sharedOffset = 0;
      readEntry();
    }
    blockId = lastId;
    blockNumber = lastNumber;
    return true;
  }

  private ByteBuffer child(ByteBuffer index, int entry) {
    return file.section(
        index.getLong(entry + HistoryFile.CHILD_OFFSET),
        index.getInt(entry + HistoryFile.CHILD_LENGTH),
        index.getLong(entry));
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
