package dev.keelson.protocol;

/**
 * Expands an LZ4 block. Nodes compress with a library, which a client does not have.
 *
 * <p>A block is a series of literal bytes, each but the last followed by a copy of earlier output.
 */
final class Lz4Block {
  private static final int LEAST_COPY_BYTES = 4;
  private static final int LENGTH_BITS = 4;
  private static final int LONG_LENGTH = (1 << LENGTH_BITS) - 1;

  private Lz4Block() {}

  /** Throws {@link MalformedException} unless the block makes exactly this many bytes. */
  static byte[] expand(byte[] block, int length) {
    Input in = new Input(block, 0, block.length);
    byte[] out = new byte[length];
    int at = 0;
    while (true) {
      int lengths = in.readByte();
      int literals = readLength(in, lengths >>> LENGTH_BITS, length - at);
      in.readInto(out, at, literals);
      at += literals;
      if (in.remaining() == 0 && at == length) {
        return out;
      }
      int from = at - (in.readByte() | in.readByte() << Byte.SIZE);
      if (from < 0 || from == at) {
        throw new MalformedException("a compressed block copies what it has not made");
      }
      int end = at + LEAST_COPY_BYTES;
      end += readLength(in, lengths & LONG_LENGTH, length - end);
      // A copy that overlaps its source repeats it, and each round can take twice as much.
      while (at < end) {
        int count = Math.min(at - from, end - at);
        System.arraycopy(out, from, out, at, count);
        at += count;
      }
    }
  }

  private static int readLength(Input in, int first, int most) {
    long length = first;
    for (int more = first == LONG_LENGTH ? 0xFF : 0; more == 0xFF; length += more) {
      more = in.readByte();
    }
    if (length > most) {
      throw new MalformedException("a compressed block runs past its length");
    }
    return (int) length;
  }
}
