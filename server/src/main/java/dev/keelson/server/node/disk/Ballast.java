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
  private static final int STEP_BYTES = 1 << 20;

  private final Path file;

  Ballast(Path folder) {
    file = folder.resolve("reserve");
  }

  /** Deletes the file if the disk is nearly out of room, or else grows it by one step if due. */
  void adjust(Space space, long largestTableBytes) throws IOException {
    long wanted = largestTableBytes == 0 ? 0 : Math.min(MAX_BYTES, largestTableBytes + STEP_BYTES);
    long bytes = Files.exists(file) ? Files.size(file) : 0;
    if (space.freeBytes() < bytes) {
      Files.delete(file);
    } else if (bytes < wanted && space.roomBytes() > 2 * (wanted + STEP_BYTES)) {
      try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
        channel.write(ByteBuffer.allocate(STEP_BYTES));
      } catch (IOException e) {
        if (!FullDisk.isCauseOf(e)) {
          throw e;
        }
      }
    }
  }
}
