package dev.keelson.client.internal.work;

import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Output;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The first bytes of a session's file, and of each object of an alternative. */
final class WorkFormat {
  static final int VERSION = 1;

  private static final byte[] MAGIC = "KEELSON WORK".getBytes(StandardCharsets.US_ASCII);

  static final int BYTES = MAGIC.length + 1;

  private WorkFormat() {}

  /** A buffer that begins with them. */
  static Output begin() {
    Output out = new Output();
    out.append(MAGIC, 0, MAGIC.length);
    out.writeByte(VERSION);
    return out;
  }

  /** What follows them. */
  static Input skip(byte[] stored) {
    if (stored.length < BYTES || !Arrays.equals(stored, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new MalformedException("it does not hold an editing session");
    } else if (stored[MAGIC.length] != VERSION) {
      throw new MalformedException(
          "it has format %d, and this release reads format %d"
              .formatted(Byte.toUnsignedInt(stored[MAGIC.length]), VERSION));
    }
    return Input.ofOwn(stored, BYTES, stored.length - BYTES);
  }
}
