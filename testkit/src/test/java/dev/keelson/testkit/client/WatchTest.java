package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Watch;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchTest extends ClusterTest {
  private final BlockingQueue<Watch.Change> changes = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void changesComeInCommitOrderUpToTheLast(long cacheBytes) throws InterruptedException {
    long x = counter();
    long y = counter();
    long unwatched = ann.update(tx -> tx.create(bytes(0), x));
    try (Database viewer = Database.connect(at(3).withCacheBytes(cacheBytes));
        Watch _ = viewer.watch(new long[] {x, y}, changes::addAll)) {
      Map<Long, Long> written = new HashMap<>();
      for (long i = 1; i <= 30; i++) {
        written.put(set(ann, i % 2 == 0 ? x : y, i), i);
        set(ann, unwatched, i);
      }
      long last = ann.write(tx -> tx.delete(y));
      long previous = 0;
      Watch.Change change = changes.take();
      for (; change.value() != null; change = changes.take()) {
        assertThat(change.version()).isGreaterThan(previous);
        assertThat(change.value()).isEqualTo(bytes(written.get(change.version())));
        previous = change.version();
      }
      assertThat(written.get(previous)).isEqualTo(30);
      assertThat(change).isEqualTo(new Watch.Change(y, last, null));
    }
  }

  @Test
  void aPushNeedsNoFurtherRoundTrip() throws InterruptedException {
    long x = counter();
    try (Watch _ = bob.watch(new long[] {x}, changes::addAll)) {
      set(ann, x, 1);
      changes.take();
      long misses = bob.stats().misses();
      set(ann, x, 2);
      assertThat(changes.take().value()).isEqualTo(bytes(2));
      assertThat(bob.stats().misses()).isEqualTo(misses);
    }
  }
}
