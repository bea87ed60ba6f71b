package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits and followers whose queries have defaults that a table of format 1 lacks. */
@Timeout(120)
class OldTableQueriesTest {
  record Flange(@MayBeAbsent int rating) {}

  record Span(@MayBeAbsent float from, @MayBeAbsent float to) {}

  record Pipe(int mark, @MayBeAbsent int deck, List<Flange> flanges, Span span) {}

  record Blank() {}

  @StoredAs("Pipe")
  record OlderPipe(int mark, List<Blank> flanges, Blank span) {}

  static final KeyIndex<Pipe, Integer> DECK = KeyIndex.of(Pipe.class, "deck", Integer.class);
  static final KeyIndex<Pipe, Integer> RATING =
      KeyIndex.of(Pipe.class, "flanges.rating", Integer.class);
  static final BoxIndex<Pipe, Span> SPAN = BoxIndex.of(Pipe.class, "span", Span.class);
  static final Pipe PLAIN = new Pipe(0, 7, List.of(), new Span(7, 8));
  static final OlderPipe UNRATED = new OlderPipe(0, List.of(new Blank()), new Blank());

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Pipe> pipes = db.update(tx -> tx.createTable(Pipe.class, DECK, RATING, SPAN));
  final List<Ref<Pipe>> members = new ArrayList<>();

  @BeforeEach
  void makeTheTableOld() {
    TableFormatTest.rewriteInFormat1(db, pipes.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aReopenedEditClashesJustIfItsResultHasChanged(int seed, @TempDir Path folder) {
    Random random = new Random(seed);
    IntStream.range(0, 6).forEach(_ -> members.add(db.update(tx -> pipes.create(tx, PLAIN))));
    for (int round = 0; round < 100; round++) {
      String name = "work " + round;
      Supplier<ObjectEditingSession> open =
          () -> seed % 2 == 0 ? db.alternative(name) : db.edit(folder.resolve(name));
      Query query = queries().get(round % queries().size());
      try (var session = open.get()) {
        session.write("list", tx -> tx.create(new Flange(query.members.apply(tx).toList().size())));
      }
      List<Object> before = db.read(query::result);
      changeAMember(random);
      try (var session = open.get()) {
        if (db.read(query::result).equals(before)) {
          session.save();
        } else {
          assertThatThrownBy(session::save, name).isInstanceOf(ConflictException.class);
        }
      }
    }
  }

  @Test
  void unsavedMembersInTheResultAreNoChange() {
    Ref<Pipe> moved = db.update(tx -> pipes.create(tx, PLAIN));
    Pipe low = new Pipe(0, 0, List.of(), PLAIN.span);
    ObjectEditingSession session = db.edit();
    session.write("move", tx -> tx.overwrite(moved, low));
    session.write(
        "add",
        tx -> {
          pipes.create(tx, low);
          assertThat(pipes.where(tx, DECK, 0)).hasSize(2);
        });
    db.write(tx -> pipes.create(tx, PLAIN));
    assertThat(session.clashes()).isEmpty();
    db.write(tx -> pipes.create(tx, low));
    assertThat(session.clashes()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheBodyUsesBesideTheQueryStillClashes(boolean isQueryFirst) {
    Ref<Pipe> pipe = db.update(tx -> pipes.create(tx, PLAIN));
    List<Function<ObjectTransaction, Object>> uses =
        List.of(
            tx -> tx.get(pipe),
            tx -> tx.version(pipe),
            _ -> db.read(view -> view.get(pipe)),
            tx -> pipes.range(tx, DECK, 1, null).toList(),
            tx -> {
              tx.forceDelete(pipe);
              return pipe;
            });
    for (var use : uses) {
      ObjectEditingSession session = db.edit();
      List<Function<ObjectTransaction, Object>> steps =
          List.of(tx -> pipes.where(tx, RATING, 0).toList(), use);
      session.update(
          "use",
          tx ->
              (isQueryFirst ? steps : steps.reversed())
                  .stream().map(step -> step.apply(tx)).toList());
      db.write(tx -> tx.modify(pipe, old -> new Pipe(0, old.deck + 1, old.flanges, old.span)));
      assertThat(session.clashes()).as("use %d", uses.indexOf(use)).isNotEmpty();
    }
  }

  @Test
  void aQueryIsFollowedThoughItReadsMoreThanCanBeWatched() throws InterruptedException {
    db.dropIndex(pipes, DECK);
    db.dropIndex(pipes, SPAN);
    for (int i = 0; i < 10; i++) {
      db.write(
          tx ->
              IntStream.range(0, Limits.WATCHED_OBJECTS / 10)
                  .forEach(_ -> pipes.create(tx, PLAIN)));
    }
    Ref<Pipe> pipe = db.update(tx -> pipes.create(tx, PLAIN));
    var root = Root.ofTable("pipes", Pipe.class);
    db.write(tx -> tx.setRoot(root, pipes));
    BlockingQueue<Matches<Pipe>> told = new LinkedBlockingQueue<>();
    try (var _ = db.follow(view -> view.root(root).where(view, RATING, 0), told::add)) {
      assertThat(told.take().present()).isEmpty();
      db.write(tx -> tx.forcePut(pipe.as(OlderPipe.class), UNRATED));
      assertThat(told.take().present()).hasSize(1);
      db.write(tx -> tx.forcePut(pipe, PLAIN));
      assertThat(told.take().gone()).containsExactly(pipe);
    }
  }

  /**
   * @param order gives what places a member in the result
   */
  private record Query(
      Function<ObjectView, Stream<Ref<Pipe>>> members, Function<Pipe, Object> order) {
    List<Object> result(ObjectView view) {
      return members
          .apply(view)
          .<Object>map(pipe -> List.of(pipe, order.apply(view.get(pipe))))
          .toList();
    }
  }

  private List<Query> queries() {
    return List.of(
        new Query(view -> pipes.where(view, DECK, 0), Pipe::deck),
        new Query(view -> pipes.where(view, RATING, 0), _ -> 0),
        new Query(view -> pipes.range(view, DECK, null, 2), Pipe::deck),
        new Query(view -> pipes.range(view, DECK, 0, null).limit(2), Pipe::deck),
        new Query(view -> pipes.descendingRange(view, DECK, 0, 3).limit(2), Pipe::deck),
        new Query(
            view ->
                pipes
                    .intersecting(view, SPAN, new Span(0, 1.1f))
                    .sorted(Comparator.comparingLong(Ref::id)),
            _ -> 0));
  }

  private void changeAMember(Random random) {
    int position = random.nextInt(members.size());
    if (random.nextInt(3) == 0) {
      Ref<Pipe> gone = members.set(position, db.update(tx -> pipes.create(tx, PLAIN)));
      db.write(tx -> tx.delete(gone));
    }
    Ref<Pipe> pipe = members.get(position);
    int mark = random.nextInt();
    int key = random.nextInt(4);
    int flanges = random.nextInt(2);
    if (random.nextInt(3) == 0) {
      var older = new OlderPipe(mark, UNRATED.flanges.subList(0, flanges), new Blank());
      db.write(tx -> tx.forcePut(pipe.as(OlderPipe.class), older));
    } else {
      var newer =
          new Pipe(mark, key, List.of(new Flange(key)).subList(0, flanges), new Span(key, key + 1));
      db.write(tx -> tx.forcePut(pipe, newer));
    }
  }
}
