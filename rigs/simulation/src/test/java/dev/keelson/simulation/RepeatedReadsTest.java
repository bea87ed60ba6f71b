package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.View;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However small its cache, a view that keeps reading a few objects soon stops fetching them. */
class RepeatedReadsTest {
  private static final Root<Index<Integer, IndexWork.Part>> PARTS =
      Root.ofIndex("parts", Integer.class, IndexWork.Part.class);
  private static final int KEYS = 200;

  private final Scene scene = new Scene();
  private final User writer = scene.connect(scene.leader());

  @ParameterizedTest
  @CsvSource({
    "64, 500, false, false",
    "64, 500, true, false",
    "64, 500, true, true",
    "64, 20000, false, false",
    "8000, 500, true, false",
    "8000, 500, true, true",
    "200000, 20000, true, true"
  })
  void objectsAreNotFetchedForEachRead(
      long cacheBytes, int valueBytes, boolean areReplaced, boolean isSnapshot) {
    long[] ids = createOnTwoPages(valueBytes);
    User reader = connect(cacheBytes);
    View view = reader.call(db -> isSnapshot ? db.snapshot() : db.begin());
    reader.call(_ -> view.get(ids[0]));
    if (areReplaced) {
      replace(ids);
    }
    readInTurn(reader, view, ids, valueBytes);
    List<Reply> fetches = fetchesOf(reader);

    readInTurn(reader, view, ids, valueBytes);

    assertThat(fetches.size()).isZero();
  }

  @Test
  void aTransactionConflictsIfAVersionThatItKeptIsReplaced() {
    long[] ids = createOnTwoPages(20_000);
    User reader = connect(64);
    OpenTransaction tx = reader.call(Database::begin);
    readInTurn(reader, tx, ids, 20_000);
    replace(ids[1]);
    readInTurn(reader, tx, ids, 20_000);

    assertThatThrownBy(() -> reader.call(_ -> tx.commit())).isInstanceOf(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 2000})
  void theSearchForClashesDoesNotFetchAnIndexForEachKey(long cacheBytes) {
    createIndex();
    User editor = connect(cacheBytes);
    ObjectEditingSession session = editor.call(db -> Keelson.of(db).edit());
    editor.call(_ -> session.update("remove", tx -> removeKeys(tx, 0, KEYS - 1)));
    writer.call(db -> Keelson.of(db).update(tx -> removeKeys(tx, 0, KEYS / 2)));
    List<Reply> fetches = fetchesOf(editor);

    scene.cluster.moveAway(editor.workstation, 160 * MILLIS);
    Supplier<Integer> clashes = editor.start(_ -> session.raw().clashes().size());
    for (int key = KEYS / 2; key < KEYS / 2 + 40; key++) {
      int next = key;
      writer.call(db -> Keelson.of(db).update(tx -> removeKeys(tx, next, next + 1)));
      scene.world.run(100 * MILLIS);
    }

    assertThat(clashes.get()).isPositive();
    assertThat(fetches.size()).isLessThan(KEYS / 2);
  }

  private static long removeKeys(ObjectTransaction tx, int from, int to) {
    Index<Integer, IndexWork.Part> index = tx.root(PARTS);
    return IntStream.range(from, to).filter(key -> index.remove(tx, key).isPresent()).count();
  }

  private void createIndex() {
    writer.call(
        db ->
            Keelson.of(db)
                .write(
                    tx -> {
                      var index =
                          tx.root(PARTS, () -> tx.createIndex(Integer.class, IndexWork.Part.class));
                      Ref<IndexWork.Part> part = tx.create(new IndexWork.Part(1));
                      IntStream.range(0, KEYS).forEach(key -> index.put(tx, key, part));
                    }));
  }

  private User connect(long cacheBytes) {
    return scene.connect(scene.leader(), options -> options.withCacheBytes(cacheBytes));
  }

  private List<Reply> fetchesOf(User user) {
    return scene.repliesTo(Request.Fetch.class, user.workstation::equals);
  }

  private long[] createOnTwoPages(int valueBytes) {
    byte[] value = new byte[valueBytes];
    return writer.call(
        db ->
            db.update(
                tx -> {
                  long one = tx.createApart(value);
                  long other = tx.createApart(value);
                  return new long[] {one, other, tx.create(value, one), tx.create(value, other)};
                }));
  }

  private void replace(long... ids) {
    writer.call(db -> db.write(tx -> LongStream.of(ids).forEach(id -> tx.put(id, new byte[1]))));
  }

  private static void readInTurn(User user, View view, long[] ids, int valueBytes) {
    for (int round = 0; round < 5; round++) {
      for (long id : ids) {
        assertThat(user.<byte[]>call(_ -> view.get(id))).hasSize(valueBytes);
      }
    }
  }
}
