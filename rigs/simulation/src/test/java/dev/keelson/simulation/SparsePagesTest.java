package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans and shard copies cost what the data does, however its pages are numbered. */
class SparsePagesTest {
  private final Scene scene = new Scene(16);
  private final TreeSet<Long> live = new TreeSet<>();
  private int rangeReads;

  @BeforeEach
  void createObjectsBillionsOfPagesApart() {
    for (long gap = 1; gap <= 4; gap++) {
      for (int shard = 0; shard < 2; shard++) {
        scene.order(scene.leader(), new Request.Admin.Provision(shard, gap * 3_000_000_000L));
      }
      scene.world.run(3 * SECONDS); // The earlier objects reach the store.
      User user = scene.connect(scene.leader());
      long[] ids = user.create(2500);
      user.call(db -> db.write(tx -> Arrays.stream(ids, 0, 100).forEach(tx::delete)));
      Arrays.stream(ids, 100, ids.length).forEach(live::add);
    }
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.RangeAt) {
              assertThat(++rangeReads).as("range reads").isLessThan(30);
            }
            return true;
          }
        });
  }

  @Test
  void aScanSkipsThePagesThatHoldNothing() {
    List<Long> seen = new ArrayList<>();
    scene
        .connect(scene.leader())
        .call(
            db -> {
              try (Snapshot snapshot = db.snapshot()) {
                snapshot.scan((id, _) -> seen.add(id));
              }
              return seen;
            });
    assertThat(seen).isEqualTo(List.copyOf(live));
  }

  @Test
  void aShardCopySkipsThemAndKeepsTheDeletions() {
    scene.world.run(5 * SECONDS);
    Machine emptied = scene.followers().getFirst();
    emptied.crash();
    emptied.replaceDisk(new Disk());
    emptied.start();
    scene.await("copy", () -> rangeReads > 0 && emptied.status().waiting().isEmpty());
    assertThat(emptied.disk().objects(0).size() + emptied.disk().objects(1).size())
        .isEqualTo(10_000);
  }
}
