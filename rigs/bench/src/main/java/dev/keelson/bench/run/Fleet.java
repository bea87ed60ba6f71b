package dev.keelson.bench.run;

import dev.keelson.bench.link.LongLink;
import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.FarOffice;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This machine's worker processes. */
public final class Fleet implements AutoCloseable {

  private final List<WorkerProcess> workers = new ArrayList<>();
  private final Path ledger;

  /** Only if some workstations are far. */
  private volatile @Nullable LongLink link;

  private double linkRoundTripMillis;
  private CompletableFuture<Long> linkBytes = CompletableFuture.completedFuture(0L);
  private CompletableFuture<Long> siteBytes = linkBytes;
  private volatile @Nullable FarSite site;

  public Fleet() throws IOException {
    // In memory where possible: writing the ledger back would compete with the servers' fsyncs.
    Path memory = Path.of("/dev/shm");
    ledger =
        Files.isWritable(memory)
            ? Files.createTempFile(memory, "keelson-ledger", "")
            : Files.createTempFile("keelson-ledger", "");
  }

  /** Starts a process for each assignment, and waits until all workstations are connected. */
  public void start(
      Endpoint endpoint, List<Assignment> assignments, int cores, List<String> jvmArguments)
      throws IOException {
    List<String> extra = new ArrayList<>(Store.named(endpoint.store()).jvmArguments());
    extra.addAll(jvmArguments);
    long working = assignments.stream().filter(assignment -> !assignment.late()).count();
    int coresEach = (int) Math.ceilDiv(cores, working);
    try {
      openFarOffice(endpoint, assignments.stream().filter(Assignment::far).toList());
      for (Assignment assignment : assignments) {
        List<String> options = new ArrayList<>(WorkerJvm.options(assignment, coresEach, extra));
        if (assignment.far()) {
          options.addAll(Objects.requireNonNull(link).jvmOptions());
        }
        var worker = new WorkerProcess(options);
        synchronized (workers) {
          workers.add(worker);
        }
        int connections = Math.ceilDiv(endpoint.connections(), assignments.size());
        worker.send(
            new Worker.Setup(endpoint.withConnections(connections), assignment, ledger.toString()));
      }
      receive(Boolean.class);
      if (site instanceof FarSite started) {
        started.awaitWorkstations();
      }
    } finally {
      Files.deleteIfExists(ledger);
    }
  }

  private void openFarOffice(Endpoint endpoint, List<Assignment> far) throws IOException {
    if (far.isEmpty()) {
      return;
    }
    FarOffice office = far.getFirst().traffic().farOffice();
    LongLink opened = new LongLink();
    link = opened;
    linkRoundTripMillis = office.addedMillis();
    if (office.siteNode()) {
      opened.setRoundTrip(Math.min(linkRoundTripMillis, 2 * FarSite.LEAST_ROUND_TRIP_MILLIS));
      site =
          new FarSite(
              endpoint, opened, far.stream().mapToInt(one -> one.workstations().size()).sum());
    }
  }

  /** Fills the caches, so many at a time, and returns the bytes of the objects fetched. */
  public long warm(int atOnce) throws IOException {
    send(Math.ceilDiv(atOnce, workers.size()));
    return receive(Long.class).stream().mapToLong(bytes -> bytes).sum();
  }

  public int size() {
    return workers.size();
  }

  /** Starts a step, without waiting for it. */
  void begin(Step step) throws IOException {
    if (link instanceof LongLink far) {
      // Not before the first step, or filling the far caches would take minutes.
      far.setRoundTrip(linkRoundTripMillis);
      linkBytes = bytesIn(step, far::bytes);
      siteBytes = bytesIn(step, far::siteBytes);
    }
    send(step);
  }

  /** Waits for the step's end. */
  Result finish() throws IOException {
    return Result.merge(receive(Result.class))
        .with(Count.FAR_LINK_BYTES, linkBytes.join())
        .with(Count.FAR_SITE_BYTES, siteBytes.join());
  }

  @Override
  public void close() throws IOException {
    synchronized (workers) {
      workers.forEach(WorkerProcess::dismiss);
      workers.forEach(WorkerProcess::awaitEnd);
    }
    if (site instanceof FarSite started) {
      started.close();
    }
    if (link instanceof LongLink far) {
      far.close();
    }
    Files.deleteIfExists(ledger);
  }

  private static CompletableFuture<Long> bytesIn(Step step, Supplier<Long> count) {
    return bytesAt(count, step.startMillis())
        .thenCombine(
            bytesAt(count, step.startMillis() + step.seconds() * 1000L),
            (first, last) -> last - first);
  }

  private static CompletableFuture<Long> bytesAt(Supplier<Long> count, long millis) {
    return CompletableFuture.supplyAsync(
        count,
        CompletableFuture.delayedExecutor(
            millis - System.currentTimeMillis(), TimeUnit.MILLISECONDS));
  }

  private void send(Object order) throws IOException {
    for (WorkerProcess worker : workers) {
      worker.send(order);
    }
  }

  private <T> List<T> receive(Class<T> type) throws IOException {
    List<T> answers = new ArrayList<>();
    for (WorkerProcess worker : workers) {
      answers.add(worker.receive(type));
    }
    return answers;
  }
}
