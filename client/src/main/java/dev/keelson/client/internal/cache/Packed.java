package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.heap.ObjectSizes;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A page's heads in one array, so that a full cache is few objects and a read touches few cache
 * lines. Each is a commit number and then its value. While any view is open the array is only
 * appended to, and a slot switches to a new head by one write of its entry, so views need no lock.
 * Only known slots have entries, and which those are never changes.
 */
public final class Packed {
  /** Marks the entry of a slot whose head is kept elsewhere. The rest tells where the last lay. */
  private static final long LOOSE = Long.MIN_VALUE;

  private static final int LINE_BYTES = 64;

  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle NUMBER =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // Unused slots share the number 0 at the array's start, and unknown slots the one after it.
  private static final long UNUSED = entry(0, Cursor.ABSENT);
  private static final long UNKNOWN = entry(Long.BYTES, Cursor.ABSENT);
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  static final Packed EMPTY = new Packed(0, new byte[HEADER_BYTES]);

  private final long known;

  /** For each known slot, the head's offset and its length as in {@link Cursor#length}. */
  private final long[] entries;

  private final byte[] bytes;
  private int end = HEADER_BYTES;

  /** Starts with these slots unused. */
  private Packed(long known, byte[] bytes) {
    this.known = known;
    entries = new long[Long.bitCount(known)];
    this.bytes = bytes;
    Arrays.fill(entries, UNUSED);
    NUMBER.set(bytes, offset(UNUSED), 0L);
    NUMBER.set(bytes, offset(UNKNOWN), Page.UNKNOWN_NUMBER);
  }

  static int sizeOf(Copy head) {
    return head.number() == 0 ? 0 : sizeOf(Cursor.lengthOf(head));
  }

  static int length(long entry) {
    return (int) entry;
  }

  static boolean isLoose(long entry) {
    return entry < 0;
  }

  public long entry(int slot) {
    if (known == Ids.ALL_SLOTS) { // Spares most reads the counting of bits.
      return (long) ENTRY.getAcquire(entries, slot);
    }
    return (known & 1L << slot) == 0 ? UNKNOWN : (long) ENTRY.getAcquire(entries, index(slot));
  }

  long known() {
    return known;
  }

  long number(long entry) {
    return (long) NUMBER.get(bytes, offset(entry));
  }

  void point(long entry, Cursor at) {
    at.pointAt(bytes, offset(entry) + Long.BYTES, length(entry), number(entry));
  }

  /**
   * Brings the heads into the processor's cache, with loads that do not wait for one another.
   *
   * @return a sum that must be stored, or the compiler drops the loads
   */
  public int readAhead() {
    int sum = 0;
    for (int at = entries.length - 1; at >= 0; at -= LINE_BYTES / Long.BYTES) {
      sum += (int) entries[at];
    }
    for (int at = 0, to = Math.min(end, Limits.PAGE_FILL_BYTES); at < to; at += LINE_BYTES) {
      sum += bytes[at];
    }
    return entries.length == 0 ? sum : sum + (int) entries[0];
  }

  /** Like {@link #readAhead()}, for one head. Sharing that loop made whole pages slower. */
  public int readAhead(long entry) {
    if (isLoose(entry)) {
      return 0;
    }
    int to = offset(entry) + sizeOf(length(entry));
    int sum = bytes[to - 1];
    for (int at = offset(entry); at < to; at += LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  // The rest is for the one writer.

  int room() {
    return bytes.length - end;
  }

  long weight() {
    return ObjectSizes.bytes(bytes.length) + (long) entries.length * Long.BYTES;
  }

  void markLoose(int slot) {
    ENTRY.setRelease(entries, index(slot), entries[index(slot)] | LOOSE);
  }

  /** Makes this the slot's head. There must be room. */
  void append(int slot, Copy head) {
    if (head.number() == 0) {
      ENTRY.setRelease(entries, index(slot), UNUSED);
    } else {
      write(slot, head, end);
      end += sizeOf(head);
    }
  }

  /** Writes a head over the slot's last one, if it fits there. No view may be open. */
  boolean overwrite(int slot, Copy head) {
    long last = entries[index(slot)] & ~LOOSE;
    boolean fits = last != UNUSED && sizeOf(head) <= sizeOf(length(last));
    if (fits) {
      write(slot, head, offset(last));
    }
    return fits;
  }

  /**
   * A copy without replaced heads, which knows just these slots. Those that are new are unused.
   *
   * @param room what it must have room for
   * @param sparePercent how much more it gets
   */
  Packed copy(long slots, int room, int sparePercent, ArrayPool pool) {
    for (long rest = slots & known; rest != 0; rest &= rest - 1) {
      long entry = entries[index(Long.numberOfTrailingZeros(rest))];
      room += isLoose(entry) || entry == UNUSED ? 0 : sizeOf(length(entry));
    }
    Packed next = new Packed(slots, pool.take(HEADER_BYTES + room + room / 100 * sparePercent));
    for (long rest = slots & known; rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      long entry = entries[index(slot)];
      if (isLoose(entry)) {
        next.markLoose(slot);
      } else if (entry != UNUSED) {
        System.arraycopy(bytes, offset(entry), next.bytes, next.end, sizeOf(length(entry)));
        next.entries[next.index(slot)] = entry(next.end, length(entry));
        next.end += sizeOf(length(entry));
      }
    }
    return next;
  }

  byte[] array() {
    return bytes;
  }

  private int index(int slot) {
    return Long.bitCount(known & ((1L << slot) - 1));
  }

  private void write(int slot, Copy head, int offset) {
    NUMBER.set(bytes, offset, head.number());
    if (head.value() instanceof byte[] value) {
      System.arraycopy(value, 0, bytes, offset + Long.BYTES, value.length);
    }
    ENTRY.setRelease(entries, index(slot), entry(offset, Cursor.lengthOf(head)));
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
