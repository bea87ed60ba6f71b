package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.internal.ScriptedTest;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update never gets {@code SnapshotTooOldException}, even if it cannot move its snapshot on. */
class OutrunUpdateTest extends ScriptedTest {
  @ParameterizedTest
  @ValueSource(strings = {"get", "getMany", "nested read"})
  void itRunsAgainIfWhatItReadHasChangedAndWhatItMissesIsGone(String miss) {
    Database db = cluster.connect();
    AtomicInteger runs = new AtomicInteger();
    db.write(
        tx -> {
          long x = value(tx, X);
          if (runs.incrementAndGet() == 1) {
            cluster.model.floor = set(1, X, Y);
          }
          switch (miss) {
            case "get" -> tx.get(Y);
            case "getMany" -> tx.getMany(new long[] {X, Y});
            default -> db.read(view -> view.get(Y));
          }
          tx.put(X, bytes(x + value(tx, Y)));
        });

    assertThat(runs).hasValue(2);
    assertThat(read(db, X)).isEqualTo(2);
  }
}
