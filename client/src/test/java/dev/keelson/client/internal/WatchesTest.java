package dev.keelson.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatchesTest extends ScriptedTest {
  private final Database db = cluster.connect();
  private final BlockingQueue<Long> told = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(strings = {"error", "exception", "unprintable", "interrupt", "scribble"})
  void aWatchOutlivesWhatItsListenerDoes(String mischief) throws InterruptedException {
    cluster.model.pushesValues = false;
    watch(
        X,
        changes -> {
          switch (mischief) {
            case "error" -> throw new AssertionError("expected by the test");
            case "exception" -> throw new IllegalArgumentException("expected by the test");
            case "unprintable" -> throw new Unprintable();
            case "interrupt" -> Thread.currentThread().interrupt();
            default -> Arrays.fill(changes.getFirst().value(), (byte) 1);
          }
        });
    for (long i = 1; i <= 3; i++) {
      change(i, X);
      assertThat(told.poll(20, SECONDS)).isEqualTo(i);
      assertThat(read(db, X)).isEqualTo(i);
    }
  }

  @Test
  void aBlockedListenerHoldsUpNoOtherAndThenHearsTheNewest() throws InterruptedException {
    Semaphore gate = new Semaphore(0);
    watch(X, _ -> gate.acquireUninterruptibly());
    watch(NEAR_X, _ -> {});
    change(1, X);
    assertThat(told.take()).isEqualTo(1);
    change(2, X);
    change(3, X);
    change(10, NEAR_X);
    assertThat(told.take()).isEqualTo(10);
    gate.release(2);
    assertThat(told.take()).isEqualTo(3);
  }

  @Test
  void listenersThatComputeOnEveryCoreHoldUpNoOther() throws InterruptedException {
    int busy = Math.min(Runtime.getRuntime().availableProcessors(), 48);
    AtomicBoolean done = new AtomicBoolean();
    try {
      for (int i = 0; i < busy; i++) {
        watch(
            X,
            _ -> {
              while (!done.get()) {
                Thread.onSpinWait();
              }
            });
      }
      watch(Y, _ -> {});
      change(1, X);
      for (int i = 0; i < busy; i++) {
        assertThat(told.poll(20, SECONDS)).isEqualTo(1);
      }
      change(2, Y);
      assertThat(told.poll(10, SECONDS)).isEqualTo(2);
    } finally {
      done.set(true);
    }
  }

  @Test
  void aListenerThatClosesItsWatchLeavesAnotherOfTheSameObject() throws InterruptedException {
    CompletableFuture<Watch> own = new CompletableFuture<>();
    AtomicInteger calls = new AtomicInteger();
    own.complete(
        db.watch(
            new long[] {X, Y},
            _ -> {
              own.join().close();
              calls.incrementAndGet();
            }));
    watch(X, _ -> {});
    for (long i = 1; i <= 3; i++) {
      change(i, X);
      assertThat(told.take()).isEqualTo(i);
      ScriptedCluster.awaitTrue(() -> calls.get() == 1);
    }
    ScriptedCluster.awaitTrue(() -> watchedAtGateway() == 1);
  }

  @Test
  void aChangeCostsTheSameHoweverManyWatchesItDoesNotConcern() throws InterruptedException {
    long[] ids = fill(16);
    Arrays.stream(ids).forEach(id -> watch(id, _ -> {}));
    ScriptedCluster.awaitTrue(() -> watchedAtGateway() == ids.length);
    change(-1, ids);
    for (int i = 0; i < ids.length; i++) {
      assertThat(told.take()).isEqualTo(-1);
    }
    long views = viewsOpened();
    for (long i = 1; i <= 20; i++) {
      change(i, ids[(int) i]);
      assertThat(told.take()).isEqualTo(i);
    }
    assertThat(viewsOpened() - views).isLessThan(100);
  }

  private void watch(long id, Consumer<List<Watch.Change>> afterwards) {
    db.watch(
        new long[] {id},
        changes -> {
          told.add(ByteBuffer.wrap(changes.getFirst().value()).getLong());
          afterwards.accept(changes);
        });
  }

  /** The scripted gateway does not push, so a sync brings the change. */
  private void change(long value, long... ids) {
    set(value, ids);
    db.read(_ -> 0);
  }

  private int watchedAtGateway() {
    List<Request.Watch> sent = cluster.seen(Request.Watch.class);
    return sent.isEmpty() ? 0 : sent.getLast().objects().size();
  }

  private long viewsOpened() {
    Session session = ((Client) db).session;
    return session.callInOrder(() -> session.cache().views.clock());
  }

  private static final class Unprintable extends RuntimeException {
    @Override
    public String getMessage() {
      throw new AssertionError("expected by the test");
    }
  }
}
