package dev.keelson.cli.backup;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Shares jobs among connections to the cluster's nodes, of which each takes what it can do. */
final class Workers {
  /** Each has a thread that reads and decrypts. */
  private static final int MAX_CONNECTIONS =
      Math.max(16, Runtime.getRuntime().availableProcessors());

  /** What one job may hold in flight, if its batch ends with the largest object. */
  private static final long JOB_HEAP_BYTES = 64 << 20;

  private static final int CONNECTIONS_PER_NODE = 2;

  private Workers() {}

  /** Returns when all jobs are done. The first failure stops the rest, and is thrown. */
  static <T> void run(
      Supplier<AdminClient> connector,
      Reply.Described database,
      int jobsPerConnection,
      List<T> jobs,
      BiConsumer<AdminClient, T> work)
      throws InterruptedIOException {
    // Runs on several machines must not all choose the same nodes.
    List<String> nodes = new ArrayList<>(database.gateways());
    Collections.shuffle(nodes);
    int connections = Math.min(MAX_CONNECTIONS, CONNECTIONS_PER_NODE * nodes.size());
    long affordable = Math.max(1, Runtime.getRuntime().maxMemory() / JOB_HEAP_BYTES);
    int count = Math.clamp(Math.min(jobs.size(), affordable), 0, connections * jobsPerConnection);
    Queue<T> waiting = new ConcurrentLinkedQueue<>(jobs);
    List<AdminClient> admins = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CompletionService<Boolean> done = new ExecutorCompletionService<>(threads);
      try {
        for (int i = 0; i < count; i++) {
          if (i < connections) {
            String node = nodes.get(i % nodes.size());
            admins.add(connector.get().inOneDatabase().startingAt(node));
          }
          AdminClient admin = admins.get(i % connections);
          var _ = done.submit(() -> serve(admin, database.identity(), waiting, work), true);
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
        // That ends their calls. An interrupt would also close a file that they are using.
        waiting.clear();
        admins.forEach(AdminClient::close);
      }
    }
  }

  private static <T> void serve(
      AdminClient admin, long database, Queue<T> jobs, BiConsumer<AdminClient, T> work) {
    if (admin.describe().identity() != database) {
      throw new KeelsonException("The addresses given lead to more than one database");
    }
    for (T job; (job = jobs.poll()) != null; ) {
      work.accept(admin, job);
    }
  }
}
