package dev.keelson.server.node.disk;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out a full disk, which unlike any other failure to write is no reason to stop. */
final class FullDisk {
  /** A write that may be repeated from its start. */
  interface Attempt {
    void run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);
  private static final Duration RETRY = Duration.ofMillis(250);

  private FullDisk() {}

  /** Repeats the attempt until there is room for it, or the thread is interrupted. */
  static void outlast(String what, Attempt attempt) throws IOException, InterruptedException {
    for (boolean first = true; ; first = false) {
      try {
        attempt.run();
        if (!first) {
          LOG.info("There is room for {} again", what);
        }
        return;
      } catch (IOException e) {
        if (!isCauseOf(e)) {
          throw e;
        } else if (first) {
          LOG.warn("The disk has no room for {}. Free some space; nothing is lost", what);
        }
        Thread.sleep(RETRY);
      }
    }
  }

  /** The JDK passes on only the text of the error number. */
  static boolean isCauseOf(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left") || message.contains("quota exceeded");
  }
}
