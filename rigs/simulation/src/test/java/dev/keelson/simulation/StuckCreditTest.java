package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StuckCreditTest {
  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 29));

  @Test
  void commitsThatCannotReachAMajorityKeepNoCreditFromThoseThatCan() {
    Scene.User bystander = scene.connect(scene.leader());
    long own = bystander.create(1)[0];
    long doomed =
        Stream.generate(() -> scene.connect(scene.leader()).create(1)[0])
            .limit(10)
            .filter(id -> Ids.shard(id) != Ids.shard(own))
            .findFirst()
            .orElseThrow();
    int survivor = scene.leader().id();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return to == survivor
                || !(message instanceof PeerMessage.Piece piece)
                || piece.piece().staged().shard() != Ids.shard(doomed);
          }
        });
    List<Scene.User> writers =
        Stream.generate(() -> scene.connect(scene.leader())).limit(3).toList();
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    for (Scene.User writer : writers) {
      var _ = writer.start(db -> db.write(tx -> tx.overwrite(doomed, new byte[600_000])));
    }
    scene.world.run(50 * World.MILLIS);

    bystander.call(db -> db.write(tx -> tx.overwrite(own, new byte[200_000])));

    assertThat(replies).as("ended before any of the others").hasSize(1);
  }

  @Test
  void anUploadThatTricklesFromOneGatewayKeepsNoCreditFromTheOthers() {
    Machine slow =
        scene.cluster.machines().stream()
            .filter(machine -> machine.id() != scene.leader().id())
            .findFirst()
            .orElseThrow();
    Scene.User bystander = scene.connect(scene.leader());
    Scene.User writer = scene.connect(slow);
    long own = bystander.create(1)[0];
    long mesh = writer.create(1)[0];
    for (Machine other : scene.cluster.machines()) {
      scene.cluster.network().narrow(slow.id(), other.id(), 1_000_000);
    }
    List<Reply> replies = scene.repliesTo(Request.Commit.class);
    var _ = writer.start(db -> db.write(tx -> tx.overwrite(mesh, new byte[4 << 20])));
    scene.world.run(300 * World.MILLIS);

    for (int i = 0; i < 20; i++) {
      bystander.call(db -> db.write(tx -> tx.overwrite(own, new byte[200_000])));
    }

    assertThat(replies).as("ended before the upload").hasSize(20);
  }
}
