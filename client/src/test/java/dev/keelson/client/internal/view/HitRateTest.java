package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.internal.ScriptedTest;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HitRateTest extends ScriptedTest {
  @Test
  void objectsFetchedInABatchAreMissesAndTheirFirstReadsNoHits() {
    long[] ids = fill(10);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    assertThat(db.stats().misses()).isEqualTo(ids.length);
    assertThat(db.stats().hitRate()).isZero();
    db.read(view -> view.getMany(ids));
    assertThat(db.stats().hitRate()).isEqualTo(0.5);
    assertThat(db.stats().fetchWaits()).isEqualTo(1);
  }

  @Test
  void onlyWhatAPrefetchLackedIsAMiss() {
    Database db = cluster.connect();
    read(db, X);
    cluster.model.pushesValues = false;
    set(1, NEAR_X);
    try (var view = db.snapshot()) {
      view.prefetch(X, NEAR_X, Y);
      Arrays.stream(new long[] {X, NEAR_X, Y, NEAR_X}).forEach(view::get);
    }
    assertThat(db.stats().misses()).isEqualTo(1 + 2);
    assertThat(db.stats().hits()).isEqualTo(2);
  }
}
