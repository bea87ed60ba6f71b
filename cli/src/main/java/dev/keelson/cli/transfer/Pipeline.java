package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs tasks side by side, and gives their results to the submitting thread in the order of
 * submission. So the first failure that it throws is that of the earliest task.
 */
final class Pipeline<T> implements AutoCloseable {
  /** The most that one task holds in memory. */
  static final long TASK_HEAP_BYTES = 128 << 20;

  private final ExecutorService threads;
  private final int window;
  private final Consumer<T> results;
  private final Queue<Future<T>> pending = new ArrayDeque<>();

  /**
   * @param window how many tasks may be submitted before the result of the first is taken
   */
  Pipeline(int threads, int window, Consumer<T> results) {
    this.threads = Executors.newFixedThreadPool(threads);
    this.window = window;
    this.results = results;
  }

  /** For tasks that mostly compute. */
  static <T> Pipeline<T> onAllCores(Consumer<T> results) {
    int threads = affordable(Runtime.getRuntime().availableProcessors());
    return new Pipeline<>(threads, 2 * threads, results);
  }

  /** As many of these threads as the heap allows. */
  static int affordable(int threads) {
    return Math.clamp(Runtime.getRuntime().maxMemory() / TASK_HEAP_BYTES, 1, threads);
  }

  void submit(Callable<T> task) {
    while (pending.size() >= window || (!pending.isEmpty() && pending.element().isDone())) {
      takeResult();
    }
    pending.add(threads.submit(task));
  }

  /** Takes the results of all that has been submitted. */
  void drain() {
    while (!pending.isEmpty()) {
      takeResult();
    }
  }

  private void takeResult() {
    try {
      results.accept(pending.remove().get());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("Interrupted.");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException failure -> throw failure;
        case Error error -> throw error;
        case IOException failure -> throw new UncheckedIOException(failure);
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  /** Waits only for tasks that have begun. An interrupt would close the files that they share. */
  @Override
  public void close() {
    pending.forEach(task -> task.cancel(false));
    threads.close();
  }
}
