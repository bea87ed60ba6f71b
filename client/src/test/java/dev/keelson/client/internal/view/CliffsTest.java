package dev.keelson.client.internal.view;

import static dev.keelson.client.internal.ScriptedCluster.awaitTrue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.protocol.Ids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Work that outgrows the cache or the threads costs in proportion, and no more. */
class CliffsTest {
  private static final long FIRST_ID = Ids.of(5000, 0);
  private static final int VALUE_BYTES = 1000;

  private final ScriptedCluster cluster = new ScriptedCluster();

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aShuffledBatchOfSeveralCachesComesInBatches() {
    List<Long> shuffled = new ArrayList<>(store(20_000));
    Collections.shuffle(shuffled, new Random(1));
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(8 << 20));

    db.read(
        view -> {
          view.prefetch(shuffled.stream().mapToLong(id -> id).toArray());
          shuffled.forEach(id -> assertThat(view.get(id, CliffsTest::idIn)).isEqualTo(id));
          return true;
        });

    assertThat(db.stats().fetchWaits()).isLessThan(shuffled.size() / 25);
  }

  @Test
  void aValueThatIsReadThroughoutAScanIsNotDecodedEachTime() {
    List<Long> ids = store(8000);
    Database db = cluster.connect(ScriptedCluster.options().withCacheBytes(1 << 20));
    AtomicInteger decodes = new AtomicInteger();
    Decoder<Long> counting =
        bytes -> {
          decodes.incrementAndGet();
          return idIn(bytes);
        };

    db.read(
        view -> {
          for (long id : ids) {
            view.get(id, CliffsTest::idIn);
            assertThat(view.get(FIRST_ID, counting)).isEqualTo(FIRST_ID);
          }
          return true;
        });

    assertThat(decodes).hasValueLessThan(10);
  }

  @Test
  void everyListenerIsCalledThoughAllOthersBlock() {
    List<Long> ids = store(40);
    Database db = cluster.connect();
    Set<Long> told = ConcurrentHashMap.newKeySet();
    Semaphore blocked = new Semaphore(0);
    for (long id : ids) {
      db.watch(
          new long[] {id},
          _ -> {
            told.add(id);
            blocked.acquireUninterruptibly();
          });
    }

    store(ids.size());
    db.read(_ -> true);

    try {
      awaitTrue(() -> told.size() == ids.size());
    } finally {
      blocked.release(ids.size());
    }
  }

  private List<Long> store(int count) {
    List<Long> ids = LongStream.range(FIRST_ID, FIRST_ID + count).boxed().toList();
    cluster.commit(
        ids.stream()
            .collect(
                Collectors.toMap(
                    id -> id, id -> ByteBuffer.allocate(VALUE_BYTES).putLong(id).array())));
    return ids;
  }

  private static Long idIn(byte[] value) {
    return ByteBuffer.wrap(value).getLong();
  }
}
