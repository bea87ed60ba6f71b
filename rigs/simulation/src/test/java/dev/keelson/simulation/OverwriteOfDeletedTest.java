package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A large object is deleted while a blind write waits to hear whether it exists. */
class OverwriteOfDeletedTest implements Tap {
  private boolean readsPass;
  private boolean lostARead;

  @Test
  void theObjectStaysDeleted() {
    Scene scene = new Scene(cluster -> cluster.found(3, 1, 1), 1000);
    User creator = scene.connect(scene.leader());
    long id =
        creator.call(
            db -> db.update(tx -> tx.createApart(new byte[Limits.SMALL_OBJECT_BYTES + 1])));
    Machine holder =
        scene.cluster.machine(
            scene.leader().status().shards().get(Ids.shard(id)).replicas().getFirst());
    Machine other =
        scene.cluster.machines().stream().filter(node -> !node.equals(holder)).findFirst().get();
    User deleter = scene.connect(holder);
    User writer = scene.connect(other);
    deleter.read(id);

    scene.cluster.addTap(this);
    Supplier<Long> overwrite = writer.start(db -> db.write(tx -> tx.overwrite(id, new byte[1])));
    scene.await("the writer's fetch", () -> lostARead);
    deleter.call(db -> db.write(tx -> tx.delete(id)));
    readsPass = true;

    assertThatThrownBy(overwrite::get).isInstanceOf(NoSuchObjectException.class);
    assertThat(deleter.<Boolean>call(db -> db.read(view -> view.get(id) == null))).isTrue();
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (readsPass || from == to || !(message instanceof PeerMessage.ReadResult)) {
      return true;
    }
    lostARead = true;
    return false;
  }
}
