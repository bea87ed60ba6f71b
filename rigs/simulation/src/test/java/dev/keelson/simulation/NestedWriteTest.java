package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.Transaction;
import dev.keelson.simulation.Scene.User;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A body that waits for a write of what it has read, which the client cannot refuse at once. */
final class NestedWriteTest {
  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());
  private final long[] counters = user.create(2);
  private final long shared = counters[0];
  private final AtomicInteger innerCommits = new AtomicInteger();

  @ParameterizedTest(name = "same connection: {0}, writes counter {1}, computes for {2} ms")
  @CsvSource({
    "true, 0, 0", "true, 1, 0", "false, 0, 0", "false, 1, 0",
    "true, 0, 200", "false, 1, 200", "true, 1, 2000", "false, 0, 2000"
  })
  void itFailsAfterAFewRunsAndNamesTheCure(boolean sameConnection, int written, int millis) {
    User inner = sameConnection ? user : scene.connect(scene.followers().getFirst());
    String outcome =
        write(
            tx -> {
              tx.get(shared);
              tx.put(counters[written], new byte[] {100});
              user.workstation.sleep(millis * MILLIS);
              int before = innerCommits.get();
              var _ = inner.start(this::increment);
              while (innerCommits.get() == before) {
                user.workstation.sleep(MILLIS);
              }
            });
    assertThat(outcome).contains("use the body's own transaction");
    assertThat(innerCommits.get()).isBetween(3, 4);
    assertThat(user.read(shared)).isEqualTo(innerCommits.get());
    assertThat(user.read(counters[1])).isZero();
  }

  @Test
  void aBodyThatOutlastsOneReservationBesideAWriterStillCommits() {
    AtomicInteger runs = new AtomicInteger();
    String outcome =
        write(
            tx -> {
              tx.put(counters[1], tx.get(shared));
              var _ = user.start(this::increment);
              user.workstation.sleep((runs.incrementAndGet() == 1 ? 20 : 500) * MILLIS);
            });
    assertThat(outcome).isEqualTo("committed");
    assertThat(runs).hasValue(3);
  }

  private int increment(Database db) {
    db.write(tx -> tx.put(shared, new byte[] {(byte) (tx.get(shared)[0] + 1)}));
    return innerCommits.incrementAndGet();
  }

  private String write(Consumer<Transaction> body) {
    return user.call(
        db -> {
          try {
            db.write(body);
            return "committed";
          } catch (ConflictException e) {
            return String.valueOf(e.getMessage());
          }
        });
  }
}
