package dev.keelson.client.internal.editing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All the waits of one call of a session share its timeout. The time is the scripted clock's. */
class SessionDeadlineTest extends ScriptedTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Database db = cluster.connect(ScriptedCluster.options().withTimeout(TIMEOUT));
  private final EditingSession session = db.edit();

  @Test
  void anEditThatWaitsForAReservationEndsByTheTimeout() {
    cluster.model.hot = List.of(new Answer.Hot(X, 1_000_000));
    clashOnX();
    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    int reservations = cluster.seen(Request.Reserve.class).size();
    cluster.always(Request.Reserve.class, unanswered -> true);
    cluster.always(Request.Sync.class, unanswered -> true);
    assertEndsInTime(() -> session.write("next", tx -> tx.put(Y, bytes(2))));
    assertThat(cluster.seen(Request.Reserve.class)).hasSizeGreaterThan(reservations);
  }

  @Test
  void aRedoWhoseFirstAnswerIsSlowGetsOnlyTheRest() {
    clashOnX();
    var clashes = session.clashes();
    cluster.once(
        Request.Sync.class,
        sync -> {
          cluster.compute(TIMEOUT.multipliedBy(3).dividedBy(4));
          cluster.always(Request.Sync.class, unanswered -> true);
          sync.answer(sync.carryOut());
        });
    assertEndsInTime(() -> session.redo(clashes));
  }

  private void clashOnX() {
    session.write("copy", tx -> tx.modify(Y, _ -> bytes(value(tx, X))));
    set(1, X);
  }

  private void assertEndsInTime(Runnable call) {
    long startNanos = cluster.nanoTime();
    assertThatThrownBy(call::run).isInstanceOf(UnavailableException.class);
    assertThat(cluster.nanoTime() - startNanos).isLessThan(TIMEOUT.toNanos() * 5 / 4);
  }
}
