package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Which node leads next, when some are slow or catching up. */
final class FitSuccessorTest {
  @Test
  void aNodeThatWasJustSlowIsPassedOver() {
    withEachFollower(
        (scene, unfit) -> {
          Runnable remedy = unfit.program().throttle();
          scene.await("naming", () -> !scene.leader().status().slow().isEmpty());
          scene.world.run(3 * SECONDS);
          remedy.run();
          scene.await("recovery", () -> scene.leader().status().slow().isEmpty());

          assertThat(handOver(scene)).isNotEqualTo(unfit);
        });
  }

  @Test
  void aNodeThatIsStillCopyingItsShardsIsPassedOver() {
    withEachFollower(
        (scene, unfit) -> {
          restartFarBehind(scene, unfit);

          assertThat(handOver(scene)).isNotEqualTo(unfit);
          assertThat(unfit.status().standing().shardsBehind()).isNotEmpty();
        });
  }

  @Test
  void aNodeThatIsStillCopyingItsShardsLetsOthersStandFirst() {
    Scene.onSeeds(
        8,
        () -> {
          Scene scene = new Scene(cluster -> cluster.found(5, 2, 5));
          Machine unfit = scene.followers().getFirst();
          restartFarBehind(scene, unfit);

          scene.leader().crash();
          scene.await("successor", () -> scene.cluster.leader().isPresent());

          assertThat(scene.leader()).isNotEqualTo(unfit);
          assertThat(unfit.status().standing().shardsBehind()).isNotEmpty();
        });
  }

  @Test
  void theLeadershipGoesToAMachineThatWasRobbedTooOnlyOnceThatHasLongEnded() {
    Scene scene = new Scene();
    scene.cluster.makeThreadsAlike();
    scene.world.run(2 * SECONDS);
    Machine leader = scene.leader();
    for (int round = 0; round < 10; round++) {
      scene.followers().forEach(follower -> rob(scene, follower, 3));
    }

    rob(scene, leader, 6);
    assertThat(scene.leader()).isEqualTo(leader);

    rob(scene, leader, 60);
    assertThat(scene.leader()).isNotEqualTo(leader);
  }

  /** Takes half of its time, in bursts that are too short to have it named slow. */
  private static void rob(Scene scene, Machine robbed, int seconds) {
    for (long end = scene.world.nowMicros() + seconds * SECONDS; scene.world.nowMicros() < end; ) {
      robbed.program().freeze();
      scene.world.run(15 * MILLIS);
      robbed.program().thaw();
      scene.world.run(15 * MILLIS);
    }
  }

  private static void restartFarBehind(Scene scene, Machine unfit) {
    User user = scene.connect(scene.leader());
    unfit.crash();
    for (int i = 0; i < 200; i++) {
      byte[] value = new byte[100_000];
      scene.world.random().nextBytes(value);
      user.call(db -> db.update(tx -> tx.createApart(value)));
    }
    for (Machine peer : scene.cluster.running()) {
      scene.cluster.network().narrow(peer.id(), unfit.id(), 200_000);
    }
    unfit.start();
    scene.world.run(12 * SECONDS);
  }

  /** A choice that ignores fitness falls on the unfit one in half of these runs. */
  private static void withEachFollower(BiConsumer<Scene, Machine> script) {
    Scene.onSeeds(
        8,
        () -> {
          for (int follower = 0; follower < 2; follower++) {
            Scene scene = new Scene();
            scene.cluster.makeThreadsAlike();
            scene.world.run(2 * SECONDS);
            script.accept(scene, scene.followers().get(follower));
          }
        });
  }

  private static Machine handOver(Scene scene) {
    Machine leader = scene.leader();
    long handovers = leader.measure("handovers");
    Runnable remedy = leader.program().throttle();
    scene.await("hand-over", () -> leader.measure("handovers") > handovers);
    scene.await("successor", () -> scene.cluster.leader().isPresent());
    remedy.run();
    return scene.leader();
  }
}
