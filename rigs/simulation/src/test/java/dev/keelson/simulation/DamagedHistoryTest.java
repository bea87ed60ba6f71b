package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits flip in history files that nobody reads. */
class DamagedHistoryTest {
  private static final byte[] APPROVED = "approved".repeat(3000).getBytes(StandardCharsets.UTF_8);

  private Scene scene;
  private List<Machine> machines;
  private User user;
  private long[] ids;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theScrubReplacesEachCopyBeforeTheNextIsHit(boolean inArchives) {
    long commit = approveAndChange(3);
    if (inArchives) {
      scene.cluster.limitHistory(1000, Long.MAX_VALUE);
      while (user.<Long>call(db -> db.history().oldest()) <= commit + 1) {
        user.increment(ids[1]);
        scene.world.run(SECONDS);
      }
    }
    replaceEachDisk(machines);

    for (Machine machine : machines) {
      damageEveryCopy(machine);
      settle();
    }

    assertThat(user.<byte[]>call(db -> db.history().asOf("approved").get(ids[0])))
        .isEqualTo(APPROVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aVersionThatIsDamagedEverywhereCostsNoOtherHistory(int nodes) {
    long commit = approveAndChange(nodes);
    machines.forEach(DamagedHistoryTest::damageEveryCopy);
    settle();

    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(user.<byte[]>call(db -> db.history().asOf(commit - 1).get(ids[0]))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadNodeWithTheLastSoundCopyIsNotDrained(boolean othersForgetTheirDamage) {
    approveAndChange(5);
    List<Machine> replicas =
        scene.leader().status().shards().get(Ids.shard(ids[0])).replicas().stream()
            .map(scene.cluster::machine)
            .toList();
    replaceEachDisk(replicas);
    Machine dead = replicas.getFirst();
    dead.crash();
    replicas.subList(1, 3).forEach(DamagedHistoryTest::damageEveryCopy);
    scene.world.run(othersForgetTheirDamage ? 90 * SECONDS : 3 * SECONDS);
    long fetchMicros = scene.world.nowMicros() + 10 * SECONDS;
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return scene.world.nowMicros() > fetchMicros
                || !(message instanceof PeerMessage.Read read
                    && read.query() instanceof PeerMessage.Past);
          }
        });

    scene.order(scene.leader(), new Request.Admin.DrainNode(dead.id()));
    for (long micros : List.of(30 * SECONDS, scene.cluster.tuning().deadNodeMicros())) {
      scene.world.run(micros);
      if (othersForgetTheirDamage) {
        replicas.get(1).crash();
        replicas.get(1).start();
        scene.world.run(10 * SECONDS);
      }
      assertThat(scene.leader().status().members()).hasSize(5);
    }

    dead.start();
    scene.await("drain", () -> replicas.get(1).status().members().size() == 4);
    User reader = scene.connect(replicas.get(1));
    assertThat(reader.<byte[]>call(db -> db.history().asOf("approved").get(ids[0])))
        .isEqualTo(APPROVED);
  }

  private long approveAndChange(int nodes) {
    scene = new Scene(cluster -> cluster.found(nodes, 2, Math.min(nodes, 3)));
    machines = List.copyOf(scene.cluster.machines());
    user = scene.connect(scene.leader());
    ids = user.create(2);
    user.call(db -> db.write(tx -> tx.put(ids[0], APPROVED)));
    long commit = user.call(db -> db.history().keep("approved").commit());
    user.call(db -> db.write(tx -> tx.put(ids[0], new byte[2])));
    settle();
    return commit;
  }

  /** The value is then in a patch or an archive of each node, and in no store. */
  private void replaceEachDisk(List<Machine> replicas) {
    for (Machine machine : replicas) {
      machine.replaceDisk(new Disk());
      machine.start();
      settle();
    }
  }

  private static void damageEveryCopy(Machine machine) {
    int copies = 0;
    while (machine.disk().damageHistoryAt(APPROVED)) {
      copies++;
    }
    assertThat(copies).isPositive();
  }

  /** Long enough for a scrub. */
  private void settle() {
    scene.world.run(90 * SECONDS);
    scene.await(
        "health",
        () -> machines.stream().allMatch(machine -> machine.status().waiting().isEmpty()));
  }
}
