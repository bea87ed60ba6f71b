package dev.keelson.client.internal.view;

import static dev.keelson.client.internal.ScriptedCluster.awaitTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.EditingSession;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No use of a view, by threads or by decoders, gives a wrong value or leaves one in the cache. */
class SharedViewTest extends ScriptedTest {
  private static final int THREADS = 4;
  private static final Decoder<Long> NUMBER = bytes -> ByteBuffer.wrap(bytes).getLong();

  @ParameterizedTest
  @ValueSource(strings = {"read", "write", "begin", "snapshot", "display", "offline"})
  void threadsThatShareAViewGetTheRightValues(String call) {
    long[] ids = fill(100);
    Database db = cluster.connect();
    db.read(view -> view.getMany(ids));
    switch (call) {
      case "read" -> db.read(view -> readInParallel(view, ids));
      case "write" -> db.write(tx -> readInParallel(tx, ids));
      case "display" -> db.edit((_, _) -> {}).read(view -> readInParallel(view, ids));
      case "begin" -> {
        try (OpenTransaction tx = db.begin()) {
          readInParallel(tx, ids);
        }
      }
      case "snapshot" -> {
        try (Snapshot snapshot = db.snapshot()) {
          readInParallel(snapshot, ids);
        }
      }
      default -> readInParallel(db.offline(), ids);
    }
    long[] later = db.read(view -> Arrays.stream(ids).map(id -> view.get(id, NUMBER)).toArray());
    assertThat(later).isEqualTo(ids);
  }

  @Test
  void everyReadAndWriteOfThreadsThatShareATransactionIsCommitted() {
    long[] ids = fill(100);
    cluster.connect().write(tx -> inParallel(ids, id -> tx.put(id, bytes(-value(tx, id)))));
    Request.Commit commit = cluster.seen(Request.Commit.class).getLast();
    assertThat(commit.reads().size()).isEqualTo(ids.length);
    for (long id : ids) {
      assertThat(cluster.current(id).bytes()).isEqualTo(bytes(-id));
    }
  }

  @Test
  void aViewThatLeftItsBodyRefusesEveryCall() {
    Database db = cluster.connect();
    View leaked = db.read(view -> value(view, X) == 0 ? view : null);
    List<Runnable> calls =
        List.of(() -> leaked.get(X), () -> leaked.getMany(X), leaked::roots, leaked::prefetch);
    calls.forEach(call -> assertThatThrownBy(call::run).hasMessageContaining("has ended"));
  }

  @Test
  void aDisplayThatLeftItsBodyShowsNoUnsavedValue() {
    EditingSession session = cluster.connect().edit((_, _) -> {});
    session.write("edit", tx -> tx.modify(X, _ -> bytes(1)));
    View leaked = session.read(view -> view);
    assertThatThrownBy(() -> leaked.get(X)).hasMessageContaining("has ended");
  }

  /** Either would let the cache reuse the array that the reader is copying from. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDisplayNeitherFetchesNorEndsInTheMiddleOfAnotherThreadsRead(boolean fetches) {
    EditingSession session = cluster.connect().edit((_, _) -> {});
    Thread owner = Thread.currentThread();
    AtomicBoolean reading = new AtomicBoolean();
    AtomicBoolean overtaken = new AtomicBoolean();
    Decoder<Boolean> waitsForOwner =
        bytes -> {
          reading.set(true);
          awaitTrue(() -> overtaken.get() || LockSupport.getBlocker(owner) instanceof ViewLock);
          return overtaken.get();
        };
    CompletableFuture<Boolean> wasOvertaken =
        session.read(
            view -> {
              view.commitNumber();
              var reader = CompletableFuture.supplyAsync(() -> view.get(X, waitsForOwner));
              awaitTrue(reading::get);
              if (fetches) {
                view.prefetch(Y);
                overtaken.set(true);
              }
              return reader;
            });
    overtaken.set(true);
    assertThat(wasOvertaken.join()).isFalse();
  }

  @Test
  void aValueDecodedFromSeveralObjectsIsNotCachedUnderOne() {
    Database db = cluster.connect();
    View[] current = {null};
    Decoder<Long> sum = bytes -> NUMBER.decode(bytes) + value(current[0], Y);
    for (long y = 1; y <= 2; y++) {
      set(y, Y);
      long read =
          db.read(
              view -> {
                current[0] = view;
                return view.get(X, sum);
              });
      assertThat(read).isEqualTo(y);
    }
  }

  @Test
  void changingADecodedArrayOrBufferChangesNothingForOthers() {
    Database db = cluster.connect();
    Decoder<byte[]> array = bytes -> bytes;
    Decoder<ByteBuffer> buffer = ByteBuffer::wrap;
    for (int round = 0; round < 2; round++) {
      byte[] bytes = db.read(view -> view.get(X, array));
      assertThat(bytes).isEqualTo(bytes(0));
      Arrays.fill(bytes, (byte) 1);
      assertThat(db.<ByteBuffer>read(view -> view.get(X, buffer)).getLong()).isZero();
    }
  }

  @Test
  void aDecoderThatThrowsLeavesTheViewFitForAnyThread() {
    Decoder<Long> broken =
        bytes -> {
          Arrays.fill(bytes, (byte) 1);
          throw new StackOverflowError();
        };
    try (Snapshot snapshot = cluster.connect().snapshot()) {
      assertThatThrownBy(() -> snapshot.get(X, broken)).isInstanceOf(StackOverflowError.class);
      assertThat(CompletableFuture.supplyAsync(() -> snapshot.get(X, NUMBER)).join()).isZero();
    }
  }

  private static boolean readInParallel(View view, long[] ids) {
    for (int round = 0; round < 10; round++) {
      inParallel(
          ids,
          id -> {
            assertThat(view.get(id, NUMBER)).isEqualTo(id);
            assertThat(value(view, id)).isEqualTo(id);
          });
    }
    return true;
  }

  private static void inParallel(long[] ids, LongConsumer action) {
    IntStream.range(0, THREADS)
        .mapToObj(
            first ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int i = first; i < ids.length; i += THREADS) {
                        action.accept(ids[i]);
                      }
                    },
                    task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
