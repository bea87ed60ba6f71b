package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.ScriptedTest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application catches an error from a view's call, and goes on. */
class CaughtErrorTest extends ScriptedTest {
  private final Database db = cluster.connect();

  @Test
  void aTransactionWhoseCallWasCutShortNeitherReadsNorCommits() {
    OpenTransaction tx = db.begin();
    tx.put(X, bytes(1));
    Runnable failing =
        () -> {
          throw new OutOfMemoryError("scripted");
        };
    assertThatThrownBy(() -> ((Tx) tx).change(failing)).isInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(() -> tx.get(Y)).hasCauseInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(tx::commit).hasCauseInstanceOf(OutOfMemoryError.class);
    assertThat(read(db, X)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErrorInsideACallLeavesAnUpdateOnlyIfItsRunWasCurrent(boolean isCaught) {
    Runnable failing =
        () -> {
          throw new StackOverflowError("scripted");
        };
    Function<Transaction, Long> body =
        tx -> {
          long x = value(tx, X);
          try {
            if (x == 0) {
              ((Tx) tx).change(failing);
            }
          } catch (StackOverflowError e) {
            if (!isCaught) {
              throw e;
            }
          }
          return x;
        };
    assertThatThrownBy(() -> db.update(body))
        .isInstanceOf(isCaught ? IllegalStateException.class : StackOverflowError.class);
    set(1, X);
    assertThat(db.update(body)).isEqualTo(1);
  }

  @Test
  void aSnapshotReadsRightlyAfterAnOverflowAtAnyDepth() throws Exception {
    long[] ids = fill(2);
    List<Long> wrong = new ArrayList<>();
    try (Snapshot snapshot = db.snapshot()) {
      snapshot.getMany(ids);
      long[] seen = new long[1 << 16];
      int[] count = {0};
      Runnable turning =
          () -> {
            // After an overflow the same object is read again, with a little more stack.
            while (count[0] < 200) {
              seen[count[0]] = value(snapshot, ids[count[0] % 2 * 64]);
              count[0]++;
            }
          };
      for (int round = 0; round < 20; round++) {
        count[0] = 0;
        Thread deep = new Thread(null, () -> runAtEveryDepth(turning), "deep", 256 << 10);
        deep.start();
        deep.join();
        for (int i = 0; i < count[0]; i++) {
          if (seen[i] != ids[i % 2 * 64]) {
            wrong.add(seen[i]);
          }
        }
      }
      var elsewhere = CompletableFuture.supplyAsync(() -> value(snapshot, ids[1]));
      assertThat(elsewhere.get(60, TimeUnit.SECONDS)).isEqualTo(ids[1]);
    }
    assertThat(wrong).isEmpty();
  }

  /** From the deepest frame upwards, until there is stack enough. */
  @SuppressWarnings("InfiniteRecursion")
  private static void runAtEveryDepth(Runnable task) {
    try {
      runAtEveryDepth(task);
    } catch (StackOverflowError e) {
      task.run();
    }
  }
}
