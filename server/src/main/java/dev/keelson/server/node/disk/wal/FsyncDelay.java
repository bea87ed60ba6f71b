package dev.keelson.server.node.disk.wal;

import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fault test slow the log's disk. If the system property {@value #PROPERTY} names a folder,
 * and that holds a file named after this process's id, each fsync first waits for as many
 * milliseconds as the file says, or until the file is removed.
 */
public final class FsyncDelay {
  public static final String PROPERTY = "keelson.brakes";

  private static final long POLL_MILLIS = 10;
  private static final @Nullable Path FILE =
      System.getProperty(PROPERTY) instanceof String folder
          ? Path.of(folder, Long.toString(ProcessHandle.current().pid()))
          : null;

  private FsyncDelay() {}

  static void await() throws IOException, InterruptedException {
    if (FILE == null || !FileFacts.exists(FILE)) {
      return;
    }
    try {
      for (long waited = 0;
          waited < Long.parseLong(Files.readString(FILE));
          waited += POLL_MILLIS) {
        Thread.sleep(POLL_MILLIS);
      }
    } catch (NoSuchFileException released) {
      // The fsync may go ahead.
    }
  }
}
