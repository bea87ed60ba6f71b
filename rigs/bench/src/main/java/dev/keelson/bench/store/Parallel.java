package dev.keelson.bench.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs numbered tasks on a few virtual threads. */
public final class Parallel {
  /** One of the tasks. */
  @FunctionalInterface
  public interface Task {
    void run(int number) throws Exception;
  }

  private Parallel() {}

  /** Runs tasks 0 up to {@code count}. After a failure it starts no more, and throws that. */
  public static void run(int count, int threads, Task task) {
    var next = new AtomicInteger();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> running = new ArrayList<>();
      for (int thread = 0; thread < Math.min(count, threads); thread++) {
        running.add(
            executor.submit(
                () -> {
                  try {
                    for (int n = next.getAndIncrement(); n < count; n = next.getAndIncrement()) {
                      task.run(n);
                    }
                    return null;
                  } finally {
                    next.set(count);
                  }
                }));
      }
      for (Future<?> thread : running) {
        thread.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(String.valueOf(e.getCause()), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted", e);
    }
  }

  /** Where the {@code part}-th of {@code parts} equal shares of {@code total} begins. */
  public static int share(int total, int part, int parts) {
    return (int) ((long) total * part / parts);
  }
}
