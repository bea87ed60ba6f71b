package dev.keelson.server.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.StoredObjects;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
  private static final long END = Ids.firstOf(Ids.MAX_SHARDS);
  private static final LogPosition CUT = new LogPosition(3, 8192, 17);

  /** An object's version; a null value is a deletion. */
  private record Row(long number, String value) {}

  @TempDir Path folder;
  private ObjectStore store;

  @BeforeEach
  void create() throws IOException {
    ObjectStore.create(folder);
    store = ObjectStore.open(folder, 1 << 20);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void picturesStayAsTheyWereThroughCheckpointsDropsAndRestarts() throws Exception {
    SplittableRandom random = new SplittableRandom(7);
    TreeMap<Long, Row> model = new TreeMap<>();
    Map<StoredObjects, Map<Long, Row>> pictures = new HashMap<>();
    for (int round = 1; round <= 40; round++) {
      List<Integer> dropped = round % 9 == 0 ? List.of(1) : List.of();
      dropped.forEach(shard -> model.subMap(Ids.firstOf(shard), Ids.firstOf(shard + 1)).clear());
      Map<Long, Row> changes = new HashMap<>();
      for (int i = round % 5 * 30; i > 0; i--) {
        String value = "v".repeat(random.nextInt(i % 30 == 0 ? 100_000 : 3) * random.nextInt(2));
        long id = Ids.firstOf(random.nextInt(3)) + random.nextInt(64, 600);
        changes.put(id, new Row(round, random.nextInt(6) == 0 ? null : value));
      }
      store.store(checkpoint("state " + round, dropped, changes), CUT);
      model.putAll(changes);
      pictures.put(store.picture(), new TreeMap<>(model));
      if (round % 20 == 0) {
        pictures.forEach((picture, rows) -> assertThat(scan(picture, 0, END)).isEqualTo(rows));
        pictures.clear();
        reopen();
        assertThat(store.last().state()).asString().isEqualTo("state " + round);
        assertThat(store.last().cut()).isEqualTo(CUT);
      }
    }
    StoredObjects picture = store.picture();
    assertThat(scan(picture, 128, 192)).isEqualTo(model.subMap(128L, 192L));
    Map<Long, Row> got = new TreeMap<>();
    LongStream.range(0, 700).forEach(id -> picture.get(id, into(got)));
    assertThat(got).isEqualTo(model.headMap(700L));
    assertThat(store.estimateBytes(0)).isPositive();
    assertThat(store.estimateBytes(5)).isZero();
  }

  @Test
  void aScanEndsWhenItsVisitorSaysSo() throws Exception {
    store.store(checkpoint("", List.of(), Map.of(64L, new Row(1, "a"), 65L, new Row(1, "b"))), CUT);
    List<Long> seen = new ArrayList<>();
    store.picture().scan(0, END, (id, _, _, _, _) -> !seen.add(id));
    assertThat(seen).containsExactly(64L);
  }

  @Test
  void aCrashAfterTheCommitKeepsTheWholeCheckpoint() throws Exception {
    Map<Long, Row> rows = Map.of(64L, new Row(1, "a"));
    store.commit(checkpoint("new", List.of(), rows), CUT);
    Path table = folder.resolve("incoming-1");
    byte[] contents = Files.readAllBytes(table);
    reopen();
    assertThat(store.last().state()).asString().isEqualTo("new");
    assertThat(scan(store.picture(), 0, END)).isEqualTo(rows);

    Files.write(table, contents); // As if its removal had not reached the disk.
    reopen();
    assertThat(scan(store.picture(), 0, END)).isEqualTo(rows);
  }

  @Test
  void aCrashBeforeTheCommitKeepsNoneOfIt() throws Exception {
    byte[] oldRecord = Files.readAllBytes(folder.resolve("checkpoint"));
    store.commit(checkpoint("new", List.of(), Map.of(64L, new Row(1, "a"))), CUT);
    Files.write(folder.resolve("checkpoint"), oldRecord);
    reopen();
    assertThat(store.last().state()).isNull();
    assertThat(scan(store.picture(), 0, END)).isEmpty();
    assertThat(folder.resolve("incoming-1")).doesNotExist();
  }

  @Test
  void aCheckpointWhoseObjectsAreLostIsDamage() throws Exception {
    store.commit(checkpoint("new", List.of(), Map.of(64L, new Row(1, "a"))), CUT);
    Files.delete(folder.resolve("incoming-1"));
    assertThatThrownBy(() -> reopen()).hasMessageContaining("checkpoint 1 is lost");
  }

  @Test
  void aFlippedBitInTheStateIsDamage() throws Exception {
    store.store(checkpoint("state", List.of(), Map.of()), CUT);
    flipMiddleByte(folder.resolve("checkpoint"));
    assertThatThrownBy(() -> reopen()).hasMessageContaining("checksum is wrong");
  }

  @Test
  void aFlippedBitInAnObjectIsNeverServed() throws Exception {
    Map<Long, Row> rows = Map.of(64L, new Row(1, "a".repeat(100_000)));
    store.store(checkpoint("", List.of(), rows), CUT);
    for (Path file : DurableFiles.list(folder)) {
      if (file.toString().endsWith(".sst")) {
        flipMiddleByte(file);
      }
    }
    reopen();
    assertThatThrownBy(() -> scan(store.picture(), 0, END)).hasMessageContaining("is damaged");
    assertThatThrownBy(() -> store.picture().get(64, into(new HashMap<>())))
        .hasMessageContaining("is damaged");
  }

  private void reopen() throws IOException {
    store.close();
    store = ObjectStore.open(folder, 1 << 20);
  }

  private static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static Checkpoint checkpoint(String state, List<Integer> dropped, Map<Long, Row> rows) {
    return new Checkpoint(
        () -> state.getBytes(StandardCharsets.UTF_8),
        dropped,
        visitor ->
            new TreeMap<>(rows)
                .forEach(
                    (id, row) -> {
                      byte[] padded = ("_" + row.value()).getBytes(StandardCharsets.UTF_8);
                      int length = row.value() == null ? ObjectVisitor.DELETED : padded.length - 1;
                      visitor.visit(id, row.number(), padded, 1, length);
                    }));
  }

  private static Map<Long, Row> scan(StoredObjects picture, long from, long to) {
    Map<Long, Row> rows = new TreeMap<>();
    picture.scan(from, to, into(rows));
    return rows;
  }

  private static ObjectVisitor into(Map<Long, Row> rows) {
    return (id, number, bytes, offset, length) -> {
      String value = length < 0 ? null : new String(bytes, offset, length, StandardCharsets.UTF_8);
      return rows.put(id, new Row(number, value)) == null;
    };
  }
}
