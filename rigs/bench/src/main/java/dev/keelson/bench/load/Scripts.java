package dev.keelson.bench.load;

import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Ship;
import java.util.random.RandomGenerator;

/** Draws the transactions that the traffic describes. */
final class Scripts {
  private final Ship ship;
  private final Traffic traffic;
  private final Zipf catalogue;
  private final Zipf home;
  private final Homes homes;

  Scripts(Ship ship, Traffic traffic) {
    this.ship = ship;
    this.traffic = traffic;
    homes = traffic.homes(ship);
    catalogue = new Zipf(ship.catalogue(), traffic.catalogueSkew());
    home = new Zipf(ship.homeSize(), traffic.homeSkew());
  }

  /** An engineer's transaction. */
  void engineer(Script script, int workstation, RandomGenerator random) {
    int homeStart = homes.start(workstation);
    boolean updates = random.nextDouble() < traffic.updateShare();
    script.begin(
        updates ? Kind.UPDATE : Kind.READ,
        assembly -> homes.offset(assembly, homeStart),
        ship.homeSize());
    script.computeNanos = (long) (traffic.computeMillis() * 1e6);
    if (random.nextDouble() < traffic.planShare()) {
      visitPlans(script, random);
    }
    int objects =
        script.reads.objects() + random.nextInt(traffic.minReads(), traffic.maxReads() + 1);
    while (script.reads.objects() < objects) {
      long mask = traffic.drawMask(random);
      int wanted = objects - script.reads.objects();
      if (Long.bitCount(mask) > wanted) {
        mask = Long.expand((1L << wanted) - 1, mask);
      }
      script.visit(drawAssembly(script, homeStart, random), mask);
    }
    if (random.nextDouble() < traffic.strayShare()) {
      script.visit(anywhere(random), traffic.drawMask(random));
    }
    if (updates) {
      chooseWrites(script, homeStart, random);
    }
  }

  /** A change of the deck plan, or of two neighbouring ones if there are several. */
  void hotWrite(Script script, RandomGenerator random) {
    script.begin(Kind.HOT_WRITE, plan -> plan, ship.plans());
    visitPlans(script, random);
    for (int position = 0; position < script.reads.objects(); position++) {
      script.write(position);
    }
  }

  /** A long read of adjoining assemblies among the homes. */
  void report(Script script, RandomGenerator random) {
    int size = Math.min(Math.ceilDiv(traffic.reportObjects(), Ship.SLOTS), homes.places());
    int end = homes.start(traffic.working() - 1) + ship.homeSize();
    int first = random.nextInt(Math.max(0, end - size) + 1);
    script.begin(Kind.REPORT, assembly -> homes.offset(assembly, first), size);
    for (int place = first; place < first + size; place++) {
      script.visit(homes.assembly(place), -1L);
    }
  }

  private void visitPlans(Script script, RandomGenerator random) {
    int first = random.nextInt(ship.plans());
    script.visit(first, 1);
    if (ship.plans() > 1) {
      script.visit((first + 1) % ship.plans(), 1);
    }
  }

  private int drawAssembly(Script script, int homeStart, RandomGenerator random) {
    if (random.nextDouble() < traffic.anywhereShare()) {
      return anywhere(random);
    }
    if (random.nextDouble() < traffic.catalogueShare()) {
      return ship.firstOfCatalogue() + catalogue.draw(random);
    }
    int assembly = homes.assembly(homeStart + home.draw(random));
    for (int tries = 0; tries < 8 && script.hasVisited(assembly); tries++) {
      assembly = homes.assembly(homeStart + home.draw(random));
    }
    return assembly;
  }

  private int anywhere(RandomGenerator random) {
    return random.nextInt(ship.firstOfCatalogue(), ship.firstColdPage());
  }

  /** Picks evenly among the home objects read; fewer than drawn only if few of those are read. */
  private void chooseWrites(Script script, int homeStart, RandomGenerator random) {
    int wanted = traffic.workload().drawWrites(random);
    for (int tries = 0; tries < 20 * wanted && script.writeCount < wanted; tries++) {
      int position = random.nextInt(script.reads.objects());
      if (script.isInRange(Ship.assemblyOf(script.reads.objectAt(position)))) {
        script.write(position);
      }
    }
    if (script.writeCount == 0) {
      script.visit(homes.assembly(homeStart + home.draw(random)), 1);
      script.write(script.reads.objects() - 1);
    }
  }
}
