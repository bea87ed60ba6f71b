package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Parallel;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The final audit. With empty caches it reads the ship, which must be whole and hold exactly the
 * writes that were acknowledged: none lost, none invented, each on its own object.
 */
public final class Audit {
  private static final int THREADS = 8;
  private static final long BATCH_BYTES = 2 << 20;

  /** Of a larger ship, only what the run could have written is read, and a sample of all. */
  private static final long WHOLE_SHIP_BYTES = 4L << 30;

  private static final int SAMPLED_ASSEMBLIES = 20_000;

  private final Ship ship;
  private final int run;
  private final Findings found = new Findings();

  private Audit(Ship ship, int run) {
    this.ship = ship;
    this.run = run;
  }

  /** Returns the run's evidence, with what the audit finds wrong added. */
  public static Evidence check(Driver driver, Ship ship, Traffic traffic, int run, Evidence told) {
    boolean whole = ship.firstColdPage() * ship.assemblyBytes() <= WHOLE_SHIP_BYTES;
    IntStream assemblies =
        whole
            ? IntStream.range(0, ship.firstColdPage())
            : IntStream.concat(writable(ship, traffic, told.seconds()), sample(ship, run))
                .sorted()
                .distinct();
    return check(driver, ship, assemblies.toArray(), run, told);
  }

  /** Assemblies from anywhere in the ship. Each run draws others. */
  static IntStream sample(Ship ship, int run) {
    return new SplittableRandom(31 * ship.seed() + run)
        .ints(SAMPLED_ASSEMBLIES, 0, ship.firstColdPage());
  }

  /** Every assembly that a load of this length can have written, in ascending order. */
  static IntStream writable(Ship ship, Traffic traffic, double seconds) {
    Homes homes = traffic.homes(ship);
    IntStream always =
        IntStream.concat(
            IntStream.range(0, ship.plans()),
            IntStream.range(0, homes.places()).map(homes::assembly));
    IntStream elsewhere =
        traffic.workload().isLinked()
            ? new Walks(ship, traffic, 1).writableElsewhere(seconds)
            : IntStream.empty();
    return IntStream.concat(always, elsewhere).sorted().distinct();
  }

  static Evidence check(Driver driver, Ship ship, int[] assemblies, int run, Evidence told) {
    var audit = new Audit(ship, run);
    int[] linked = IntStream.of(assemblies).filter(ship::isLinked).toArray();
    for (int from = 0; from < linked.length; from += Graph.STRETCH) {
      int[] stretch =
          Arrays.copyOfRange(linked, from, Math.min(linked.length, from + Graph.STRETCH));
      new GraphAudit(driver, ship, stretch, run, audit.found).read();
    }
    int[] flat = IntStream.of(assemblies).filter(assembly -> !ship.isLinked(assembly)).toArray();
    Parallel.run(
        THREADS,
        THREADS,
        part -> {
          try (Client client =
              driver.connect("audit-" + part, 16 * BATCH_BYTES + Caches.planBytes(ship))) {
            audit.read(
                client,
                Arrays.copyOfRange(
                    flat,
                    Parallel.share(flat.length, part, THREADS),
                    Parallel.share(flat.length, part + 1, THREADS)));
          }
        });
    driver.auditIndexes(audit.found::violation);
    return audit.compareWith(told);
  }

  private void read(Client client, int[] assemblies) {
    int batch = (int) Math.max(1, BATCH_BYTES / ship.assemblyBytes());
    byte[] buffer = new byte[Math.max(ship.objectBytes(), ship.planBytes())];
    for (int first = 0; first < assemblies.length; first += batch) {
      var footprint = new Footprint();
      Arrays.stream(assemblies, first, Math.min(assemblies.length, first + batch))
          .forEach(assembly -> footprint.add(assembly, ship.slotsOf(assembly)));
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
    int length = reader.read(object, buffer);
    return (length == bytes || length == Part.SMALL_BYTES)
            && Part.checkAndPad(buffer, length, object)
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
    return told.plus(new Evidence(0, 0, 0, 0, all.violations(), all.examples()));
  }
}
