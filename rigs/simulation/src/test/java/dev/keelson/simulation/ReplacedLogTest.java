package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of the log takes no commit's record from the node that installs it. */
class ReplacedLogTest implements Tap {
  private final Scene scene = new Scene(3, 1 << 12, Conditions.CALM, 1000);
  private final Machine leader = scene.leader();
  private final Machine holder = scene.followers().getFirst();
  private final Machine lagging = scene.followers().getLast();
  private boolean lags;
  private boolean fetches;
  private boolean installed;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyRecordLeftOfACommitIsKept(boolean crashesAgain) {
    User user = scene.connect(leader);
    long counter = user.create(1)[0];
    scene.world.run(5 * SECONDS);
    scene.cluster.addTap(this);

    lags = true;
    for (int i = 0; i < 40; i++) {
      user.increment(counter);
    }
    scene.world.run(20 * MILLIS);
    holder.crash();
    lags = false;
    for (int i = 0; i < 40; i++) {
      user.increment(counter);
    }
    scene.world.run(5 * SECONDS);

    holder.start();
    scene.await("snapshot", () -> installed);
    if (crashesAgain) {
      scene.world.run(20 * MILLIS);
      holder.crash();
      holder.start();
    }
    scene.world.run(10 * SECONDS);
    leader.replaceDisk(new Disk());
    leader.start();
    fetches = true;
    scene.world.run(60 * SECONDS);

    User reader = scene.connect(scene.leader());
    assertThat(reader.<Long>call(db -> db.history().oldest())).isZero();
    assertThat(reader.<Long>call(db -> db.history().commitsAfter(0).count())).isEqualTo(81);
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    installed |= from == holder.id() && message instanceof PeerMessage.Installing;
    return switch (message) {
      case PeerMessage.Append _, PeerMessage.Install _ -> !(lags && to == lagging.id());
      case PeerMessage.Read read when read.query() instanceof PeerMessage.Past -> fetches;
      default -> true;
    };
  }
}
