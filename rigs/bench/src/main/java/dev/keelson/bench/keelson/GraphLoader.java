package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Parallel;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Loads a range of a linked ship. Heads refer to one another, so it first creates every object and
 * then fills in the heads. Links between ranges wait for {@link #join}.
 */
final class GraphLoader {
  private static final long BATCH_BYTES = 1 << 20;
  private static final int PIECE_ASSEMBLIES = 100_000;

  /** Work on the items from one number up to another. */
  private interface Batch {
    void run(Encoding tx, int from, int to);
  }

  private final ClientOptions options;
  private final Ship ship;
  private final Graph graph;
  private final int from;
  private final int to;
  private final int[] order;

  /** By object number, counted from the range's first. */
  private final long[] ids;

  GraphLoader(ClientOptions options, Ship ship, int from, int to) {
    this.options = options;
    this.ship = ship;
    this.from = from;
    this.to = to;
    graph = new Graph(ship);
    order = graph.storageOrder(from, to);
    ids = new long[order.length];
  }

  void load(int loaders) {
    try (Database database = Database.connect(options)) {
      // Until a head is filled in, it refers to this.
      long placeholder = database.update(tx -> tx.create(new byte[0]));
      Head blank = graph.initialHead(from, _ -> placeholder, _ -> placeholder);
      inBatches(loaders, (tx, first, end) -> create(tx, first, end, blank));
      inBatches(loaders, this::fillIn);
      database.write(tx -> tx.delete(placeholder));
      for (int first = from; first < to; first += PIECE_ASSEMBLIES) {
        int end = Math.min(to, first + PIECE_ASSEMBLIES);
        var piece = new Catalog.Piece(ship, first, end);
        IntStream.range(first, end).forEach(at -> piece.add(Ship.object(at, 0), id(at, 0)));
        piece.note().save(database);
      }
    }
  }

  /** Links the heads on both sides of each border between pieces. It may be repeated. */
  static void join(Database database, Catalog catalog) {
    Ship ship = catalog.ship();
    var graph = new Graph(ship);
    Catalog.Cursor cursor = catalog.new Cursor();
    var head = new Head();
    for (int border : catalog.borders()) {
      Consumer<Encoding> link =
          tx -> {
            for (int at = border - Graph.REACH; at < border + Graph.REACH; at++) {
              if (ship.isLinked(at) && tx.readHead(cursor.head(at), head)) {
                graph.link(head, at, cursor::head);
                tx.writeHead(cursor.head(at), head);
              }
            }
          };
      Encoding.transact(database, ship, true, link);
    }
  }

  /** Works through the range's pages of 64 objects, each loader on a stretch of its own. */
  private void inBatches(int loaders, Batch work) {
    int batch = (int) Math.max(1, BATCH_BYTES / ship.assemblyBytes());
    Parallel.run(
        loaders,
        loaders,
        loader -> {
          int end = Parallel.share(to - from, loader + 1, loaders);
          try (Database database = Database.connect(options.withName("loader-" + loader))) {
            for (int page = Parallel.share(to - from, loader, loaders); page < end; page += batch) {
              int first = page * Ship.SLOTS;
              int last = Math.min(end, page + batch) * Ship.SLOTS;
              Encoding.transact(database, ship, true, tx -> work.run(tx, first, last));
            }
          }
        });
  }

  private void create(Encoding tx, int first, int end, Head blank) {
    for (int next = first; next < end; next++) {
      long object = Ship.object(from, 0) + order[next];
      long near = next % Ship.SLOTS == 0 ? Encoding.APART : ids[order[next - 1]];
      ids[order[next]] =
          Ship.slotOf(object) == 0
              ? tx.createHead(blank, near)
              : tx.createPart(
                  Ship.assemblyOf(object), Ship.slotOf(object), graph.initialPart(object), near);
    }
  }

  private void fillIn(Encoding tx, int first, int end) {
    int[] heads = Arrays.stream(order, first, end).filter(at -> at % Ship.SLOTS == 0).toArray();
    tx.raw().prefetch(Arrays.stream(heads).mapToLong(at -> ids[at]).toArray());
    for (int at : heads) {
      int assembly = from + at / Ship.SLOTS;
      Head head =
          graph.initialHead(
              assembly,
              slot -> id(assembly, slot),
              other -> id(other >= from && other < to ? other : assembly, 0));
      tx.writeHead(ids[at], head);
    }
  }

  private long id(int assembly, int slot) {
    return ids[(assembly - from) * Ship.SLOTS + slot];
  }
}
