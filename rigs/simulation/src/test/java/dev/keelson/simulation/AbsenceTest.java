package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is away for longer than the five minutes that any is waited for. */
class AbsenceTest {
  private static final int OBJECTS = 1600;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 8, 3));
  private final Machine away = scene.followers().getLast();

  @Test
  void maintenanceRebuildsNothingUntilItsTimeIsUp() {
    List<Integer> before = shardsOn(away);
    scene.world.run(SECONDS);
    scene.order(scene.leader(), new Admin.SetMaintenance(away.id(), 330_000));
    assertThat(ask(new Admin.SetMaintenance(scene.leader().id(), 1000)).toString())
        .contains("commits would stop");
    assertThat(ask(new Admin.SetMaintenance(away.id(), Long.MAX_VALUE)).toString())
        .contains("7 days");
    assertThat(ask(new Admin.SetMaintenance(9, 1000)).toString()).contains("not a member");

    away.crash();
    scene.world.run(320 * SECONDS);
    assertThat(shardsOn(away)).isEqualTo(before);
    assertThat(scene.leader().status().members().get(away.id() - 1).maintenanceMillis())
        .isBetween(5_000L, 15_000L);
    scene.await("rebuild", () -> shardsOn(away).isEmpty());
  }

  @Test
  void aDiskThatIsLostDuringAnothersMaintenanceCostsNoHistory() {
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    List<Machine> holders =
        scene.followers().stream().filter(each -> shardsOn(each).contains(Ids.shard(id))).toList();
    scene.world.run(SECONDS);
    scene.order(scene.leader(), new Admin.SetMaintenance(holders.get(0).id(), 3_600_000));
    holders.get(0).crash();
    long number = user.increment(id);
    user.increment(id);
    scene.world.run(5 * SECONDS);

    holders.get(1).replaceDisk(new Disk());
    holders.get(1).start();
    scene.world.run(320 * SECONDS);
    holders.get(0).start();
    scene.await(
        "health", () -> holders.stream().allMatch(each -> each.status().waiting().isEmpty()));

    User reader = scene.connect(holders.get(1));
    assertThat(reader.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(reader.<byte[]>call(db -> db.history().asOf(number).get(id))).containsExactly(1);
  }

  @Test
  void drainingEndsMaintenance() {
    scene.world.run(SECONDS);
    scene.order(scene.leader(), new Admin.SetMaintenance(away.id(), 3_600_000));
    away.crash();
    scene.order(scene.leader(), new Admin.DrainNode(away.id()));
    scene.await("departure", () -> scene.leader().status().members().size() == 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatReturnsAfterItsRebuildCopiesOnlyWhatHasChanged(boolean crashes) {
    long[] ids = new long[OBJECTS];
    for (int from = 0; from < OBJECTS; from += 100) {
      System.arraycopy(scene.connect(scene.leader()).create(100), 0, ids, from, 100);
    }
    scene.world.run(3 * SECONDS);
    User user = scene.connect(scene.leader());
    user.call(db -> db.history().keep("before"));
    scene.cluster.limitHistory(2000, 1 << 20);
    user.increment(ids[1]); // No checkpoint of the node has this.
    if (crashes) {
      away.crash();
    } else {
      away.program().freeze();
    }
    scene.world.run(300 * SECONDS);
    scene.await("rebuild", () -> shardsOn(away).isEmpty() && isStill());
    user.call(
        db ->
            db.write(
                tx -> {
                  for (int i = 0; i < OBJECTS; i += 100) {
                    tx.put(ids[i], new byte[] {7});
                    tx.delete(ids[i + 50]);
                  }
                }));

    if (crashes) {
      away.start();
    } else {
      away.program().thaw();
    }
    scene.await("balance", () -> shardsOn(away).size() == 6 && isStill());
    assertThat(away.measure("versions_copied")).isBetween(1L, 2L * OBJECTS / 100 + 1);
    // Its gateway reads its own replicas.
    List<byte[]> values = scene.connect(away).call(db -> db.read(view -> view.getMany(ids)));
    for (int i = 0; i < OBJECTS; i++) {
      byte[] expected =
          i % 100 == 50 ? null : new byte[] {(byte) (i % 100 == 0 ? 7 : i == 1 ? 1 : 0)};
      assertThat(values.get(i)).as("on shard %d", Ids.shard(ids[i])).isEqualTo(expected);
    }
    List<byte[]> kept = scene.connect(away).call(db -> db.history().asOf("before").getMany(ids));
    assertThat(kept).hasSize(OBJECTS).containsOnly(new byte[1]);
  }

  @Test
  void aStaleCopyThatLacksNothingCountsOnlyOnceACheckpointClaimsIt() {
    for (int client = 0; client < 8; client++) {
      scene.connect(scene.leader()).create(10);
    }
    scene.world.run(3 * SECONDS);
    away.crash();
    scene.world.run(300 * SECONDS);
    scene.await("rebuild", () -> shardsOn(away).isEmpty() && isStill());
    away.start();
    scene.await("balance", () -> shardsOn(away).size() == 6);

    away.crash();
    away.start();
    scene.await("readiness", () -> away.status().waiting().isEmpty());
    assertThat(away.measure("versions_copied")).isZero();
  }

  private Reply ask(Admin change) {
    List<Reply> replies = new ArrayList<>();
    Probe.ask(scene.cluster.addWorkstation(), scene.leader(), change, replies::add);
    scene.await("reply", () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private boolean isStill() {
    return scene.leader().status().shards().stream().allMatch(shard -> shard.moving() == 0);
  }

  private List<Integer> shardsOn(Machine machine) {
    return scene.leader().status().shards().stream()
        .filter(shard -> shard.replicas().contains(machine.id()))
        .map(NodeStatus.Shard::shard)
        .toList();
  }
}
