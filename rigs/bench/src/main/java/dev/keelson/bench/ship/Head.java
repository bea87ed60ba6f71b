package dev.keelson.bench.ship;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The object that stands for an assembly in a linked ship: a header for the checks, and the store's
 * ids of the assembly's neighbours and parts. Reusable.
 *
 * <pre>
 *  0  as in any {@link Part}
 * 32  the highest version that a deleted part had
 * 36  the number of parts
 * 40  each part's slot, one byte each
 * </pre>
 */
public final class Head {
  public static final int HEADER_BYTES = 40 + Graph.SLOTS;
  public static final int MAX_PARTS = Graph.SLOTS - 1;
  public static final int MAX_BYTES = HEADER_BYTES + (Graph.NEIGHBOURS + MAX_PARTS) * Long.BYTES;

  private static final int DELETED_VERSION = 32;
  private static final int PART_COUNT = 36;
  private static final int PART_SLOTS = 40;

  public final byte[] header = new byte[HEADER_BYTES];
  public final long[] neighbours = new long[Graph.NEIGHBOURS];
  public final long[] parts = new long[MAX_PARTS];
  public int partCount;

  private final ByteBuffer fields = ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN);

  public boolean isIntact(int assembly) {
    return Part.isIntact(header, HEADER_BYTES, Ship.object(assembly, 0))
        && partCount == fields.getInt(PART_COUNT);
  }

  public int slotOf(int part) {
    return header[PART_SLOTS + part];
  }

  /** A new part's versions start above this, so that the versions in a slot never fall. */
  public int deletedVersion() {
    return fields.getInt(DELETED_VERSION);
  }

  /** The lowest slot without a part. There must be one. */
  public int vacantSlot() {
    boolean[] taken = new boolean[Graph.SLOTS];
    for (int part = 0; part < partCount; part++) {
      taken[slotOf(part)] = true;
    }
    int slot = 1;
    while (taken[slot]) {
      slot++;
    }
    return slot;
  }

  /** Lists a part. The header must be sealed again. */
  public void add(int slot, long id) {
    header[PART_SLOTS + partCount] = (byte) slot;
    parts[partCount++] = id;
    fields.putInt(PART_COUNT, partCount);
  }

  /**
   * Unlists a part and takes over its count of writes, for the audit. The header must be sealed
   * again.
   */
  public void remove(int part, byte[] value, int run) {
    fields.putInt(DELETED_VERSION, Math.max(deletedVersion(), Part.version(value)));
    Part.countWrites(header, run, Part.writesInRun(value, run));
    int after = --partCount - part;
    System.arraycopy(parts, part + 1, parts, part, after);
    System.arraycopy(header, PART_SLOTS + part + 1, header, PART_SLOTS + part, after);
    fields.putInt(PART_COUNT, partCount);
  }

  /** The length of {@link #toBytes}. */
  public int length() {
    return HEADER_BYTES + (Graph.NEIGHBOURS + partCount) * Long.BYTES;
  }

  public byte[] toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(length()).order(ByteOrder.LITTLE_ENDIAN).put(header);
    bytes.asLongBuffer().put(neighbours).put(parts, 0, partCount);
    return bytes.array();
  }

  /** Takes on what {@link #toBytes} gave. Returns false if no head has that length. */
  public boolean parse(byte[] value, int length) {
    int count = (length - HEADER_BYTES) / Long.BYTES - Graph.NEIGHBOURS;
    if (count < 0 || length > MAX_BYTES) {
      return false;
    }
    partCount = count;
    ByteBuffer bytes = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).get(header);
    bytes.asLongBuffer().get(neighbours).get(parts, 0, count);
    return true;
  }
}
