package dev.keelson.client.internal;

import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A page's heads in one array, so that a full cache is few objects and a read touches few cache
 * lines. Each is a commit number and then its value. The array is only appended to, and a slot
 * switches to a new head by one write of its entry, so readers need no lock.
 */
final class Packed {
  /** The entry of a slot whose head is kept elsewhere. */
  static final long LOOSE = -1;

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle NUMBER =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Unused slots share the number 0 at the array's start. */
  private static final long UNUSED = entry(0, Cursor.ABSENT);

  /** By slot, the head's offset and its length as in {@link Cursor#length}. */
  private final long[] entries = new long[Ids.SLOTS];

  private final byte[] bytes;
  private int end = Long.BYTES;

  /** Starts with every slot unused, and room for heads of this size in all. */
  Packed(int room) {
    bytes = new byte[end + room];
    Arrays.fill(entries, UNUSED);
  }

  static int sizeOf(Copy head) {
    return head.number() == 0 ? 0 : sizeOf(Cursor.lengthOf(head));
  }

  static int length(long entry) {
    return (int) entry;
  }

  long entry(int slot) {
    return (long) ENTRY.getAcquire(entries, slot);
  }

  long number(long entry) {
    return (long) NUMBER.get(bytes, offset(entry));
  }

  void point(long entry, Cursor at) {
    at.bytes = bytes;
    at.offset = offset(entry) + Long.BYTES;
    at.length = length(entry);
    at.number = number(entry);
    at.hot = false;
  }

  // The rest is for the one writer.

  int room() {
    return bytes.length - end;
  }

  long weight() {
    return bytes.length + (long) Ids.SLOTS * Long.BYTES;
  }

  void markLoose(int slot) {
    ENTRY.setRelease(entries, slot, LOOSE);
  }

  /** Makes this the slot's head. There must be room. */
  void append(int slot, Copy head) {
    long entry = UNUSED;
    if (head.number() != 0) {
      entry = entry(end, Cursor.lengthOf(head));
      NUMBER.set(bytes, end, head.number());
      if (head.value() instanceof byte[] value) {
        System.arraycopy(value, 0, bytes, end + Long.BYTES, value.length);
      }
      end += sizeOf(head);
    }
    ENTRY.setRelease(entries, slot, entry);
  }

  /** The same heads without those replaced, with this much room and a share to spare. */
  Packed compact(int room, int spareShare) {
    for (long entry : entries) {
      room += entry == LOOSE || entry == UNUSED ? 0 : sizeOf(length(entry));
    }
    Packed next = new Packed(room + room / spareShare);
    for (int slot = 0; slot < Ids.SLOTS; slot++) {
      long entry = entries[slot];
      if (entry == LOOSE || entry == UNUSED) {
        next.entries[slot] = entry;
      } else {
        System.arraycopy(bytes, offset(entry), next.bytes, next.end, sizeOf(length(entry)));
        next.entries[slot] = entry(next.end, length(entry));
        next.end += sizeOf(length(entry));
      }
    }
    return next;
  }

  private static int sizeOf(int length) {
    return Long.BYTES + Math.max(0, length);
  }

  private static int offset(long entry) {
    return (int) (entry >>> 32);
  }

  private static long entry(int offset, int length) {
    return (long) offset << 32 | Integer.toUnsignedLong(length);
  }
}
