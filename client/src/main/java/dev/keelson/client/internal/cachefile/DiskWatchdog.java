package dev.keelson.client.internal.cachefile;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.platform.Platform;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs disk work that a call cannot do without on another thread, so that the call can fail at its
 * timeout if the disk is slow or hangs. In a program that is out of threads, the caller does the
 * work.
 */
final class DiskWatchdog {
  private static final long CHECK_NANOS = 100_000_000;

  private final Platform platform;
  private final String threadName;
  private final Path path;

  DiskWatchdog(Platform platform, String threadName, Path path) {
    this.platform = platform;
    this.threadName = threadName;
    this.path = path;
  }

  void run(long mostNanos, Runnable work) {
    call(
        mostNanos,
        () -> {
          work.run();
          return true;
        },
        late -> {});
  }

  /**
   * Returns or throws what the work does, or throws {@link UnavailableException} while it goes on.
   *
   * @param ifLate is given a result that comes after that
   */
  <T> T call(long mostNanos, Supplier<T> work, Consumer<T> ifLate) {
    Platform.Signal done = platform.newSignal();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            work,
            task -> {
              Runnable signalling =
                  () -> {
                    task.run();
                    done.raise();
                  };
              if (!platform.tryStartPreemptible(threadName, signalling)) {
                signalling.run();
              }
            });
    if (!await(done, mostNanos)) {
      var unused = result.thenAccept(ifLate);
      throw new UnavailableException(
          "The disk of the cache file "
              + path
              + " has not finished within the timeout. No commit is lost, but the file may lack the latest.");
    } else if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    } else if (result.exceptionNow() instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) result.exceptionNow();
  }

  /** It counts checks and not time, so that a laptop's sleep is not taken for a hung disk. */
  private boolean await(Platform.Signal done, long mostNanos) {
    for (long left = mostNanos; left > 0; left -= CHECK_NANOS) {
      if (DiskTask.awaitUninterruptibly(done, platform.nanoTime() + Math.min(left, CHECK_NANOS))) {
        return true;
      }
    }
    return false;
  }
}
