package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that must give up its vote leaves the lead to another. */
class DrainedLeaderTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void aLeaderThatIsDrainedAfterManyShortTermsLetsAnotherWin(int terms) {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 3));
    for (int i = 0; i < terms; i++) {
      Machine frozen = scene.leader();
      frozen.program().freeze();
      scene.await("another leader", () -> !scene.cluster.leader().orElse(frozen).equals(frozen));
      frozen.program().thaw();
      scene.world.run(SECONDS / 2);
    }

    Machine drained = scene.leader();
    long term = drained.status().term();
    scene.order(scene.followers().getFirst(), new Request.Admin.DrainNode(drained.id()));

    scene.await(
        "election",
        () -> scene.cluster.leader().stream().anyMatch(one -> one.status().term() > term));
    assertThat(scene.leader()).isNotEqualTo(drained);
  }
}
