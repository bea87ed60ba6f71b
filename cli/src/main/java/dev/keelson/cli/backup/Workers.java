package dev.keelson.cli.backup;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import java.io.InterruptedIOException;
import java.util.Iterator;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Shares jobs among several connections, which spreads them over the cluster's gateways. */
final class Workers {
  private static final int MAX_CONNECTIONS = 16;

  /** What one connection may hold in flight and in its cache. */
  private static final long CONNECTION_HEAP_BYTES = 192 << 20;

  private Workers() {}

  /** Returns when all jobs are done. The first failure stops the rest, and is thrown. */
  static <T> void run(
      ClientOptions cluster,
      long database,
      int connections,
      Iterator<T> jobs,
      BiConsumer<AdminClient, T> work)
      throws InterruptedIOException {
    long affordable = Runtime.getRuntime().maxMemory() / CONNECTION_HEAP_BYTES;
    int count = Math.clamp(Math.min(connections, affordable), 1, MAX_CONNECTIONS);
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      CompletionService<Boolean> done = new ExecutorCompletionService<>(threads);
      try {
        for (int i = 0; i < count; i++) {
          var _ = done.submit(() -> serve(cluster, database, jobs, work), true);
        }
        for (int i = 0; i < count; i++) {
          done.take().get();
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException failure
            ? failure
            : new IllegalStateException(e.getCause());
      } catch (InterruptedException e) {
        throw new InterruptedIOException("Interrupted");
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private static <T> void serve(
      ClientOptions cluster, long database, Iterator<T> jobs, BiConsumer<AdminClient, T> work) {
    try (AdminClient admin = AdminClient.connect(cluster)) {
      if (admin.describe().identity() != database) {
        throw new KeelsonException("The addresses given lead to more than one database");
      }
      for (T job; !Thread.currentThread().isInterrupted() && (job = next(jobs)) != null; ) {
        work.accept(admin, job);
      }
    }
  }

  private static <T> @Nullable T next(Iterator<T> jobs) {
    synchronized (jobs) {
      return jobs.hasNext() ? jobs.next() : null;
    }
  }
}
