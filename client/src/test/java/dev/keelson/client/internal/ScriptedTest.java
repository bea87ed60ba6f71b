package dev.keelson.client.internal;

import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A cluster with three counters at 0: two on one page and one on another. */
@Timeout(120)
public abstract class ScriptedTest {
  public static final long X = Ids.of(10, 0);
  public static final long NEAR_X = Ids.of(10, 1);
  public static final long Y = Ids.of(11, 0);

  public final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void createCounters() {
    set(0, X, NEAR_X, Y);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Another client's commit. */
  public long set(long value, long... ids) {
    Map<Long, byte[]> values = new HashMap<>();
    Arrays.stream(ids).forEach(id -> values.put(id, bytes(value)));
    return cluster.commit(values);
  }

  public static byte[] bytes(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  public static long value(View view, long id) {
    return ByteBuffer.wrap(view.get(id)).getLong();
  }

  public static long read(Database db, long id) {
    return db.read(view -> value(view, id));
  }

  public static long increment(Database db, long id) {
    return db.write(tx -> tx.put(id, bytes(value(tx, id) + 1)));
  }

  /** Fills pages from 100 upwards with 64 objects of 400 bytes, and returns their ids. */
  public long[] fill(int pages) {
    long[] ids = LongStream.range(Ids.of(100, 0), Ids.of(100 + pages, 0)).toArray();
    Map<Long, byte[]> values = new HashMap<>();
    Arrays.stream(ids).forEach(id -> values.put(id, Arrays.copyOf(bytes(id), 400)));
    cluster.commit(values);
    return ids;
  }
}
