package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.UnavailableException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries for which an index with other rounding or defaults only gives the candidates. */
class QueryCandidatesTest {
  record Flange(@MayBeAbsent int rating) {}

  record Box(double x0, double x1) {}

  record Pipe(double x, Box box, List<Flange> flanges) {}

  @StoredAs("Flange")
  record IndexedFlange(Optional<Integer> rating) {}

  @StoredAs("Box")
  record IndexedBox(float x0, float x1) {}

  @StoredAs("Pipe")
  record IndexedPipe(float x, IndexedBox box, List<IndexedFlange> flanges) {}

  @StoredAs("Flange")
  record UnratedFlange() {}

  @StoredAs("Pipe")
  record UnratedPipe(double x, Box box, List<UnratedFlange> flanges) {}

  record Count(long pipes) {}

  enum Query {
    ROUNDED_KEY,
    ROUNDED_BOX,
    DEFAULT
  }

  static final KeyIndex<Pipe, Double> BY_X = KeyIndex.of(Pipe.class, "x", Double.class);
  static final BoxIndex<Pipe, Box> BY_BOX = BoxIndex.of(Pipe.class, "box", Box.class);
  static final KeyIndex<Pipe, Integer> BY_RATING =
      KeyIndex.of(Pipe.class, "flanges.rating", Integer.class);
  static final Pipe OUTSIDE = new Pipe(250_000.004, new Box(250_000.004, 260_000), List.of());

  /** It has the same entries as {@link #OUTSIDE}. */
  static final UnratedPipe INSIDE =
      new UnratedPipe(250_000, new Box(250_000, 260_000), List.of(new UnratedFlange()));

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Table<Pipe> pipes = createTable(db);

  @ParameterizedTest
  @EnumSource
  void anAcceptedCandidateClashesWhenItEntersTheResult(Query query) {
    try (var session = db.edit()) {
      storeCount(session, query);
      Ref<Pipe> candidate = add(OUTSIDE);
      session.clashes().forEach(session::keepMine);
      assertThat(session.clashes()).isEmpty();
      moveInside(candidate);
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);

      session.clashes().forEach(session::keepMine);
      session.save();
      assertThat(db.<Long>read(view -> count(view, query))).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangeSinceTheListingIsNotAcceptedInAReopenedSession(Query query, @TempDir Path folder) {
    try (var session = db.edit(folder.resolve("work"))) {
      storeCount(session, query);
      Ref<Pipe> candidate = add(OUTSIDE);
      moveInside(add(OUTSIDE)); // Nothing is listed until the result has changed.
      var listed = session.clashes();
      moveInside(candidate);
      listed.forEach(session::keepMine);
    }
    try (var session = db.edit(folder.resolve("work"))) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCandidateThatIsListedBesideAChangeOfTheResultIsAcceptedAsItWas(Query query) {
    try (var session = db.edit()) {
      storeCount(session, query);
      Ref<Pipe> candidate = add(OUTSIDE);
      moveInside(add(OUTSIDE));
      var listed = session.clashes();
      moveInside(candidate);
      listed.forEach(session::keepMine);
      assertThat(session.clashes()).singleElement().matches(clash -> clash.id() == candidate.id());
    }
  }

  @Test
  void aMemberThatHasLostItsEntryClashesWhenItTakesTheDefault() {
    Ref<Pipe> member = add(rated(1));
    try (var session = db.alternative("count")) {
      storeCount(session, Query.DEFAULT);
      db.write(tx -> tx.forcePut(member, OUTSIDE));
      moveInside(add(OUTSIDE));
      session.clashes().forEach(session::keepMine);
    }
    moveInside(member);
    try (var session = db.alternative("count")) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    }
  }

  @Test
  void anAcceptedMemberMayChangeIfEntriesDecideTheQuery() {
    try (var session = db.edit()) {
      session.write("count", tx -> tx.create(new Count(pipes.where(tx, BY_RATING, 40).count())));
      Ref<Pipe> member = add(rated(1));
      session.clashes().forEach(session::keepMine);
      db.write(tx -> tx.forcePut(member, rated(2)));
      assertThat(session.clashes()).isEmpty();
    }
  }

  @Test
  void aCandidateOutsideTheResultIsNoClash() {
    try (var session = db.edit()) {
      storeCount(session, Query.ROUNDED_KEY);
      add(OUTSIDE);
      assertThat(session.clashes()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = ConflictException.class)
  void aCandidateOutsideTheResultOfANestedReadIsNoClash() {
    try (var session = db.edit()) {
      session.write(
          "count",
          tx -> tx.create(new Count(db.<Long>read(view -> count(view, Query.ROUNDED_KEY)))));
      add(OUTSIDE);
      assertThat(session.save()).isPositive();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = ConflictException.class)
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberIn() {
    saveBesideACandidateAfterMoving(1, 250_000);
  }

  @Test
  @ExpectedToFail(withExceptions = ConflictException.class)
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberOut() {
    saveBesideACandidateAfterMoving(250_000, 1);
  }

  @Test
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberElsewhere() {
    saveBesideACandidateAfterMoving(1, 2);
  }

  @Test
  @ExpectedToFail(withExceptions = UnavailableException.class)
  void aNewCandidateLeavesTheQueryReadableOffline() {
    add(OUTSIDE);
    try (Keelson laptop = Keelson.of(database.connect())) {
      assertThat(laptop.<Long>read(view -> count(view, Query.DEFAULT))).isZero();
      db.write(tx -> pipes.add(tx, tx.createApart(OUTSIDE)));
      assertThat(laptop.<Long>read(view -> pipes.all(view).count())).isEqualTo(2);
      assertThat(count(laptop.offline(), Query.DEFAULT)).isZero();
    }
  }

  private void saveBesideACandidateAfterMoving(double from, double to) {
    Ref<Pipe> member = add(rated(from));
    try (var session = db.edit()) {
      session.write(
          "move and count",
          tx -> {
            tx.put(member, rated(to));
            tx.create(new Count(count(tx, Query.ROUNDED_KEY)));
          });
      add(OUTSIDE);
      assertThat(session.save()).isPositive();
    }
  }

  private static Table<Pipe> createTable(Keelson db) {
    db.write(
        tx ->
            tx.setRoot(
                Root.ofTable("pipes", IndexedPipe.class),
                tx.createTable(
                    IndexedPipe.class,
                    KeyIndex.of(IndexedPipe.class, "x", Float.class),
                    KeyIndex.of(IndexedPipe.class, "flanges.rating", Integer.class),
                    BoxIndex.of(IndexedPipe.class, "box", IndexedBox.class))));
    return db.read(view -> view.root(Root.ofTable("pipes", Pipe.class)));
  }

  private static Pipe rated(double x) {
    return new Pipe(x, new Box(0, 1), List.of(new Flange(40)));
  }

  private long count(ObjectView view, Query query) {
    return switch (query) {
      case ROUNDED_KEY -> pipes.where(view, BY_X, 250_000.0).count();
      case ROUNDED_BOX -> pipes.intersecting(view, BY_BOX, new Box(0, 250_000)).count();
      case DEFAULT -> pipes.range(view, BY_RATING, null, 10).count();
    };
  }

  private void storeCount(ObjectEditingSession session, Query query) {
    session.write("count", tx -> tx.create(new Count(count(tx, query))));
  }

  private Ref<Pipe> add(Pipe pipe) {
    return db.update(tx -> pipes.create(tx, pipe));
  }

  private void moveInside(Ref<Pipe> pipe) {
    db.write(tx -> tx.forcePut(pipe.as(UnratedPipe.class), INSIDE));
  }
}
