package dev.keelson.testkit.client;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.testkit.TestDatabase;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Three real nodes for each test class, and two clients on different gateways for each test. */
@Timeout(180)
abstract class ClusterTest {
  static TestDatabase cluster;

  Database ann;
  Database bob;

  @BeforeAll
  static void startCluster() {
    cluster = TestDatabase.start(3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void connect() {
    ann = Database.connect(at(1).withName("ann"));
    bob = Database.connect(at(2).withName("bob"));
  }

  @AfterEach
  void disconnect() {
    ann.close();
    bob.close();
  }

  static ClientOptions at(int node) {
    return ClientOptions.of(cluster.addresses().get(node - 1)).withCacheBytes(128 << 20);
  }

  static byte[] bytes(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  static long value(View view, long id) {
    return ByteBuffer.wrap(view.get(id)).getLong();
  }

  static long read(Database db, long id) {
    return db.read(view -> value(view, id));
  }

  static long set(Database db, long id, long value) {
    return db.write(tx -> tx.put(id, bytes(value)));
  }

  static long increment(Database db, long id) {
    return db.write(tx -> tx.put(id, bytes(value(tx, id) + 1)));
  }

  long counter() {
    return ann.update(tx -> tx.createApart(bytes(0)));
  }

  long[] create(int count, int length) {
    return ann.update(
        tx -> LongStream.range(0, count).map(_ -> tx.create(new byte[length])).toArray());
  }

  /** Runs the work while each of the others is repeated on a thread of its own. */
  static void during(Runnable work, Runnable... others) throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> running = new ArrayList<>();
      for (Runnable other : others) {
        running.add(
            threads.submit(
                () -> {
                  do {
                    other.run();
                  } while (!done.get());
                }));
      }
      try {
        work.run();
      } finally {
        done.set(true);
      }
      for (Future<?> one : running) {
        one.get();
      }
    }
  }
}
