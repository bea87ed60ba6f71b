package dev.keelson.protocol;

import java.util.Arrays;

/**
 * How a connection goes. Each side sends {@link #preamble}. The caller then sends a {@link Hello}
 * frame. A client goes on with {@link Call} frames and gets {@link Answer} frames.
 */
public final class Wire {
  /** The version of every message between clients and nodes, and among nodes. */
  public static final byte VERSION = 6;

  public static final int PREAMBLE_BYTES = 8;
  public static final Codec<Hello> HELLO = Codec.of(Hello.class);
  public static final Codec<Call> CALL = Codec.of(Call.class);
  public static final Codec<Answer> ANSWER = Codec.of(Answer.class);

  private Wire() {}

  public static byte[] preamble() {
    return new byte[] {'K', 'E', 'E', 'L', 'S', 'O', 'N', VERSION};
  }

  /** How the refusal of a Keelson of another version begins. */
  public static final String OTHER_VERSION = "the other side speaks protocol version ";

  /** Throws {@link MalformedException}, saying why, unless the other side speaks this version. */
  public static void checkPreamble(byte[] received) {
    int mismatch = Arrays.mismatch(received, preamble());
    if (mismatch == PREAMBLE_BYTES - 1 && received.length == PREAMBLE_BYTES) {
      throw new MalformedException(
          OTHER_VERSION + received[mismatch] + " and this side " + VERSION);
    } else if (mismatch >= 0) {
      throw new MalformedException("the other side is not Keelson, or only one side uses TLS");
    }
  }
}
