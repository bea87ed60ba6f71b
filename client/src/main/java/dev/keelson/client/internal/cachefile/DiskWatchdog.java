package dev.keelson.client.internal.cachefile;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.platform.Platform;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs disk work that a call cannot do without on another thread, so that the call can fail if the
 * disk hangs. A large file may take any time, as long as records are read or written.
 */
final class DiskWatchdog {
  /** A timeout that is meant for the network must leave room for a healthy disk's sync. */
  private static final long LEAST_PATIENCE_NANOS = 3_000_000_000L;

  private static final long CHECK_NANOS = 100_000_000;

  private final Platform platform;
  private final String threadName;
  private final Path path;
  private final long patienceNanos;
  private final AtomicLong progress = new AtomicLong();

  DiskWatchdog(Platform platform, String threadName, Path path, long timeoutNanos) {
    this.platform = platform;
    this.threadName = threadName;
    this.path = path;
    this.patienceNanos = Math.max(timeoutNanos, LEAST_PATIENCE_NANOS);
  }

  void onProgress() {
    progress.incrementAndGet();
  }

  void run(Runnable work) {
    call(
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
  <T> T call(Supplier<T> work, Consumer<T> ifLate) {
    Platform.Signal done = platform.newSignal();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            work,
            task ->
                platform.startPreemptible(
                    threadName,
                    () -> {
                      task.run();
                      done.raise();
                    }));
    if (!awaitWhileProgressing(done)) {
      var unused = result.thenAccept(ifLate);
      throw new UnavailableException(
          "The disk of the cache file "
              + path
              + " does not answer. No commit is lost, but the file may lack the latest.");
    } else if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    } else if (result.exceptionNow() instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) result.exceptionNow();
  }

  /** It counts checks and not time, so that a laptop's sleep is not taken for a hung disk. */
  private boolean awaitWhileProgressing(Platform.Signal done) {
    long seen = progress.get();
    long idleChecks = 0;
    while (!DiskTask.awaitUninterruptibly(done, platform.nanoTime() + CHECK_NANOS)) {
      if (progress.get() != seen) {
        seen = progress.get();
        idleChecks = 0;
      } else if (++idleChecks >= patienceNanos / CHECK_NANOS) {
        return false;
      }
    }
    return true;
  }
}
