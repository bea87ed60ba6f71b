package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One commit is larger than the history's share, and others follow before the next checkpoint. */
class HeavyCommitTest {
  private static final int MIB = 1 << 20;
  private static final int LATER_COMMITS = 10;
  private static final Tuning RARE_CHECKPOINTS =
      new Tuning(
          128 * MIB,
          5 * SECONDS,
          64 * MIB,
          2 * SECONDS,
          1 << 12,
          MIB,
          1 << 24,
          MIB,
          1 << 30,
          300 * SECONDS,
          48,
          0,
          1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theLaterCommitsKeepTheirHistory(int nodes) {
    Scene scene = new Scene(Conditions.CALM, RARE_CHECKPOINTS, all -> all.found(nodes, 2, nodes));
    scene.cluster.limitHistory(Long.MAX_VALUE, 2 * MIB);
    User user = scene.connect(scene.leader());
    long[] ids = user.create(2);
    long savedBytes = scene.leader().disk().historyBytes();
    scene.await("a checkpoint", () -> scene.leader().disk().historyBytes() > savedBytes);

    byte[] value = new byte[3 * MIB];
    new Random(1).nextBytes(value);
    long heavy = user.call(db -> db.write(tx -> tx.put(ids[0], value)));
    for (int i = 0; i < LATER_COMMITS; i++) {
      user.increment(ids[1]);
    }
    scene.world.run(20 * SECONDS);
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    scene.world.run(20 * SECONDS);

    User later = scene.connect(scene.leader());
    assertThat(later.<Long>call(db -> db.history().oldest())).isEqualTo(heavy);
    assertThat(scene.cluster.machines()).allMatch(each -> each.disk().historyBytes() < MIB);
    for (int i = 0; i <= LATER_COMMITS; i++) {
      long commit = heavy + i;
      byte[][] seen =
          later.call(
              db -> {
                try (var past = db.history().asOf(commit)) {
                  return new byte[][] {past.get(ids[0]), past.get(ids[1])};
                }
              });
      assertThat(seen).isDeepEqualTo(new byte[][] {value, {(byte) i}});
    }
  }
}
