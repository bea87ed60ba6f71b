package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.server.wire.Command;
import dev.keelson.simulation.oracle.InvalidationCheck;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.oracle.StagingCheck;
import dev.keelson.simulation.oracle.SyncCheck;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Trace;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run: a random cluster, random applications and a storm of faults. Then all is mended,
 * and the cluster must recover by itself and pass the {@link Audit}.
 */
public final class Simulation {
  /**
   * How a run went.
   *
   * @param digest of every message and log record, with its time
   * @param counts of what happened, to show what a run has covered
   * @param failure a failed check, or an exception from a node or a client; null if all was well
   */
  public record Result(
      long seed, long digest, long micros, Map<String, Long> counts, @Nullable Throwable failure) {}

  private static final int SEEDS_A_LASTING_WORK = 32;
  private static final int SEEDS_A_TABLE_WORK = 64;
  private static final int SEEDS_A_SECOND_SITE = 16;
  private static final int SEEDS_AN_AREA_WORK = 16;
  private static final int LARGE_BALLAST_BYTES = 2 << 20;
  private static final int SMALL_BALLAST_BYTES = 512 << 10;
  private static final int BALLAST_OBJECT_BYTES = 8 << 10;

  private final World world;
  private final Setup setup;
  private final Cluster cluster;
  private final Oracle oracle;
  private final Workload workload;
  private final Audit audit;
  private final SyncCheck syncCheck = new SyncCheck();
  private final InvalidationCheck invalidationCheck = new InvalidationCheck();

  private Simulation(World world) {
    this.world = world;
    setup = Setup.draw(world);
    cluster = new Cluster(world, setup.conditions(), setup.tuning());
    oracle = new Oracle(world);
    workload = new Workload(cluster, oracle, setup);
    audit = new Audit(cluster, oracle, workload);
    cluster.addTap(oracle);
    cluster.addTap(syncCheck);
    cluster.addTap(invalidationCheck);
    cluster.addTap(new StagingCheck(setup.replication()));
  }

  /** Runs a seed, and tells every event to the narrator if there is one. */
  public static Result run(long seed, @Nullable Consumer<String> narrator) {
    World world = new World(seed, narrator);
    Throwable failure = null;
    Simulation simulation = new Simulation(world);
    try (simulation.workload) {
      simulation.run();
      if (seed % SEEDS_A_LASTING_WORK == 0) {
        LastingWork.run(seed, narrator).forEach(world.trace()::count);
      } else if (seed % SEEDS_A_TABLE_WORK == 1) {
        TableWork.run(seed, narrator).forEach(world.trace()::count);
      } else if (seed % SEEDS_A_SECOND_SITE == 2) {
        SiteNemesis.run(seed, narrator).forEach(world.trace()::count);
      } else if (seed % SEEDS_AN_AREA_WORK == 3) {
        AreaWork.run(seed, narrator).forEach(world.trace()::count);
      }
    } catch (RuntimeException | AssertionError | Violation e) {
      failure = e;
    }
    Trace trace = world.trace();
    return new Result(seed, trace.digest(), world.nowMicros(), trace.counts(), failure);
  }

  private void run() {
    world.trace().note("setup", "runs", setup.toString());
    int ballastBytes = drawBallastBytes();
    if (ballastBytes > 0) {
      cluster.limitHistory(Duration.ofDays(1).toMillis(), ballastBytes / 2);
    } else if (world.chance(0.4)) {
      cluster.limitHistory(world.spread(1000, 60_000), world.spread(1 << 10, 4 << 20));
    } else {
      cluster.limitHistory(Duration.ofDays(1).toMillis(), Long.MAX_VALUE);
    }
    found();
    cluster.machines().forEach(workload.clocks()::mend);
    cluster.network().setConditions(setup.conditions().calmed());
    audit.awaitHealth();
    Seat founder = workload.newVisitor();
    audit.demand(founder, founder::populate);
    founder.workstation().crash();
    if (setup.indexKeepers() > 0) {
      Seat indexer = workload.newVisitor();
      audit.demand(indexer, indexer::createIndex);
      indexer.workstation().crash();
    }
    if (ballastBytes > 0) {
      loadBallast(ballastBytes);
    }
    workload.office().ifPresent(office -> office.start(cluster));
    for (int i = 0; i < setup.workstations() + setup.indexKeepers(); i++) {
      workload.addSeat(i >= setup.workstations());
    }
    if (world.chance(0.4)) {
      workload.addGlancer();
    }
    Nemesis nemesis = new Nemesis(cluster, workload, setup.replication());
    if (setup.rollsAllBack()) {
      loseHistory(nemesis);
    }
    for (int nodes = setup.nodes(); setup.grows() && nodes < 3; nodes++) {
      nemesis.growWithin(setup.stormMicros());
    }
    storm(nemesis, false);
    world
        .trace()
        .count("runs with 50 changes a second", oracle.mostChangesInASecond() >= 50 ? 1 : 0);
    drill(new Drills(cluster, workload, audit), ballastBytes);
    audit.checkReplicas();
    if (world.chance(0.2)) {
      audit.checkGarbage();
    }
    cluster.running().forEach(Machine::tally);
  }

  private void found() {
    List<Command> opening = new ArrayList<>();
    if (!setup.grows()) {
      opening.add(new Command.FixCopies());
    }
    workload
        .office()
        .ifPresent(office -> opening.add(new Command.AddSite(office.site().address())));
    cluster.found(
        Collections.nCopies(setup.nodes(), ""),
        setup.shards(),
        setup.grows() ? setup.nodes() : setup.replication(),
        opening.toArray(Command[]::new));
  }

  private int drawBallastBytes() {
    double draw = world.random().nextDouble();
    return draw < 0.04 ? LARGE_BALLAST_BYTES : draw < 0.12 ? SMALL_BALLAST_BYTES : 0;
  }

  /** Stores more than the history's share, as every real cluster has, and lets it settle. */
  private void loadBallast(int ballastBytes) {
    world.trace().note("operator", "has more data than the share");
    Seat loader = workload.newVisitor();
    for (int bytes = 0; bytes < ballastBytes; bytes += BALLAST_OBJECT_BYTES) {
      audit.demand(loader, () -> loader.write((body, tx) -> body.fill(tx, BALLAST_OBJECT_BYTES)));
    }
    workload.historyDue().onBallast(loader.lastCommit());
    loader.workstation().crash();
    world.run(2 * setup.tuning().checkpointMicros() + SECONDS);
  }

  private void drill(Drills drills, int ballastBytes) {
    boolean hasGrown = setup.grows() && audit.members().size() >= 3;
    if (hasGrown) {
      world.trace().count("grown clusters", 1);
    }
    if (setup.rushMicros() > 0 && world.chance(0.5)) {
      drills.drainInARush();
      audit.checkClients();
    } else if (ballastBytes == LARGE_BALLAST_BYTES
        || world.chance(ballastBytes > 0 || hasGrown ? 0.5 : 0.1)) {
      drills.replaceEverything();
      audit.checkClients();
    } else if (!setup.largeObjects() && world.chance(0.15)) {
      drills.fillSmallDisks();
      audit.checkClients();
    }
  }

  private void storm(Nemesis nemesis, boolean holdTransactionsOpen) {
    workload.resume();
    cluster.network().setConditions(setup.conditions());
    // A rush takes a calm moment to get up to speed.
    world.run(setup.rushMicros() / 2);
    nemesis.storm(setup.stormMicros());
    workload.startResting(holdTransactionsOpen);
    nemesis.heal();
    long healedMicros = world.nowMicros();
    cluster.network().setConditions(setup.conditions().calmed());
    audit.awaitHealth();
    nemesis.awaitOrders();
    audit.awaitHealth();
    workload.redirect(audit.members());
    if (workload.awaitRest(healedMicros)) {
      audit.checkRecovery(healedMicros);
    } else {
      workload.awaitLoads(
          () -> {
            long began = world.nowMicros();
            audit.checkAllCommitAtOnce(healedMicros);
            audit.checkLateRecovery(healedMicros + world.nowMicros() - began);
          });
      // All must work after the loads too, within what was left of the minute.
      audit.checkLateRecovery(world.nowMicros() - Workload.LATE_MICROS);
    }
    audit.checkRecord();
  }

  /**
   * Rolls every disk back to one moment, which is beyond the promise of durability. Some clients
   * stay away until the commit numbers may have overtaken those in their caches.
   */
  private void loseHistory(Nemesis nemesis) {
    storm(nemesis, false);
    long number = oracle.history().last();
    List<Disk> copies =
        cluster.machines().stream().map(m -> m.disk().afterPowerCut(world)).toList();
    storm(nemesis, true);
    world.trace().note("nemesis", "rolls every disk back", number);
    oracle.rewind(number);
    syncCheck.onHistoryLost();
    invalidationCheck.onHistoryLost();
    nemesis.forgetCopies();
    for (Machine machine : cluster.machines()) {
      machine.replaceDisk(
          machine.id() <= copies.size() ? copies.get(machine.id() - 1) : new Disk());
    }
    for (Seat seat : workload.seats()) {
      seat.forgetWatches();
      if (world.chance(0.5)) {
        seat.workstation().program().freeze();
        world.after(world.spread(SECONDS, 8 * SECONDS), seat.workstation().program()::thaw);
      }
    }
    cluster.machines().forEach(Machine::start);
    goBackOnPurpose();
    audit.awaitHealth();
  }

  /**
   * A node that has heard of later voters than its disk has waits for those. The manual then has
   * the operator vouch for every node. For an empty disk that only makes it forget them.
   */
  private void goBackOnPurpose() {
    world.run(SECONDS / 2);
    boolean anyWaits =
        cluster.running().stream()
            .flatMap(machine -> machine.status().waiting().stream())
            .anyMatch(reason -> reason.contains("before the voters changed"));
    cluster.running().stream()
        .filter(machine -> anyWaits || machine.status().identity() == 0)
        .forEach(Machine::vouch);
  }
}
