package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader that is short of CPU hands over, and one of its two followers has always been sound. */
final class FitSuccessorTest {
  private static final class SlowNodeLeads extends RuntimeException {
    SlowNodeLeads(Machine node) {
      super(node + " leads, though it was named slow a moment ago");
    }
  }

  private static final class LaggingNodeLeads extends RuntimeException {
    LaggingNodeLeads(Machine node) {
      super(node + " leads, though it does not count in its shards");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = SlowNodeLeads.class)
  void aNodeThatWasJustSlowIsPassedOver() {
    withEachFollower(
        (scene, unfit) -> {
          Runnable remedy = unfit.program().throttle();
          scene.await("naming", () -> !scene.leader().status().slow().isEmpty());
          scene.world.run(3 * SECONDS);
          remedy.run();
          scene.await("recovery", () -> scene.leader().status().slow().isEmpty());

          if (handOver(scene).equals(unfit)) {
            throw new SlowNodeLeads(unfit);
          }
        });
  }

  @Test
  @ExpectedToFail(withExceptions = LaggingNodeLeads.class)
  void aNodeThatIsStillCopyingItsShardsIsPassedOver() {
    withEachFollower(
        (scene, unfit) -> {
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

          Machine successor = handOver(scene);

          assertThat(unfit.status().standing().shardsBehind()).isNotEmpty();
          if (successor.equals(unfit)) {
            throw new LaggingNodeLeads(unfit);
          }
        });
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
