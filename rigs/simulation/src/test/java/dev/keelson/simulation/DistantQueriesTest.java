package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a loop of queries waits for and fetches on an empty cache. */
final class DistantQueriesTest {
  record Span(double from, double to) {}

  record Part(int number, Span span) {}

  record Ship(Table<Part> table, Index<Integer, Part> index, List<Ref<Part>> parts) {}

  enum Query {
    KEY,
    BOX,
    PLAIN_INDEX
  }

  private static final int PARTS = 20_000;
  private static final KeyIndex<Part, Integer> BY_NUMBER =
      KeyIndex.of(Part.class, "number", Integer.class);
  private static final BoxIndex<Part, Span> BY_SPAN = BoxIndex.of(Part.class, "span", Span.class);

  private final Scene scene = new Scene(3, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final Ship ship = scene.connect(scene.leader()).call(DistantQueriesTest::load);

  @ParameterizedTest
  @EnumSource
  void aDistantLoopWaitsForEachLevelTwiceAndNotForEachQuery(Query query) {
    User engineer = connectFrom(240 * MILLIS);
    ClientStats before = engineer.call(Database::stats);
    find(engineer, query, 7);
    long bytesOfTheFirst = engineer.call(Database::stats).bytesReceived() - before.bytesReceived();
    for (int number = 0; number < PARTS; number += PARTS / 40) {
      find(engineer, query, number);
    }

    assertThat(bytesOfTheFirst).isLessThan(30_000);
    assertThat(engineer.call(Database::stats).fetchWaits() - before.fetchWaits())
        .isLessThanOrEqualTo(7);
  }

  @Test
  void aNearClientTakesNothingAlong() {
    User engineer = connectFrom(0);
    for (int number = 0; number < 3; number++) {
      find(engineer, Query.KEY, number);
    }

    assertThat(engineer.call(Database::stats).bytesReceived()).isLessThan(30_000);
  }

  @Test
  void whatIsTakenAlongIsNotRead() {
    User engineer = connectFrom(240 * MILLIS);

    assertThat(objectsReadFor(engineer, 1)).isEqualTo(objectsReadFor(engineer, 2));
  }

  private long objectsReadFor(User user, int number) {
    return user.call(
        db ->
            Keelson.of(db)
                .read(
                    view -> {
                      run(Query.KEY, view, number);
                      return ((Attempt) view.raw()).readSoFar().toArray().length;
                    }));
  }

  private User connectFrom(long roundTripMicros) {
    User user = scene.connectFrom(roundTripMicros, options -> options.withCacheBytes(256 << 20));
    for (int i = 0; i < 8; i++) {
      user.call(db -> db.read(View::commitNumber)); // It learns how far away it is.
    }
    return user;
  }

  private void find(User user, Query query, int number) {
    List<Ref<Part>> found = user.call(db -> Keelson.of(db).read(view -> run(query, view, number)));
    assertThat(found).containsExactly(ship.parts.get(number));
  }

  private List<Ref<Part>> run(Query query, ObjectView view, int number) {
    return switch (query) {
      case KEY -> ship.table.where(view, BY_NUMBER, number).toList();
      case BOX -> ship.table.intersecting(view, BY_SPAN, new Span(number, number + 0.1)).toList();
      case PLAIN_INDEX -> ship.index.get(view, number).stream().toList();
    };
  }

  private static Ship load(Database db) {
    return Keelson.of(db)
        .update(
            tx -> {
              Table<Part> table = tx.createTable(Part.class, BY_NUMBER, BY_SPAN);
              Index<Integer, Part> index = tx.createIndex(Integer.class, Part.class);
              List<Ref<Part>> parts =
                  IntStream.range(0, PARTS)
                      .mapToObj(n -> table.create(tx, new Part(n, new Span(n, n + 0.5))))
                      .toList();
              IntStream.range(0, PARTS).forEach(n -> index.put(tx, n, parts.get(n)));
              return new Ship(table, index, parts);
            });
  }
}
