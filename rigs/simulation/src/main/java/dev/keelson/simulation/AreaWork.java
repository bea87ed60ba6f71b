package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Areas;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The firm and two groups work in areas, online and offline, while an operator grants and withdraws
 * rights, nodes and links fail, and a second site takes over. An {@link AreaModel} says who may see
 * what. Each storm ends in a roll call, at which all must have exactly their rights.
 *
 * <p>It has a world of its own, as {@link LastingWork} has.
 */
final class AreaWork {
  private enum Fault {
    CRASH_NODE,
    FREEZE_NODE,
    ISOLATE_NODE,
    POWER_CUT,
    GO_OFFLINE,
    RESET_CONNECTIONS,
    LOSE_ANSWERS
  }

  private final World world;
  private final Cluster cluster;
  private final TwoSites sites;
  private final AreaModel model;
  private final AreaOperator operator;
  private final Menu<Fault> faults;
  private final List<AreaMember> members = new ArrayList<>();
  private final Map<String, String> groupsByName = new TreeMap<>();
  private final List<Runnable> remedies = new ArrayList<>();

  private AreaWork(World world, CacheFiles files) {
    this.world = world;
    faults = new Menu<>(world, Fault.values(), fault -> fault == Fault.GO_OFFLINE ? 4 : 1);
    Setup setup = Setup.draw(world);
    cluster = new Cluster(world, setup.conditions().calmed(), SiteNemesis.drawTuning(world));
    cluster.found(world.pick(List.of(3, 3, 4)), world.random().nextInt(1, 3), 3);
    sites = new TwoSites(cluster, world.spread(20 * MILLIS, 240 * MILLIS));
    model = new AreaModel(world);
    operator = new AreaOperator(cluster, sites, model);
    AreaTap tap = new AreaTap(world, model);
    cluster.addTap(tap);
    members.add(new AreaMember(cluster, sites, model, files, "ann", ""));
    members.add(new AreaMember(cluster, sites, model, files, "ben", ""));
    for (String group : AreaModel.GROUPS) {
      String name = group + "-hand";
      groupsByName.put(name, group);
      cluster.setGroup(name, group);
      members.add(new AreaMember(cluster, sites, model, files, name, group));
      tap.follow(members.getLast().workstation(), group);
    }
  }

  /** Returns what has happened how often, or throws a violation. */
  static Map<String, Long> run(long seed, @Nullable Consumer<String> narrator) {
    World world = new World(seed, narrator);
    try (CacheFiles files = new CacheFiles(world)) {
      AreaWork work = new AreaWork(world, files);
      try {
        work.run();
      } finally {
        work.members.forEach(AreaMember::leave);
      }
    }
    Map<String, Long> counts = new TreeMap<>(world.trace().counts());
    counts.keySet().removeIf(name -> !name.startsWith("area"));
    return counts;
  }

  private void run() {
    operator.found();
    for (int i = world.chance(0.6) ? 3 : 0; i > 0; i--) {
      sites.addMirror();
    }
    for (int rounds = world.random().nextInt(2, 4); rounds > 0; rounds--) {
      boolean losesSite = !sites.second().isEmpty() && world.chance(0.6);
      if (losesSite) {
        sites.awaitMirrored();
      }
      members.forEach(AreaMember::start);
      operator.start();
      if (losesSite) {
        loseMainSite();
      }
      storm(List.of());
      heal();
      operator.stop();
      callRoll();
    }
  }

  /** The link fails first, so that grants, withdrawals and whole areas are lost. */
  private void loseMainSite() {
    world.run(world.spread(100 * MILLIS, 3 * SECONDS));
    sites.cutLink(Network.Cut.DROPS);
    storm(List.of(Fault.GO_OFFLINE, Fault.RESET_CONNECTIONS));
    world.trace().note("nemesis", "area take-overs");
    List<Areas.Withdrawal> noted = operator.crash();
    sites.main().forEach(Machine::crash);
    model.onMainSiteLost();
    sites.setWithdrawals(noted);
    TakeOverPlan plan = sites.takeOver();
    if (plan instanceof TakeOverPlan.Objection) {
      throw new Violation("areas", plan + cluster.describe());
    }
    operator.lookAround();
    model.onTakenOver();
    sites.mendLink();
    sites.refill();
    operator.start();
  }

  /** With any faults, unless some are given. */
  private void storm(List<Fault> only) {
    long end = world.nowMicros() + world.spread(2 * SECONDS, 12 * SECONDS);
    while (world.nowMicros() < end) {
      world.run(world.spread(100 * MILLIS, 3 * SECONDS));
      inflict(only.isEmpty() ? faults.next() : world.pick(only));
    }
  }

  private void inflict(Fault fault) {
    Machine node = world.pick(sites.main());
    int laptop = world.pick(members).workstation().site();
    world.trace().note("nemesis", "area faults", fault, node, laptop);
    switch (fault) {
      case CRASH_NODE -> crash(node);
      case FREEZE_NODE -> {
        if (node.isUp()) {
          node.program().freeze();
          later(node.program()::thaw);
        }
      }
      case ISOLATE_NODE -> isolate(node.id(), sites.main(), 500 * MILLIS);
      case POWER_CUT -> sites.main().forEach(this::crash);
      case GO_OFFLINE -> {
        cluster.connections(laptop).forEach(Connection::reset);
        isolate(laptop, cluster.machines(), 3 * SECONDS);
      }
      case RESET_CONNECTIONS -> cluster.connections(laptop).forEach(Connection::reset);
      case LOSE_ANSWERS -> cluster.connections(laptop).forEach(Connection::loseAnswers);
    }
  }

  private void crash(Machine node) {
    node.crash();
    later(node::start);
  }

  private void isolate(int site, List<Machine> nodes, long leastMicros) {
    Network network = cluster.network();
    for (Machine node : nodes) {
      if (node.id() != site) {
        network.cut(site, node.id(), Network.Cut.DROPS);
        network.cut(node.id(), site, Network.Cut.DROPS);
      }
    }
    later(
        () ->
            nodes.forEach(
                node -> {
                  network.mend(site, node.id());
                  network.mend(node.id(), site);
                }),
        leastMicros);
  }

  private void later(Runnable remedy) {
    later(remedy, 300 * MILLIS);
  }

  /** After this time, or up to ten times as long. */
  private void later(Runnable remedy, long leastMicros) {
    remedies.add(remedy);
    world.after(
        world.spread(leastMicros, 10 * leastMicros),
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

  private void callRoll() {
    members.forEach(AreaMember::rest);
    world.await(
        Cluster.PATIENCE_MICROS,
        () -> members.stream().allMatch(AreaMember::rest),
        () -> "a member's call hangs. " + cluster.describe());
    operator.lookAround();
    world.run(MILLIS);
    long stamp = operator.stamp();
    for (AreaMember member : members) {
      member
          .workstation()
          .call(
              () -> {
                member.answerRollCall(stamp);
                return 0;
              });
    }
    operator.audit(groupsByName);
    world.trace().count("area roll calls", 1);
  }
}
