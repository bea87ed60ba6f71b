package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Baseline;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks baselines and open snapshots against plain maps, while disks fill and nodes stay away or
 * lose their disks. Nothing excuses a loss. At most one disk is lost before the cluster is healthy
 * again. {@code -Dkeelson.pinSeeds=500} runs more seeds.
 */
class PinsUnderFaultsTest {
  private static final int ROUNDS = 5;
  private static final int VALUE_BYTES = 2000;
  private static final long DEAD_MICROS = 20 * SECONDS;

  /** A short log, so that a node which was away must copy, and a short wait for dead nodes. */
  private static final Tuning TUNING =
      new Tuning(
          1 << 20,
          SECONDS,
          1 << 24,
          2 * SECONDS,
          1 << 12,
          1000,
          1 << 24,
          1 << 20,
          1 << 30,
          DEAD_MICROS,
          48,
          0,
          1);

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("keelson.pinSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBaselineAndOpenSnapshotShowsWhatItDid(int seed) {
    new Run(new SplittableRandom(seed)).play();
  }

  private static final class Run implements Tap {
    private final SplittableRandom random;
    private final Scene scene;
    private final List<Machine> machines;
    private final User writer;
    private final User laptop;

    /** By id, the first byte of each object. */
    private final Map<Long, Byte> present = new TreeMap<>();

    private final Map<String, Map<Long, Byte>> baselines = new LinkedHashMap<>();
    private final Map<Snapshot, Map<Long, Byte>> snapshots = new LinkedHashMap<>();
    private final List<Request> keeps = new ArrayList<>();
    private boolean fetchesStall;

    Run(SplittableRandom random) {
      this.random = random;
      int nodes = random.nextInt(3, 6);
      scene = new Scene(Conditions.CALM, TUNING, cluster -> cluster.found(nodes, 2, 3));
      machines = scene.cluster.machines();
      scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
      scene.cluster.limitHistory(random.nextBoolean() ? 3000 : Long.MAX_VALUE, 1 << 20);
      scene.cluster.addTap(this);
      writer = scene.connectAnywhere();
      laptop = scene.connectAnywhere();
    }

    void play() {
      List<Runnable> faults =
          List.of(
              this::fillAllDisks, this::sleepOnTightDisks, this::overlapOutages, this::loseDisk);
      for (int round = 0; round < ROUNDS; round++) {
        work();
        pick(faults).run();
        awaitHealth();
        repeatOldKeeps();
        check();
      }
      for (Machine machine : machines) {
        replaceDisk(machine);
        awaitHealth();
      }
      check();
    }

    private void work() {
      for (int steps = random.nextInt(5, 25); steps > 0; steps--) {
        change();
        changePins();
        scene.world.run(random.nextLong(700) * MILLIS);
      }
    }

    private void change() {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      if (present.size() < 5 || random.nextInt(6) == 0) {
        present.put(writer.call(db -> db.update(tx -> tx.createApart(value))), value[0]);
        return;
      }
      long id = pick(present.keySet());
      if (random.nextInt(6) == 0) {
        writer.call(db -> db.write(tx -> tx.delete(id)));
        present.remove(id);
      } else {
        writer.call(db -> db.write(tx -> tx.put(id, value)));
        present.put(id, value[0]);
      }
    }

    private void changePins() {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> keepOrDrop(anyName());
        case 3 -> openSnapshot();
        case 4 -> {
          if (snapshots.size() > 2) {
            close(pick(snapshots.keySet()));
          }
        }
        default -> {}
      }
    }

    private String anyName() {
      return "b" + random.nextInt(16);
    }

    private void openSnapshot() {
      snapshots.put(laptop.call(Database::snapshot), Map.copyOf(present));
    }

    private void keepOrDrop(String name) {
      if (baselines.remove(name) == null) {
        writer.call(db -> db.history().keep(name));
        baselines.put(name, Map.copyOf(present));
      } else {
        assertThat(writer.<Boolean>call(db -> db.history().drop(name))).isTrue();
      }
    }

    private void close(Snapshot snapshot) {
      snapshots.remove(snapshot);
      laptop.call(
          _ -> {
            snapshot.close();
            return true;
          });
    }

    /**
     * Another program leaves room for checkpoints, and perhaps not even in the reserve for their
     * history. That may end the snapshots of the last second, so none is opened then.
     */
    private void fillAllDisks() {
      boolean reserveFits = random.nextBoolean();
      if (!reserveFits) {
        scene.world.run(2 * SECONDS);
        change();
        keepOrDrop(anyName());
      }
      for (int i = 0; i < 3; i++) {
        if (reserveFits) {
          openSnapshot();
        }
        change();
      }
      for (Machine machine : machines) {
        machine.growReserve(1 << 20);
        machine.setReserveFitsHistory(reserveFits);
        machine.setCrammed(true);
        machine.setCapacity(1);
      }
      scene.world.run(random.nextLong(8, 15) * SECONDS);
      machines.forEach(Machine::crash);
      machines.forEach(machine -> machine.setCapacity(Long.MAX_VALUE));
      machines.forEach(Machine::start);
    }

    private void sleepOnTightDisks() {
      scene.world.run(2 * SECONDS);
      laptop.workstation.program().freeze();
      machines.forEach(machine -> machine.setSpareForHistory(-VALUE_BYTES));
      for (long slept = 0; slept < 2 * DEAD_MICROS; slept += 2 * SECONDS) {
        change();
        scene.world.run(2 * SECONDS);
      }
      machines.forEach(machine -> machine.setSpareForHistory(1 << 30));
      laptop.workstation.program().thaw();
    }

    /** The one replica that has everything stays away, while the others have yet to fetch it. */
    private void overlapOutages() {
      List<Machine> replicas =
          new ArrayList<>(
              pick(scene.leader().status().shards()).replicas().stream()
                  .map(scene.cluster::machine)
                  .toList());
      Collections.shuffle(replicas, random);
      replicas.get(0).crash();
      work();
      fetchesStall = true;
      replicas.get(0).start();
      scene.world.run(10 * SECONDS);
      replaceDisk(replicas.get(1));
      scene.world.run(10 * SECONDS);
      replicas.get(2).crash();
      fetchesStall = false;
      scene.world.run(random.nextLong(3 * DEAD_MICROS));
      replicas.get(2).start();
    }

    private void loseDisk() {
      replaceDisk(pick(machines));
      work();
    }

    private void replaceDisk(Machine machine) {
      machine.replaceDisk(new Disk());
      machine.start();
    }

    private void repeatOldKeeps() {
      Probe probe = scene.open(scene.leader());
      List.copyOf(keeps).forEach(keep -> scene.ask(probe, keep));
      keeps.clear();
      scene.world.run(3 * SECONDS);
    }

    /** No longer than an operator would wait, who goes by the status. */
    private void awaitHealth() {
      scene.world.run(SECONDS);
      for (int looks = 0; !machines.stream().allMatch(Run::isHealthy); looks++) {
        assertThat(looks).as(scene.cluster::describe).isLessThan(600);
        scene.world.run(100 * MILLIS);
      }
    }

    private static boolean isHealthy(Machine machine) {
      return machine.status().waiting().isEmpty()
          && machine.measure("history_fetching") == 0
          && machine.status().shards().stream().allMatch(shard -> shard.moving() == 0);
    }

    private void check() {
      assertThat(writer.<List<Baseline>>call(db -> db.history().baselines()))
          .map(Baseline::name)
          .containsExactlyElementsOf(baselines.keySet());
      baselines.forEach((name, state) -> assertThat(scanBaseline(name)).as(name).isEqualTo(state));
      snapshots.forEach(
          (snapshot, state) ->
              assertThat(laptop.<Map<Long, Byte>>call(_ -> scan(snapshot))).isEqualTo(state));
    }

    private Map<Long, Byte> scanBaseline(String name) {
      return writer.call(
          db -> {
            try (Snapshot past = db.history().asOf(name)) {
              return scan(past);
            }
          });
    }

    private static Map<Long, Byte> scan(Snapshot snapshot) {
      Map<Long, Byte> seen = new TreeMap<>();
      snapshot.scan((id, value) -> seen.put(id, value[0]));
      return seen;
    }

    private <T> T pick(Collection<T> choices) {
      return List.copyOf(choices).get(random.nextInt(choices.size()));
    }

    @Override
    public void onRequest(Connection connection, Request request) {
      if (request instanceof Request.KeepBaseline) {
        keeps.add(request);
      }
    }

    @Override
    public boolean passes(int from, int to, PeerMessage message) {
      return !(fetchesStall
          && message instanceof PeerMessage.Read read
          && read.query() instanceof PeerMessage.Past);
    }
  }
}
