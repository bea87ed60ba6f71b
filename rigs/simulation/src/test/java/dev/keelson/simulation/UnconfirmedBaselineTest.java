package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A baseline is named while the only replica of a shard has that commit in memory alone. */
class UnconfirmedBaselineTest implements Tap {
  private boolean reportsPass;

  @Test
  void itIsDroppedOnceTheLossIsKnown() {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 1), 1000);
    long counter = scene.connect(scene.leader()).create(1)[0];
    Machine holder =
        scene.cluster.machine(
            scene.leader().status().shards().get(Ids.shard(counter)).replicas().getFirst());
    User user = scene.connect(scene.cluster.machines().getLast(), Duration.ofSeconds(3));
    holder.crash();
    scene.await("another leader", () -> scene.cluster.leader().isPresent());
    holder.start();
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);
    user.increment(counter);
    long lost = user.increment(counter);
    user.increment(counter);
    holder.growReserve(1 << 20);
    holder.setReserveFitsHistory(false);
    holder.setCapacity(1);
    scene.world.run(3 * SECONDS);
    assertThatThrownBy(() -> user.call(db -> db.history().keep("approved", lost)))
        .isInstanceOf(UnavailableException.class);

    holder.crash();
    holder.setCapacity(Long.MAX_VALUE);
    reportsPass = true;
    holder.start();

    scene.world.run(10 * SECONDS);
    assertThat(holder.status().waiting()).isEmpty();
    assertThat(user.<Long>call(db -> db.history().oldest())).isGreaterThan(lost);
    assertThat(user.<List<?>>call(db -> db.history().baselines())).isEmpty();
    long newest = user.increment(counter);
    assertThat(user.<Long>call(db -> db.history().keep("approved").commit())).isEqualTo(newest);
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    return reportsPass || !(message instanceof PeerMessage.HistoryReport);
  }
}
