package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Questions about claims are small and their answers can be large, so they take turns. */
class ClaimListingsTest implements Tap {
  private static final int CALLS = 200;

  private final Scene scene = new Scene();
  private final Machine gateway = scene.followers().getFirst();
  private final Scene.User owner = scene.connect(gateway);
  private final long[] ids = owner.create(3);
  private final long claim = owner.call(db -> db.claim("hull", ids).number());
  private final List<Reply> replies = new ArrayList<>();
  private int asked;
  private int bulkAnswers;

  @Test
  void fewAreUnderWayAtOnceAndNoneIsRepeatedWhileItsAnswerIsLate() {
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(true));
    flood();
    scene.world.run(2 * SECONDS);
    assertThat(asked).isBetween(1, 2);

    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(false));
    scene.await("answers", () -> replies.size() == CALLS);
    assertThat(replies).allMatch(Reply.Claims.class::isInstance);
  }

  @Test
  void oneClientsManyDoNotHoldUpAnothers() {
    flood();

    assertThat(owner.<long[]>call(db -> db.claimedObjects(claim))).containsExactlyInAnyOrder(ids);
    assertThat(replies).hasSizeLessThan(CALLS / 2);
  }

  @Test
  void whatEveryCommitWithoutWritesAsksWaitsForNoTurn() {
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(true));
    flood(new ClaimCall.Broken(null));

    scene.await("every question at the leader", () -> asked >= CALLS);
    assertThat(replies).isEmpty();
  }

  @Test
  void aLargeClaimsObjectsDoNotShareALaneWithTheLog() {
    long[] many = owner.create(PeerMessage.BULK_PAGES + 1);
    long large = owner.call(db -> db.claim("deck", many).number());
    scene.cluster.addTap(this);

    assertThat(owner.<long[]>call(db -> db.claimedObjects(large))).hasSameSizeAs(many);
    assertThat(bulkAnswers).isOne();
  }

  private void flood() {
    flood(new ClaimCall.Show(claim));
  }

  private void flood(ClaimCall call) {
    Probe probe = scene.open(gateway);
    scene.cluster.addTap(this);
    for (int i = 0; i < CALLS; i++) {
      probe.send(new Request.Claims(call), replies::add);
    }
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (message instanceof PeerMessage.Forward forward
        && forward.request() instanceof Request.Claims) {
      asked++;
    } else if (message instanceof PeerMessage.CommitResult && message.bulk()) {
      bulkAnswers++;
    }
    return true;
  }
}
