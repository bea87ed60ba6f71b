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
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Loads a range of a large ship as an import would: it takes a page for each assembly first, and
 * then writes every object once, blindly. Links between ranges wait for {@link GraphLoader#join}. A
 * load that is run again takes the same pages, and skips the pieces that it has finished.
 */
final class PageLoader {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** As many as a client takes from one shard in a row. */
  private static final int RUN_PAGES = 2048;

  /**
   * What all slices together have under way. A commit is sent again if more objects change
   * meanwhile than a node remembers, which is two million with the least memory.
   */
  private static final long PAGES_UNDER_WAY = (1 << 20) / Ship.SLOTS;

  private static final int MAX_BATCH_PAGES = 256;
  private static final int BATCH_BYTES = 2 << 20;
  private static final int CONNECTIONS = 8;
  private static final int THREADS = 3 * CONNECTIONS;
  private static final int PIECE_RUNS = 48;
  private static final int TRIES = 5;
  private static final int REPORTS = 20;

  private final ClientOptions options;
  private final Ship ship;
  private final Graph graph;
  private final int from;
  private final int to;
  private final int runPages;
  private final int batchPages;

  /** The first page of each run. */
  private final long[] runs;

  private final AtomicInteger loadedRuns = new AtomicInteger();

  PageLoader(ClientOptions options, Ship ship, int from, int to) {
    this.options = options.withCacheBytes(16 << 20).withTimeout(TIMEOUT);
    this.ship = ship;
    this.from = from;
    this.to = to;
    graph = new Graph(ship);
    runPages = Math.clamp((to - from) / CONNECTIONS, 1, RUN_PAGES);
    batchPages =
        Math.clamp(PAGES_UNDER_WAY * (to - from) / ship.assemblies() / THREADS, 1, MAX_BATCH_PAGES);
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
        ((Client) connections.getLast()).session.declineReferrals();
      }
      allocate(connections);
      fillPieces(connections);
    } finally {
      connections.forEach(Database::close);
    }
  }

  /** Takes the pages, unless an earlier try has. */
  private void allocate(List<Database> connections) {
    String root = "bench-pages/%08x/%d-%d".formatted(ship.toString().hashCode(), from, to);
    Optional<Note> earlier = Note.find(connections.getFirst(), root);
    if (earlier.isPresent()) {
      System.arraycopy(earlier.get().words(), 0, runs, 0, runs.length);
      return;
    }
    Parallel.run(
        runs.length,
        THREADS,
        run ->
            runs[run] =
                ((Client) connections.get(run % CONNECTIONS))
                    .allocate(runPages, runPages * ship.loadedAssemblyBytes()));
    insist(connections.getFirst(), new Note(root, runs)::save);
  }

  /** Fills the runs of the pieces that the catalog lacks. Whoever ends a piece's last saves it. */
  private void fillPieces(List<Database> connections) {
    List<Consumer<Database>> tasks = new ArrayList<>();
    for (int first = 0; first < runs.length; first += PIECE_RUNS) {
      int end = Math.min(runs.length, first + PIECE_RUNS);
      Note piece = piece(from + first * runPages, Math.min(to, from + end * runPages));
      if (piece.isSaved(connections.getFirst())) {
        loadedRuns.addAndGet(end - first);
        continue;
      }
      var left = new AtomicInteger(end - first);
      for (int run : IntStream.range(first, end).toArray()) {
        tasks.add(
            database -> {
              fill(run, database);
              if (left.decrementAndGet() == 0) {
                insist(database, piece::save);
              }
            });
      }
    }
    if (tasks.size() < runs.length) {
      System.err.printf("  %d%% was loaded before%n", 100 * loadedRuns.get() / runs.length);
    }
    Parallel.run(tasks.size(), THREADS, i -> tasks.get(i).accept(connections.get(i % CONNECTIONS)));
  }

  private Note piece(int first, int end) {
    var piece = new Catalog.Piece(ship, first, end);
    IntStream.range(first, end).forEach(at -> piece.add(Ship.object(at, 0), id(at, 0)));
    return piece.note();
  }

  private void fill(int run, Database database) {
    int end = Math.min(to, from + (run + 1) * runPages);
    for (int assembly = from + run * runPages; assembly < end; ) {
      List<Write> writes = new ArrayList<>();
      int last = Math.min(end, assembly + batchPages);
      for (long bytes = 0; assembly < last && bytes < BATCH_BYTES; assembly++) {
        for (int slot = 0; slot < ship.objectsIn(assembly); slot++) {
          writes.add(new Write(id(assembly, slot), Write.Kind.BLIND, value(assembly, slot)));
          bytes += writes.getLast().value().length;
        }
      }
      insist(database, db -> db.write(tx -> Writer.load(tx, writes)));
    }
    int loaded = loadedRuns.incrementAndGet();
    if (runs.length >= 10 * REPORTS && loaded % (runs.length / REPORTS) == 0) {
      System.err.printf("  %d%%%n", 100 * loaded / runs.length);
    }
  }

  /** A load of an hour must outlast a node that stalls. All its writes may be repeated. */
  private static void insist(Database database, Consumer<Database> write) {
    for (int tries = 1; ; tries++) {
      try {
        write.accept(database);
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
