package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each range that a node copies may bring an object of 16 MB, so its heap bounds their number. */
class RefillOnASmallHeapTest implements Tap {
  private final Set<Long> unanswered = new HashSet<>();
  private int most;

  @ParameterizedTest
  @CsvSource({"384, 2", "4096, 6"})
  void aNewDiskAsksForNoMoreRangesAtOnceThanItsHeapHolds(long heapMebibytes, int ranges) {
    Scene scene = new Scene(cluster -> cluster.found(3, 6, 3), 1000);
    scene.connect(scene.leader()).create(6);
    scene.world.run(10 * SECONDS);
    scene.cluster.addTap(this);
    Machine refilled = scene.followers().getFirst();

    refilled.setTuning(Tuning.forHeap(heapMebibytes << 20));
    refilled.replaceDisk(new Disk());
    refilled.start();
    scene.await("refill", () -> refilled.status().waiting().isEmpty());

    assertThat(most).isEqualTo(ranges);
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (message instanceof PeerMessage.Read read && read.query() instanceof PeerMessage.RangeAt) {
      unanswered.add(read.call());
      most = Math.max(most, unanswered.size());
    } else if (message instanceof PeerMessage.ReadResult result) {
      unanswered.remove(result.call());
    }
    return true;
  }
}
