package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run with a second site: storms of faults at both sites and on the link, between
 * switch-overs and disasters with a take-over. A {@link PrefixOracle} judges what the clients saw.
 */
final class SiteNemesis {
  enum Fault {
    CRASH_AT_MAIN_SITE,
    CRASH_MIRROR,
    POWER_CUT_AT_SECOND_SITE,
    FREEZE_MIRROR,
    ISOLATE_MIRROR,
    FULL_MIRROR,
    SLOW_MIRROR_DISK,
    SLOW_CHECKPOINTS,
    CUT_LINK,
    NARROW_LINK
  }

  private final World world;
  private final Cluster cluster;
  private final TwoSites sites;
  private final TokenWriters writers;
  private final Menu<Fault> faults;
  private final List<Runnable> remedies = new ArrayList<>();

  private SiteNemesis(World world) {
    this.world = world;
    faults = new Menu<>(world, Fault.values(), _ -> 1);
    double loss = world.chance(0.7) ? 0 : world.spread(1, 50) / 1e4;
    var conditions =
        new Conditions(
            world.spread(50, MILLIS), world.spread(100, 4 * MILLIS), 0, loss, 0.001, true);
    cluster = new Cluster(world, conditions, drawTuning(world));
    cluster.found(world.pick(List.of(3, 3, 4, 6)), world.random().nextInt(1, 5), 3);
    sites = new TwoSites(cluster, world.spread(20 * MILLIS, 240 * MILLIS));
    writers = new TokenWriters(cluster, sites.main(), world.chance(0.3) ? 600 << 10 : 4 << 10);
  }

  /** Returns the counts of what happened. */
  static Map<String, Long> run(long seed, @Nullable Consumer<String> narrator) {
    World world = new World(seed, narrator);
    new SiteNemesis(world).run();
    return world.trace().counts();
  }

  static Tuning drawTuning(World world) {
    return new Tuning(
        world.spread(16 << 10, 1 << 20),
        world.spread(300 * MILLIS, 5 * SECONDS),
        world.spread(16 << 10, 4 << 20),
        world.spread(100 * MILLIS, 5 * SECONDS),
        1 << 12,
        world.spread(64 << 10, 256 << 10),
        16 << 20,
        1 << 20,
        world.chance(0.7) ? 1 << 30 : 64 << 10,
        world.chance(0.7) ? 300 * SECONDS : 8 * SECONDS,
        64,
        world.pick(List.of(0, 400, 64 << 10)),
        world.pick(List.of(1, 2)));
  }

  private void run() {
    for (int i = world.random().nextInt(2, 6); i > 0; i--) {
      writers.add(sites.main(), world.spread(20 * MILLIS, 200 * MILLIS));
    }
    world.run(world.spread(MILLIS, 3 * SECONDS));
    for (int i = world.pick(List.of(3, 3, 4, 5)); i > 0; i--) {
      sites.addMirror();
    }
    for (int rounds = world.random().nextInt(1, 4); rounds > 0; rounds--) {
      if (world.chance(0.2)) {
        sites.awaitMirrored();
        Machine wiped = world.pick(sites.second());
        wiped.replaceDisk(new Disk());
        wiped.start();
      }
      storm(world.spread(SECONDS, 8 * SECONDS));
      heal();
      sites.awaitMirrored();
      if (world.chance(0.35)) {
        switchOver();
      } else {
        loseMainSite();
      }
    }
    sites.awaitMirrored();
    world.trace().count("commits that take-overs lost", writers.stopAndCheck(sites));
  }

  private void switchOver() {
    world.trace().note("operator", "switches over");
    for (int tries = 1; ; tries++) {
      try {
        sites.switchOver();
        return;
      } catch (IllegalArgumentException refused) {
        if (tries == 5) {
          throw refused;
        }
        world.run(4 * SECONDS);
        sites.awaitMirrored();
      }
    }
  }

  private void loseMainSite() {
    List<Machine> old = sites.main();
    boolean isBacklogged = world.chance(0.3);
    if (isBacklogged) {
      long micros = world.spread(4 * SECONDS, 12 * SECONDS);
      sites.second().forEach(mirror -> mirror.delayCheckpoints(micros));
      world.run(world.spread(2 * micros, 3 * micros));
      sites.second().forEach(mirror -> mirror.delayCheckpoints(0));
    }
    if (world.chance(0.5)) {
      inflict(
          world.pick(
              List.of(
                  Fault.CUT_LINK,
                  Fault.NARROW_LINK,
                  Fault.CRASH_MIRROR,
                  Fault.CRASH_AT_MAIN_SITE)));
      world.run(world.spread(MILLIS, 2 * SECONDS));
    }
    if (world.chance(0.5)) {
      sites.second().forEach(sites::knockAt);
      world.run(world.spread(MILLIS, SECONDS));
    }
    world.trace().note("nemesis", "fault main_site_lost");
    heal(); // The remedies would start the lost machines again.
    sites.cutLink(Network.Cut.DROPS);
    boolean isOnlyCutOff = world.chance(0.3);
    if (!isOnlyCutOff) {
      old.forEach(Machine::crash);
    }
    Machine absent = world.pick(sites.second());
    if (isBacklogged || world.chance(0.2)) {
      sites.second().forEach(Machine::crash);
      sites.second().forEach(Machine::start);
    }
    if (world.chance(0.4)) {
      absent.crash();
    }
    if (isOnlyCutOff) {
      world.run(world.spread(MILLIS, 3 * SECONDS));
      demand(
          sites.takeOver() instanceof TakeOverPlan.Objection,
          "a take-over beside a main site that answers");
      old.forEach(Machine::crash);
    }
    if (world.chance(0.4)) {
      interruptTakeOver();
    }
    takeOver();
    absent.start();
    meetOldSite(old);
    sites.refill();
  }

  /** The operator's machine fails at some step, and perhaps a node with it. */
  private void interruptTakeOver() {
    world.trace().note("nemesis", "fault interrupted_take_over");
    Workstation operator = cluster.addWorkstation();
    Class<?> step =
        world.pick(List.of(Request.Admin.LeaveMainSite.class, Request.Admin.TakeOverAt.class));
    List<Machine> struck = new ArrayList<>();
    cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (connection.workstation().equals(operator) && step.isInstance(request)) {
              struck.add(connection.gateway());
            }
          }
        });
    var _ = sites.startTakeOver(operator, sites.second());
    for (long waited = 0; struck.isEmpty() && waited < 10 * SECONDS; waited += MILLIS) {
      world.run(MILLIS);
    }
    world.run(world.spread(10, 400 * MILLIS));
    operator.crash();
    if (!struck.isEmpty() && world.chance(0.5)) {
      struck.getFirst().crash();
      struck.getFirst().start();
    }
  }

  private void takeOver() {
    TakeOverPlan plan = sites.takeOver();
    for (int tries = 1; plan instanceof TakeOverPlan.Objection && tries < 3; tries++) {
      sites.second().forEach(Machine::start);
      plan = sites.takeOver();
    }
    demand(!(plan instanceof TakeOverPlan.Objection), plan + cluster.describe());
    if (plan instanceof TakeOverPlan.AlreadyMain) {
      sites.main().forEach(Machine::start); // A restart may have left it without a quorum.
    }
    long before = writers.commits();
    world.await(
        Cluster.PATIENCE_MICROS,
        () -> writers.commits() > before + 10,
        () -> "nothing commits after a take-over. " + cluster.describe());
    world.trace().count("take-overs", 1);
  }

  /** The old site starts again by itself, and halts once the link is back. */
  private void meetOldSite(List<Machine> old) {
    if (world.chance(0.6)) {
      old.forEach(Machine::start);
      world.run(world.spread(MILLIS, 4 * SECONDS));
      sites.mendLink();
      world.await(
          Cluster.PATIENCE_MICROS,
          () -> old.stream().noneMatch(Machine::isUp),
          () -> "the old site runs on. " + cluster.describe());
    }
    sites.mendLink();
  }

  private void storm(long micros) {
    for (long end = world.nowMicros() + micros; world.nowMicros() < end; ) {
      inflict(faults.next());
      world.run(world.spread(50 * MILLIS, 3 * SECONDS));
    }
  }

  private void inflict(Fault fault) {
    world.trace().note("nemesis", "fault " + fault.name().toLowerCase(Locale.ROOT));
    Machine mirror = world.pick(sites.second());
    switch (fault) {
      case CRASH_AT_MAIN_SITE -> crash(world.pick(sites.main()));
      case CRASH_MIRROR -> crash(mirror);
      case POWER_CUT_AT_SECOND_SITE -> sites.second().forEach(this::crash);
      case FREEZE_MIRROR -> {
        if (mirror.isUp()) {
          mirror.program().freeze();
          later(mirror.program()::thaw);
        }
      }
      case ISOLATE_MIRROR -> {
        for (Machine other : sites.second()) {
          cluster.network().cut(mirror.id(), other.id(), Network.Cut.DROPS);
          cluster.network().cut(other.id(), mirror.id(), Network.Cut.DROPS);
        }
        later(cluster.network()::mendAll);
      }
      case FULL_MIRROR -> {
        mirror.setDiskFull(true);
        later(() -> mirror.setDiskFull(false));
      }
      case SLOW_MIRROR_DISK -> {
        mirror.setDiskSlowness((int) world.spread(5, 200));
        later(() -> mirror.setDiskSlowness(1));
      }
      case SLOW_CHECKPOINTS -> {
        for (Machine node : sites.second()) {
          if (world.chance(0.8)) {
            node.delayCheckpoints(world.spread(SECONDS, 15 * SECONDS));
            later(() -> node.delayCheckpoints(0));
          }
        }
      }
      case CUT_LINK -> {
        sites.cutLink(world.pick(List.of(Network.Cut.values())));
        later(sites::mendLink);
      }
      case NARROW_LINK -> {
        sites.narrowLink(world.spread(2 << 10, 1 << 20));
        later(sites::widenLink);
      }
    }
  }

  private void crash(Machine machine) {
    machine.crash();
    later(machine::start);
  }

  private void later(Runnable remedy) {
    remedies.add(remedy);
    world.after(
        world.spread(20 * MILLIS, 20 * SECONDS),
        () -> {
          if (remedies.remove(remedy)) {
            remedy.run();
          }
        });
  }

  private void heal() {
    List.copyOf(remedies).forEach(Runnable::run);
    remedies.clear();
  }

  private static void demand(boolean holds, String complaint) {
    if (!holds) {
      throw new Violation("second site", complaint);
    }
  }
}
