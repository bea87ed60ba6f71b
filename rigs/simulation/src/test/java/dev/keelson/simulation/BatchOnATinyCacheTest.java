package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One {@code getMany} of objects of which a tenth are large, held to {@link BulkLoad}'s pace. */
final class BatchOnATinyCacheTest {
  private static final long ROUND_TRIP = 55 * MILLIS;

  private final Scene scene = new Scene();

  @Test
  void aBatchKeepsItsPaceWithARoomyCache() {
    assertThat(keepsPace(4 << 20)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Large values are fetched one by one, each with its page again, once that is evicted",
      withExceptions = AssertionError.class)
  void aBatchKeepsItsPaceWithACacheOfAboutOnePage() {
    assertThat(keepsPace(32 << 10)).isTrue();
  }

  private boolean keepsPace(long cacheBytes) {
    long[] ids =
        scene
            .connect(scene.leader())
            .call(
                db ->
                    db.update(
                        tx ->
                            LongStream.range(0, 1000)
                                .map(i -> tx.create(new byte[i % 10 == 0 ? 10_000 : 500]))
                                .toArray()));
    User reader = scene.connect(scene.leader(), options -> options.withCacheBytes(cacheBytes));
    scene.cluster.moveAway(reader.workstation, ROUND_TRIP);
    BulkLoad load = new BulkLoad(scene.world, () -> ROUND_TRIP);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (request instanceof Request.Fetch fetch && !fetch.guess()) {
              load.onFetched(fetch.queries().size());
            }
          }
        });
    load.forgivePauses();
    load.startPacing();
    load.onBatch(ids.length);

    reader.call(db -> db.read(view -> view.getMany(ids)));

    return load.keepsPace();
  }
}
