package dev.keelson.simulation;

import static dev.keelson.simulation.world.Cluster.PATIENCE_MICROS;
import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.server.node.health.Health;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What an operator does to a healthy cluster by the manual, one step after another. These take too
 * many steps in the right order for the {@link Nemesis} to come upon them.
 */
final class Drills {
  private static final int FILLER_BYTES = 4 << 10;
  private static final int FILLERS = (int) (3 * Machine.RESERVE_BYTES / FILLER_BYTES);
  private static final long RANGE_BYTES = 1 << 20;
  private static final long SMALL_DISK_ROOM_BYTES = 32 << 10;

  private final World world;
  private final Cluster cluster;
  private final Workload workload;
  private final Audit audit;
  private final int tolerableLosses;

  Drills(Cluster cluster, Workload workload, Audit audit) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.workload = workload;
    this.audit = audit;
    this.tolerableLosses = tolerableLosses(audit);
  }

  /**
   * By the fewest copies of a shard, but one whenever {@code status} calls several nodes healthy.
   */
  private static int tolerableLosses(Audit audit) {
    audit.awaitSafety();
    Health status = audit.status();
    int copies = status.shards().stream().mapToInt(one -> one.replicas().size()).min().orElse(1);
    return Math.max((copies - 1) / 2, status.isHealthy() && status.nodes().size() > 1 ? 1 : 0);
  }

  /** Drains a replica of the hottest object's shard while all work on that, and loses a disk. */
  void drainInARush() {
    int shard = Ids.shard(workload.catalogue().hottest());
    List<Integer> replicas = new ArrayList<>(audit.status().shards().get(shard).replicas());
    if (replicas.size() != 3 || audit.members().size() == 3) {
      return;
    }
    Collections.shuffle(replicas, world.random());
    Machine leaving = cluster.machine(replicas.get(0));
    Machine holder = cluster.machine(replicas.get(1));
    DeferralInAMove meeting = new DeferralInAMove(cluster, shard, leaving, holder);
    cluster.addTap(meeting);
    var operator = cluster.addWorkstation();
    Probe.ask(operator, holder, new Request.Admin.DrainNode(leaving.id()), _ -> {});
    workload.resume();
    Seat reader = workload.newVisitor();
    Supplier<Boolean> reading =
        reader
            .workstation()
            .submit(
                () -> {
                  while (!meeting.isOver()) {
                    reader.holdHottest(world.spread(300 * MILLIS, SECONDS));
                  }
                  return true;
                });
    while (workload.isRushing() && !meeting.isOver()) {
      world.run(MILLIS);
    }
    meeting.end();
    workload.startResting(false);
    operator.crash();
    world.run(world.spread(SECONDS, 20 * SECONDS));
    leaving.start();
    holder.start();
    audit.awaitHealth();
    workload.redirect(audit.members());
    workload.awaitRest();
    var _ = reading.get();
    reader.workstation().crash();
  }

  /** Replaces each node, or only its disk, in turn. A snapshot stays open throughout. */
  void replaceEverything() {
    Seat holder = workload.newVisitor();
    Snapshot snapshot = holder.workstation().call(() -> holder.database().snapshot());
    boolean onlyDisks = tolerableLosses > 0 && world.chance(0.6);
    for (Machine machine : audit.members()) {
      audit.demand(holder, holder::updateAny);
      audit.awaitSafety();
      if (onlyDisks) {
        replaceDisk(machine);
      } else {
        replaceNode(machine);
      }
      audit.awaitSafety();
    }
    audit.demand(holder, () -> holder.scan(snapshot));
    holder.workstation().crash();
    workload.redirect(audit.members());
    workload.awaitRest();
  }

  /**
   * Fills the small disks of a minority of the nodes. All can then be deleted, those nodes resume
   * by themselves, and the cluster survives the loss of another disk.
   */
  void fillSmallDisks() {
    List<Machine> members = new ArrayList<>(audit.members());
    if (tolerableLosses == 0) {
      return;
    }
    Collections.shuffle(members, world.random());
    List<Machine> small = members.subList(0, world.random().nextInt((members.size() - 1) / 2) + 1);
    long capacity = workload.oracle().history().liveBytes() + SMALL_DISK_ROOM_BYTES;
    small.forEach(machine -> machine.setCapacity(capacity));
    world.trace().note("operator", "has small disks", small.toString(), capacity);
    // Where most of a shard's replicas are full, none may have room for its history.
    workload.historyDue().setTooManyLack(small.size() > tolerableLosses);

    Seat seat = workload.newVisitor();
    boolean areAway = small.size() <= tolerableLosses && world.chance(0.4);
    if (areAway) {
      small.forEach(Machine::crash); // They return to more than they can hold, and fail.
    }
    List<Long> fillers =
        fill(
            seat,
            failure ->
                small.size() > tolerableLosses
                    || (!areAway
                        && small.stream().anyMatch(machine -> isForLackOfSpace(failure, machine))));
    if (areAway) {
      small.forEach(Machine::start);
      world.run(3000 * MILLIS);
    }
    world.trace().count("disks filled", small.stream().filter(Machine::isOverCapacity).count());
    if (world.chance(0.3)) {
      small.forEach(Machine::crash);
      small.forEach(Machine::start);
    }
    // Once a node has room, each of its replicas may copy one range before it is full again.
    small.forEach(machine -> machine.growReserve(RANGE_BYTES * machine.status().shards().size()));
    for (int from = 0; from < fillers.size(); from += 8) {
      List<Long> group = fillers.subList(from, Math.min(fillers.size(), from + 8));
      audit.demand(seat, () -> seat.write((body, tx) -> body.delete(tx, group)));
    }
    world.await(
        PATIENCE_MICROS,
        () -> small.stream().noneMatch(Machine::isOverCapacity),
        () -> "a disk stays full. " + cluster.describe());
    audit.awaitSafety();

    Machine next = members.getLast();
    next.replaceDisk(new Disk());
    audit.demand(seat, () -> seat.write((body, tx) -> body.fill(tx, 8)));
    next.start();
    audit.awaitSafety();
    seat.workstation().crash();
    small.forEach(machine -> machine.setCapacity(Long.MAX_VALUE));
  }

  /** Whether the refusal names a shard that has a replica on this machine, and that is full. */
  private static boolean isForLackOfSpace(KeelsonException failure, Machine machine) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof OverloadedException
        && machine.isOverCapacity()
        && machine.isUp()
        && machine.status().shards().stream()
            .filter(
                shard -> shard.replicas().contains(machine.id()) || shard.moving() == machine.id())
            .anyMatch(
                shard -> message.contains("Shard " + shard.shard() + " is out of disk space"));
  }

  /** Writes must go on until a disk is full. */
  private List<Long> fill(Seat seat, Predicate<KeelsonException> isExcused) {
    List<Long> ids = new ArrayList<>();
    boolean[] refused = {false};
    for (int i = 0; i < FILLERS && !refused[0]; i++) {
      audit.demand(
          seat,
          () -> {
            var failure = seat.write((body, tx) -> ids.add(body.fill(tx, FILLER_BYTES)));
            refused[0] = failure.filter(isExcused).isPresent();
            return refused[0] ? Optional.empty() : failure;
          });
      world.run(40 * MILLIS);
    }
    return ids;
  }

  private void replaceDisk(Machine machine) {
    world.trace().note(machine, "gets a new disk");
    machine.replaceDisk(new Disk());
    machine.start();
  }

  private void replaceNode(Machine old) {
    world.trace().note(old, "is replaced");
    Machine added = cluster.addMachine();
    added.start();
    order(
        new Request.Admin.AddNode(added.id(), added.address(), ""),
        () -> audit.members().contains(added));
    order(
        new Request.Admin.DrainNode(old.id()),
        () -> !audit.members().isEmpty() && !audit.members().contains(old));
    audit.awaitSafety();
    old.replaceDisk(new Disk());
  }

  /** Repeats an order until it has been carried out. */
  private void order(Request.Admin change, BooleanSupplier done) {
    var operator = cluster.addWorkstation();
    for (long start = world.nowMicros(); !done.getAsBoolean(); world.run(SECONDS / 2)) {
      if (world.nowMicros() - start > PATIENCE_MICROS) {
        throw new Violation("progress", change + " is not carried out. " + cluster.describe());
      }
      cluster.leader().ifPresent(leader -> Probe.ask(operator, leader, change, _ -> {}));
    }
    operator.crash();
  }
}
