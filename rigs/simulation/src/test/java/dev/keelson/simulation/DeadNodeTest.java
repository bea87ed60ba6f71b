package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.world.Machine;
import org.junit.jupiter.api.Test;

/** The wait for a dead node runs from its death, whoever leads. */
class DeadNodeTest {
  private final Scene scene = new Scene(5, 1 << 12);
  private final long wait = scene.cluster.tuning().deadNodeMicros();
  private final Machine dead = scene.followers().getFirst();

  @Test
  void newLeaderGoesOnWithTheWait() {
    dead.crash();
    scene.world.run(wait - 20 * SECONDS);
    restartLeader();
    assertThat(hasReplicas()).isTrue();

    scene.world.run(60 * SECONDS);
    assertThat(hasReplicas()).isFalse();
  }

  @Test
  void nodeThatCameBackIsWaitedForAnew() {
    dead.crash();
    scene.world.run(wait - 20 * SECONDS);
    dead.start();
    scene.world.run(10 * SECONDS);
    dead.crash();
    restartLeader();

    scene.world.run(60 * SECONDS);
    assertThat(hasReplicas()).isTrue();
  }

  @Test
  void theWaitStandsStillWhileAllDisksHang() {
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(true));
    scene.world.run(wait + 20 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(machine.equals(dead)));

    scene.world.run(60 * SECONDS);
    assertThat(hasReplicas()).isTrue();

    scene.world.run(wait);
    assertThat(hasReplicas()).isFalse();
  }

  private void restartLeader() {
    Machine leader = scene.leader();
    leader.crash();
    scene.world.run(2 * SECONDS);
    leader.start();
    scene.world.run(2 * SECONDS);
  }

  private boolean hasReplicas() {
    return scene.leader().status().shards().stream()
        .anyMatch(shard -> shard.replicas().contains(dead.id()));
  }
}
