package dev.keelson.server.node.net;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Cuts a stream into frames. Memory grows with what has arrived, not with what was announced. */
final class Frames {
  /** Receives a frame's bytes, which are valid during the call only. */
  interface Sink {
    void onFrame(byte[] bytes, int length);

    /** Whether to keep a frame that comes in parts. If not, only its first bytes are passed on. */
    default boolean keepsFrame(int length) {
      return true;
    }
  }

  private static final byte[] NONE = {};

  /** Enough of a frame to tell which call it is. */
  private static final int HEAD_BYTES = 10;

  /** A ping has less. */
  private static final int TINY_BYTES = 32;

  private final byte[] scratch;
  private final Sink sink;
  private int lengthBytes;
  private int length;
  private byte[] partial = NONE;
  private int filled;
  private int kept;

  /** The scratch array may be shared by all the streams of a thread. */
  Frames(byte[] scratch, Sink sink) {
    this.scratch = scratch;
    this.sink = sink;
  }

  boolean isInFrame() {
    return lengthBytes > 0;
  }

  /** Whether the input has stopped within a frame that is tiny, or may yet prove so. */
  boolean isInTinyFrame() {
    return isInFrame() && (lengthBytes < Integer.BYTES || length <= TINY_BYTES);
  }

  /** Consumes all of the input, or throws {@link MalformedException}. */
  void read(ByteBuffer input) {
    while (input.hasRemaining()) {
      if (lengthBytes < Integer.BYTES) {
        readLength(input);
      } else if (filled == 0 && length <= Math.min(input.remaining(), scratch.length)) {
        input.get(scratch, 0, length);
        finish(scratch, length);
      } else {
        readPart(input);
      }
    }
  }

  private void readLength(ByteBuffer input) {
    if (lengthBytes == 0 && input.remaining() >= Integer.BYTES) {
      length = input.getInt();
      lengthBytes = Integer.BYTES;
    } else {
      length = length << 8 | Byte.toUnsignedInt(input.get());
      lengthBytes++;
    }
    if (lengthBytes == Integer.BYTES && (length < 1 || length > Limits.FRAME_BYTES)) {
      throw new MalformedException(
          "a frame has " + length + " bytes, and the limit is " + Limits.FRAME_BYTES);
    }
  }

  private void readPart(ByteBuffer input) {
    if (filled == 0) {
      kept = sink.keepsFrame(length) ? length : Math.min(length, HEAD_BYTES);
    }
    int count = Math.min(input.remaining(), length - filled);
    int copied = Math.clamp(kept - filled, 0, count);
    if (copied > 0) {
      if (filled + copied > partial.length) {
        partial = Arrays.copyOf(partial, (int) Math.min(kept, 4L * (filled + copied)));
      }
      input.get(partial, filled, copied);
    }
    input.position(input.position() + count - copied);
    filled += count;
    if (filled == length) {
      finish(partial, kept);
    }
  }

  private void finish(byte[] bytes, int size) {
    partial = NONE;
    filled = 0;
    lengthBytes = 0;
    sink.onFrame(bytes, size);
  }
}
