package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.UnavailableException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  @StoredAs("Pipe")
  record Meshed(double x, Box box, List<Flange> flanges, Blob mesh) {}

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

  @TempDir Path folder;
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
  void aChangeSinceTheListingIsNotAcceptedInAReopenedSession(Query query) {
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
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberIn() {
    saveBesideACandidateAfterMoving(1, 250_000);
  }

  @Test
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberOut() {
    saveBesideACandidateAfterMoving(250_000, 1);
  }

  @Test
  void aCandidateOutsideTheResultIsNoClashAfterTheBodyMovedAMemberElsewhere() {
    saveBesideACandidateAfterMoving(1, 2);
  }

  @Test
  void aNewCandidateLeavesTheQueryReadableOffline() {
    add(OUTSIDE);
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> count(view, Query.DEFAULT))).isZero();
      db.write(tx -> pipes.add(tx, tx.createApart(OUTSIDE)));
      assertThat(laptop.<Long>read(view -> pipes.all(view).count())).isEqualTo(2);
      assertThat(countOffline(laptop, Query.DEFAULT)).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void soDoManyThatSplitItsLeaves(Query query) {
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> count(view, query))).isZero();
      for (int round = 1; round <= 3; round++) {
        addApart(150);
        laptop.write(tx -> tx.create(new Count(0))); // Its offline view is then at least this new.
        assertThat(countOffline(laptop, query)).isEqualTo(150L * round);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAnUnreadMemberThatMovesIntoTheResult(Query query) {
    Ref<Pipe> member = db.update(tx -> tx.createApart(rated(1)));
    db.write(tx -> pipes.add(tx, member));
    try (Keelson laptop = withCacheFile();
        var session = laptop.edit()) {
      storeCount(session, query);
      moveInside(member);
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(countOffline(laptop, query)).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void soDoThoseThatCameWhileTheProgramWasClosed(Query query) {
    addApart(100);
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> count(view, query))).isEqualTo(100);
    }
    addApart(100);
    try (Keelson laptop = withCacheFile()) {
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(countOffline(laptop, query)).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @EnumSource
  void soDoRandomChangesThatGrowAndShrinkItsTrees(Query query) {
    Random random = new Random(1);
    List<Ref<Pipe>> members = new ArrayList<>(addApart(100));
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> count(view, query))).isEqualTo(100);
      for (int round = 0; round < 8; round++) {
        members.addAll(addApart(random.nextInt(round < 4 ? 200 : 5)));
        Collections.shuffle(members, random);
        List<Ref<Pipe>> deleted = members.subList(0, members.size() * round / 10);
        db.write(tx -> deleted.forEach(tx::forceDelete));
        deleted.clear();
        List<Pipe> values = List.of(OUTSIDE, rated(1), rated(250_000));
        for (Ref<Pipe> member : members.subList(0, Math.min(10, members.size()))) {
          Pipe value = values.get(random.nextInt(values.size()));
          db.write(tx -> tx.forcePut(member, value));
        }
        laptop.write(tx -> tx.create(new Count(0)));
        assertThat(countOffline(laptop, query))
            .isEqualTo(db.<Long>read(view -> count(view, query)));
      }
    }
  }

  @Test
  void largeNeighboursOfACandidatePushNothingOut() {
    for (int i = 0; i < 40; i++) {
      var far = new Meshed(1, new Box(300_000 + i, 310_000), List.of(), Blob.of(new byte[1 << 20]));
      db.write(tx -> pipes.add(tx, tx.createApart(far).as(Pipe.class)));
    }
    List<Long> drawings =
        db.raw()
            .update(
                tx -> Stream.generate(() -> tx.createApart(new byte[100_000])).limit(40).toList());
    var options =
        database.options().withCacheFile(folder.resolve("cache")).withCacheBytes(16 << 20);
    try (Keelson laptop = Keelson.of(database.connect(options))) {
      laptop.raw().read(view -> drawings.stream().map(view::get).toList());
      assertThat(laptop.<Long>read(view -> count(view, Query.ROUNDED_BOX))).isZero();
      addApart(1);
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(countOffline(laptop, Query.ROUNDED_BOX)).isOne();
      assertThat(drawings).allMatch(id -> laptop.raw().offline().get(id) != null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aFewLargeNewCandidatesLeaveTheQueryReadableOffline(int count) {
    queryOfflineAfterAddingLarge(count, laptop -> count(laptop.offline(), Query.ROUNDED_KEY));
  }

  /** No commit waits for so many, so they come in the background. */
  @Test
  void manyLargeNewCandidatesLeaveTheQueryReadableOffline() {
    queryOfflineAfterAddingLarge(30, laptop -> countOffline(laptop, Query.ROUNDED_KEY));
  }

  private void queryOfflineAfterAddingLarge(int count, ToLongFunction<Keelson> offline) {
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> count(view, Query.ROUNDED_KEY))).isZero();
      var large = new Meshed(OUTSIDE.x, OUTSIDE.box, List.of(), Blob.of(new byte[100_000]));
      db.write(
          tx -> {
            for (int i = 0; i < count; i++) {
              pipes.add(tx, tx.createApart(large).as(Pipe.class));
            }
          });
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(offline.applyAsLong(laptop)).isZero();
    }
  }

  @Test
  void aQueryThatEntriesDecideFetchesNoMembers() {
    try (Keelson laptop = withCacheFile()) {
      assertThat(laptop.<Long>read(view -> pipes.where(view, BY_RATING, 40).count())).isZero();
      Ref<Pipe> member = db.update(tx -> tx.createApart(rated(1)));
      db.write(tx -> pipes.add(tx, member));
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(pipes.where(laptop.offline(), BY_RATING, 40)).containsExactly(member);
      assertThatThrownBy(() -> laptop.offline().get(member))
          .isInstanceOf(UnavailableException.class);
    }
  }

  /** The body stays at its snapshot, or moves on with the nested read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNestedReadClashesOnlyOnceItsResultHasChanged(boolean isApart) {
    Ref<Pipe> candidate = add(OUTSIDE);
    Ref<Pipe> own = add(OUTSIDE);
    moveInside(own);
    try (Keelson laptop = Keelson.of(database.connect());
        var session = laptop.edit()) {
      session.write("move out", tx -> tx.forcePut(own, rated(1)));
      session.write("count", tx -> tx.create(new Count(countNested(laptop, tx, isApart, null))));
      db.write(tx -> tx.put(candidate, new Pipe(OUTSIDE.x, new Box(7, 8), List.of())));
      add(OUTSIDE);
      assertThat(session.clashes()).isEmpty();
      moveInside(candidate);
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCandidateThatANestedReadAlsoGetsClashes(boolean isApart) {
    Ref<Pipe> candidate = add(OUTSIDE);
    try (Keelson laptop = Keelson.of(database.connect());
        var session = laptop.edit()) {
      session.write(
          "count", tx -> tx.create(new Count(countNested(laptop, tx, isApart, candidate))));
      db.write(tx -> tx.put(candidate, new Pipe(OUTSIDE.x, new Box(7, 8), List.of())));
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBodyThatMovedAndDeletedMembersClashesOnlyOnceItsResultHasChanged(Query query) {
    List<Ref<Pipe>> inside = addApart(3);
    Ref<Pipe> comes = add(rated(1));
    try (var session = db.edit()) {
      session.write(
          "move and count",
          tx -> {
            tx.delete(inside.get(0));
            tx.forcePut(inside.get(1), OUTSIDE);
            tx.forcePut(comes.as(UnratedPipe.class), INSIDE);
            tx.create(new Count(count(tx, query)));
            tx.forcePut(inside.get(2), OUTSIDE);
          });
      Ref<Pipe> candidate = add(OUTSIDE);
      assertThat(session.clashes()).isEmpty();
      moveInside(candidate);
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    }
  }

  /** A body cannot move on once it has shown its commit's number and a later commit exists. */
  private long countNested(
      Keelson laptop, ObjectTransaction tx, boolean isApart, @Nullable Ref<Pipe> alsoRead) {
    if (isApart) {
      assertThat(tx.raw().commitNumber()).isPositive();
      db.write(other -> other.create(new Count(0)));
    }
    return laptop.read(
        view -> {
          long count = count(view, Query.ROUNDED_KEY);
          return alsoRead == null ? count : count + view.get(alsoRead).flanges().size();
        });
  }

  /** Members that are in every query's result, each on a page of its own. */
  private List<Ref<Pipe>> addApart(int count) {
    return db.update(
        tx -> {
          List<Ref<Pipe>> added =
              Stream.generate(() -> tx.createApart(INSIDE).as(Pipe.class)).limit(count).toList();
          added.forEach(member -> pipes.add(tx, member));
          return added;
        });
  }

  private void saveBesideACandidateAfterMoving(double from, double to) {
    Ref<Pipe> member = add(rated(from));
    try (var session = db.edit()) {
      session.write(
          "move and count",
          tx -> {
            tx.overwrite(member, rated(to));
            tx.create(new Count(count(tx, Query.ROUNDED_KEY)));
          });
      add(OUTSIDE);
      assertThat(session.save()).isPositive();
    }
  }

  /** A transaction waits only briefly for the cache to fetch what the view needs. */
  @Test
  @ExpectedToFail(
      value = "Only a client with a cache file fetches new candidates",
      withExceptions = UnavailableException.class)
  void aNewCandidateLeavesTheQueryReadableOfflineWithoutACacheFile() {
    add(OUTSIDE);
    try (Keelson laptop = Keelson.of(database.connect())) {
      assertThat(laptop.<Long>read(view -> count(view, Query.DEFAULT))).isZero();
      db.write(tx -> pipes.add(tx, tx.createApart(INSIDE).as(Pipe.class)));
      laptop.write(tx -> tx.create(new Count(0)));
      assertThat(countOffline(laptop, Query.DEFAULT)).isOne();
    }
  }

  private long countOffline(Keelson laptop, Query query) {
    long giveUp = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (true) {
      try {
        return count(laptop.offline(), query);
      } catch (UnavailableException e) {
        if (System.nanoTime() - giveUp > 0) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    }
  }

  private Keelson withCacheFile() {
    return Keelson.of(database.connect(database.options().withCacheFile(folder.resolve("cache"))));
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
