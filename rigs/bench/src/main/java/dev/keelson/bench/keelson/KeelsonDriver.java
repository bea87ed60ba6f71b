package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Parallel;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Loads a ship through ordinary transactions, and gives each workstation its own connection. */
final class KeelsonDriver implements Driver {
  private static final int LOADERS = 8;
  private static final int LOAD_BATCH_BYTES = 1 << 20;
  private static final int LOAD_BATCH_ASSEMBLIES = 1024;

  /** Keeps a piece of the catalog under the size limit of an object, even if no ids adjoin. */
  private static final int PIECE_ASSEMBLIES = 16_000;

  private final ClientOptions options;
  private final Ship ship;
  private final boolean prefetch;
  private @Nullable Catalog catalog;

  KeelsonDriver(ClientOptions options, Ship ship, boolean prefetch) {
    this.options = options;
    this.ship = ship;
    this.prefetch = prefetch;
  }

  @Override
  public void load(int from, int to) {
    if (PageLoader.suits(ship)) {
      new PageLoader(options, ship, from, to).load();
    } else if (ship.layout() == Layout.FLAT) {
      loadFlat(from, to);
    } else {
      loadGraph(from, to);
    }
    if (ship.layout() != Layout.FLAT) {
      join();
    }
  }

  private void loadGraph(int from, int to) {
    int first = Math.clamp(ship.firstOfCatalogue(), from, to);
    int end = Math.clamp(ship.firstColdPage(), from, to);
    loadFlat(from, first);
    loadFlat(end, to);
    if (ship.layout() == Layout.INDEXED) {
      try (Database database = Database.connect(options)) {
        ToolModel.create(database, ship);
      }
    }
    for (int next = first; next < end; next += Graph.STRETCH) {
      new GraphLoader(options, ship, next, Math.min(end, next + Graph.STRETCH)).load(LOADERS);
    }
  }

  private void join() {
    try (Database database = Database.connect(options.withTimeout(PageLoader.TIMEOUT))) {
      GraphLoader.join(database, catalog());
      if (ship.layout() == Layout.INDEXED) {
        ToolModel.addIndexes(database, ship);
      }
    } catch (Catalog.IncompleteException e) {
      // Another slice is still to be loaded. The last to finish joins them all.
    }
  }

  @Override
  public void auditIndexes(Consumer<String> violations) {
    if (ship.layout() == Layout.INDEXED) {
      try (Database database = Database.connect(options)) {
        ToolModel.audit(database, ship, violations);
      }
    }
  }

  private void loadFlat(int from, int to) {
    int total = to - from;
    int rounds = Math.ceilDiv(total, LOADERS * PIECE_ASSEMBLIES);
    int pieces = Math.min(total, rounds * LOADERS);
    Parallel.run(
        pieces,
        LOADERS,
        piece ->
            loadPiece(
                from + Parallel.share(total, piece, pieces),
                from + Parallel.share(total, piece + 1, pieces)));
  }

  @Override
  public Client connect(String name, long cacheBytes) {
    return connect(name, cacheBytes, null);
  }

  @Override
  public Client connectWithFile(String name, long cacheBytes) {
    return new RestartingClient(file -> connect(name, cacheBytes, file));
  }

  private Client connect(String name, long cacheBytes, @Nullable Path cacheFile) {
    Catalog ids = catalog();
    ClientOptions own = options.withName(name).withCacheBytes(cacheBytes).withCacheFile(cacheFile);
    return new KeelsonClient(own, ids, prefetch);
  }

  private synchronized Catalog catalog() {
    if (catalog == null) {
      try (Database database = Database.connect(options)) {
        catalog = Catalog.find(database, ship.seed()).orElseThrow();
      }
    }
    return catalog;
  }

  private void loadPiece(int from, int to) {
    var piece = new Catalog.Piece(ship, from, to);
    try (Database database = Database.connect(options.withName("loader-" + from))) {
      for (int first = from; first < to; ) {
        int batchFrom = first;
        int batchTo = endOfBatch(first, to);
        long[] ids = database.update(tx -> create(tx, batchFrom, batchTo));
        int next = 0;
        for (; first < batchTo; first++) {
          for (int slot = 0; slot < ship.objectsIn(first); slot++) {
            piece.add(Ship.object(first, slot), ids[next++]);
          }
        }
      }
      piece.note().save(database);
    }
  }

  private int endOfBatch(int from, int limit) {
    int to = from;
    long bytes = 0;
    for (; to < limit && to - from < LOAD_BATCH_ASSEMBLIES && bytes < LOAD_BATCH_BYTES; to++) {
      bytes += (long) ship.objectsIn(to) * ship.objectBytesIn(to);
    }
    return to;
  }

  private long[] create(Transaction tx, int from, int to) {
    LongStream.Builder ids = LongStream.builder();
    for (int assembly = from; assembly < to; assembly++) {
      long id = 0;
      for (int slot = 0; slot < ship.objectsIn(assembly); slot++) {
        byte[] value = ship.initialValue(Ship.object(assembly, slot));
        id = slot == 0 ? tx.createApart(value) : tx.create(value, id);
        ids.add(id);
      }
    }
    return ids.build().toArray();
  }
}
