package dev.keelson.server.node.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out a full disk, which unlike any other failure to write is no reason to stop. */
final class FullDisk {
  /** A write that may be repeated from its start. */
  interface Attempt {
    void run() throws IOException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);
  private static final Duration RETRY = Duration.ofMillis(250);
  private static final String NO_SPACE_IN_ENGLISH = "No space left";
  private static final String NO_SPACE = provokeNoSpace();

  /** This process's threads that wait here. */
  private static final Set<Thread> WAITING = ConcurrentHashMap.newKeySet();

  private FullDisk() {}

  /** The writes that wait for room. A disk may refuse them with bytes to spare, as for a quota. */
  static int waitingWrites() {
    return WAITING.size();
  }

  /** Repeats the attempt until there is room for it, or the thread is interrupted. */
  static void outlast(String what, Attempt attempt) throws IOException, InterruptedException {
    try {
      repeat(what, attempt);
    } finally {
      WAITING.remove(Thread.currentThread());
    }
  }

  /** Returns false if there was no room for the attempt. */
  static boolean tryOnce(Attempt attempt) throws IOException, InterruptedException {
    try {
      attempt.run();
      return true;
    } catch (IOException e) {
      if (!isCauseOf(e)) {
        throw e;
      }
      return false;
    }
  }

  private static void repeat(String what, Attempt attempt)
      throws IOException, InterruptedException {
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
          WAITING.add(Thread.currentThread());
          LOG.warn("The disk has no room for {}. Free some space; nothing is lost", what);
        }
        Thread.sleep(RETRY);
      }
    }
  }

  /** The JDK passes on only the text of the error number, in the system's language. */
  static boolean isCauseOf(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains(NO_SPACE) || message.contains("quota exceeded");
  }

  /** What this system says of a full disk, learned from the device that is always full. */
  private static String provokeNoSpace() {
    try {
      Files.write(Path.of("/dev/full"), new byte[1], StandardOpenOption.WRITE);
      return NO_SPACE_IN_ENGLISH;
    } catch (FileSystemException cannotOpen) {
      return NO_SPACE_IN_ENGLISH;
    } catch (IOException full) {
      return Objects.requireNonNullElse(full.getMessage(), NO_SPACE_IN_ENGLISH);
    }
  }
}
