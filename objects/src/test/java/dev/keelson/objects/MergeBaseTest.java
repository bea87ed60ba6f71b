package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.KeelsonException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    BODY,
    MODIFY,
    MODIFY_AFTER_A_REDRAW
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void theBaseOfAPutIsWhatWasShownUnlessItsBodyReadALaterVersion(
      boolean bodyReads, boolean isReopened) {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = isReopened ? ann.alternative("wider " + pipe.id()) : ann.edit();
    Pipe shown = session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 2)));
    session.write(
        "widen",
        tx -> {
          if (bodyReads) {
            tx.put(pipe, new Pipe(80, tx.get(pipe).length()));
          } else {
            tx.overwrite(pipe, new Pipe(80, shown.length()));
          }
        });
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
    assertThat(bases).containsExactly(bodyReads ? null : new Pipe(50, 1));
  }

  @ParameterizedTest
  @EnumSource
  void aFieldThatAnEditLeavesAloneHasItsSourceAsBaseOrNone(Source source) {
    for (int last = 1; last <= 3; last++) {
      var versions = List.of(new Pipe(50, 1), new Pipe(50, 2), new Pipe(50, last));
      assertThat(baseOf(Pipe.class, versions, source, old -> new Pipe(80, old.length)))
          .isEqualTo(certainSource(versions, source));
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
                new Round(80, ((Round) old.shape).wall));
    assertThat(baseOf(Spool.class, versions, source, widen))
        .isEqualTo(certainSource(versions, source));
  }

  @ParameterizedTest
  @EnumSource
  void aMergeThatAddsBothChangesCountsEachOnceOrHasNoBase(Source source) {
    for (int last : new int[] {1, 3, 4}) {
      var versions = List.of(new Pipe(50, 1), new Pipe(50, 3), new Pipe(50, last));
      assertThat(baseOf(Pipe.class, versions, source, old -> new Pipe(50, old.length + 10)))
          .isEqualTo(certainSource(versions, source));
    }
  }

  @Test
  void aValueFromTheDisplayThatEqualsTheColleaguesDoesNotHaveThatAsItsBase() {
    var versions = List.of(new Pipe(50, 1), new Pipe(50, 2), new Pipe(50, 3));
    assertThat(
            baseOf(
                Pipe.class,
                versions,
                Source.DISPLAY_AFTER_A_CHECK,
                old -> new Pipe(80, old.length + 1)))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISPLAY_AFTER_A_CHECK", "EARLIER_EDIT"})
  void aCountThatBothHaveRaisedByOneDoesNotLookUnchanged(Source source) {
    var versions = List.of(new Pipe(50, 1), new Pipe(50, 2), new Pipe(50, 3));
    assertThat(baseOf(Pipe.class, versions, source, old -> new Pipe(50, old.length + 1)))
        .isEqualTo(certainSource(versions, source));
  }

  @Test
  void aFieldThatAnEditSetsBackToItsDisplayedValueDoesNotLookUnchanged() {
    var versions = List.of(new Pipe(50, 1), new Pipe(50, 3), new Pipe(60, 3));
    assertThat(baseOf(Pipe.class, versions, Source.BODY, old -> new Pipe(50, old.length - 2)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 10})
  void aMergeThatNeedsAnUncertainBaseIsRefused(int longer) {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write("cut", tx -> tx.put(pipe, new Pipe(50, tx.get(pipe).length + longer)));
    bob.write(tx -> tx.put(pipe, new Pipe(60, 4)));
    List<Clash> clashes = session.clashes();

    assertThatThrownBy(
            () ->
                session.resolve(
                    clashes.getFirst(), Pipe.class, (base, _, _) -> Objects.requireNonNull(base)))
        .isExactlyInstanceOf(KeelsonException.class)
        .hasMessageContaining("Call merge");

    assertThat(session.clashes()).isEqualTo(clashes);
  }

  @Test
  void aPartThatBothHaveReplacedHasNoBase() {
    record Duct(Shape shape) {}
    var versions =
        List.of(new Duct(new Square(5)), new Duct(new Round(5, 1)), new Duct(new Round(5, 2)));
    assertThat(baseOf(Duct.class, versions, Source.BODY, _ -> new Duct(new Round(8, 1)))).isEmpty();
  }

  @Test
  void plainBytesCountAsOneField() {
    long id = bob.update(tx -> tx.raw().create(new byte[] {1, 0}));
    EditingSession session = ann.edit().raw();
    session.read(view -> view.get(id));
    bob.write(tx -> tx.raw().put(id, new byte[] {2, 0}));
    session.write("set", tx -> tx.put(id, new byte[] {Objects.requireNonNull(tx.get(id))[0], 5}));
    session.resolve(
        session.clashes().getFirst(),
        (base, mine, _) -> {
          assertThat(base).isNull();
          return mine;
        });
  }

  @Test
  void aDeletionOfAnUnseenVersionLooksChangedByBoth() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    ObjectEditingSession session = ann.edit();
    session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 3)));
    session.write("delete", tx -> tx.find(pipe).ifPresent(_ -> tx.delete(pipe)));
    session.resolve(
        session.clashes().getFirst(),
        Pipe.class,
        (base, mine, theirs) -> {
          assertThat(base).isNotEqualTo(mine).isNotEqualTo(theirs);
          return mine;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryThatAnEditSetsBackIsKeptOnlyOnPurpose(boolean wasEntered) {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    Index<String, Pipe> byTag = bob.update(tx -> tx.createIndex(String.class, Pipe.class));
    Consumer<ObjectTransaction> toggle =
        tx -> {
          if (byTag.get(tx, "P").isPresent()) {
            byTag.remove(tx, "P");
          } else {
            byTag.put(tx, "P", pipe);
          }
        };
    if (wasEntered) {
      bob.write(toggle);
    }
    ObjectEditingSession session = ann.edit();
    session.read(view -> byTag.get(view, "P").isPresent());
    bob.write(toggle);
    session.write("toggle", toggle);
    Clash clash = session.clashes().getFirst();

    assertThatThrownBy(
            () ->
                session.resolveEntry(
                    clash,
                    Pipe.class,
                    (base, mine, theirs) -> Objects.equals(base, mine) ? theirs : mine))
        .hasMessageContaining("keepMine");

    session.discard(session.resolveEntry(clash, Pipe.class, (_, _, theirs) -> theirs));
    session.keepMine(clash);
    session.save();
    assertThat(bob.<Boolean>read(view -> byTag.get(view, "P").isPresent())).isEqualTo(wasEntered);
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

  /** An edit that reads the second version and writes from the first may also have set it back. */
  private static <T> Optional<T> certainSource(List<T> versions, Source source) {
    return switch (source) {
      case DISPLAY, EARLIER_EDIT -> Optional.of(versions.getFirst());
      case MODIFY_AFTER_A_REDRAW -> Optional.of(versions.get(1));
      default -> Optional.empty();
    };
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
    } else if (source == Source.MODIFY_AFTER_A_REDRAW) {
      session.read(view -> view.get(ref));
    }
    session.write(
        "change",
        tx -> {
          if (source == Source.DISPLAY_AFTER_A_CHECK) {
            tx.get(ref);
          }
          if (source == Source.MODIFY || source == Source.MODIFY_AFTER_A_REDRAW) {
            tx.modify(ref, change);
          } else if (source == Source.BODY || source == Source.DISPLAY_AFTER_A_CHECK) {
            tx.put(ref, change.apply(source == Source.BODY ? tx.get(ref) : shown));
          } else {
            tx.overwrite(ref, change.apply(shown));
          }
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
    return new Spool(Map.of("a", pipe), Set.of("tag " + n), List.of(pipe), new Round(50, n));
  }
}
