package dev.keelson.server.node.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that only holds room. Storing a deletion and clearing what it deleted both need some, so
 * the file is given up when another program has left none. It belongs to one thread.
 */
final class Ballast {
  private static final long MAX_BYTES = 256 << 20;
  private static final int MIN_STEP_BYTES = 256 << 10;
  private static final int STEP_BYTES = 4 << 20;

  /** A program that is still filling the disk would take the room at once. */
  static final int PATIENCE_CALLS = 8;

  private final Path file;
  private int callsWithoutRoom;

  Ballast(Path folder) {
    file = folder.resolve("reserve");
  }

  /**
   * Deletes the file if the disk has been nearly out of room for a while, or else grows it by one
   * step if due.
   */
  void adjust(Space space, long largestTableBytes) throws IOException {
    long wanted = Math.min(MAX_BYTES, 2 * largestTableBytes); // A checkpoint, and then a rewrite.
    long bytes = Files.exists(file) ? Files.size(file) : 0;
    callsWithoutRoom = space.freeBytes() < bytes && space.isShort() ? callsWithoutRoom + 1 : 0;
    if (callsWithoutRoom >= PATIENCE_CALLS) {
      Files.delete(file);
    } else if (bytes < wanted && space.roomBytes() > wanted - bytes + STEP_BYTES) {
      try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
        channel.write(ByteBuffer.allocate(Math.clamp(wanted - bytes, MIN_STEP_BYTES, STEP_BYTES)));
      } catch (IOException e) {
        if (!FullDisk.isCauseOf(e)) {
          throw e;
        }
      }
    }
  }
}
