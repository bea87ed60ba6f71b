package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A commit uses most of a call's timeout, and what follows its conflict gets only the rest. */
class DeadlineTest extends ScriptedTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Database db = cluster.connect(ScriptedCluster.options().withTimeout(TIMEOUT));
  private final AtomicLong sentNanos = new AtomicLong();

  @Test
  void fetchingStaleValuesBeforeARerunEndsByTheTimeout() {
    read(db, X);
    cluster.model.pushesValues = false;
    loseSlowly(() -> cluster.commit(Map.of(X, new byte[9000])));
    cluster.always(
        Request.Reserve.class,
        reserve -> {
          reserve.answer(new Reply.Refreshed(List.of()));
          return true;
        });
    assertEndsInTime(() -> increment(db, X));
  }

  @Test
  void lookingAtAChangedBucketOfRootsEndsByTheTimeout() {
    String other =
        IntStream.range(0, 10_000)
            .mapToObj(i -> "other" + i)
            .filter(name -> Roots.bucketOf(name) == Roots.bucketOf("own"))
            .findFirst()
            .orElseThrow();
    try (OpenTransaction tx = db.begin()) {
      tx.setRoot("own", X);
      cluster.connect().write(colleague -> colleague.setRoot(other, Y));
      loseSlowly(() -> {});
      assertEndsInTime(tx::commit);
    }
  }

  private void loseSlowly(Runnable winner) {
    cluster.once(
        Request.Commit.class,
        commit -> {
          sentNanos.set(cluster.nanoTime());
          winner.run();
          cluster.compute(TIMEOUT.multipliedBy(3).dividedBy(4));
          cluster.always(Request.Fetch.class, unanswered -> true);
          commit.answer(commit.carryOut());
        });
  }

  /** The time is that of the scripted clock. */
  private void assertEndsInTime(Runnable call) {
    assertThatThrownBy(call::run).isInstanceOf(UnavailableException.class);
    assertThat(cluster.nanoTime() - sentNanos.get()).isLessThan(TIMEOUT.toNanos() * 5 / 4);
  }
}
