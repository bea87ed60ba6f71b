package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The size of a large value is known only once it has come, so few are asked for at once. */
class LargePastTest extends ScriptedTest {
  private static final long HEADER = Ids.of(20, 0);
  private static final int MESH_BYTES = 1 << 20;

  @Test
  void manySmallValuesDoNotBringAPageOfLargeOnesEither() {
    long firstMesh = HEADER + Ids.SLOTS;
    Map<Long, byte[]> values = new HashMap<>();
    byte[] mesh = new byte[MESH_BYTES];
    for (int slot = 0; slot < 60; slot++) {
      values.put(HEADER + slot, new byte[10_000]);
      values.put(firstMesh + slot, mesh);
    }
    long commit = cluster.commit(values);
    Database db = cluster.connect();

    try (Snapshot past = db.history().asOf(commit)) {
      LongStream.range(HEADER, HEADER + 60).forEach(past::get);
      assertThat(past.get(firstMesh)).isEqualTo(mesh);
    }

    assertThat(db.stats().bytesReceived()).isLessThan(Limits.FETCH_BYTES + 4L * MESH_BYTES);
  }

  @Test
  void aSmallValueDoesNotBringAPageOfLargeOnesAfterIt() {
    Map<Long, byte[]> values = new HashMap<>(Map.of(HEADER, new byte[10_000]));
    byte[] mesh = new byte[MESH_BYTES];
    LongStream.range(1, 60).forEach(slot -> values.put(HEADER + slot, mesh));
    long commit = cluster.commit(values);
    Database db = cluster.connect();
    try (Snapshot past = db.history().asOf(commit)) {
      past.get(HEADER);
      past.get(HEADER + 1);
    }
    assertThat(db.stats().bytesReceived()).isLessThan(8L * MESH_BYTES);
  }
}
