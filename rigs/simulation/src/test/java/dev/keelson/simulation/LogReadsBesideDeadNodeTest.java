package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Questions about where the history ends neither wait for a dead node nor keep anybody from the
 * log.
 */
class LogReadsBesideDeadNodeTest {
  private final Scene scene = new Scene();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNewestCommitIsReadWhileManyAskForWhatIsGone(boolean ofAnObject) {
    scene.cluster.limitHistory(2000, 1 << 20);
    User user = scene.connect(scene.leader());
    long id = user.create(1)[0];
    long gone = user.increment(id);
    for (int i = 0; i < 40; i++) {
      user.increment(id);
      scene.world.run(SECONDS);
    }
    long oldest = user.call(db -> db.history().oldest());
    assertThat(oldest).isGreaterThan(gone);
    scene.followers().getFirst().crash();
    long newest = user.increment(id);

    Probe probe = scene.open(scene.leader());
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < 64; i++) {
      probe.send(
          ofAnObject ? new Request.Versions(id, gone, 1) : new Request.Earliest(), replies::add);
    }
    scene.world.run(100 * MILLIS);

    assertThat(replies).hasSize(64);
    if (ofAnObject) {
      assertThat(replies).containsOnly(new Reply.Scanned(List.of(), 0));
    } else {
      // A gateway reads only so many records at once.
      replies.removeIf(
          reply -> reply instanceof Reply.Refused no && no.reason() == Reply.Reason.OVERLOADED);
      assertThat(replies)
          .hasSizeGreaterThanOrEqualTo(32)
          .allMatch(reply -> reply instanceof Reply.Earliest first && first.number() >= oldest);
    }
    assertThat(scene.ask(probe, new Request.Log(newest - 1, 1))).isInstanceOf(Reply.Scanned.class);
  }
}
