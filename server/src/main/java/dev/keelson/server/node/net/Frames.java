package dev.keelson.server.node.net;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Cuts a stream into frames. Memory grows with what has arrived, not with what was announced. */
final class Frames {
  /** Receives a frame's bytes, which are valid during the call only. */
  interface Sink {
    void onFrame(byte[] bytes, int length);
  }

  private static final byte[] NONE = {};

  /** Below this a buffer grows slowly, since its frame may have to wait for room. */
  private static final int FAST_GROWTH_BYTES = 128 << 10;

  private final byte[] scratch;
  private final Sink sink;
  private int lengthBytes;
  private int length;
  private byte[] partial = NONE;
  private int filled;

  /** The scratch array may be shared by all the streams of a thread. */
  Frames(byte[] scratch, Sink sink) {
    this.scratch = scratch;
    this.sink = sink;
  }

  /** The length of the frame that has begun and not ended, or 0. */
  int unfinishedLength() {
    return lengthBytes == Integer.BYTES ? length : 0;
  }

  int bufferedBytes() {
    return partial.length;
  }

  /** Consumes all of the input, or throws {@link MalformedException}. */
  void read(ByteBuf input) {
    while (input.isReadable()) {
      if (lengthBytes < Integer.BYTES) {
        readLength(input);
      } else if (filled == 0 && length <= Math.min(input.readableBytes(), scratch.length)) {
        input.readBytes(scratch, 0, length);
        finish(scratch);
      } else {
        readPart(input);
      }
    }
  }

  private void readLength(ByteBuf input) {
    if (lengthBytes == 0 && input.readableBytes() >= Integer.BYTES) {
      length = input.readInt();
      lengthBytes = Integer.BYTES;
    } else {
      length = length << 8 | input.readUnsignedByte();
      lengthBytes++;
    }
    if (lengthBytes == Integer.BYTES && (length < 1 || length > Limits.FRAME_BYTES)) {
      throw new MalformedException(
          "a frame has " + length + " bytes, and the limit is " + Limits.FRAME_BYTES);
    }
  }

  private void readPart(ByteBuf input) {
    int count = Math.min(input.readableBytes(), length - filled);
    if (filled + count > partial.length) {
      long needed = (long) filled + count;
      partial =
          Arrays.copyOf(
              partial, (int) Math.min(length, needed * (needed > FAST_GROWTH_BYTES ? 4 : 2)));
    }
    input.readBytes(partial, filled, count);
    filled += count;
    if (filled == length) {
      finish(partial);
    }
  }

  private void finish(byte[] bytes) {
    partial = NONE;
    filled = 0;
    lengthBytes = 0;
    sink.onFrame(bytes, length);
  }
}
