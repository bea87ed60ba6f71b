package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Machine.Taker;
import dev.keelson.simulation.world.Tap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node asks now and then for history that it could not keep. That is no catching up. */
class HistoryRecheckTest {
  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());

  @ParameterizedTest
  @EnumSource
  void shortReadsOfThePastDoNotKeepANodeFetching(Taker taker) {
    long counter = user.create(1)[0];
    for (int i = 0; i < 10; i++) {
      byte[] value = {(byte) i};
      var _ = user.call(db -> db.write(tx -> tx.put(counter, value)));
      scene.world.run(SECONDS);
    }
    Machine small = scene.followers().getFirst();
    small.setSpareForHistory(-1, taker);
    small.replaceDisk(new Disk());
    small.start();
    scene.world.run(20 * SECONDS);
    // No copy for a snapshot arrives, so any wait for one shows.
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.RangeAt);
          }
        });

    for (int read = 0; read < 70; read++) {
      long number = 1L + read % 8;
      Snapshot snapshot = user.call(db -> db.history().asOf(number));
      for (int look = 0; look < 10; look++) {
        scene.world.run(SECONDS / 10);
        assertThat(small.status().waiting()).as("during read %d", read).isEmpty();
        assertThat(small.measure("history_fetching")).isZero();
      }
      user.call(
          _ -> {
            snapshot.close();
            return true;
          });
    }
  }
}
