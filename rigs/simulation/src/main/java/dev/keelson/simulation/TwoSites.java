package dev.keelson.simulation;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.client.internal.TakeOverRun;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A cluster with a second site, and the things that its operator does. */
final class TwoSites {
  private final World world;
  private final Cluster cluster;
  private final long roundTripMicros;
  private List<Machine> main;
  private List<Machine> second = new ArrayList<>();
  private List<Areas.Withdrawal> withdrawals = List.of();

  /** The machines that the cluster has now are its main site. */
  TwoSites(Cluster cluster, long roundTripMicros) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.roundTripMicros = roundTripMicros;
    main = new ArrayList<>(cluster.machines());
  }

  List<Machine> main() {
    return List.copyOf(main);
  }

  List<Machine> second() {
    return List.copyOf(second);
  }

  static ClientOptions optionsFor(List<Machine> nodes) {
    return ClientOptions.of(nodes.stream().map(Machine::address).toArray(String[]::new));
  }

  Machine addMirror() {
    return addMirror("");
  }

  Machine addMirror(String zone) {
    Machine added = cluster.addMachine();
    second.add(added);
    acrossTheLink((from, to) -> cluster.network().delay(from, to, roundTripMicros / 2));
    added.start();
    operate(
        admin -> {
          admin.addMirror(added.id(), added.address(), zone);
          return 0;
        });
    return added;
  }

  /** Visits every route between the sites. */
  void acrossTheLink(BiConsumer<Integer, Integer> route) {
    for (Machine one : main) {
      for (Machine other : second) {
        route.accept(one.id(), other.id());
        route.accept(other.id(), one.id());
      }
    }
  }

  void cutLink(Network.Cut how) {
    acrossTheLink((from, to) -> cluster.network().cut(from, to, how));
  }

  void mendLink() {
    acrossTheLink(cluster.network()::mend);
  }

  void widenLink() {
    acrossTheLink(cluster.network()::widen);
  }

  void narrowLink(long bytesPerSecond) {
    acrossTheLink((from, to) -> cluster.network().narrow(from, to, bytesPerSecond));
  }

  /** A gauge of the leader, or 0 without one at the main site. */
  long measure(String name) {
    return cluster.leader().filter(main::contains).stream()
        .flatMap(leader -> leader.status().gauges().stream())
        .filter(gauge -> gauge.name().equals(name))
        .mapToLong(NodeStatus.Measure::value)
        .sum();
  }

  /**
   * Waits until every node counts, every mirror is in its place, and the cut has passed whatever a
   * node applied as a voter or for lack of room.
   */
  void awaitMirrored() {
    awaitSmallLag();
    long commit = cluster.leader().orElseThrow().status().commitNumber();
    world.run(World.SECONDS);
    world.await(
        Cluster.PATIENCE_MICROS,
        () -> isMirrored() && measure("mirrored_commit") >= commit,
        () -> "the cut does not reach commit " + commit + cluster.describe());
  }

  private void awaitSmallLag() {
    world.await(
        2 * Cluster.PATIENCE_MICROS,
        this::isMirrored,
        () ->
            "the second site does not catch up. "
                + cluster.describe()
                + cluster
                    .leader()
                    .map(leader -> "\n  " + leader.status().mirrorShards())
                    .orElse(""));
  }

  private boolean isMirrored() {
    if (measure("mirror_ready") == 0 || measure("mirror_lag_millis") > 1000) {
      return false;
    }
    NodeStatus view = cluster.leader().orElseThrow().status();
    long copies = Math.min(measure("replication"), second.size());
    return view.mirrors().size() == second.size()
        && view.mirrors().stream().noneMatch(NodeStatus.Member::voter)
        && view.mirrorShards().stream()
            .allMatch(shard -> shard.moving() == 0 && shard.replicas().size() >= copies)
        && Stream.concat(main.stream(), second.stream())
            .allMatch(node -> node.isUp() && node.status().waiting().isEmpty());
  }

  void switchOver() {
    int node = second.getFirst().id();
    operate(
        admin -> {
          admin.switchOver(node);
          return 0;
        });
    swap();
  }

  /** After a change of sites that may have ended either way. */
  void followLeader() {
    if (second.contains(cluster.leader().orElseThrow())) {
      swap();
    }
  }

  /** What the cluster's folder notes, for take-overs to repeat. */
  void setWithdrawals(List<Areas.Withdrawal> noted) {
    withdrawals = noted;
  }

  /** Runs the command once, as `keelson take-over` does. */
  TakeOverPlan takeOver(Machine... gone) {
    TakeOverPlan plan = startTakeOver(cluster.addWorkstation(), second, gone).get();
    if (!(plan instanceof TakeOverPlan.Objection)) {
      swap();
    }
    return plan;
  }

  /** What the command says without `--accept-loss`. */
  TakeOverPlan planTakeOver() {
    Workstation operator = cluster.addWorkstation();
    return operator.call(
        () -> {
          try (AdminClient admin = AdminClient.connect(optionsFor(second), operator)) {
            return admin.takeOver().plan();
          }
        });
  }

  Supplier<TakeOverPlan> startTakeOver(Workstation operator, List<Machine> site, Machine... gone) {
    ClientOptions options = optionsFor(site);
    return operator.submit(
        () -> {
          try (AdminClient admin = AdminClient.connect(options, operator)) {
            TakeOverRun run = admin.takeOver();
            run.declareGone(Stream.of(gone).map(Machine::id).toList());
            run.keepOut(List.of(), withdrawals);
            TakeOverPlan plan = run.plan();
            return plan instanceof TakeOverPlan.Possible possible ? run.carryOut(possible) : plan;
          }
        });
  }

  /**
   * Tries to open a session there. The node then makes a quorum read, which may outlive its leader.
   */
  void knockAt(Machine node) {
    Workstation operator = cluster.addWorkstation();
    var _ =
        operator.submit(
            () -> {
              try (AdminClient admin = AdminClient.connect(optionsFor(List.of(node)), operator)) {
                return admin.describe().nodes().size();
              } catch (KeelsonException e) {
                return 0;
              }
            });
  }

  /** Starts the old main site's machines with empty disks. */
  void refill() {
    for (Machine old : second) {
      old.replaceDisk(new Disk());
    }
    second.forEach(Machine::start);
  }

  <T> T operate(Function<AdminClient, T> command) {
    Workstation operator = cluster.addWorkstation();
    ClientOptions options = optionsFor(main);
    return operator.call(
        () -> {
          try (AdminClient admin = AdminClient.connect(options, operator)) {
            return command.apply(admin);
          }
        });
  }

  private void swap() {
    List<Machine> former = main;
    main = second;
    second = former;
  }
}
