package dev.keelson.bench.load;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.Parallel;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The audit's reading of some linked assemblies: every head, then every part that a head lists.
 * Both go in the order of their ids, so that even a scattered ship is shipped only twice.
 */
final class GraphAudit {
  private static final int THREADS = 8;
  private static final long BATCH_BYTES = 4 << 20;

  /** Reads an object, and returns how often this run wrote it, or -1 if it is not whole. */
  private interface Inspector {
    int writes(Navigator navigator, long id, int place);
  }

  private final Driver driver;
  private final Ship ship;
  private final Graph graph;
  private final int run;
  private final Findings found;

  private final int[] assemblies;

  /**
   * Ids by place: {@link Graph#SLOTS} places for each of those assemblies. 0 where there is no
   * object.
   */
  private final long[] heads;

  private final long[] parts;

  GraphAudit(Driver driver, Ship ship, int[] assemblies, int run, Findings found) {
    this.driver = driver;
    this.ship = ship;
    this.run = run;
    this.found = found;
    graph = new Graph(ship);
    this.assemblies = assemblies;
    heads = new long[assemblies.length];
    parts = new long[Math.multiplyExact(heads.length, Graph.SLOTS)];
  }

  void read() {
    try (Client client = driver.connect("audit", 0)) {
      client.navigate(
          false, navigator -> Arrays.setAll(heads, at -> navigator.find(assemblies[at])));
    }
    inspectAll(heads, 1, BATCH_BYTES / ship.assemblyBytes(), this::headInspector);
    inspectAll(parts, Graph.SLOTS, BATCH_BYTES / ship.objectBytes(), this::partInspector);
  }

  private Inspector headInspector() {
    var head = new Head();
    return (navigator, id, index) -> {
      int assembly = assemblies[index];
      if (!navigator.readHead(id, head) || !head.isIntact(assembly)) {
        return -1;
      }
      for (int direction = 0; direction < Graph.NEIGHBOURS; direction++) {
        if (head.neighbours[direction] != navigator.find(graph.neighbour(assembly, direction))) {
          return -1;
        }
      }
      for (int part = 0; part < head.partCount; part++) {
        parts[index * Graph.SLOTS + head.slotOf(part)] = head.parts[part];
      }
      return Part.writesInRun(head.header, run);
    };
  }

  private Inspector partInspector() {
    byte[] buffer = new byte[graph.largestPart()];
    return (navigator, id, place) -> {
      int length = navigator.readPart(id, buffer);
      long object = graph.object(assemblies[place / Graph.SLOTS], place % Graph.SLOTS);
      return Part.checkAndPad(buffer, length, object) ? Part.writesInRun(buffer, run) : -1;
    };
  }

  private void inspectAll(
      long[] idsByPlace, int placesAnAssembly, long batch, Supplier<Inspector> inspectors) {
    long[] ids = Arrays.stream(idsByPlace).filter(id -> id != 0).toArray();
    Arrays.parallelSort(ids);
    int[] places = new int[ids.length];
    for (int place = 0; place < idsByPlace.length; place++) {
      if (idsByPlace[place] != 0) {
        // Of two places with one id, one is left with place 0, and fails there.
        places[Arrays.binarySearch(ids, idsByPlace[place])] = place;
      }
    }
    int[] writes = new int[ids.length];
    Parallel.run(
        THREADS,
        THREADS,
        thread -> {
          Inspector inspector = inspectors.get();
          int end = Parallel.share(ids.length, thread + 1, THREADS);
          try (Client client = driver.connect("audit-" + thread, 8 * BATCH_BYTES)) {
            for (int next = Parallel.share(ids.length, thread, THREADS); next < end; ) {
              int from = next;
              int to = Math.clamp(from + batch, from + 1, end);
              client.navigate(
                  false,
                  navigator -> {
                    navigator.fetch(Arrays.copyOfRange(ids, from, to));
                    for (int i = from; i < to; i++) {
                      writes[i] = inspector.writes(navigator, ids[i], places[i]);
                    }
                  });
              next = to;
            }
          }
        });
    for (int i = 0; i < ids.length; i++) {
      int assembly = assemblies[places[i] / placesAnAssembly];
      if (writes[i] < 0) {
        found.violation(
            "Wrong bytes: the audit found an object of assembly %d missing or damaged"
                .formatted(assembly));
      } else {
        found.written(Ship.object(assembly, 0), writes[i]);
      }
    }
  }
}
