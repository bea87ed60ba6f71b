package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachingTest extends ClusterTest {
  @Test
  void aWarmReadMovesNoObjectAndNoReadSet() {
    long[] ids = create(2000, 400);
    bob.read(view -> view.getMany(ids));
    ClientStats before = bob.stats();
    bob.read(view -> view.getMany(ids));
    ClientStats after = bob.stats();
    assertThat(after.hits() - before.hits()).isEqualTo(ids.length);
    assertThat(after.bytesSent() - before.bytesSent()).isLessThan(100);
    assertThat(after.bytesReceived() - before.bytesReceived()).isLessThan(200);
  }

  @Test
  void aSmallChangeToALargeObjectTravelsAsADelta() {
    Random random = new Random(1);
    byte[] plan = new byte[1 << 20];
    random.nextBytes(plan);
    long id = ann.update(tx -> tx.create(plan));
    bob.read(view -> view.get(id));
    for (int version = 0; version < 10; version++) {
      int at = random.nextInt(plan.length - 100);
      Arrays.fill(plan, at, at + 100, (byte) version);
      ann.write(tx -> tx.put(id, plan));
      long before = bob.stats().bytesReceived();
      assertThat(Arrays.equals(bob.read(view -> view.get(id)), plan)).isTrue();
      assertThat(bob.stats().bytesReceived() - before).isLessThan(2000);
    }
  }

  @Test
  void aRestartRefetchesLittleMoreThanWhatChangedWhileItWasAway(@TempDir Path folder) {
    long[] ids = create(12_800, 400);
    ClientOptions options = at(3).withCacheFile(folder.resolve("cache"));
    try (Database db = Database.connect(options)) {
      db.read(view -> view.getMany(ids));
    }
    byte[] changed = Arrays.copyOf(bytes(1), 400);
    ann.write(tx -> IntStream.range(0, 128).forEach(i -> tx.put(ids[i * 100], changed)));
    try (Database db = Database.connect(options)) {
      assertThat(db.<Long>read(view -> Arrays.stream(ids).map(id -> value(view, id)).sum()))
          .isEqualTo(128);
      assertThat(db.stats().bytesReceived()).isLessThan(400L * ids.length * 3 / 100);
    }
  }

  @Test
  void aBulkRewriteOfCachedObjectsReachesAnIdleClientWithinItsBudget() {
    long[] ids = LongStream.range(0, 2).flatMap(_ -> Arrays.stream(create(50_000, 8))).toArray();
    try (Database idle = Database.connect(at(3).withCacheBytes(4 << 20))) {
      idle.read(view -> view.getMany(ids));
      for (int from = 0; from < ids.length; from += 20_000) {
        long[] some = Arrays.copyOfRange(ids, from, from + 20_000);
        ann.write(
            tx -> {
              tx.prefetch(some);
              Arrays.stream(some).forEach(id -> tx.put(id, bytes(1)));
            });
        assertThat(idle.stats().cachedBytes()).isLessThanOrEqualTo(4 << 20);
      }
      assertThat(idle.<List<byte[]>>read(view -> view.getMany(ids)))
          .allMatch(value -> Arrays.equals(value, bytes(1)));
    }
  }
}
