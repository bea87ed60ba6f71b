package dev.keelson.server.node.disk.io;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Writing past the page cache, where the file system allows. It must be in whole blocks. */
public final class DirectIo {
  /** The log's format depends on it. */
  public static final int BLOCK_BYTES = 4096;

  private DirectIo() {}

  /** A buffer of this size, a multiple of the block's. */
  public static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocateDirect(bytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES).slice(0, bytes);
  }

  /** Opens a file that exists. */
  public static FileChannel open(Path file) throws IOException {
    try {
      // Direct writes must be whole blocks of the file system too, and ZFS's are 128 KiB.
      if (BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
        return DurableFiles.open(file, READ, WRITE, direct());
      }
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
      // The file system refuses that, or is unknown, as in a chroot that is no mount point.
    }
    return DurableFiles.open(file, READ, WRITE);
  }

  /** O_DIRECT, which only a module that a JDK may lack has a name for. */
  private static OpenOption direct() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
