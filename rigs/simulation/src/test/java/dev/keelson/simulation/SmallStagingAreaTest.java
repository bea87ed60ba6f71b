package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One part of a commit fills a node's staging area. */
class SmallStagingAreaTest {
  private static final int STAGED_BYTES = 15_000;

  @Test
  void itsOtherPartsAreStagedAllTheSame() {
    Scene scene = new Scene(3, Conditions.CALM, withSmallArea(Tuning.forHeap(1 << 28)));
    User user = scene.connect(scene.leader());
    long[] ids = user.create(4);
    assertThat(LongStream.of(ids).map(Ids::shard).distinct()).hasSizeGreaterThan(1);
    byte[] value = new byte[2 * STAGED_BYTES];
    new Random(1).nextBytes(value);

    user.call(db -> db.write(tx -> LongStream.of(ids).forEach(id -> tx.put(id, value))));

    assertThat(user.<byte[]>call(db -> db.read(view -> view.get(ids[3])))).isEqualTo(value);
  }

  private static Tuning withSmallArea(Tuning usual) {
    return new Tuning(
        usual.checkpointBytes(),
        usual.checkpointMicros(),
        usual.historyBytes(),
        usual.historyMicros(),
        usual.rememberedChanges(),
        usual.retainedLogBytes(),
        STAGED_BYTES,
        usual.valueCacheBytes(),
        usual.shardBytes(),
        usual.deadNodeMicros(),
        usual.leastAdmitted(),
        0,
        1);
  }
}
