package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica loses its disk while the second is down, and the third is fetching what it missed. */
class HistoryUnderThreeFaultsTest implements Tap {
  /** The floor waits for an eighth as many commits. */
  private static final int REMEMBERED_CHANGES = 64;

  private final Scene scene = new Scene(5, REMEMBERED_CHANGES, Conditions.CALM, 1000);
  private final User user = scene.connectAnywhere();
  private final long id = user.create(1)[0];
  private final List<Machine> replicas =
      scene.leader().status().shards().get(Ids.shard(id)).replicas().stream()
          .map(scene.cluster::machine)
          .sorted(Comparator.comparing(scene.leader()::equals))
          .toList();
  private int commits = 1;
  private int cutOff;
  private boolean fetchesStall;

  @Test
  void theSecondBringsBackEveryVersion() {
    assertWholeAfter(() -> {});
  }

  @Test
  void itDoesSoAfterAnyNumberOfCommits() {
    assertWholeAfter(() -> work(REMEMBERED_CHANGES));
  }

  @Test
  void theLedgerDoesNotGrowWhileItWaits() {
    assertWholeAfter(
        () -> {
          work(10 * REMEMBERED_CHANGES);
          scene.world.run(10 * SECONDS);
          assertThat(scene.leader().measure("unsettled_batches")).isLessThan(REMEMBERED_CHANGES);
        });

    scene.await("an empty ledger", () -> scene.total("unsettled_batches") == 0);
  }

  @Test
  void theWaitOutlastsRestartsAndTheTimeAfterWhichANodeIsDead() {
    assertWholeAfter(
        () -> {
          work(REMEMBERED_CHANGES);
          scene.world.run(scene.cluster.tuning().deadNodeMicros() + 10 * SECONDS);
          work(REMEMBERED_CHANGES);
          for (Machine machine : List.of(replicas.get(0), replicas.get(2))) {
            machine.crash();
            machine.start();
            scene.world.run(10 * SECONDS);
          }
        });
  }

  private void assertWholeAfter(Runnable meanwhile) {
    scene.cluster.addTap(this);
    cutOff = replicas.get(0).id();
    work(10);
    scene.world.run(5 * SECONDS);
    work(20);
    replicas.get(1).crash();
    cutOff = 0;
    fetchesStall = true;
    scene.world.run(3 * SECONDS);
    replicas.get(2).replaceDisk(new Disk());
    replicas.get(2).start();
    fetchesStall = false;
    scene.world.run(5 * SECONDS);
    meanwhile.run();
    scene.world.run(5 * SECONDS);
    replicas.get(1).start();
    scene.world.run(15 * SECONDS);

    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(user.<Long>call(db -> db.history().versions(id).count())).isEqualTo(commits);
  }

  private void work(int count) {
    for (int i = 0; i < count; i++, commits++) {
      user.increment(id);
    }
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    boolean isFetch =
        message instanceof PeerMessage.Read read && read.query() instanceof PeerMessage.Past;
    return !(fetchesStall && isFetch) && (from == to || (from != cutOff && to != cutOff));
  }
}
