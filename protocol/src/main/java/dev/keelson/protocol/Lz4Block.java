package dev.keelson.protocol;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** Expands an LZ4 block in plain Java, so that a workstation loads no native code. */
final class Lz4Block {
  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.safeInstance().safeDecompressor();

  private Lz4Block() {}

  /** Throws {@link MalformedException} unless the block makes exactly this many bytes. */
  static byte[] expand(byte[] block, int length) {
    byte[] out = new byte[length];
    try {
      if (LZ4.decompress(block, out) == length) {
        return out;
      }
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw new MalformedException("a compressed block is damaged: " + e.getMessage());
    }
    throw new MalformedException("a compressed block ends before its length");
  }
}
