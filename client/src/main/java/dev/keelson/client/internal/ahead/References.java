package dev.keelson.client.internal.ahead;

import dev.keelson.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds what look like object ids in a value, as a conservative garbage collector finds pointers. A
 * mistake either way costs only a guess.
 *
 * <p>A typed object tags its references. In other bytes a reference is any eight bytes, in either
 * order, that name a page close to those already seen. Page numbers start at random, so other data
 * hardly ever does.
 */
public final class References {
  private static final VarHandle BIG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LITTLE =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Covers the leap that page numbers take in each leader's term, several times over. */
  private static final long MARGIN_PAGES = 1 << 22;

  // A typed object is CBOR. A reference is tag 39 on an unsigned integer of 1, 2, 4 or 8 bytes.
  private static final byte[] TYPED = {(byte) 0xD9, 0x4B, 0x45};
  private static final byte TAG = (byte) 0xD8;
  private static final byte REFERENCE = 39;
  private static final int ONE_BYTE_INTEGER = 0x18;

  // By shard, the lowest and highest page seen, or 0.
  private long[] lowest = {};
  private long[] highest = {};

  /** Learns where ids lie from a page that is in use. */
  public void learn(long page) {
    int shard = Ids.shardOfPage(page);
    if (!canHoldObjects(page)) {
      return;
    } else if (shard >= lowest.length) {
      lowest = Arrays.copyOf(lowest, shard + 1);
      highest = Arrays.copyOf(highest, shard + 1);
    }
    lowest[shard] = lowest[shard] == 0 ? page : Math.min(lowest[shard], page);
    highest[shard] = Math.max(highest[shard], page);
  }

  static boolean canHoldObjects(long page) {
    return Ids.isValidPage(page) && Ids.pageNumber(page) >= Ids.FIRST_FREE_PAGE;
  }

  /** Tells of each id in a range of bytes, in order. */
  public void find(byte[] bytes, int from, int to, LongConsumer found) {
    if (to - from > TYPED.length
        && Arrays.equals(bytes, from, from + TYPED.length, TYPED, 0, TYPED.length)) {
      findTagged(bytes, from, to, found);
    } else {
      findPlain(bytes, from, to, found);
    }
  }

  private static void findTagged(byte[] bytes, int from, int to, LongConsumer found) {
    for (int at = next(TAG, bytes, from, to); at + 3 < to; at = next(TAG, bytes, at + 1, to)) {
      int size = bytes[at + 2] - ONE_BYTE_INTEGER;
      if (bytes[at + 1] == REFERENCE && size >= 0 && size <= 3 && at + 3 + (1 << size) <= to) {
        long id = 0;
        for (int i = 0; i < 1 << size; i++) {
          id = id << Byte.SIZE | Byte.toUnsignedLong(bytes[at + 3 + i]);
        }
        if (canHoldObjects(Ids.page(id))) {
          found.accept(id);
        }
      }
    }
  }

  /** An id's top byte is zero, so only the places around a zero need a look. */
  private void findPlain(byte[] bytes, int from, int to, LongConsumer found) {
    int free = from; // Ids do not overlap.
    for (int at = next((byte) 0, bytes, from, to); at < to; ) {
      int littleAt = at + 1 - Long.BYTES;
      if (littleAt >= free && offer((long) LITTLE.get(bytes, littleAt), found)) {
        free = at + 1;
      } else if (at + Long.BYTES <= to && offer((long) BIG.get(bytes, at), found)) {
        free = at + Long.BYTES;
      }
      at = next((byte) 0, bytes, Math.max(at + 1, free), to);
    }
  }

  private boolean offer(long id, LongConsumer found) {
    int shard = Ids.shard(id);
    long page = Ids.page(id);
    boolean plausible =
        shard < lowest.length
            && lowest[shard] != 0
            && page >= lowest[shard] - MARGIN_PAGES
            && page <= highest[shard] + MARGIN_PAGES
            && canHoldObjects(page);
    if (plausible) {
      found.accept(id);
    }
    return plausible;
  }

  /** The next place of a byte, or the end. Looks at eight bytes at a time. */
  private static int next(byte wanted, byte[] bytes, int from, int to) {
    long ones = 0x0101010101010101L;
    long pattern = Byte.toUnsignedLong(wanted) * ones;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long word = (long) LITTLE.get(bytes, at) ^ pattern;
      long zeros = (word - ones) & ~word & ones << 7;
      if (zeros != 0) {
        return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
      }
    }
    while (at < to && bytes[at] != wanted) {
      at++;
    }
    return at;
  }
}
