package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Parallel;
import java.util.Arrays;

/**
 * The final audit. With empty caches it reads the ship, which must be whole and hold exactly the
 * writes that were acknowledged: none lost, none invented, each on its own object.
 */
public final class Audit {
  private static final int THREADS = 8;
  private static final long BATCH_BYTES = 2 << 20;

  /** Of a larger ship, only what the run could have written is read. */
  private static final long WHOLE_SHIP_BYTES = 4L << 30;

  private final Ship ship;
  private final int run;
  private final Findings found = new Findings();

  private Audit(Ship ship, int run) {
    this.ship = ship;
    this.run = run;
  }

  /** Returns the run's evidence, with what the audit finds wrong added. */
  public static Evidence check(Driver driver, Ship ship, Traffic traffic, int run, Evidence told) {
    int written =
        ship.firstColdPage() * ship.assemblyBytes() <= WHOLE_SHIP_BYTES
            ? ship.firstColdPage()
            : ship.home(traffic.working() - 1, traffic.workstations()) + ship.homeSize();
    var audit = new Audit(ship, run);
    boolean linked = ship.layout() != Layout.FLAT;
    if (linked) {
      new GraphAudit(driver, ship, run, audit.found).read();
    }
    int end = linked ? ship.plans() : written;
    Parallel.run(
        THREADS,
        THREADS,
        part -> {
          try (Client client =
              driver.connect("audit-" + part, 16 * BATCH_BYTES + Caches.planBytes(ship))) {
            audit.read(
                client, Parallel.share(end, part, THREADS), Parallel.share(end, part + 1, THREADS));
          }
        });
    return audit.compareWith(told);
  }

  private void read(Client client, int from, int to) {
    int batch = (int) Math.max(1, BATCH_BYTES / ship.assemblyBytes());
    byte[] buffer = new byte[Math.max(ship.objectBytes(), ship.planBytes())];
    for (int first = from; first < to; first += batch) {
      Footprint footprint = Footprint.whole(ship, first, Math.min(to, first + batch));
      long[] objects = footprint.toArray();
      int[] writes = new int[objects.length];
      client.warm(footprint);
      client.read(
          footprint, reader -> Arrays.setAll(writes, i -> writes(reader, objects[i], buffer)));
      for (int i = 0; i < objects.length; i++) {
        if (writes[i] < 0) {
          found.violation(
              "Wrong bytes: the audit found object " + objects[i] + " missing or damaged");
        } else {
          found.written(objects[i], writes[i]);
        }
      }
    }
  }

  /** How often this run wrote the object, or -1 if it is not whole. */
  private int writes(Client.Reader reader, long object, byte[] buffer) {
    int bytes = ship.objectBytesIn(Ship.assemblyOf(object));
    return reader.read(object, buffer) == bytes && Part.isIntact(buffer, bytes, object)
        ? Part.writesInRun(buffer, run)
        : -1;
  }

  private Evidence compareWith(Evidence told) {
    Evidence stored = found.evidence();
    String counts = "%d writes were acknowledged, and the ship holds %d";
    if (stored.writes() < told.writes()) {
      found.violation("Lost update: " + counts.formatted(told.writes(), stored.writes()));
    } else if (stored.writes() > told.writes() + told.writesInDoubt()) {
      found.violation("Unacknowledged write: " + counts.formatted(told.writes(), stored.writes()));
    } else if (stored.writes() == told.writes() && stored.weight() != told.weight()) {
      found.violation("Lost update: the ship holds other writes than those acknowledged");
    }
    Evidence all = found.evidence();
    return told.plus(new Evidence(0, 0, 0, all.violations(), all.examples()));
  }
}
