package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import org.junit.jupiter.api.Test;

/** A node's disk has room, but not for the commits that it has missed. */
class FullByBacklogTest implements Tap {
  private final Scene scene = new Scene();
  private final Machine behind = scene.followers().getFirst();
  private boolean hasReportedFull;

  @Test
  void itsGaugeAndStatusSayWhatItTellsTheLeader() {
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    behind.setCapacity(1 << 20);
    scene.cluster.addTap(this);
    for (int i = 0; i < 11; i++) {
      var _ = user.call(db -> db.write(tx -> tx.overwrite(id, new byte[100_000])));
    }
    scene.await("a report of a full disk", () -> hasReportedFull);

    assertThat(behind.status().waiting()).anyMatch(why -> why.contains("out of disk space"));
    assertThat(behind.measure("disk_full")).isOne();
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    hasReportedFull |= message instanceof PeerMessage.Report report && report.fill().isFull();
    return !(message instanceof PeerMessage.Stage && to == behind.id())
        && !(message instanceof PeerMessage.Read && from == behind.id());
  }
}
