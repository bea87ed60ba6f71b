package dev.keelson.client.internal.format;

import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of the objects that record which edits of session files have been saved. They are
 * no part of the application's data, so scans, lists of changes and undos leave them out. Each
 * holds its own id, which tells it from a copy of its bytes.
 */
public final class SealFormat {
  private static final byte[] MAGIC = "KEELSON SEAL\1".getBytes(StandardCharsets.US_ASCII);

  private SealFormat() {}

  public static boolean isOne(long id, byte @Nullable [] value) {
    return value != null && isOne(id, value, 0, value.length);
  }

  public static boolean isOne(long id, byte[] bytes, int from, int to) {
    return to - from >= MAGIC.length + Long.BYTES
        && bytes[from] == MAGIC[0]
        && Arrays.equals(bytes, from, from + MAGIC.length, MAGIC, 0, MAGIC.length)
        && Input.ofOwn(bytes, from + MAGIC.length, Long.BYTES).readFixedLong() == id;
  }

  /** Whether these bytes were one under some id, as in an export by 0.5.0. */
  public static boolean isCopyOfOne(byte[] bytes) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, MAGIC.length), MAGIC, 0, MAGIC.length);
  }

  public static byte[] encode(long id, NavigableMap<Long, Long> pairs) {
    Output out = new Output();
    out.append(MAGIC, 0, MAGIC.length);
    out.writeFixedLong(id);
    pairs.forEach(
        (key, value) -> {
          out.writeVarLong(key);
          out.writeVarLong(value);
        });
    return out.toArray();
  }

  /** Empty unless the value {@link #isOne}. */
  public static NavigableMap<Long, Long> decode(long id, byte @Nullable [] value) {
    NavigableMap<Long, Long> pairs = new TreeMap<>();
    if (value != null && isOne(id, value)) {
      int start = MAGIC.length + Long.BYTES;
      for (Input in = Input.ofOwn(value, start, value.length - start); in.remaining() > 0; ) {
        pairs.put(in.readVarLong(), in.readVarLong());
      }
    }
    return pairs;
  }
}
