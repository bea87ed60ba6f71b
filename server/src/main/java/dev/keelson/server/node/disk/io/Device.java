package dev.keelson.server.node.disk.io;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file system that a folder is on. Unlike a {@link FileStore} it needs no entry in the table of
 * mounts, which a chroot may lack.
 */
public record Device(Path folder) {
  public long totalBytes() throws IOException {
    long bytes = folder.toFile().getTotalSpace();
    if (bytes == 0) {
      throw new IOException("Cannot find the size of the disk that " + folder + " is on");
    }
    return bytes;
  }

  /** The first call gives 0 for a full disk and for an error alike, so another is asked then. */
  public long usableBytes() throws IOException {
    long bytes = folder.toFile().getUsableSpace();
    if (bytes > 0) {
      return bytes;
    }
    FileStore store;
    try {
      store = Files.getFileStore(folder);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException notInTheTableOfMounts) {
      totalBytes(); // It throws while the disk does not answer.
      return folder.toFile().getUsableSpace();
    }
    return store.getUsableSpace();
  }
}
