package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Snapshot;
import dev.keelson.simulation.Scene.User;
import org.junit.jupiter.api.Test;

class RepeatedPastReadsTest {
  @Test
  void aViewOfThePastKeepsItsLastPagesWithNoCache() {
    Scene scene = new Scene();
    User user = scene.connect(scene.leader(), options -> options.withCacheBytes(0));
    long fetches =
        user.call(
            db -> {
              long first = db.update(tx -> tx.createApart(new byte[] {1}));
              long second = db.update(tx -> tx.createApart(new byte[] {2}));
              try (Snapshot past = db.history().asOf(db.history().newest())) {
                long before = db.stats().fetchWaits();
                for (int i = 0; i < 10; i++) {
                  assertThat(past.get(first)).containsExactly(1);
                  assertThat(past.get(second)).containsExactly(2);
                }
                return db.stats().fetchWaits() - before;
              }
            });
    assertThat(fetches).isEqualTo(2);
  }
}
