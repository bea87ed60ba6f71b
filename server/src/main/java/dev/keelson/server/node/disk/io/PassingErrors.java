package dev.keelson.server.node.disk.io;

import static dev.keelson.server.limits.ScrubLimits.IO_ERROR_GRACE_MICROS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a call until its error has passed, and throws one that has lasted a minute. Reads of the
 * log and the store have {@link DiskReads} instead, and a lack of room has {@link FullDisk}.
 */
public final class PassingErrors {
  /** A call that may be repeated from its start. */
  public interface Call<T> {
    T run() throws IOException;
  }

  /** The same without a result. */
  public interface Action {
    void run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(PassingErrors.class);
  private static final long RETRY_MILLIS = 100;

  private PassingErrors() {}

  /** Call it at a start, since learning to tell errors apart takes a file descriptor. */
  public static void prepare() {
    var _ = SystemError.values();
  }

  /** Waits out any failure. A refusal is an answer, and is thrown at once. */
  public static <T> T outlast(String what, Call<T> call) throws IOException {
    return repeat(what, call, failure -> !isRefusal(failure));
  }

  public static void insistOn(String what, Action action) throws IOException {
    var _ = outlast(what, returning(action));
  }

  /** Waits out only a lack of file descriptors, which has changed nothing on the disk. */
  static <T> T open(Call<T> call) throws IOException {
    return repeat("open a file", call, PassingErrors::lacksDescriptor);
  }

  static Call<Boolean> returning(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  private static boolean lacksDescriptor(IOException failure) {
    return SystemError.EMFILE.caused(failure) || SystemError.ENFILE.caused(failure);
  }

  private static boolean isRefusal(IOException failure) {
    return failure instanceof NoSuchFileException
        || failure instanceof AccessDeniedException
        || SystemError.EROFS.caused(failure)
        || SystemError.EINVAL.caused(failure);
  }

  private static <T> T repeat(String what, Call<T> call, Predicate<IOException> mayPass)
      throws IOException {
    for (long waitedMillis = 0; ; waitedMillis += RETRY_MILLIS) {
      try {
        return call.run();
      } catch (IOException e) {
        if (!mayPass.test(e) || 1000 * waitedMillis >= IO_ERROR_GRACE_MICROS) {
          throw e;
        } else if (waitedMillis == 0) {
          LOG.warn("Cannot {}, and will try again: {}", what, e.toString());
        }
      }
      try {
        Thread.sleep(RETRY_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
