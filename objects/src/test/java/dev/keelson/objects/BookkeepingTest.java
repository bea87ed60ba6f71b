package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Transaction;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.View;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Alternatives;
import dev.keelson.client.internal.work.Step;
import dev.keelson.objects.SessionFileTest.Zone;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.Output;
import dev.keelson.testkit.TestDatabase;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What writes and undos may do to the library's own roots and objects. */
class BookkeepingTest {
  private static final int HEADER_BYTES = "KEELSON WORK".length() + 1;

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Zone zone = db.update(Zone::create);
  final ObjectEditingSession trial = db.alternative("trial");
  long edit;

  @BeforeEach
  void route() {
    trial.write("route", tx -> zone.route(tx, 1));
    edit = db.history().newest();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUndoneMergeOrDropBringsTheAlternativeBack(boolean merges) {
    if (merges) {
      trial.save();
    } else {
      db.dropAlternative("trial");
    }
    long mistake = db.history().newest();
    db.alternative("unrelated").close();

    db.history().undo(mistake);
    assertThat(db.<List<Integer>>read(zone::bores)).isEmpty();
    assertThat(db.viewAlternative("trial").edits()).hasToString("[route]");
    assertThatThrownBy(() -> trial.write("late", tx -> zone.route(tx, 2)))
        .hasMessageContaining("\"trial\"");

    db.alternative("trial").write("route more", tx -> zone.route(tx, 3));
    db.alternative("trial").save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1, 3);
  }

  @Test
  void anAlternativeThatReadASumDoesNotClashWithTheUndoOfItsMerge() {
    trial.write("double", tx -> zone.weight().add(tx, zone.weight().get(tx)));
    db.history().undo(trial.save());
    assertThat(db.alternative("trial").clashes()).isEmpty();
  }

  @Test
  void anUndoneMergeLeavesAnEarlierReleasesStepsInItsFormat() {
    db.alternative("old").write("weigh", tx -> zone.weight().add(tx, 5));
    History.Change chunk = chunkOf(db.history().newest(), "weigh");
    byte[] stored = Objects.requireNonNull(chunk.after());
    int start = HEADER_BYTES + 2; // A step of a later format begins with 0 and that format.
    Step step =
        Codec.of(Step.class)
            .at(FormatVersion.V0_7)
            .decode(Input.ofOwn(stored, start, stored.length - start));
    Output earlier = new Output();
    earlier.append(stored, 0, HEADER_BYTES);
    Codec<Step> first = Codec.of(Step.class).at(FormatVersion.V0_5);
    first.write(step, earlier);
    db.raw().write(tx -> ((Tx) tx).system().restore(chunk.id(), earlier.toArray()));

    long undo = db.history().undo(db.alternative("old").save());
    byte[] back = Objects.requireNonNull(chunkOf(undo, "weigh").after());
    assertThat(first.decode(Input.ofOwn(back, HEADER_BYTES, back.length - HEADER_BYTES)).edits())
        .extracting(Step.Edit::label)
        .containsExactly("weigh");
    db.alternative("old").save();
    assertThat(db.<Long>read(zone.weight()::get)).isEqualTo(5);
  }

  /** Release 0.5.0 reads the directory, takes the claim, and keeps it if it cannot read a step. */
  @Test
  void anEarlierReleaseThatCouldNotReadTheStepsLocksNobodyOut() {
    trial.close();
    ObjectEditingSession viewed = db.viewAlternative("trial");
    History.Change head =
        db.raw().history().changes(edit, each -> each.before() != null).getFirst();
    try (Database old = Database.connect(database.options().withName("old"))) {
      becomeWriterAsEarlierRelease(old, head.id(), Objects.requireNonNull(head.after()));
    }

    db.alternative("trial").save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1);
    assertThat(db.alternatives()).isEmpty();
    assertThatThrownBy(() -> viewed.read(zone::bores)).hasMessageContaining("merged");
  }

  /** Release 0.5.0 claims the head and gives it an odd token, before it fails to read the steps. */
  private static void becomeWriterAsEarlierRelease(Database client, long id, byte[] stored) {
    Codec<Alternatives.Head> codec = Codec.of(Alternatives.Head.class);
    var head = codec.decode(Input.ofOwn(stored, HEADER_BYTES, stored.length - HEADER_BYTES));
    Output taken = new Output();
    taken.append(stored, 0, HEADER_BYTES);
    codec.write(new Alternatives.Head(7, "old", head.edits(), head.chunks(), head.loose()), taken);
    client.claim("trial", id);
    client.write(tx -> ((Tx) tx).system().restore(id, taken.toArray()));
  }

  /** The object in which a commit has stored an edit. */
  private History.Change chunkOf(long commit, String label) {
    return db.raw()
        .history()
        .changes(
            commit,
            each ->
                each.after() instanceof byte[] value
                    && new String(value, StandardCharsets.ISO_8859_1).contains(label))
        .getFirst();
  }

  @Test
  void aDropIsNotUndoneAgainOnceTheAlternativeHasBeenMerged() {
    db.dropAlternative("trial");
    long drop = db.history().newest();
    long undo = db.history().undo(drop);
    db.alternative("trial").save();

    assertThatThrownBy(() -> db.history().undo(drop))
        .hasMessageContaining("undone already, by commit " + undo);
    assertThat(db.alternatives()).isEmpty();
  }

  @Test
  void aMergeCanBeUndoneAgainOnceItsUndoHasBeenUndone() {
    long merge = trial.save();
    db.history().undo(db.history().undo(merge));
    db.history().undo(merge);

    db.alternative("trial").save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  @Test
  void aMergeIsNotUndoneWhileAnotherAlternativeHasItsName() {
    long merge = trial.save();
    db.alternative("trial").close();
    assertThatThrownBy(() -> db.history().undo(merge)).isInstanceOf(UndoRefusedException.class);
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1);

    db.dropAlternative("trial");
    db.history().undo(db.history().undo(merge));
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1);
    assertThat(db.alternatives()).isEmpty();
  }

  @Test
  void anEditOfAnAlternativeIsNotUndone() {
    assertThatThrownBy(() -> db.history().undo(edit))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining("alternative \"trial\"");
  }

  @Test
  void aWriterStoresAllItsEditsAgainAfterAnEarlierReleasesUndo() {
    List<History.Change> changes = db.raw().history().changes(edit);
    db.raw()
        .write(tx -> changes.forEach(each -> ((Tx) tx).system().restore(each.id(), each.before())));

    trial.write("route more", tx -> zone.route(tx, 2));
    db.alternative("trial").save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(1, 2);
  }

  @Test
  void anEditThatAnEarlierReleaseStoredOnTopOfAnUndoneOneIsNotSaved() {
    trial.write("widen", tx -> tx.overwrite(zone.main(), new SessionFileTest.Pipe(2)));
    History.Change chunk =
        db.raw().history().changes(db.history().newest(), each -> each.before() == null).getFirst();
    trial.write("copy", tx -> tx.create(tx.get(zone.main())));
    byte[] noSteps = Arrays.copyOf(Objects.requireNonNull(chunk.after()), HEADER_BYTES);
    db.raw().write(tx -> ((Tx) tx).system().restore(chunk.id(), noSteps));

    ObjectEditingSession reopened = db.alternative("trial");
    assertThatThrownBy(reopened::save).hasMessageContaining("\"copy\" rests on");
    reopened.discard(reopened.edits().getLast());
    assertThat(reopened.save()).isPositive();
  }

  @Test
  void noWriteChangesAnAlternativesObjects() {
    long directory = db.raw().read(view -> view.root("keelson.alternatives")).orElseThrow();
    assertIsGuarded(directory);
    assertThat(db.raw().history().changes(edit))
        .hasSize(2)
        .allSatisfy(change -> assertIsGuarded(change.id()));
    assertThatThrownBy(() -> db.raw().write(tx -> tx.removeRoot("keelson.alternatives")))
        .hasMessageContaining("reserved");
  }

  @Test
  void aLargePieceIsGuardedThoughItsWriterHasNotFetchedIt() {
    trial.write("scan", tx -> tx.raw().create(new byte[100_000]));
    long piece =
        db.raw()
            .history()
            .changes(db.history().newest(), each -> each.before() == null)
            .getFirst()
            .id();
    try (Database other = database.connect()) {
      assertThatThrownBy(() -> other.write(tx -> tx.overwrite(piece, new byte[1])))
          .hasMessageContaining("only Keelson writes");
    }
    try (Database other = database.connect()) {
      assertThatThrownBy(() -> other.write(tx -> tx.delete(piece)))
          .hasMessageContaining("only Keelson writes");
    }
  }

  @Test
  void anApplicationsObjectWithTheSameBytesIsOrdinary() {
    for (History.Change change : db.raw().history().changes(edit)) {
      long copy = db.raw().update(tx -> tx.create(Objects.requireNonNull(change.after())));
      db.history().undo(db.raw().write(tx -> tx.put(copy, new byte[1])));
      assertThat(db.raw().write(tx -> tx.delete(copy))).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keelson.alternatives", "keelson.copy/a", "keelson.unfinished-import.a"})
  void aReservedRootCannotBeSetButOneThatAnApplicationOnceSetCanBeRemoved(String name) {
    long own = zone.main().id();
    assertThatThrownBy(() -> db.raw().write(tx -> tx.setRoot(name, own)))
        .hasMessageContaining("reserved");
    db.raw().write(tx -> ((Tx) tx).restoreRoot(name, own));
    db.raw().write(tx -> tx.removeRoot(name));
    assertThat(db.raw().read(View::roots)).doesNotContainKey(name);
  }

  private void assertIsGuarded(long id) {
    assertThatThrownBy(() -> db.raw().write(tx -> tx.put(id, new byte[1])))
        .hasMessageContaining("only Keelson writes");
    List<Consumer<Transaction>> ways =
        List.of(
            tx -> tx.modify(id, _ -> new byte[1]),
            tx -> tx.overwrite(id, new byte[1]),
            tx -> tx.delete(id));
    for (Consumer<Transaction> way : ways) {
      assertThatThrownBy(() -> db.raw().write(way)).hasMessageContaining("only Keelson writes");
      assertThatThrownBy(() -> db.raw().edit().write("meddle", way))
          .hasMessageContaining("only Keelson writes");
    }
  }
}
