package dev.keelson.server.node.disk.wal;

import dev.keelson.server.node.disk.io.DirectIo;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log, and its format.
 *
 * <pre>
 * file:  "KEELWAL" version:1 number:8 salt:8 crc:4, zeros up to 4096, batches, anything
 * batch: salt:8 crc:4 length:4 number:8 payload:length, zeros up to a multiple of 8
 * </pre>
 *
 * Files are reused without being cleared. The salt is random for each use, so that neither an old
 * batch nor a user's bytes can pass for a batch of this segment.
 */
record Segment(Path file, long number, long salt) {
  static final int FIRST_OFFSET = DirectIo.BLOCK_BYTES;
  static final int BATCH_HEADER_BYTES = 24;

  private static final long MAGIC = 0x4B45454C57414C_01L;
  private static final int HEADER_CRC = 24;
  private static final int BATCH_CRC = 8;
  private static final int BATCH_LENGTH = 12;
  private static final int BATCH_NUMBER = 16;

  static Path fileOf(Path folder, long number) {
    return folder.resolve(HexFormat.of().toHexDigits(number) + ".log");
  }

  /** The numbers of the segments in a folder, ascending. */
  static List<Long> numbersIn(Path folder) throws IOException {
    return DurableFiles.list(folder).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> name.matches("[0-9a-f]{16}\\.log"))
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .sorted()
        .toList();
  }

  static Segment parse(Path file, long number, ByteBuffer contents) throws IOException {
    if (contents.limit() >= FIRST_OFFSET) {
      Segment segment = new Segment(file, number, contents.getLong(2 * Long.BYTES));
      if (segment.header().equals(contents.slice(0, FIRST_OFFSET))) {
        return segment;
      }
    }
    throw UnusableFolderException.damaged(file, "its header is wrong");
  }

  static int batchBytes(int payloadBytes) {
    return (BATCH_HEADER_BYTES + payloadBytes + 7) & -8;
  }

  ByteBuffer header() {
    ByteBuffer header = ByteBuffer.allocate(FIRST_OFFSET);
    header.putLong(MAGIC).putLong(number).putLong(salt);
    return header.putInt(crc(header.slice(0, HEADER_CRC))).clear();
  }

  /** The bytes that go before a payload. */
  byte[] batchHeader(long batch, byte[] payload, int length) {
    ByteBuffer header = ByteBuffer.allocate(BATCH_HEADER_BYTES);
    header.putLong(salt).putInt(0).putInt(length).putLong(batch);
    CRC32C crc = new CRC32C();
    crc.update(header.array(), BATCH_LENGTH, BATCH_HEADER_BYTES - BATCH_LENGTH);
    crc.update(payload, 0, length);
    return header.putInt(BATCH_CRC, (int) crc.getValue()).array();
  }

  /** The payload of the batch at this position, or null unless that batch is there and whole. */
  @Nullable ByteBuffer payloadAt(ByteBuffer contents, LogPosition position) {
    int at = position.offset();
    int room = contents.limit() - at - BATCH_HEADER_BYTES;
    if (room < 0 || contents.getLong(at) != salt) {
      return null;
    }
    int length = contents.getInt(at + BATCH_LENGTH);
    boolean whole =
        length >= 0
            && length <= room
            && contents.getInt(at + BATCH_CRC)
                == crc(
                    contents.slice(at + BATCH_LENGTH, BATCH_HEADER_BYTES - BATCH_LENGTH + length));
    return whole ? contents.slice(at + BATCH_HEADER_BYTES, length) : null;
  }

  static long batchNumberAt(ByteBuffer contents, LogPosition position) {
    return contents.getLong(position.offset() + BATCH_NUMBER);
  }

  /** Whether any batch, whole or not, was begun beyond this position. */
  boolean hasBatchBeyond(ByteBuffer contents, LogPosition position) {
    for (int at = position.offset() + 8; at <= contents.limit() - 8; at += 8) {
      if (contents.getLong(at) == salt) {
        return true;
      }
    }
    return false;
  }

  static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
