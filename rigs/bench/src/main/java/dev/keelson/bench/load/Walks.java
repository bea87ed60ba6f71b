package dev.keelson.bench.load;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Ship;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws the transactions of a linked ship, as of a time since the load began. */
final class Walks {
  static final int UNDER_REVIEW = 300;

  private static final double REVIEW_SHARE = 0.1;
  private static final double REPLACED_A_SECOND = 10;
  private static final int REVIEW_WRITES = 5;
  private static final double HOME_SLIDE_A_SECOND = 0.01;
  private static final double ADD_OR_DELETE_SHARE = 0.2;
  private static final int COMMON_ZONE_WRITES = 20;

  /** Of the visits of a transaction that reads in the common zone, the share that go there. */
  private static final double COMMON_ZONE_VISITS = 0.25;

  private final Ship ship;
  private final Graph graph;
  private final Traffic traffic;
  private final Zipf catalogue;
  private final Zipf home;
  private final Zipf review;
  private final Zipf anywhere;
  private final Crowd crowd;
  private final Zipf counter;
  private final boolean swarms;

  /** A peak visits its home at random, and neither adds nor deletes parts. */
  private final boolean peak;

  /** Whether homes slide, and assemblies may come under review. */
  private final boolean drifts;

  private final BusyArea busyArea;

  private final Homes homes;

  /** The share of the ship's counter raises that are drawn here, and when the next one is due. */
  private final double share;

  private double raiseDueSeconds;

  /** The catalogue and the zones, from the most visited ship-wide to the least. */
  private final Tour byPopularity;

  /** The zones, in the order in which they come under review. */
  private final Tour reviewQueue;

  /** For each rank under review, its turn in the cycle of replacement. */
  private final int[] reviewTurns;

  /** Draws for a share of the workstations. */
  Walks(Ship ship, Traffic traffic, double share) {
    this.share = share;
    crowd = traffic.crowd();
    homes = traffic.homes(ship);
    counter = new Zipf(Math.max(1, crowd.counters()), traffic.catalogueSkew());
    this.ship = ship;
    this.traffic = traffic;
    graph = new Graph(ship);
    swarms = traffic.workload() == Workload.SWARM;
    peak = !traffic.workload().isLinked();
    drifts = !swarms && !peak;
    busyArea = new BusyArea(ship, traffic.swarm());
    catalogue = new Zipf(ship.catalogue(), traffic.catalogueSkew());
    home = new Zipf(ship.homeSize(), traffic.homeSkew());
    review = new Zipf(UNDER_REVIEW, traffic.catalogueSkew());
    byPopularity = new Tour(ship.catalogue() + ship.zones(), ~ship.seed());
    anywhere = new Zipf(ship.catalogue() + ship.zones(), traffic.anywhereSkew());
    reviewQueue = new Tour(ship.zones(), ~ship.seed() - 1);
    reviewTurns = Graph.shuffled(UNDER_REVIEW, ~ship.seed() - 2);
  }

  /** An engineer's transaction. Its visits at home go from neighbour to neighbour. */
  void engineer(Walk walk, int workstation, double seconds, RandomGenerator random) {
    boolean updates = random.nextDouble() < traffic.updateShare();
    walk.begin(updates ? Kind.UPDATE : Kind.READ);
    walk.computeNanos = (long) (traffic.computeMillis() * 1e6);
    if (random.nextDouble() < traffic.planShare()) {
      int first = random.nextInt(ship.plans());
      for (int plan = 0; plan < Math.min(2, ship.plans()); plan++) {
        walk.visit((first + plan) % ship.plans(), 0, Walk.NO_LINK);
      }
    }
    int homeStart = homeStart(workstation, seconds);
    int objects = random.nextInt(traffic.minReads(), traffic.maxReads() + 1);
    if (swarms) {
      visitRuns(walk, objects, homeStart, seconds, random);
    } else {
      boolean readsCommonZone =
          workstation < crowd.holders() && random.nextDouble() < crowd.readShare();
      visitSingly(walk, objects, readsCommonZone, homeStart, seconds, random);
    }
    if (random.nextDouble() < traffic.strayShare()) {
      int stray = random.nextInt(ship.firstOfCatalogue(), ship.firstColdPage());
      walk.visit(stray, traffic.drawMask(random), Walk.NO_LINK);
    }
    if (updates) {
      if (walk.writable.isEmpty()) {
        visitHome(walk, traffic.drawMask(random), homeStart, random);
      }
      // When all write, they write as in peak-b.
      Workload like = traffic.updateShare() == 1 ? Workload.PEAK_B : Workload.PEAK_A;
      write(walk, like.drawWrites(random), random);
      if (isRaiseDue(seconds, random)) {
        walk.kind = Kind.COUNTER;
        int assembly = commonZone(crowd.zone()) + counter.draw(random);
        walk.edited.add(walk.visit(assembly, 1L << 1, Walk.NO_LINK));
      }
    }
  }

  /** Raises fall due at random times, and each goes to the next update. */
  private synchronized boolean isRaiseDue(double seconds, RandomGenerator random) {
    if (crowd.counterRate() == 0 || seconds < raiseDueSeconds) {
      return false;
    }
    // Those that found no update within a second are dropped, so that they do not come in a burst.
    raiseDueSeconds =
        Math.max(raiseDueSeconds, seconds - 1)
            + random.nextExponential() / (share * crowd.counterRate());
    return true;
  }

  /** A change of an assembly under review, of the common zone, or of the busy area. */
  void reviewer(Walk walk, double seconds, RandomGenerator random) {
    walk.begin(Kind.REVIEW);
    if (crowd.zone() > 0) {
      for (int part = 0; part < COMMON_ZONE_WRITES; part++) {
        long mask = 1L << random.nextInt(1, Ship.SLOTS);
        walk.edited.add(walk.visit(commonZone(random.nextInt(crowd.zone())), mask, Walk.NO_LINK));
      }
      walk.editsHeads = true;

      walk.seed = random.nextLong();
      return;
    }
    if (swarms) {
      int first = busyArea.draw(seconds, random);
      visitRun(walk, first, busyArea.end(seconds) - first, true, random);
      write(walk, Workload.PEAK_A.drawWrites(random), random);
      return;
    }
    int assembly = underReview(random.nextInt(UNDER_REVIEW), seconds);
    walk.writable.add(walk.visit(assembly, random.nextLong(), Walk.NO_LINK));
    write(walk, REVIEW_WRITES, random);
  }

  /** What a workstation is likely to visit when the load begins, roughly the likeliest first. */
  IntStream favourites(int workstation) {
    int homeStart = homeStart(workstation, 0);
    IntStream own = IntStream.range(0, ship.homeSize()).map(i -> homes.assembly(homeStart + i));
    IntStream reviewed =
        crowd.zone() > 0
            ? IntStream.range(0, workstation < crowd.holders() ? crowd.zone() : 0)
                .map(this::commonZone)
            : IntStream.range(0, drifts ? UNDER_REVIEW : 0).map(rank -> underReview(rank, 0));
    IntStream others =
        traffic.anywhereShare() > 0 && !swarms
            ? IntStream.range(0, ship.catalogue() + ship.zones()).map(this::popular)
            : IntStream.range(ship.firstOfCatalogue(), ship.firstOfZones());
    return IntStream.concat(IntStream.concat(own, reviewed), others).distinct();
  }

  int underReview(int rank, double seconds) {
    long oldest = (long) (seconds * REPLACED_A_SECOND);
    long place = oldest + Math.floorMod(reviewTurns[rank] - oldest, UNDER_REVIEW);
    return ship.firstOfZones() + reviewQueue.stop(place);
  }

  /** What can have been written outside the homes, up to this time. */
  IntStream writableElsewhere(double seconds) {
    if (swarms) {
      return busyArea.allUntil(seconds);
    }
    if (crowd.zone() > 0) {
      return IntStream.range(0, crowd.assemblies()).map(this::commonZone);
    }
    long reviewed = Math.min(ship.zones(), (long) (seconds * REPLACED_A_SECOND) + UNDER_REVIEW);
    return LongStream.range(0, reviewed)
        .mapToInt(place -> ship.firstOfZones() + reviewQueue.stop(place));
  }

  private int popular(int rank) {
    return ship.firstOfCatalogue() + byPopularity.stop(rank);
  }

  /** The place at which a home starts. One that slides off the stern comes in at the bow. */
  private int homeStart(int workstation, double seconds) {
    long slid = drifts ? (long) (seconds * HOME_SLIDE_A_SECOND * ship.homeSize()) : 0;
    return (int) ((homes.start(workstation) + slid) % homes.places());
  }

  /** The common zone and then the counters are the last of the ship's zones. */
  private int commonZone(int index) {
    return ship.firstColdPage() - crowd.assemblies() + index;
  }

  private void visitSingly(
      Walk walk,
      int objects,
      boolean readsCommonZone,
      int homeStart,
      double seconds,
      RandomGenerator random) {
    for (int left = objects; left > 0; ) {
      long mask = traffic.drawMask(random);
      // Bit 0 counts for the head, which is always read.
      if (Long.bitCount(mask | 1) > left) {
        mask = Long.expand((1L << left) - 1, mask | 1) & mask;
      }
      left -= Long.bitCount(mask | 1);
      if (readsCommonZone && random.nextDouble() < COMMON_ZONE_VISITS) {
        walk.visit(commonZone(random.nextInt(crowd.zone())), mask, Walk.NO_LINK);
      } else {
        visit(walk, mask, homeStart, seconds, random);
      }
    }
  }

  /** A swarm's visits. An update that writes in the busy area goes there first. */
  private void visitRuns(
      Walk walk, int objects, int homeStart, double seconds, RandomGenerator random) {
    Swarm swarm = traffic.swarm();
    boolean writesBusy = walk.kind == Kind.UPDATE && random.nextDouble() < swarm.updateShare();
    int assemblies = Math.max(1, (objects + Ship.SLOTS / 2) / Ship.SLOTS);
    for (int left = assemblies; left > 0; ) {
      double where = random.nextDouble();
      boolean writable = writesBusy && left == assemblies;
      int first;
      int end;
      if (writable || where < swarm.visitShare()) {
        first = busyArea.draw(seconds, random);
        end = busyArea.end(seconds);
      } else if (where < swarm.visitShare() + traffic.anywhereShare()) {
        first = popular(anywhere.draw(random));
        end = ship.firstColdPage();
      } else if (random.nextDouble() < traffic.catalogueShare()) {
        first = ship.firstOfCatalogue() + catalogue.draw(random);
        end = ship.firstOfZones();
      } else {
        first = homes.assembly(homeStart + home.draw(random));
        end = first + 1;
        while (end < first + swarm.longestRun() && homes.contains(homeStart, end)) {
          end++;
        }
        writable = !writesBusy;
      }
      left -= visitRun(walk, first, Math.min(left, end - first), writable, random);
    }
  }

  /** Reads a run of at most this many whole assemblies, and returns its length. */
  private int visitRun(Walk walk, int first, int most, boolean writable, RandomGenerator random) {
    int length = Math.min(random.nextInt(traffic.swarm().longestRun()) + 1, most);
    for (int next = first, link = Walk.NO_LINK; next < first + length; next++) {
      int visit = walk.visit(next, -1L, link);
      link = Walk.link(visit, Graph.NEXT);
      if (writable) {
        walk.writable.add(visit);
      }
    }
    return length;
  }

  private void visit(Walk walk, long mask, int homeStart, double seconds, RandomGenerator random) {
    double where = random.nextDouble();
    if (where < traffic.anywhereShare()) {
      walk.visit(popular(anywhere.draw(random)), mask, Walk.NO_LINK);
    } else if (drifts && crowd.zone() == 0 && where < traffic.anywhereShare() + REVIEW_SHARE) {
      walk.visit(underReview(review.draw(random), seconds), mask, Walk.NO_LINK);
    } else if (random.nextDouble() < traffic.catalogueShare()) {
      walk.visit(ship.firstOfCatalogue() + catalogue.draw(random), mask, Walk.NO_LINK);
    } else {
      visitHome(walk, mask, homeStart, random);
    }
  }

  /** Goes depth first to a neighbour at home that has not been visited, or else starts afresh. */
  private void visitHome(Walk walk, long mask, int homeStart, RandomGenerator random) {
    for (int from : peak ? List.<Integer>of() : walk.writable.reversed()) {
      int first = random.nextInt(Graph.NEIGHBOURS);
      for (int turn = 0; turn < Graph.NEIGHBOURS; turn++) {
        int direction = (first + turn) % Graph.NEIGHBOURS;
        int next = graph.neighbour(walk.visits.get(from).assembly(), direction);
        if (homes.contains(homeStart, next) && walk.visitOf(next) < 0) {
          walk.writable.add(walk.visit(next, mask, Walk.link(from, direction)));
          return;
        }
      }
    }
    walk.writable.add(
        walk.visit(homes.assembly(homeStart + home.draw(random)), mask, Walk.NO_LINK));
  }

  private void write(Walk walk, int parts, RandomGenerator random) {
    walk.writes = parts;

    walk.addsOrDeletes = !peak && random.nextDouble() < ADD_OR_DELETE_SHARE;
    walk.seed = random.nextLong();
  }
}
