package dev.keelson.audit.load;

import dev.keelson.audit.record.Step;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The values of plain objects. */
final class Bytes {
  private Bytes() {}

  static String digest(byte @Nullable [] value) {
    if (value == null) {
      return Step.ABSENT;
    }
    CRC32C crc = new CRC32C();
    crc.update(value);
    return Long.toString((crc.getValue() << 24) ^ value.length, 36);
  }

  static byte[] fresh(int size) {
    byte[] value = new byte[size];
    ThreadLocalRandom.current().nextBytes(value);
    return value;
  }

  /** Mostly a small edit in place, sometimes one that shifts the rest, seldom a whole new value. */
  static byte[] edited(byte[] old) {
    if (Chance.oneIn(40)) {
      return fresh(old.length);
    }
    byte[] value = old.clone();
    if (Chance.oneIn(4) && old.length > 200) {
      int at = Chance.below(old.length - 60);
      int growth = Chance.below(81) - 40;
      int from = at + Math.max(0, -growth);
      value = Arrays.copyOf(old, old.length + growth);
      System.arraycopy(old, from, value, from + growth, old.length - from);
    }
    for (int i = Chance.below(3); i >= 0; i--) {
      ByteBuffer.wrap(value).put(Chance.below(value.length - 7), fresh(8));
    }
    return value;
  }
}
