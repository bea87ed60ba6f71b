package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library merges an object's own stored fields, and asks about those that both changed. */
class MergeByFieldTest {
  record Pipe(int bore, int length) {}

  @StoredAs("Pipe")
  record RatedPipe(int bore, int length, @MayBeAbsent int rating) {}

  @StoredAs("Pipe")
  record OlderPipe(int bore, int length, UnknownFields rest) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final ObjectEditingSession session = ann.edit();
  final List<String> asked = new ArrayList<>();

  @Test
  void changesOfDifferentFieldsNeedNoQuestion() {
    Ref<Pipe> pipe = clashOver(new Pipe(50, 1), new Pipe(80, 1), new Pipe(50, 9));
    assertThat(merged(pipe, Pipe.class, true)).isEqualTo(new Pipe(80, 9));
    assertThat(asked).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUserChoosesAFieldThatBothChanged(boolean keepsMine) {
    Ref<Pipe> pipe = clashOver(new Pipe(50, 1), new Pipe(80, 1), new Pipe(65, 9));
    assertThat(merged(pipe, Pipe.class, keepsMine)).isEqualTo(new Pipe(keepsMine ? 80 : 65, 9));
    assertThat(asked).containsExactly("bore");
  }

  @Test
  void theSameChangeByBothIsAQuestion() {
    Ref<Pipe> pipe = clashOver(new Pipe(50, 10), new Pipe(50, 9), new Pipe(50, 9));
    assertThatThrownBy(() -> session.resolve(clash(), Pipe.class, (_, mine, _) -> mine))
        .hasMessageContainingAll("same change", "length", "merge");
    assertThatThrownBy(() -> session.raw().resolve(clash(), (_, mine, _) -> mine))
        .hasMessageContainingAll("same change", "keepMine");
    Edit sum =
        session.resolve(
            clash(),
            Pipe.class,
            (base, mine, theirs) -> new Pipe(50, mine.length + theirs.length - base.length));
    assertThat(session.valueIn(sum, pipe)).contains(new Pipe(50, 8));
    session.discard(sum);

    assertThat(merged(pipe, Pipe.class, true)).isEqualTo(new Pipe(50, 9));
    assertThat(asked).containsExactly("length");
  }

  @Test
  void aFieldThatTheRecordLacksIsMergedByEitherCall() {
    Ref<RatedPipe> pipe = bob.update(tx -> tx.create(new RatedPipe(50, 1, 16)));
    edit(pipe.as(OlderPipe.class), old -> new OlderPipe(80, old.length, old.rest));
    bob.write(tx -> tx.put(pipe, new RatedPipe(50, 9, 40)));

    Edit resolved =
        session.resolve(
            clash(),
            OlderPipe.class,
            (_, mine, theirs) -> new OlderPipe(mine.bore, theirs.length, mine.rest));
    assertThat(session.valueIn(resolved, pipe)).contains(new RatedPipe(80, 9, 40));
    session.discard(resolved);
    assertThat(merged(pipe, Pipe.class, true)).isEqualTo(new RatedPipe(80, 9, 40));
  }

  @Test
  void noFunctionDecidesAFieldThatItsRecordLacks() {
    Ref<RatedPipe> pipe =
        clashOver(new RatedPipe(50, 1, 16), new RatedPipe(50, 1, 25), new RatedPipe(50, 1, 40));
    assertThatThrownBy(() -> session.resolve(clash(), OlderPipe.class, (_, mine, _) -> mine))
        .hasMessageContainingAll("rating", "merge");
    assertThat(merged(pipe, OlderPipe.class, false).rating).isEqualTo(40);
    assertThat(asked).containsExactly("rating");
  }

  @Test
  void anAbsentFieldStaysAbsent() {
    Ref<Pipe> pipe = clashOver(new Pipe(50, 1), new Pipe(80, 1), new Pipe(50, 9));
    session.discard(session.merge(clash(), RatedPipe.class, asked::add));
    session.resolve(
        clash(), RatedPipe.class, (_, mine, theirs) -> new RatedPipe(mine.bore, theirs.length, 0));
    session.save();
    byte[] stored = bob.raw().read(view -> view.get(pipe.id()));
    assertThat(Document.decode(stored).fields().fieldNames())
        .toIterable()
        .containsExactly("bore", "length");
  }

  @Test
  void aNestedRecordOrAListIsOneValue() {
    record Spool(Pipe main, List<Integer> welds) {}
    Ref<Spool> spool =
        clashOver(
            new Spool(new Pipe(50, 1), List.of(1)),
            new Spool(new Pipe(80, 1), List.of(1, 2)),
            new Spool(new Pipe(50, 9), List.of(1, 3)));
    merged(spool, Spool.class, true);
    assertThat(asked).containsExactly("main", "welds");
  }

  @Test
  void anotherOrderOfASetOrAMapIsNoConflictAndIsKept() {
    record Zone(Set<String> tags, Map<String, Integer> decks, int area) {}
    Map<String, Integer> decks = new LinkedHashMap<>();
    List.of("lower", "upper").forEach(deck -> decks.put(deck, 1));
    var tags = new LinkedHashSet<>(List.of("a", "b"));
    Ref<Zone> zone =
        clashOver(
            new Zone(tags, decks, 1),
            new Zone(tags.reversed(), new LinkedHashMap<>(decks).reversed(), 2),
            new Zone(Set.of("c"), decks, 1));

    Zone merged = merged(zone, Zone.class, true);
    assertThat(merged).isEqualTo(new Zone(Set.of("c"), decks, 2));
    assertThat(merged.decks.keySet()).containsExactly("upper", "lower");
    assertThat(asked).isEmpty();
  }

  @Test
  void theConstructorMustAcceptTheCombinationAsItIs() {
    record Span(int from, int to) {
      Span {
        if (from > to) {
          throw new IllegalArgumentException("it runs backwards");
        }
      }
    }
    @StoredAs("Span")
    record Clamped(int from, int to) {
      Clamped {
        to = Math.max(from, to);
      }
    }
    clashOver(new Span(0, 9), new Span(6, 9), new Span(0, 3));
    assertThatThrownBy(() -> session.merge(clash(), Span.class, asked::add))
        .hasMessageContaining("it runs backwards");
    assertThatThrownBy(() -> session.merge(clash(), Clamped.class, asked::add))
        .hasMessageContaining("changes to");
    assertThat(new Clamped(6, 3).to).isEqualTo(6);
    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void aQuestionThatIsCancelledChangesNothing() {
    clashOver(new Pipe(50, 1), new Pipe(80, 1), new Pipe(65, 1));
    List<Clash> clashes = session.clashes();
    assertThatThrownBy(
            () ->
                session.merge(
                    clash(),
                    Pipe.class,
                    _ -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(session.clashes()).isEqualTo(clashes);
  }

  @Test
  void aDeletionOrAMereReadIsRefusedWithTheCallToUse() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    session.write("look", tx -> tx.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 2)));
    assertThatThrownBy(() -> session.merge(clash(), Pipe.class, asked::add))
        .hasMessageContaining("keepMine");
    session.write("delete", tx -> tx.delete(pipe));
    assertThatThrownBy(() -> session.merge(clash(), Pipe.class, asked::add))
        .hasMessageContaining("resolve");
  }

  @Test
  void aPutThatMayComeFromSeveralVersionsAsksWhereTheyDiffer() {
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    session.read(view -> view.get(pipe));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 2)));
    bob.write(tx -> tx.put(pipe, new Pipe(50, 1)));
    session.write("widen", tx -> tx.put(pipe, new Pipe(80, tx.get(pipe).length)));
    assertThat(merged(pipe, Pipe.class, false)).isEqualTo(new Pipe(80, 1));
    assertThat(asked).containsExactly("length");
  }

  @Test
  void aMemberStaysInTheTableThatAColleagueAddedItTo() {
    var byBore = KeyIndex.of(Pipe.class, "bore", Integer.class);
    Table<Pipe> table = bob.update(tx -> tx.createTable(Pipe.class, byBore));
    Ref<Pipe> pipe = bob.update(tx -> tx.create(new Pipe(50, 1)));
    edit(pipe, old -> new Pipe(80, old.length));
    bob.write(tx -> table.add(tx, pipe));
    merged(pipe, Pipe.class, true);
    assertThat(bob.<List<Ref<Pipe>>>read(view -> table.where(view, byBore, 80).toList()))
        .containsExactly(pipe);
    assertThat(asked).isEmpty();
  }

  private <T> Ref<T> clashOver(T base, T mine, T theirs) {
    Ref<T> ref = bob.update(tx -> tx.create(base));
    edit(ref, _ -> mine);
    bob.write(tx -> tx.put(ref, theirs));
    return ref;
  }

  private <T> void edit(Ref<T> ref, UnaryOperator<T> change) {
    session.write("edit", tx -> tx.modify(ref, change));
  }

  private Clash clash() {
    return session.clashes().getFirst();
  }

  private <T> T merged(Ref<T> ref, Class<?> type, boolean keepsMine) {
    session.merge(clash(), type, field -> asked.add(field) && keepsMine);
    session.save();
    return bob.read(view -> view.get(ref));
  }
}
