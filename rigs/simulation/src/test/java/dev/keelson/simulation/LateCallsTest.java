package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/**
 * One client has thousands of calls under way. Simulated threads never wait for a core, so a call
 * that outlasts its timeout here was kept by the library.
 */
final class LateCallsTest {
  private static final int CALLS = 3000;
  private static final int TIMEOUT_SECONDS = 3;

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final World world = scene.world;
  private final long[] ids = scene.connectAnywhere().create(12);
  private final User user = scene.connect(scene.leader(), Duration.ofSeconds(TIMEOUT_SECONDS));

  // What each call took outside its bodies, in microseconds.
  private final LongSummaryStatistics reads = new LongSummaryStatistics();
  private final LongSummaryStatistics updates = new LongSummaryStatistics();
  private int failed;

  @Test
  void callsEndInTimeOnStarvedNodes() {
    flood(() -> scene.cluster.machines().forEach(m -> m.setEventCost(7 * MILLIS, 7 * MILLIS)));
  }

  @Test
  void callsEndInTimeOnFrozenNodes() {
    flood(() -> scene.cluster.machines().forEach(m -> m.program().freeze()));
  }

  private void flood(Runnable fault) {
    world.after(100 * MILLIS, fault);
    for (int i = 0; i < CALLS; i++) {
      boolean writes = i % 3 > 0;
      var _ = user.start(db -> call(db, writes));
      world.run(MILLIS);
    }
    scene.await("end of the calls", () -> reads.getCount() + updates.getCount() == CALLS);

    assertThat(failed).isPositive();
    long limitMicros = TIMEOUT_SECONDS * SECONDS + 10 * MILLIS;
    assertThat(reads.getMax()).isLessThan(limitMicros);
    assertThat(updates.getMax()).as("with a second to resolve").isLessThan(limitMicros + SECONDS);
  }

  private int call(Database db, boolean writes) {
    long read = ids[world.random().nextInt(ids.length)];
    long written = ids[world.random().nextInt(ids.length)];
    LongSummaryStatistics bodies = new LongSummaryStatistics();
    long startMicros = world.nowMicros();
    try {
      if (writes) {
        db.write(tx -> time(bodies, () -> tx.put(written, tx.get(read))));
      } else {
        db.read(view -> time(bodies, () -> view.get(read)));
      }
    } catch (KeelsonException _) {
      failed++;
    }
    (writes ? updates : reads).accept(world.nowMicros() - startMicros - bodies.getSum());
    return failed;
  }

  private long time(LongSummaryStatistics bodies, Runnable body) {
    long startMicros = world.nowMicros();
    try {
      body.run();
    } finally {
      bodies.accept(world.nowMicros() - startMicros);
    }
    return bodies.getCount();
  }
}
