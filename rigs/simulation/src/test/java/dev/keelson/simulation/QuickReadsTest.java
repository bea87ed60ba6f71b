package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.simulation.Scene.User;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Reads of a hot object: when they run twice instead of waiting in their body, and when they do
 * not.
 */
final class QuickReadsTest {
  private static final int READS = 100;
  private static final int PLAN_READS = READS / 5;
  private static final int PLAN_BYTES = 4096;

  private record Cost(long requests, long runs, long bytes) {}

  private final Scene scene = new Scene();
  private final User writer = scene.connect(scene.leader());
  private final User reader = scene.connect(scene.followers().getFirst());
  private final long part = writer.create(1)[0];
  private final byte[] value = new byte[PLAN_BYTES];
  private final long plan = writer.call(db -> db.update(tx -> tx.createApart(value.clone())));
  private final Random random = new Random(1);
  private int changes;
  private long runs;

  @Test
  void aQuickReadTakesOneRoundTripForEachRun() {
    Cost cost = onceSettled(0, false);
    assertThat(cost.requests).isEqualTo(READS + PLAN_READS);
    assertThat(cost.runs).isEqualTo(READS + PLAN_READS);
    assertThat(cost.bytes).isLessThan(READS * 200);
  }

  @Test
  void aSlowReadRunsOnce() {
    Cost cost = onceSettled(6 * MILLIS, false);
    assertThat(cost.requests).isEqualTo(READS + PLAN_READS);
    assertThat(cost.runs).isEqualTo(READS);
  }

  @Test
  void anObjectThatIsRewrittenWholeComesOnlyToTheReadsThatNeedIt() {
    assertThat(onceSettled(0, true).bytes).isLessThan(PLAN_READS * PLAN_BYTES + READS * 200);
  }

  private Cost onceSettled(long computeMicros, boolean rewrites) {
    run(computeMicros, rewrites);
    ClientStats before = reader.call(Database::stats);
    runs = 0;
    run(computeMicros, rewrites);
    ClientStats after = reader.call(Database::stats);
    return new Cost(
        after.requests() - before.requests(), runs, after.bytesReceived() - before.bytesReceived());
  }

  /** The plan changes before each read, and every fifth read must see that. */
  private void run(long computeMicros, boolean rewrites) {
    for (int i = 0; i < READS; i++) {
      if (rewrites) {
        random.nextBytes(value);
      }
      ByteBuffer.wrap(value).putInt(++changes);
      writer.call(db -> db.write(tx -> tx.put(plan, value.clone())));
      scene.world.run(5 * MILLIS);
      long id = i % 5 == 0 ? plan : part;
      byte[] seen = reader.call(db -> read(db, id, computeMicros));
      assertThat(seen).isEqualTo(id == plan ? value : new byte[1]);
    }
  }

  private byte[] read(Database db, long id, long computeMicros) {
    return db.read(
        view -> {
          runs++;
          byte[] seen = view.get(id);
          reader.workstation.sleep(computeMicros);
          return seen;
        });
  }
}
