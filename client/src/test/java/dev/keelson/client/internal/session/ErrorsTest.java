package dev.keelson.client.internal.session;

import static dev.keelson.client.internal.ScriptedCluster.awaitTrue;
import static dev.keelson.client.internal.session.FailingPlatform.ignoringFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A full stack or heap fails the call that meets it, and leaves the client right and working. */
class ErrorsTest extends ScriptedTest {
  private static final Decoder<Long> NUMBER = bytes -> ByteBuffer.wrap(bytes).getLong();

  @Test
  void aChangeThatIsCutShortLeavesNoStaleCopyTrusted() {
    Client db = (Client) cluster.connect();
    read(db, X);
    Runnable halfAnEviction =
        () -> {
          db.session.post(Request.Forget.of(ObjectSet.of(X)), null);
          throw new OutOfMemoryError();
        };
    assertThatThrownBy(() -> db.session.runInOrder(halfAnEviction))
        .isInstanceOf(OutOfMemoryError.class);
    assertThat(value(db.offline(), X)).isZero();

    read(db, Y);
    set(100, X);
    increment(db, X);
    assertThat(cluster.current(X).bytes()).isEqualTo(bytes(101));
  }

  @Test
  void anErrorCostsNeitherTheCacheNorAnOpenTransaction() {
    Client db = (Client) cluster.connect();
    read(db, Y);
    try (var tx = db.begin()) {
      tx.put(X, bytes(value(tx, X) + 1));
      ignoringFailure(
          () ->
              db.session.runInOrder(
                  () -> {
                    throw new OutOfMemoryError();
                  }));
      tx.commit();
    }
    assertThat(read(db, X)).isOne();
    assertThat(db.session.cache().page(Ids.page(Y))).isNotNull();
  }

  static IntStream steps() {
    return IntStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("steps")
  void readsWatchesAndHeartbeatsOutlastAFullHeapAtAnyStep(int step) {
    FailingPlatform platform = new FailingPlatform(cluster);
    try (Database db = Client.connect(ScriptedCluster.options(), platform)) {
      AtomicLong watched = new AtomicLong();
      db.watch(new long[] {Y}, changes -> watched.set(NUMBER.decode(changes.getLast().value())));
      platform.failAtStep(step);
      for (int round = 1; round <= 3; round++) {
        cluster.cutAll();
        set(round, X, Y);
        ignoringFailure(() -> read(db, X));
        ignoringFailure(() -> increment(db, NEAR_X));
      }
      assertThat(platform.stopFailing()).isTrue();

      set(7, X, Y);
      assertThat(read(db, X)).isEqualTo(7);
      increment(db, NEAR_X);
      awaitTrue(() -> watched.get() == 7);
      int heartbeats = cluster.heartbeats.size();
      awaitTrue(
          () -> {
            cluster.compute(Duration.ofMillis(20));
            return cluster.heartbeats.size() > heartbeats;
          });
    }
  }

  @Test
  void aStackMayOverflowAtAnyDepthOfARead() throws Exception {
    long[] ids = fill(100);
    Client db = (Client) cluster.connect(ScriptedCluster.options().withCacheBytes(1 << 20));
    AtomicInteger next = new AtomicInteger();
    Callable<Boolean> sweep =
        () -> {
          Runnable inOwnRead = () -> db.read(view -> view.get(any(ids, next), NUMBER));
          // The JVM never recovers a lambda that it first links with no stack left.
          for (int read = 0; read < 300; read++) {
            inOwnRead.run();
          }
          for (int round = 0; round < 5; round++) {
            inOwnRead.run();
            atEveryDepth(inOwnRead);
            db.read(view -> atEveryDepth(() -> view.get(any(ids, next), NUMBER)));
          }
          db.write(tx -> tx.put(Y, bytes(1)));
          return true;
        };
    FutureTask<Boolean> task = new FutureTask<>(sweep);
    Thread.ofPlatform().daemon().stackSize(512 << 10).start(task);
    task.get();

    set(5, ids);
    for (long id : ids) {
      assertThat(db.<Long>read(view -> view.get(id, NUMBER))).isEqualTo(5);
    }
    awaitTrue(() -> !db.session.callInOrder(db.session.cache().views::hasReaders));
  }

  /** An object on another page than the last. */
  private static long any(long[] ids, AtomicInteger next) {
    return ids[next.addAndGet(Ids.SLOTS + 1) % ids.length];
  }

  /** Tries the task with no stack left, and then with one frame more each time until it fits. */
  @SuppressWarnings("InfiniteRecursion")
  private static boolean atEveryDepth(Runnable task) {
    try {
      return atEveryDepth(task);
    } catch (StackOverflowError e) {
      task.run();
      return true;
    }
  }
}
