package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ConflictException;
import dev.keelson.client.ConstraintException;
import dev.keelson.objects.Yard.Box;
import dev.keelson.objects.Yard.Item;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A commit validates only a table's leaves. Here a colleague splits, joins and empties them between
 * a transaction's query and its commit.
 */
class TableRaceTest {
  record Frame(int deck, int number, Box box, Ref<Item> item) {}

  /** All frames are on one deck, and so in one tree. */
  record Position(int deck, int number) {}

  private record Query(Function<ObjectView, Stream<Ref<Frame>>> stored, IntPredicate matches) {}

  private record Outcome(List<Ref<Frame>> found, Ref<Frame> added) {}

  static final KeyIndex<Frame, Position> POSITION =
      KeyIndex.composite(Frame.class, Position.class).unique();
  static final KeyIndex<Frame, Ref<Item>> ITEM =
      KeyIndex.ofRef(Frame.class, "item", Item.class).restrict();
  static final BoxIndex<Frame, Box> BOX = BoxIndex.of(Frame.class, "box", Box.class);

  private static final int ROUNDS = 50;
  private static final int FRAMES_AN_ITEM = 50;

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(database.connect());
  @AutoClose final Keelson bob = Keelson.of(database.connect());
  final Table<Frame> frames = bob.update(tx -> tx.createTable(Frame.class, POSITION, ITEM, BOX));
  final List<Ref<Item>> items = new ArrayList<>();
  final Map<Integer, Ref<Frame>> model = new HashMap<>();

  /** The trees hover between one level and two, have two, or hover between two and three. */
  @ParameterizedTest
  @ValueSource(ints = {150, 1000, 5000})
  void whatCommitsHasSeenTheColleaguesChanges(int numbers) {
    Random random = new Random(numbers);
    Table<Item> catalogue = bob.update(tx -> tx.createTable(Item.class));
    items.addAll(
        bob.update(
            tx ->
                Stream.generate(() -> catalogue.create(tx, new Item("frame")))
                    .limit(numbers / FRAMES_AN_ITEM)
                    .toList()));
    int commits = 0;
    for (int round = 0; round < ROUNDS; round++) {
      int from = random.nextInt(numbers);
      int to = Math.min(numbers, from + 1 + random.nextInt(random.nextBoolean() ? 3 : numbers / 3));
      boolean fills = random.nextBoolean();
      Query query = query(random, random.nextInt(numbers));
      int number = random.nextInt(numbers);
      commits += race(query, () -> change(from, to, fills), number, round % 3 == 0) ? 1 : 0;
    }
    assertThat(commits).isGreaterThan(ROUNDS / 10);
    assertThat(Yard.faults(bob)).isEmpty();
  }

  /** Tells whether the transaction committed. */
  private boolean race(Query query, Runnable colleague, int number, boolean isOpen) {
    AtomicBoolean isFirstRun = new AtomicBoolean(true);
    Function<ObjectTransaction, Outcome> body =
        tx -> {
          List<Ref<Frame>> found = query.stored.apply(tx).toList();
          if (isFirstRun.getAndSet(false)) {
            colleague.run();
          }
          return new Outcome(found, add(tx, number));
        };
    try {
      Outcome outcome = isOpen ? inOpenTransaction(body) : ann.update(body);
      assertThat(outcome.found)
          .containsExactlyInAnyOrderElementsOf(
              model.keySet().stream().filter(query.matches::test).map(model::get).toList());
      assertThat(model.put(number, outcome.added)).isNull();
      return true;
    } catch (ConstraintException e) {
      assertThat(model).containsKey(number);
    } catch (ConflictException e) {
      assertThat(isOpen).isTrue();
    }
    return false;
  }

  private Outcome inOpenTransaction(Function<ObjectTransaction, Outcome> body) {
    try (var tx = ann.begin()) {
      Outcome outcome = body.apply(tx);
      tx.commit();
      return outcome;
    }
  }

  private Query query(Random random, int from) {
    int to = from + 1 + random.nextInt(40);
    Position low = new Position(0, from);
    Position high = new Position(0, to);
    Box box = new Box(from, 0, 0, to, 1, 1);
    int item = from / FRAMES_AN_ITEM;
    IntPredicate between = number -> from <= number && number < to;
    return switch (random.nextInt(4)) {
      case 0 -> new Query(view -> frames.range(view, POSITION, low, high), between);
      case 1 -> new Query(view -> frames.descendingRange(view, POSITION, low, high), between);
      case 2 ->
          new Query(
              view -> frames.intersecting(view, BOX, box), number -> Box.at(number).meets(box));
      default ->
          new Query(
              view -> frames.where(view, ITEM, items.get(item)),
              number -> number / FRAMES_AN_ITEM == item);
    };
  }

  private void change(int from, int to, boolean fills) {
    List<Integer> numbers =
        IntStream.range(from, to).filter(n -> model.containsKey(n) != fills).boxed().toList();
    if (fills) {
      var added = bob.update(tx -> numbers.stream().map(n -> add(tx, n)).toList()).iterator();
      numbers.forEach(number -> model.put(number, added.next()));
    } else {
      List<Ref<Frame>> gone = numbers.stream().map(model::remove).toList();
      bob.write(tx -> gone.forEach(tx::delete));
    }
  }

  private Ref<Frame> add(ObjectTransaction tx, int number) {
    return frames.create(
        tx, new Frame(0, number, Box.at(number), items.get(number / FRAMES_AN_ITEM)));
  }
}
