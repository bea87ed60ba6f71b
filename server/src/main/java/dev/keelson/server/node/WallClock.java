package dev.keelson.server.node;

import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The time of day, which a fault test can set wrong for one process. If the system property {@value
 * #PROPERTY} names a folder, and that holds a file named after this process's id, the clock is
 * ahead by as many milliseconds as the file says.
 *
 * <p>A test that judges times by the monotonic clock also sets {@value #SHIFT_PROPERTY}. The time
 * of day is then that clock plus so many microseconds, whatever is done to the machine's.
 */
public final class WallClock {
  public static final String PROPERTY = "keelson.clocks";
  public static final String SHIFT_PROPERTY = "keelson.clocks.shift";

  private static final @Nullable Long SHIFT_MICROS = Long.getLong(SHIFT_PROPERTY);

  private static final @Nullable Path FILE =
      System.getProperty(PROPERTY) instanceof String folder
          ? Path.of(folder, Long.toString(ProcessHandle.current().pid()))
          : null;

  private WallClock() {}

  static long millis() {
    long rightMillis =
        SHIFT_MICROS == null
            ? System.currentTimeMillis()
            : (System.nanoTime() / 1000 + SHIFT_MICROS) / 1000;
    return rightMillis + offsetMillis();
  }

  private static long offsetMillis() {
    if (FILE == null || !FileFacts.unchecked(() -> FileFacts.exists(FILE))) {
      return 0;
    }
    try {
      return Long.parseLong(Files.readString(FILE));
    } catch (NoSuchFileException setRight) {
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
