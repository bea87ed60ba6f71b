package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction writes an object again, whose version at its snapshot the cache cannot keep. */
class RepeatedWritesTest {
  private final Scene scene = new Scene();
  private final User other = scene.connect(scene.leader());
  private final long id = other.create(1)[0];
  private final User user = scene.connect(scene.leader(), options -> options.withCacheBytes(1200));

  @Test
  void onlyTheFirstWriteFetchesIt() {
    OpenTransaction tx = beginBeforeAChange();
    run(() -> tx.put(id, new byte[] {0}));
    List<Reply> fetches = scene.repliesTo(Request.Fetch.class);

    run(
        () -> {
          for (byte value = 1; value <= 20; value++) {
            tx.put(id, new byte[] {value});
            assertThat(tx.get(id)).containsExactly(value);
          }
          tx.delete(id);
          assertThatThrownBy(() -> tx.put(id, new byte[1]))
              .isInstanceOf(NoSuchObjectException.class);
        });

    assertThat(fetches.size()).isZero();
    run(() -> assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class));
  }

  @Test
  void aPutAfterABlindWriteStillReadsIt() {
    OpenTransaction tx = beginBeforeAChange();

    run(
        () -> {
          tx.overwrite(id, new byte[1]);
          tx.put(id, new byte[2]);
          assertThatThrownBy(tx::commit).isInstanceOf(ConflictException.class);
        });
  }

  private OpenTransaction beginBeforeAChange() {
    OpenTransaction tx = user.call(db -> db.begin());
    run(tx::commitNumber);
    other.increment(id);
    user.read(id);
    return tx;
  }

  private void run(Runnable task) {
    user.call(
        _ -> {
          task.run();
          return true;
        });
  }
}
