package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nothing is fetched or decoded again and again, or one by one where it could be in batches. */
class BatchesTest extends ScriptedTest {
  private final AtomicInteger decodes = new AtomicInteger();

  private final Decoder<Long> decoder =
      bytes -> {
        decodes.incrementAndGet();
        return ByteBuffer.wrap(bytes).getLong();
      };

  @ParameterizedTest
  @CsvSource({"12000, 1000, 64", "12000, 1000, 1", "400, 100000, 1", "400, 100000, 64"})
  void aHintLargerThanTheCacheDoesNotEvictItself(int count, int bytes, int step) {
    long[] ids = create(count, bytes, step);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(8 << 20));
    read(db, ids[count - 1]); // Until a client has met a large value, it takes all for small.
    db.read(
        view -> {
          view.prefetch(ids);
          return readEach(view, ids);
        });
    assertThat(db.stats().bytesReceived()).isLessThan(5L * count * bytes / 4);
    assertThat(db.stats().fetchWaits()).isLessThan(count / 5);
  }

  @Test
  void aBatchOfLargeObjectsDoesNotEvictItself() {
    long[] ids = create(400, 100_000, 1);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(8 << 20));
    assertThat(db.<List<byte[]>>read(view -> view.getMany(ids))).doesNotContainNull();
    assertThat(db.stats().bytesReceived()).isLessThan(44_000_000);
  }

  /**
   * Other threads can use up the room between any two of its steps. A limit below 0 does so too.
   */
  @Test
  void aHintWithNoRoomLeftStillMakesProgress() {
    long[] ids = fill(100);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(1 << 20));
    db.read(view -> view.getMany(ids));
    Cache cache = ((Client) db).session.cache();
    cache.budget.viewValues.add(1 << 20);
    assertThat(cache.store.freeBytes()).isNegative();
    new Hint(cache, new long[] {X, Y}, -1, () -> 0)
        .start(stretch -> assertThat(stretch.size()).isPositive());
  }

  @Test
  void aHintThatFitsInTheCacheIsFetchedWhole() {
    long[] ids = fill(550);
    Database db = cluster.connect();
    try (Snapshot view = db.snapshot()) {
      view.prefetch(ids);
    }
    readEach(db.offline(), ids);
  }

  @Test
  void aTransactionDecodesEachOfItsOwnWritesOnce() {
    try (OpenTransaction tx = cluster.connect().begin()) {
      for (long value = 1; value <= 3; value++) {
        tx.put(X, bytes(value));
        readOften(tx, X, value);
      }
    }
    assertThat(decodes).hasValue(3);
  }

  @Test
  void aSnapshotThatWasOvertakenDecodesOnce() {
    Database db = cluster.connect();
    read(db, X);
    try (Snapshot overtaken = db.snapshot()) {
      set(1, X);
      assertThat(db.<Long>read(view -> view.get(X, decoder))).isEqualTo(1);
      decodes.set(0);
      readOften(overtaken, X, 0);
    }
    assertThat(decodes).hasValue(1);
  }

  @Test
  void aViewOfThePastFetchesAndDecodesOnceAndInBatches() {
    long[] ids = create(640, 9000, 1);
    long commit = cluster.model.number;
    set(1, ids);
    Database db = cluster.connect();
    for (boolean hinted : List.of(false, true)) {
      try (Snapshot past = db.history().asOf(commit)) {
        cluster.requests.clear();
        decodes.set(0);
        if (hinted) {
          past.prefetch(ids);
        }
        readEach(past, ids);
        readEach(past, ids);
        readOften(past, ids[0], ids[0]);
        assertThat(cluster.seen(Request.Fetch.class)).hasSizeLessThan(ids.length / 10);
        assertThat(decodes).hasValue(1);
      }
    }
  }

  @Test
  void deletingLargeObjectsDoesNotFetchThem() {
    long[] others = create(3000, 100, Ids.SLOTS);
    long[] drawings = LongStream.range(0, 100).map(i -> Ids.of(50_000 + i, 0)).toArray();
    Arrays.stream(drawings).forEach(id -> cluster.commit(Map.of(id, new byte[100_000])));
    Database db = cluster.connect();
    db.read(view -> readEach(view, others));
    long before = db.stats().bytesReceived();
    db.write(tx -> Arrays.stream(drawings).forEach(tx::delete));
    assertThat(db.stats().bytesReceived()).isEqualTo(before);
  }

  /** Each object holds its id. Ids are this far apart. */
  private long[] create(int count, int bytes, int step) {
    long[] ids = LongStream.range(0, count).map(i -> Ids.of(100, 0) + i * step).toArray();
    Map<Long, byte[]> values = new HashMap<>();
    Arrays.stream(ids).forEach(id -> values.put(id, Arrays.copyOf(bytes(id), bytes)));
    cluster.commit(values);
    return ids;
  }

  private static boolean readEach(View view, long[] ids) {
    assertThat(Arrays.stream(ids).map(id -> value(view, id)).toArray()).isEqualTo(ids);
    return true;
  }

  private void readOften(View view, long id, long expected) {
    for (int i = 0; i < 100; i++) {
      assertThat(view.get(id, decoder)).isEqualTo(expected);
    }
  }
}
