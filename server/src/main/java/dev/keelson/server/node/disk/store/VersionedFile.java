package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Codec;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A file that is read and written whole: a version byte, a body, and a CRC32C of both. */
final class VersionedFile {
  private final byte[] bytes;

  private VersionedFile(byte[] bytes) {
    this.bytes = bytes;
  }

  static byte[] encode(byte version, byte[] body) {
    ByteBuffer out = ByteBuffer.allocate(1 + body.length + Integer.BYTES).put(version).put(body);
    return out.putInt(crc(out.array(), out.position())).array();
  }

  /** Reads a file that must be there, be whole, and have one of these versions. */
  static VersionedFile read(DiskReads reads, Path file, byte oldestVersion, byte newestVersion)
      throws IOException {
    byte[] bytes = reads.readAll(file);
    int end = bytes.length - Integer.BYTES;
    if (end < 1
        || bytes[0] < oldestVersion
        || bytes[0] > newestVersion
        || ByteBuffer.wrap(bytes).getInt(end) != crc(bytes, end)) {
      throw UnusableFolderException.damaged(file, "its checksum is wrong");
    }
    return new VersionedFile(bytes);
  }

  byte version() {
    return bytes[0];
  }

  byte[] body() {
    return Arrays.copyOfRange(bytes, 1, bytes.length - Integer.BYTES);
  }

  <T> T decode(Codec<T> codec) {
    return codec.decodeOwn(bytes, 1, bytes.length - 1 - Integer.BYTES);
  }

  private static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
