package dev.keelson.server.node.disk.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out a full disk, which unlike any other failure to write is no reason to stop. */
public final class FullDisk {
  /** A write that may be repeated from its start. */
  public interface Attempt {
    void run() throws IOException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);
  private static final Duration RETRY = Duration.ofMillis(250);

  /** This process's threads that wait here. */
  private static final Set<Thread> WAITING = ConcurrentHashMap.newKeySet();

  private FullDisk() {}

  /** The writes that wait for room. A disk may refuse them with bytes to spare, as for a quota. */
  public static int waitingWrites() {
    return WAITING.size();
  }

  /** Repeats the attempt until there is room for it, or the thread is interrupted. */
  public static void outlast(String what, Attempt attempt)
      throws IOException, InterruptedException {
    try {
      repeat(what, attempt);
    } finally {
      WAITING.remove(Thread.currentThread());
    }
  }

  /** Returns false if there was no room for the attempt. */
  public static boolean tryOnce(Attempt attempt) throws IOException, InterruptedException {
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

  /** Returns false if the file system needs room to delete the file, and has none. */
  public static boolean tryToDelete(Path file) throws IOException {
    try {
      Files.deleteIfExists(file);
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

  public static boolean isCauseOf(IOException failure) {
    return SystemError.ENOSPC.caused(failure) || SystemError.EDQUOT.caused(failure);
  }
}
