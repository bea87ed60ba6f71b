package dev.keelson.simulation;

import static dev.keelson.simulation.world.Cluster.PATIENCE_MICROS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.LockedException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.PollAnswer;
import dev.keelson.simulation.oracle.History;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a cluster must do, unaided, once nothing is broken. */
final class Audit {
  /** A probe with no cache reads up to 30 objects one by one, and then makes a small update. */
  private static final int PROBE_ROUND_TRIPS = 40;

  private static final int PROBE_BYTES = 16;

  /** The lease of a silent client's locks, as promised. */
  private static final long LEASE_MICROS = 10 * SECONDS;

  private static final List<String> GARBAGE =
      List.of(
          "sessions",
          "interest_bytes",
          "commits_in_flight",
          "staged_bytes",
          "history_bytes",
          "pinned_snapshots",
          "unapplied_decisions",
          "unsettled_batches");

  private final World world;
  private final Cluster cluster;
  private final Oracle oracle;
  private final Workload workload;

  Audit(Cluster cluster, Oracle oracle, Workload workload) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.oracle = oracle;
    this.workload = workload;
  }

  /** Waits until every member counts in every group, and nothing is moving or draining. */
  void awaitHealth() {
    world.await(PATIENCE_MICROS, this::isHealthy, () -> "no recovery. " + cluster.describe());
  }

  /** Waits until {@code status} has no complaint, after which another disk may be replaced. */
  void awaitSafety() {
    world.await(
        PATIENCE_MICROS,
        () -> isHealthy() && isSettled(status()),
        () -> "status goes on saying: " + status().summary() + cluster.describe());
    workload.historyDue().setTooManyLack(false);
  }

  /** Clocks whose rates are a tenth apart can make equal round trips look slow on one side. */
  private boolean isSettled(Health status) {
    return status.settled()
        || (cluster.network().conditions().drift() >= 0.1
            && status.problems().stream().allMatch(one -> one.contains("has a slow network")));
  }

  /** What the operator's {@code status} would say. */
  Health status() {
    return Health.of(
        cluster.running().stream()
            .<PollAnswer>map(machine -> new PollAnswer.Given(machine.address(), machine.status()))
            .toList());
  }

  /**
   * Every client can commit again and sees the present, every watch catches up, a new client finds
   * all that was committed and nothing else, and the whole record satisfies the oracle.
   */
  void checkClients() {
    checkRecovery(world.nowMicros());
    checkRecord();
  }

  /** Every client reads and commits within a minute of this time, at which all faults ended. */
  void checkRecovery(long healedMicros) {
    probeAll(healedMicros, 0);
  }

  /** Every client commits something small within that minute, however far away or busy it is. */
  void checkAllCommitAtOnce(long healedMicros) {
    List<Supplier<Boolean>> commits =
        workload.seats().stream()
            .map(
                seat ->
                    seat.workstation()
                        .submit(() -> commitsBy(seat, healedMicros + PATIENCE_MICROS)))
            .toList();
    if (!commits.stream().allMatch(Supplier::get)) {
      throw new Violation(
          "progress", "a client commits nothing for a minute. " + cluster.describe());
    }
  }

  private boolean commitsBy(Seat seat, long dueMicros) {
    while (seat.write((body, tx) -> body.fill(tx, PROBE_BYTES)).isPresent()
        && world.nowMicros() <= dueMicros) {
      seat.workstation().sleep(SECONDS / 5);
    }
    return world.nowMicros() <= dueMicros;
  }

  /**
   * The larger probes of {@link #checkRecovery}, when only seconds of the minute are left. They run
   * one after another, so the time that their calls spend on long links is not counted.
   */
  void checkLateRecovery(long healedMicros) {
    probeAll(healedMicros, PROBE_ROUND_TRIPS);
  }

  private void probeAll(long healedMicros, int freeRoundTrips) {
    awaitHealth();
    resolveDoubts();
    Catalogue catalogue = workload.catalogue();
    long travelMicros = 0;
    for (Seat seat : workload.seats()) {
      long began = world.nowMicros();
      demand(seat, () -> seat.read(catalogue.some(30)));
      demand(seat, seat::updateAny);
      long freeMicros = freeRoundTrips * cluster.distanceMicros(seat.workstation());
      travelMicros += Math.min(world.nowMicros() - began, freeMicros);
    }
    if (world.nowMicros() - healedMicros - travelMicros > PATIENCE_MICROS) {
      throw new Violation("progress", "the recovery takes over a minute. " + cluster.describe());
    }
  }

  /** The rest of {@link #checkClients}, once all are idle. */
  void checkRecord() {
    resolveDoubts();
    Seat visitor = workload.newVisitor();
    demand(visitor, visitor::scan);
    oracle.check();
    awaitSafety();
    HistoryAudit history = new HistoryAudit(workload, visitor);
    demand(visitor, history::checkPast);
    new TreeMap<>(workload.baselines())
        .forEach((name, commit) -> demand(visitor, () -> history.checkBaseline(name, commit)));
    workload
        .timeAnswers()
        .forEach((time, number) -> demand(visitor, () -> history.checkAnswerStands(time, number)));
    demand(visitor, history::checkPresent);
    visitor.workstation().crash();
    oracle.check();
    askAfterAnOldCommit();
    for (Seat seat : workload.seats()) {
      world.await(
          PATIENCE_MICROS,
          () -> seat.laggingWatch().isEmpty(),
          () -> seat.workstation() + " misses a change in " + seat.laggingWatch().orElseThrow());
    }
    oracle.check();
  }

  /** Every replica's store comes to hold exactly the newest versions of the history. */
  void checkReplicas() {
    world.await(
        PATIENCE_MICROS,
        () -> isHealthy() && firstDifference() == null,
        () -> "the replicas differ: " + firstDifference() + cluster.describe());
  }

  /** Once all clients have vanished, the nodes keep nothing for them. */
  void checkGarbage() {
    workload.close();
    // The pins of a client that fell silent last until it counts as dead.
    long patience = PATIENCE_MICROS + cluster.tuning().deadNodeMicros();
    world.await(patience, () -> garbage().isEmpty(), () -> "garbage stays: " + garbage());
  }

  /** Has a client make a call that must succeed, at once or when a dead client's locks expire. */
  void demand(Seat seat, Supplier<Optional<KeelsonException>> call) {
    long start = world.nowMicros();
    while (seat.workstation().call(call).orElse(null) instanceof KeelsonException failure) {
      long limit = failure instanceof LockedException ? LEASE_MICROS : PATIENCE_MICROS;
      if (world.nowMicros() - start > limit) {
        throw new Violation(
            "progress", seat.workstation() + " fails: " + failure + cluster.describe());
      }
      world.run(SECONDS / 5);
    }
  }

  private void resolveDoubts() {
    Workstation asker = cluster.addWorkstation();
    for (long start = world.nowMicros(); !oracle.undecided().isEmpty(); world.run(SECONDS / 2)) {
      if (world.nowMicros() - start > PATIENCE_MICROS) {
        throw new Violation(
            "outcome", "never resolved: " + oracle.undecided() + cluster.describe());
      }
      for (TxId id : oracle.undecided()) {
        Probe.ask(asker, world.pick(cluster.running()), new Request.Resolve(id), _ -> {});
      }
    }
    asker.crash();
  }

  /** Its lane has probably moved on. It may then be unknown, but never aborted. */
  private void askAfterAnOldCommit() {
    Request resolve = new Request.Resolve(world.pick(oracle.committed()));
    Probe.ask(cluster.addWorkstation(), world.pick(cluster.running()), resolve, _ -> {});
  }

  private boolean isHealthy() {
    NodeStatus leader = cluster.leader().map(Machine::status).orElse(null);
    return leader != null
        && leader.shards().stream().allMatch(shard -> shard.moving() == 0)
        && leader.members().stream()
            .allMatch(
                member -> !member.draining() && isReady(cluster.machine(member.node()), leader));
  }

  private static boolean isReady(Machine machine, NodeStatus leader) {
    return machine.isUp()
        && machine.status().waiting().isEmpty()
        && machine.status().term() == leader.term();
  }

  List<Machine> members() {
    return cluster.leader().stream()
        .flatMap(leader -> leader.status().members().stream())
        .map(member -> cluster.machine(member.node()))
        .toList();
  }

  private List<String> garbage() {
    List<String> found = new ArrayList<>(members().isEmpty() ? List.of("no leader") : List.of());
    for (Machine machine : members()) {
      for (String gauge : GARBAGE) {
        if (machine.measure(gauge) != 0) {
          found.add(machine + " " + gauge + " " + machine.measure(gauge));
        }
      }
      for (NodeStatus.Shard shard : machine.status().shards()) {
        if (!shard.replicas().contains(machine.id())
            && !machine.disk().objects(shard.shard()).isEmpty()) {
          found.add(machine + " keeps shard " + shard.shard());
        }
      }
    }
    return found;
  }

  private @Nullable String firstDifference() {
    History history = oracle.history();
    for (NodeStatus.Shard shard :
        cluster.leader().map(l -> l.status().shards()).orElse(List.of())) {
      Set<Long> ids = history.ids(Ids.firstOf(shard.shard()), Ids.firstOf(shard.shard() + 1));
      for (int node : shard.replicas()) {
        Set<Long> missing = new TreeSet<>(ids);
        for (Version stored : cluster.machine(node).disk().objects(shard.shard())) {
          History.State newest = history.at(stored.id(), history.last());
          byte[] value = stored.kind() == Version.Kind.DELETED ? null : stored.bytes();
          missing.remove(stored.id());
          if (Ids.page(stored.id()) != Ids.ROOT_PAGE
              && (stored.number() != newest.number() || !Arrays.equals(value, newest.value()))) {
            return "node%d has %d at %d, not %d"
                .formatted(node, stored.id(), stored.number(), newest.number());
          }
        }
        if (!missing.isEmpty()) {
          return "node" + node + " lacks " + missing;
        }
      }
    }
    return null;
  }
}
