package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import dev.keelson.simulation.Scene.User;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@link BulkLoad} must allow a round trip for each object, since any of them may be large. These
 * objects are all small, so the bounds can be tight.
 */
class BulkRoundTripsTest {
  private static final long ROUND_TRIP = 100 * MILLIS;
  private static final int PAGES = 128;

  private final Scene scene = new Scene();
  private final long[] ids =
      scene
          .connect(scene.leader())
          .call(
              db ->
                  db.update(
                      tx ->
                          LongStream.range(0, PAGES * Ids.SLOTS)
                              .map(_ -> tx.create(new byte[8]))
                              .toArray()));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatFitsTheCacheIsFetchedInOneRoundTrip(boolean prefetches) {
    long roundTrips =
        roundTripsOf(
            256 << 20,
            view -> {
              if (prefetches) {
                view.prefetch(ids);
                return readEach(view);
              }
              return view.getMany(ids);
            });

    assertThat(roundTrips).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {64, 8 << 10, 4 << 20})
  void singleReadsCostRoundTripsForPagesAndNotForObjects(long cacheBytes) {
    assertThat(roundTripsOf(cacheBytes, this::readEach)).isLessThanOrEqualTo(PAGES + PAGES / 4);
  }

  private List<byte[]> readEach(View view) {
    return LongStream.of(ids).mapToObj(view::get).toList();
  }

  private long roundTripsOf(long cacheBytes, Function<View, List<byte[]>> reads) {
    User reader = scene.connect(scene.leader(), options -> options.withCacheBytes(cacheBytes));
    scene.cluster.moveAway(reader.workstation, ROUND_TRIP);
    return reader.call(
        db ->
            db.read(
                view -> {
                  long began = scene.world.nowMicros();
                  assertThat(reads.apply(view)).hasSize(ids.length).doesNotContainNull();
                  return (scene.world.nowMicros() - began) / ROUND_TRIP;
                }));
  }
}
