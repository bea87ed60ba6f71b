package dev.keelson.server.node.disk;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file whose replacement commits a checkpoint or a merge: a version byte, this record, and a
 * CRC32C.
 *
 * @param runs all that hold objects, the newest of an extent first
 * @param cut where the log that the checkpoint does not cover begins
 * @param state the logic's, or null before the first checkpoint
 */
public record CheckpointRecord(List<Place> runs, LogPosition cut, byte @Nullable [] state) {
  /** Where a run is. Its index says the rest. */
  public record Place(long extent, long table, long indexOffset, int blocks) {}

  static final CheckpointRecord NONE = new CheckpointRecord(List.of(), LogPosition.START, null);

  private static final byte VERSION = 2;
  private static final Codec<CheckpointRecord> CODEC = Codec.of(CheckpointRecord.class);

  static CheckpointRecord read(Path file) throws IOException {
    if (!Files.exists(file)) {
      throw UnusableFolderException.damaged(file, "it is missing");
    }
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length - Integer.BYTES;
    if (end < 1 || bytes[0] != VERSION || ByteBuffer.wrap(bytes).getInt(end) != crc(bytes, end)) {
      throw UnusableFolderException.damaged(file, "its checksum is wrong");
    }
    return CODEC.decode(bytes, 1, end - 1);
  }

  /** The heap that the runs' indexes take. */
  long indexBytes() {
    return runs.stream().mapToLong(Place::blocks).sum() * Run.INDEX_ENTRY_BYTES;
  }

  void write(Path file) throws IOException {
    Output out = new Output();
    out.writeByte(VERSION);
    CODEC.write(this, out);
    int crc = crc(out.array(), out.size());
    out.setInt(out.reserveInt(), crc);
    DurableFiles.replace(file, out.toArray());
  }

  private static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
