package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Parallel;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Loads a range of a large ship as an import would: it takes a page for each assembly first, and
 * then writes every object once, blindly. Links between ranges wait for {@link GraphLoader#join}.
 */
final class PageLoader {
  /** As many as a client takes from one shard in a row. */
  private static final int RUN_PAGES = 2048;

  private static final int BATCH_PAGES = 256;
  private static final int BATCH_BYTES = 2 << 20;
  private static final int CONNECTIONS = 8;
  private static final int BATCHES_PER_CONNECTION = 3;
  private static final int PIECE_ASSEMBLIES = 400_000;
  private static final int TRIES = 5;
  private static final int REPORTS = 20;

  private final ClientOptions options;
  private final Ship ship;
  private final Graph graph;
  private final int from;
  private final int to;
  private final int runPages;

  /** The first page of each run. */
  private final long[] runs;

  private final AtomicInteger loadedRuns = new AtomicInteger();

  PageLoader(ClientOptions options, Ship ship, int from, int to) {
    this.options = options.withCacheBytes(16 << 20).withTimeout(Duration.ofMinutes(2));
    this.ship = ship;
    this.from = from;
    this.to = to;
    graph = new Graph(ship);
    runPages = Math.clamp((to - from) / CONNECTIONS, 1, RUN_PAGES);
    runs = new long[Math.ceilDiv(to - from, runPages)];
  }

  /** Other ships are loaded as applications would, by creating each object. */
  static boolean suits(Ship ship) {
    return (ship.loadedSmall() || ship.assemblies() > Graph.STRETCH)
        && !ship.typed()
        && ship.layout() != Layout.SCATTERED
        && ship.loadedAssemblyBytes() <= Limits.PAGE_FILL_BYTES / 2;
  }

  void load() {
    List<Database> connections = new ArrayList<>();
    try {
      while (connections.size() < CONNECTIONS) {
        connections.add(Database.connect(options.withName("loader-" + connections.size())));
      }
      int threads = CONNECTIONS * BATCHES_PER_CONNECTION;
      Parallel.run(runs.length, threads, run -> allocate(run, connections.get(run % CONNECTIONS)));
      Parallel.run(runs.length, threads, run -> fill(run, connections.get(run % CONNECTIONS)));
      for (int first = from; first < to; first += PIECE_ASSEMBLIES) {
        int end = Math.min(to, first + PIECE_ASSEMBLIES);
        var piece = new Catalog.Piece(ship, first, end);
        IntStream.range(first, end).forEach(at -> piece.add(Ship.object(at, 0), id(at, 0)));
        piece.save(connections.getFirst());
      }
    } finally {
      connections.forEach(Database::close);
    }
  }

  private void allocate(int run, Database database) {
    runs[run] = ((Client) database).allocate(runPages, runPages * ship.loadedAssemblyBytes());
  }

  private void fill(int run, Database database) {
    int end = Math.min(to, from + (run + 1) * runPages);
    for (int assembly = from + run * runPages; assembly < end; ) {
      List<Write> writes = new ArrayList<>();
      int last = Math.min(end, assembly + BATCH_PAGES);
      for (long bytes = 0; assembly < last && bytes < BATCH_BYTES; assembly++) {
        for (int slot = 0; slot < ship.objectsIn(assembly); slot++) {
          writes.add(new Write(id(assembly, slot), Write.Kind.BLIND, value(assembly, slot)));
          bytes += writes.getLast().value().length;
        }
      }
      write(writes, database);
    }
    int loaded = loadedRuns.incrementAndGet();
    if (runs.length >= 10 * REPORTS && loaded % (runs.length / REPORTS) == 0) {
      System.err.printf("  %d%%%n", 100 * loaded / runs.length);
    }
  }

  /** A load of an hour must outlast a node that stalls. Blind writes may be repeated. */
  private static void write(List<Write> writes, Database database) {
    for (int tries = 1; ; tries++) {
      try {
        database.write(tx -> ((Tx) tx).load(writes));
        return;
      } catch (InDoubtException | OverloadedException | UnavailableException e) {
        if (tries == TRIES) {
          throw e;
        } else if (e instanceof InDoubtException doubt) {
          var _ = database.resolve(doubt.transactionId());
        }
      }
    }
  }

  private byte[] value(int assembly, int slot) {
    if (slot != 0 || !ship.isLinked(assembly)) {
      return graph.initialValue(Ship.object(assembly, slot));
    }
    return graph
        .initialHead(
            assembly,
            part -> id(assembly, part),
            other -> id(other >= from && other < to ? other : assembly, 0))
        .toBytes();
  }

  private long id(int assembly, int slot) {
    return Ids.of(runs[(assembly - from) / runPages] + (assembly - from) % runPages, slot);
  }
}
