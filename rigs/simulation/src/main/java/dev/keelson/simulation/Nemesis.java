package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Network.Cut;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Breaks things, several at a time, and mends each after a while. It keeps within the promise: at
 * most a minority of any group have lost data and not yet caught up, and the operator vouches only
 * for sound disks.
 */
final class Nemesis implements Tap {
  /** What may go wrong, and how often. */
  enum Fault {
    CRASH(4),
    CRASH_ON_COMMIT(2),
    CRASH_ON_ELECTION(1),
    CRASH_ON_DECIDE(2),
    POWER_CUT(1),
    POWER_CUT_WITH_LOSS(1),
    WIPE(2),
    ROLL_BACK(2),
    FREEZE(2),
    ISOLATE(3),
    SPLIT(2),
    CUT_LINKS(2),
    SLOW_LINKS(2),
    DEAF_TO_ONE_KIND(2),
    MUTE_IN_ONE_KIND(2),
    SLOW_CPU(1),
    PACKET_LOSS(1),
    ORDERLY_RESTART(2),
    SLOW_DISK(1),
    STUCK_DISK(1),
    FULL_DISK(1),
    CLOCK_JUMP(1),
    WRONG_TIME_OF_DAY(2),
    VOUCH(2),
    ADD_NODE(1),
    DRAIN_NODE(1),
    CLIENT_CRASH(1),
    CLIENT_RESTART(1),
    CLIENT_FREEZE(1),
    CLIENT_CUT_OFF(2),
    RESET(2),
    DROP_REPLY(2);

    final int weight;

    Fault(int weight) {
      this.weight = weight;
    }
  }

  /** What may also go wrong with a site node, or with its link to the cluster. */
  enum SiteFault {
    CRASH,
    FREEZE,
    CUT_OFF,
    CUT_FROM_WORKSTATION,
    RESET,
    LOSS,
    NARROW_LINK
  }

  /** A disk as it was, and the commits that had been called too old by then. */
  private record OldCopy(Disk disk, Set<Long> calledTooOld) {}

  private static final int MAX_MACHINES = 8;

  private final World world;
  private final Cluster cluster;
  private final Network network;
  private final Workload workload;
  private final Workstation operator;
  private final Menu<Fault> faults;
  private final int tolerableLosses;
  private final Set<Machine> damaged = new LinkedHashSet<>();
  private final Set<Machine> lackingHistory = new LinkedHashSet<>();
  private final Map<Machine, OldCopy> oldCopies = new HashMap<>();
  private final List<Runnable> remedies = new ArrayList<>();
  private final Map<Machine, Class<?>> deafTo = new HashMap<>();
  private final Map<Machine, Class<?>> muteIn = new HashMap<>();
  private int unansweredOrders;
  private @Nullable Fault ambush;
  private @Nullable Runnable pendingStrike;

  /** A kind of message that has been seen lately, heartbeats aside. */
  private Class<?> recentKind = PeerMessage.Append.class;

  Nemesis(Cluster cluster, Workload workload, int replication) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.network = cluster.network();
    this.workload = workload;
    this.operator = cluster.addWorkstation();
    this.faults = new Menu<>(world, Fault.values(), fault -> fault.weight);
    this.tolerableLosses = (replication - 1) / 2;
    cluster.addTap(this);
  }

  /** Runs the world for so long, with faults. */
  void storm(long micros) {
    long end = world.nowMicros() + micros;
    long longestGapMicros = micros / world.spread(1, 20);
    while (world.nowMicros() < end) {
      world.run(world.spread(10 * MILLIS, longestGapMicros));
      damaged.removeIf(machine -> machine.isUp() && machine.status().waiting().isEmpty());
      lackingHistory.removeIf(machine -> machine.isUp() && isRefilled(machine));
      workload.historyDue().setTooManyLack(lackingHistory.size() > tolerableLosses);
      Machine copied = world.pick(cluster.machines());
      oldCopies.put(
          copied,
          new OldCopy(copied.disk().afterPowerCut(world), Set.copyOf(workload.calledTooOld())));
      Fault fault = faults.next();
      world.trace().note("nemesis", "fault " + fault.name().toLowerCase(Locale.ROOT));
      inflict(fault, target(), world.pick(workload.seats()));
      workload.office().filter(_ -> world.chance(0.15)).map(Office::site).ifPresent(this::disturb);
    }
  }

  /** Adds a node soon. */
  void growWithin(long micros) {
    Machine added = cluster.addMachine();
    world.after(
        world.spread(micros / 100, micros),
        () -> {
          added.start();
          order(new Request.Admin.AddNode(added.id(), added.address(), ""));
        });
  }

  /** Mends everything that is still broken. */
  void heal() {
    world.trace().note("nemesis", "heals");
    ambush = null;
    pendingStrike = null;
    List.copyOf(remedies).forEach(this::apply);
    network.mendAll();
  }

  /** Waits until each of the operator's changes has been answered, or its session has expired. */
  void awaitOrders() {
    for (int i = 0; i < 60 && unansweredOrders > 0; i++) {
      world.run(200 * MILLIS);
    }
  }

  /** Forgets the disks of a history that has been lost. */
  void forgetCopies() {
    oldCopies.clear();
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    boolean heartbeat =
        message instanceof PeerMessage.Pulse
            || (message instanceof PeerMessage.Append append && append.entries().isEmpty());
    if (!heartbeat && world.chance(0.3)) {
      recentKind = message.getClass();
    }
    if (ambush == Fault.CRASH_ON_ELECTION
        && message instanceof PeerMessage.AskVote ask
        && !ask.preVote()) {
      spring(cluster.machine(world.chance(0.5) ? from : to), 0);
    }
    if (ambush == Fault.CRASH_ON_DECIDE
        && (message instanceof PeerMessage.Decide || message instanceof PeerMessage.DecideRound)) {
      Machine leader = cluster.machine(to);
      lose(muteIn, leader, PeerMessage.Append.class);
      spring(leader, world.spread(1, 10 * network.conditions().latencyMicros()));
    }
    return !message.getClass().equals(deafTo.get(cluster.machine(to)))
        && !message.getClass().equals(muteIn.get(cluster.machine(from)));
  }

  @Override
  public void onAnswer(Connection connection, Request request, Answer answer) {
    boolean committed = answer.reply() instanceof Reply.Committed;
    if (committed && ambush == Fault.CRASH_ON_COMMIT) {
      spring(world.chance(0.5) ? connection.gateway() : target(), 0);
    } else if (committed && ambush == Fault.DROP_REPLY) {
      ambush = null;
      if (world.chance(0.5)) {
        connection.reset();
      } else {
        connection.loseAnswers();
      }
    }
  }

  private void inflict(Fault fault, Machine machine, Seat seat) {
    Workstation workstation = seat.workstation();
    switch (fault) {
      case CRASH -> crash(machine);
      case CRASH_ON_COMMIT, CRASH_ON_ELECTION, CRASH_ON_DECIDE, DROP_REPLY -> ambush = fault;
      case POWER_CUT -> cluster.machines().forEach(this::crash);
      case POWER_CUT_WITH_LOSS -> {
        inflict(world.chance(0.5) ? Fault.WIPE : Fault.ROLL_BACK, machine, seat);
        inflict(Fault.POWER_CUT, machine, seat);
      }
      case WIPE -> damage(machine, new Disk());
      case ROLL_BACK -> rollBack(machine);
      case FREEZE -> ifUp(machine, this::freeze);
      case ISOLATE -> partition(List.of(machine));
      case SPLIT -> partition(cluster.machines().stream().filter(_ -> world.chance(0.5)).toList());
      case CUT_LINKS -> cutLinks();
      case SLOW_LINKS -> slowLinks(machine);
      case DEAF_TO_ONE_KIND -> lose(deafTo, machine, recentKind);
      case MUTE_IN_ONE_KIND -> lose(muteIn, machine, recentKind);
      case SLOW_CPU -> ifUp(machine, program -> later(program.throttle()));
      case PACKET_LOSS -> {
        network.setLoss(machine.id(), world.spread(1, 20) / 100.0);
        later(() -> network.setLoss(machine.id(), 0));
      }
      case ORDERLY_RESTART -> ifUp(machine, _ -> machine.stopInOrder(machine::start));
      case SLOW_DISK -> {
        machine.setDiskSlowness((int) world.spread(5, 200));
        later(() -> machine.setDiskSlowness(1));
      }
      case STUCK_DISK -> {
        machine.setDiskStuck(true);
        later(() -> machine.setDiskStuck(false));
      }
      case FULL_DISK -> {
        boolean crammed = world.chance(0.5);
        if (crammed) {
          mayLackHistory(machine);
        }
        machine.setCrammed(crammed);
        machine.setDiskFull(true);
        later(() -> machine.setDiskFull(false));
      }
      case CLOCK_JUMP -> {
        Consumer<Program> jump =
            program -> program.jumpClock(world.spread(100 * MILLIS, 3600 * SECONDS));
        if (world.chance(0.7)) {
          ifUp(machine, jump);
        } else {
          jump.accept(workstation.program());
        }
      }
      case WRONG_TIME_OF_DAY ->
          later(workload.clocks().step(world.chance(0.7) ? List.of(machine) : cluster.machines()));
      case VOUCH -> cluster.running().forEach(this::vouch);
      case ADD_NODE -> addNode();
      case DRAIN_NODE -> order(new Request.Admin.DrainNode(machine.id()));
      case CLIENT_CRASH -> workload.restart(seat, true);
      case CLIENT_RESTART -> workload.restart(seat, false);
      case CLIENT_FREEZE -> freeze(workstation.program());
      case CLIENT_CUT_OFF -> cutOff(workstation);
      case RESET -> cluster.connections(workstation.site()).forEach(Connection::reset);
    }
  }

  private void disturb(SiteMachine machine) {
    SiteFault fault = world.pick(List.of(SiteFault.values()));
    world.trace().note("nemesis", "fault site_" + fault.name().toLowerCase(Locale.ROOT));
    int site = machine.host().site();
    switch (fault) {
      case CRASH -> {
        machine.crash();
        later(machine::start);
      }
      case FREEZE -> freeze(machine.host().program());
      case CUT_OFF -> cutOff(machine.host());
      case CUT_FROM_WORKSTATION -> {
        int other = world.pick(workload.seats()).workstation().site();
        cut(
            List.<int[]>of(world.chance(0.5) ? new int[] {site, other} : new int[] {other, site}),
            Cut.STALLS);
      }
      case RESET -> cluster.connections(site).forEach(Connection::reset);
      case LOSS -> {
        network.setLoss(site, world.spread(1, 20) / 100.0);
        later(() -> network.setLoss(site, 0));
      }
      case NARROW_LINK -> {
        long bytesPerSecond = world.spread(4 << 10, 1 << 20);
        cluster.machines().forEach(node -> network.narrow(node.id(), site, bytesPerSecond));
        later(() -> cluster.machines().forEach(node -> network.narrow(node.id(), site, 0)));
      }
    }
  }

  private Machine target() {
    Machine any = world.pick(cluster.machines());
    return world.chance(0.4) ? cluster.leader().orElse(any) : any;
  }

  /** Strikes soon after the message that was waited for has left. */
  private void spring(Machine machine, long delayMicros) {
    ambush = null;
    Fault fault =
        world.pick(List.of(Fault.CRASH, Fault.POWER_CUT, Fault.WIPE, Fault.ISOLATE, Fault.FREEZE));
    Runnable strike = () -> inflict(fault, machine, workload.seats().getFirst());
    pendingStrike = strike;
    world.after(
        delayMicros,
        () -> {
          if (strike.equals(pendingStrike)) {
            strike.run();
          }
        });
  }

  private void crash(Machine machine) {
    machine.crash();
    later(machine::start);
  }

  /** The old disk may have history that all nodes have rightly dropped since it was copied. */
  private void rollBack(Machine machine) {
    OldCopy old = oldCopies.get(machine);
    Disk disk = (old == null ? new Disk() : old.disk).afterPowerCut(world);
    damage(machine, disk);
    if (old != null && machine.disk().equals(disk)) {
      workload.calledTooOld().retainAll(old.calledTooOld);
    }
  }

  private void damage(Machine machine, Disk disk) {
    if (damaged.contains(machine) || damaged.size() < tolerableLosses) {
      damaged.add(machine);
      mayLackHistory(machine);
      world.trace().note(machine, "loses data");
      machine.replaceDisk(disk);
    }
    crash(machine);
  }

  /** The history is promised only while fewer than half of a shard's replicas lack it. */
  private void mayLackHistory(Machine machine) {
    lackingHistory.add(machine);
    workload.historyDue().setTooManyLack(lackingHistory.size() > tolerableLosses);
  }

  private static boolean isRefilled(Machine machine) {
    return machine.status().waiting().isEmpty() && machine.measure("history_fetching") == 0;
  }

  private void freeze(Program program) {
    program.freeze();
    later(program::thaw);
  }

  /** Cuts some machines off from the rest, in one direction or both. */
  private void partition(List<Machine> side) {
    int directions = world.pick(List.of(1, 2, 3, 3));
    Cut cut = anyCut();
    List<int[]> routes = new ArrayList<>();
    for (Machine inside : side) {
      for (Machine outside : cluster.machines()) {
        if (!side.contains(outside) && (directions & 1) != 0) {
          routes.add(new int[] {inside.id(), outside.id()});
        }
        if (!side.contains(outside) && (directions & 2) != 0) {
          routes.add(new int[] {outside.id(), inside.id()});
        }
      }
    }
    cut(routes, cut);
  }

  private void cutLinks() {
    for (int i = world.random().nextInt(cluster.machines().size()); i >= 0; i--) {
      cut(List.<int[]>of(new int[] {target().id(), target().id()}), anyCut());
    }
  }

  private void slowLinks(Machine machine) {
    long micros = world.spread(5 * MILLIS, 400 * MILLIS);
    boolean inbound = world.chance(0.5);
    for (Machine other : cluster.machines()) {
      int from = (inbound ? other : machine).id();
      int to = (inbound ? machine : other).id();
      network.delay(from, to, micros);
      later(() -> network.delay(from, to, 0));
    }
  }

  private void lose(Map<Machine, Class<?>> losses, Machine machine, Class<?> kind) {
    losses.put(machine, kind);
    later(() -> losses.remove(machine));
  }

  private void cutOff(Workstation workstation) {
    boolean everywhere = world.chance(0.5);
    List<Machine> gateways =
        everywhere
            ? cluster.machines()
            : cluster.connections(workstation.site()).stream().map(Connection::gateway).toList();
    boolean upwards = world.chance(0.6);
    int site = workstation.site();
    cut(
        gateways.stream()
            .map(g -> upwards ? new int[] {site, g.id()} : new int[] {g.id(), site})
            .toList(),
        Cut.STALLS);
  }

  private void cut(List<int[]> routes, Cut cut) {
    routes.forEach(route -> network.cut(route[0], route[1], cut));
    world.trace().note("nemesis", "cuts", cut, routes.stream().map(Arrays::toString).toList());
    later(() -> routes.forEach(route -> network.mend(route[0], route[1])));
  }

  private Cut anyCut() {
    return world.chance(0.5) ? Cut.STALLS : Cut.DROPS;
  }

  private void vouch(Machine machine) {
    if (!damaged.contains(machine)) {
      machine.vouch();
    }
  }

  private void addNode() {
    Machine machine =
        cluster.machines().size() < MAX_MACHINES && world.chance(0.8)
            ? cluster.addMachine()
            : target();
    if (!machine.isUp()) {
      later(machine::start);
    }
    order(new Request.Admin.AddNode(machine.id(), machine.address(), ""));
  }

  private void order(Request.Admin change) {
    unansweredOrders++;
    Probe.ask(operator, target(), change, _ -> unansweredOrders--);
  }

  private void ifUp(Machine machine, Consumer<Program> action) {
    if (machine.isUp()) {
      action.accept(machine.program());
    }
  }

  /** Mostly within a second or two, and sometimes after every lease has expired. */
  private void later(Runnable remedy) {
    remedies.add(remedy);
    long most = world.chance(0.15) ? 20 * SECONDS : 2 * SECONDS;
    world.after(world.spread(most / 200, most), () -> apply(remedy));
  }

  private void apply(Runnable remedy) {
    if (remedies.remove(remedy)) {
      remedy.run();
    }
  }
}
