package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merge's base is what the session's value was made from, so a merge by field loses nothing. */
class MergeBaseTest {
  record Pipe(int bore, int length) {}

  sealed interface Shape {}

  record Round(int bore, int wall) implements Shape {}

  record Square(int side) implements Shape {}

  record Spool(Map<String, Pipe> pipes, Set<String> tags, List<Pipe> legs, Shape shape) {}

  /** Where an edit gets the value that it changes. */
  enum Source {
    DISPLAY,
    DISPLAY_AFTER_A_CHECK,
    DISPLAY_AFTER_ANOTHER_EDIT,
    EARLIER_EDIT,
    BODY
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());

  @Test
  void aBodyThatOnlyChecksTheObjectStillWritesWhatWasShown() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write(
        "widen", tx -> tx.find(pipe).ifPresent(_ -> tx.put(pipe, new Pipe(80, shown.length))));
    session.resolve(session.clashes().getFirst(), Pipe.class, (base, _, _) -> base);
    assertThat(session.<Pipe>read(view -> view.get(pipe))).isEqualTo(shown);
  }

  @Test
  void aFieldComputedFromTheDisplayHasThatBaseThoughTheBodyChecksTheObject() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write(
        "lengthen",
        tx -> tx.find(pipe).ifPresent(_ -> tx.put(pipe, new Pipe(50, shown.length + 10))));
    session.resolve(session.clashes().getFirst(), Pipe.class, (base, _, _) -> base);
    assertThat(session.<Pipe>read(view -> view.get(pipe))).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void theBaseIsWhatTheBodyReadOrElseWhatWasShown(boolean bodyReads, boolean isReopened) {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = isReopened ? ann.alternative("wider " + pipe.id()) : ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 2)));
    session.write(
        "widen", tx -> tx.put(pipe, new Pipe(80, (bodyReads ? tx.get(pipe) : shown).length())));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    if (isReopened) {
      session.close();
      session = ann.alternative("wider " + pipe.id());
    }

    List<@Nullable Pipe> bases = new ArrayList<>();
    session.resolve(
        session.clashes().getFirst(),
        Pipe.class,
        (base, mine, _) -> {
          bases.add(base);
          return mine;
        });
    assertThat(bases).containsExactly(new Pipe(50, bodyReads ? 2 : 1));
  }

  @ParameterizedTest
  @EnumSource
  void aFieldThatAColleagueChangedIsTheirsOrElseInConflict(Source source) {
    for (int last = 1; last <= 3; last++) {
      var versions = List.of(new Pipe(50, 1), new Pipe(50, 2), new Pipe(50, last));
      assertThat(baseOf(Pipe.class, versions, source, old -> new Pipe(80, old.length)))
          .contains(versions.get(source == Source.BODY ? 1 : 0));
      Optional<Pipe> base =
          baseOf(Pipe.class, versions, source, old -> new Pipe(50, old.length + 10));
      // A body that does not read cannot have seen the length that the colleague took back.
      assertThat(base).contains(versions.get(last == 1 && source != Source.DISPLAY ? 1 : 0));
    }
  }

  @ParameterizedTest
  @EnumSource
  void theRuleHoldsInsideMapsSetsAndLists(Source source) {
    List<Spool> versions = List.of(spool(1), spool(2), spool(3));
    UnaryOperator<Spool> widen =
        old ->
            new Spool(
                Map.of("a", new Pipe(80, old.legs.getFirst().length)),
                Set.of(old.tags.iterator().next(), "wide"),
                List.of(new Pipe(80, old.legs.getFirst().length)),
                old.shape instanceof Round round ? new Round(80, round.wall) : new Square(80));
    assertThat(baseOf(Spool.class, versions, source, widen))
        .contains(versions.get(source == Source.BODY ? 1 : 0));
  }

  @Test
  void eachFieldHasItsOwnSource() {
    var versions = List.of(new Pipe(50, 1), new Pipe(60, 2), new Pipe(70, 3));
    assertThat(baseOf(Pipe.class, versions, Source.BODY, old -> new Pipe(50, old.length)))
        .contains(new Pipe(50, 2));
  }

  @Test
  @ExpectedToFail(
      value = "The only base that gives this sum would hide that both have changed the field",
      withExceptions = AssertionError.class)
  void aMergeThatAddsBothChangesCountsEachOnce() {
    var versions = List.of(new Pipe(50, 1), new Pipe(50, 3), new Pipe(50, 4));
    Pipe base =
        baseOf(Pipe.class, versions, Source.BODY, old -> new Pipe(50, old.length + 10))
            .orElseThrow();
    assertThat(13 + 4 - base.length).isEqualTo(14);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aFieldThatAnEditSetsBackToItsDisplayedValueCountsAsChanged() {
    var versions = List.of(new Pipe(50, 1), new Pipe(50, 3), new Pipe(60, 3));
    Optional<Pipe> base =
        baseOf(Pipe.class, versions, Source.BODY, old -> new Pipe(50, old.length - 2));
    assertThat(base.map(Pipe::length)).isNotEqualTo(Optional.of(1));
  }

  @Test
  void thereIsNoBaseWhereNoneIsSafe() {
    record Legs(List<Pipe> all) {}
    record Span(int from, int to) {
      Span {
        if (from > to) {
          throw new IllegalArgumentException("It ends before it begins");
        }
      }
    }
    var lists = List.of(new Legs(spool(1).legs), new Legs(spool(2).legs), new Legs(spool(3).legs));
    Legs longer = new Legs(List.of(new Pipe(1, 1), new Pipe(80, 2)));
    assertThat(baseOf(Legs.class, lists, Source.BODY, _ -> longer)).isEmpty();
    var spans = List.of(new Span(1, 2), new Span(5, 6), new Span(5, 7));
    assertThat(baseOf(Span.class, spans, Source.BODY, old -> new Span(old.from, 9))).isEmpty();
  }

  @Test
  void aRootThatAColleagueHasSetBackCountsAsTheirChange() {
    Root<Ref<Pipe>> main = Root.of("main", Pipe.class);
    Ref<Pipe> first = bob.update(tx -> tx.create(new Pipe(1, 1)));
    bob.write(tx -> tx.setRoot(main, first));
    ObjectEditingSession session = ann.edit();
    session.read(view -> view.root(main));
    bob.write(tx -> tx.setRoot(main, tx.create(new Pipe(2, 2))));
    session.write("set again", tx -> tx.setRoot(main, tx.root(main)));
    bob.write(tx -> tx.setRoot(main, first));
    session.resolveEntry(
        session.clashes().getFirst(),
        Pipe.class,
        (base, mine, theirs) -> Objects.equals(base, mine) ? theirs : mine);
    session.save();
    assertThat(bob.<Ref<Pipe>>read(view -> view.root(main))).isEqualTo(first);
  }

  /** The colleague stores the second version before the edit, and the third after it. */
  private <T> Optional<T> baseOf(
      Class<T> type, List<T> versions, Source source, UnaryOperator<T> change) {
    Ref<T> ref = Ref.of(type, bob.update(tx -> tx.create(versions.getFirst())).id());
    ObjectEditingSession session = ann.edit();
    T shown =
        source == Source.EARLIER_EDIT
            ? session.update("look", tx -> tx.get(ref))
            : session.read(view -> view.get(ref));
    bob.write(tx -> tx.put(ref, versions.get(1)));
    if (source == Source.DISPLAY_AFTER_ANOTHER_EDIT) {
      session.write("first", tx -> tx.modify(ref, change));
    }
    session.write(
        "change",
        tx -> {
          if (source == Source.DISPLAY_AFTER_A_CHECK) {
            tx.get(ref);
          }
          tx.put(ref, change.apply(source == Source.BODY ? tx.get(ref) : shown));
        });
    bob.write(tx -> tx.put(ref, versions.getLast()));
    List<Optional<T>> bases = new ArrayList<>();
    session.resolve(
        session.clashes().getLast(),
        type,
        (base, mine, _) -> {
          bases.add(Optional.ofNullable(base));
          return mine;
        });
    return bases.getFirst();
  }

  private static Spool spool(int n) {
    Pipe pipe = new Pipe(50, n);
    Shape shape = n == 1 ? new Square(50) : new Round(50, n);
    return new Spool(Map.of("a", pipe), Set.of("tag " + n), List.of(pipe), shape);
  }
}
