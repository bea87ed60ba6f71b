package dev.keelson.server.node.disk.io;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The file system that a folder is on. Unlike a {@link java.nio.file.FileStore} it needs no entry
 * in the table of mounts, which a chroot may lack.
 */
public record Device(Path folder) {
  public long totalBytes() throws IOException {
    long bytes = folder.toFile().getTotalSpace();
    if (bytes == 0) {
      throw new IOException("Cannot find the size of the disk that " + folder + " is on");
    }
    return bytes;
  }

  public long usableBytes() {
    return folder.toFile().getUsableSpace();
  }
}
