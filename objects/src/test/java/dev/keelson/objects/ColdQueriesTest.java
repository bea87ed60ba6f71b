package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientStats;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** How often a query on an empty cache waits, and how much it fetches beside what it reads. */
class ColdQueriesTest {
  record Box(double x0, double y0, double z0, double x1, double y1, double z1) {}

  record Part(int number, int zone, Box box) {}

  record Query(Function<ObjectView, Stream<Ref<Part>>> run, Predicate<Part> finds) {}

  private record Cost(long found, long waits, long bytesFetched, long bytesRead) {}

  private static final int PARTS = 60_000;

  /** The definition, and an index of three levels. */
  private static final int LEVELS = 4;

  private static final KeyIndex<Part, Integer> BY_NUMBER =
      KeyIndex.of(Part.class, "number", Integer.class);
  private static final KeyIndex<Part, Integer> BY_ZONE =
      KeyIndex.of(Part.class, "zone", Integer.class);
  private static final BoxIndex<Part, Box> BY_BOX = BoxIndex.of(Part.class, "box", Box.class);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose static final Keelson LOADER = Keelson.of(DATABASE.connect());
  static final Table<Part> SHIP =
      LOADER.update(tx -> tx.createTable(Part.class, BY_NUMBER, BY_ZONE, BY_BOX));
  static final List<Part> ALL = new ArrayList<>();

  @BeforeAll
  static void load() {
    Random random = new Random(1);
    for (int number = 0; number < PARTS; number++) {
      double x = random.nextDouble(300);
      double y = random.nextDouble(48);
      double z = random.nextDouble(30);
      double size = 0.05 * Math.pow(60, random.nextDouble());
      ALL.add(new Part(number, number % 7, new Box(x, y, z, x + size, y + size / 3, z + size)));
    }
    for (int from = 0; from < PARTS; from += 5000) {
      List<Part> some = ALL.subList(from, from + 5000);
      LOADER.write(tx -> some.forEach(part -> SHIP.create(tx, part)));
    }
  }

  static Stream<Named<Query>> queries() {
    return Stream.of(
        Named.of("a room", meeting(new Box(100, 10, 10, 110, 20, 13))),
        Named.of("a pipe run", meeting(new Box(50, 3, 10, 250, 3.2, 10.2))),
        Named.of("a deck", meeting(new Box(0, 0, 10, 300, 48, 10.1))),
        Named.of("a key", new Query(view -> SHIP.where(view, BY_ZONE, 3), part -> part.zone == 3)),
        Named.of(
            "a range",
            new Query(
                view -> SHIP.range(view, BY_NUMBER, 9000, 40_000),
                part -> part.number >= 9000 && part.number < 40_000)),
        Named.of(
            "a range downwards",
            new Query(
                view -> SHIP.descendingRange(view, BY_NUMBER, null, 40_000),
                part -> part.number < 40_000)),
        Named.of("all", new Query(SHIP::all, _ -> true)));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aWholeResultTakesOneWaitForEachLevel(Query query) {
    Cost cost = costOf(view -> query.run.apply(view).count());

    assertThat(cost.found).isEqualTo(ALL.stream().filter(query.finds).count());
    assertThat(cost.waits).isLessThanOrEqualTo(LEVELS);
    assertThat(cost.bytesFetched).isLessThan(2 * cost.bytesRead);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void anIteratorFetchesInRoundsThatGrow(Query query) {
    Cost cost =
        costOf(
            view -> {
              long found = 0;
              for (Iterator<?> all = query.run.apply(view).iterator(); all.hasNext(); all.next()) {
                found++;
              }
              return found;
            });

    assertThat(cost.found).isEqualTo(ALL.stream().filter(query.finds).count());
    assertThat(cost.waits).isLessThanOrEqualTo(3 * LEVELS);
    assertThat(cost.bytesFetched).isLessThan(2 * cost.bytesRead);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aResultThatIsCutShortFetchesAtMostFiveTimesWhatItReads(Query query) {
    for (int limit : new int[] {1, 100, 1000}) {
      Cost cost = costOf(view -> query.run.apply(view).limit(limit).count());

      assertThat(cost.bytesFetched).as("limit " + limit).isLessThan(5 * cost.bytesRead);
    }
  }

  @Test
  void anEditsQueryWaitsNoMoreOften() {
    try (Keelson cold = Keelson.of(DATABASE.connect())) {
      cold.edit().write("count", tx -> SHIP.range(tx, BY_NUMBER, 9000, 40_000).forEach(_ -> {}));

      assertThat(cold.stats().fetchWaits()).isLessThanOrEqualTo(LEVELS);
    }
  }

  private static Query meeting(Box box) {
    return new Query(
        view -> SHIP.intersecting(view, BY_BOX, box),
        part ->
            part.box.x0 <= box.x1
                && box.x0 <= part.box.x1
                && part.box.y0 <= box.y1
                && box.y0 <= part.box.y1
                && part.box.z0 <= box.z1
                && box.z0 <= part.box.z1);
  }

  private static Cost costOf(Function<ObjectView, Long> count) {
    try (Keelson cold = Keelson.of(DATABASE.connect())) {
      ClientStats before = cold.stats();
      return cold.read(
          view -> {
            long found = count.apply(view);
            ClientStats after = cold.stats();
            long[] read = ((Attempt) view.raw()).readSoFar().toArray();
            return new Cost(
                found,
                after.fetchWaits() - before.fetchWaits(),
                after.bytesReceived() - before.bytesReceived(),
                LongStream.of(read).map(id -> view.raw().read(id, new byte[0])).sum());
          });
    }
  }
}
