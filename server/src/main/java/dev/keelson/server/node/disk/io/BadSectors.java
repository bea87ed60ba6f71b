package dev.keelson.server.node.disk.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Lets a fault test make the reads of another process fail. If the system property {@value
 * #PROPERTY} names a file, then while that exists, so do the bad sectors that it describes.
 *
 * @param path a file, or a folder for all files below it
 */
public record BadSectors(Path path, long from, long to) implements DiskReads.Faults {
  public static final String PROPERTY = "keelson.badSectors";

  static DiskReads.Faults ofThisProcess() {
    if (!(System.getProperty(PROPERTY) instanceof String description)) {
      return (_, _, _) -> {};
    }
    return (file, offset, length) -> {
      try {
        String[] words = Files.readString(Path.of(description)).split(" ", 3);
        new BadSectors(Path.of(words[2]), Long.parseLong(words[0]), Long.parseLong(words[1]))
            .beforeRead(file, offset, length);
      } catch (NoSuchFileException none) {
        // The read may go ahead.
      }
    };
  }

  /** Puts them in force for the processes whose property names this file. */
  public void describeIn(Path description) throws IOException {
    Path draft = Files.writeString(DurableFiles.draftOf(description), from + " " + to + " " + path);
    Files.move(draft, description, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void beforeRead(Path file, long offset, int length) throws IOException {
    if (file.startsWith(path) && offset < to && offset + length > from) {
      throw new IOException("Input/output error");
    }
  }
}
