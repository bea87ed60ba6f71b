package dev.keelson.client.internal.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.ScriptedTest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Nothing validates an offline read, so none may feed a write. */
class OfflineInBodyTest extends ScriptedTest {
  private final Database db = cluster.connect();

  @Test
  void everyOfflineViewIsRefusedInEveryBodyThatCanWrite() {
    read(db, X);
    EditingSession shown = db.edit();
    View earlier = db.offline();
    View earlierDisplay = shown.offline();
    List<Supplier<View>> views =
        List.of(db::offline, shown::offline, () -> earlier, () -> earlierDisplay);
    List<Consumer<Consumer<Transaction>>> bodies =
        List.of(
            db::write,
            body -> db.update(tx -> run(body, tx)),
            body -> db.write(tx -> db.read(_ -> run(body, tx))),
            body -> db.edit().write("edit", body),
            body -> db.edit().write("edit", tx -> db.read(_ -> run(body, tx))),
            body -> db.edit().save(body));
    for (Supplier<View> view : views) {
      for (Consumer<Consumer<Transaction>> inBody : bodies) {
        assertThatIllegalStateException()
            .isThrownBy(() -> inBody.accept(tx -> tx.put(Y, bytes(1 + value(view.get(), X)))))
            .withMessageContaining("offline()");
      }
    }
    assertThat(read(db, Y)).isZero();
    assertThat(value(earlier, X)).isZero();
  }

  @Test
  void aReadMayUseOne() {
    read(db, X);
    assertThat(db.<Long>read(_ -> value(db.offline(), X))).isZero();
  }

  private static boolean run(Consumer<Transaction> body, Transaction tx) {
    body.accept(tx);
    return true;
  }
}
