package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AbandonedCommitTest {
  private final Scene scene = new Scene();

  @Test
  void theWritesOfAFencedCommitAreDroppedThoughItsSessionHasEnded() {
    Scene.User user = scene.connect(scene.followers().getFirst());
    scene.loseNext(
        PeerMessage.Decide.class,
        () -> scene.cluster.connections(user.workstation.site()).forEach(Connection::reset));
    scene.cluster.addTap(
        new Tap() {
          private int resolves;

          // Loses the gateway's first request to resolve the commit, as an election would.
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Forward forward
                && forward.request() instanceof Request.Resolve
                && scene.total("commits_resolved") > 0
                && ++resolves == 1);
          }
        });

    user.call(
        db -> db.write(tx -> IntStream.range(0, 12).forEach(_ -> tx.create(new byte[1 << 20]))));

    assertThat(scene.total("commits_resolved")).isOne();
    assertThat(scene.total("stages_declined") + scene.total("stages_expired")).isZero();
  }

  @Test
  void theWritesOfAFencedCommitAreDroppedThoughItsGatewayHasCrashed() {
    Machine gateway = scene.followers().getFirst();
    Scene.User user = scene.connect(gateway);
    scene.loseNext(PeerMessage.Decide.class, gateway::crash);

    user.call(
        db -> db.write(tx -> IntStream.range(0, 12).forEach(_ -> tx.create(new byte[1 << 20]))));
    scene.await("staging to empty", () -> scene.total("staged_bytes") == 0);

    assertThat(gateway.isUp()).isFalse();
    assertThat(scene.total("stages_expired")).isZero();
  }
}
