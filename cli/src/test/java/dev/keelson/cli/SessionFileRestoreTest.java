package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.Outcome;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.WorkFile;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The edits in a session's file can be saved after a restore, and none is saved twice. */
class SessionFileRestoreTest extends RestoreFixture {
  record Pipe(int bore) {}

  record Zone(Ref<Pipe> main, Ref<Pipe> spare, RefSet<Pipe> pipes, Sum weight) {
    Ref<Pipe> route(ObjectTransaction tx, int bore) {
      Ref<Pipe> pipe = tx.create(new Pipe(bore));
      pipes.add(tx, pipe);
      weight.add(tx, bore);
      return pipe;
    }

    List<Integer> bores(ObjectView view) {
      return pipes.stream(view).map(pipe -> view.get(pipe).bore).sorted().toList();
    }
  }

  /** An id on a shard that no backup here has. */
  private static final long ON_A_LATER_SHARD = Ids.of(Ids.pageOf(1000, 1L << 27), 0);

  Cluster original;
  Keelson db;
  Zone zone;
  Path file;

  @BeforeEach
  void startOriginal() throws IOException {
    original = cluster(1);
    db = Keelson.of(connect(original.options()));
    zone = db.update(SessionFileRestoreTest::createZone);
    file = scratch.resolve("ann.work");
  }

  @Test
  void editsClashWhereTheBackupHasOtherValuesThanTheyRead() throws IOException {
    Path backup = backup(original);
    db.write(tx -> tx.put(zone.spare, new Pipe(20)));
    Ref<Pipe> routed;
    try (ObjectEditingSession session = db.edit(file)) {
      routed = session.update("route", tx -> zone.route(tx, tx.get(zone.main).bore));
      session.write("widen", tx -> tx.modify(zone.spare, pipe -> new Pipe(pipe.bore + 5)));
    }

    Keelson restored = restore(backup);
    try (ObjectEditingSession session = restored.edit(file)) {
      assertThat(session.clashes()).extracting(Clash::id).containsExactly(zone.spare.id());
      session.resolve(
          session.clashes().getFirst(),
          Pipe.class,
          (base, mine, theirs) -> new Pipe(theirs.bore + mine.bore - base.bore));
      session.write("route more", tx -> zone.route(tx, 3));
    }
    restored.edit(file).save();
    assertThat(restored.<List<Pipe>>read(view -> List.of(view.get(routed), view.get(zone.spare))))
        .containsExactly(new Pipe(1), new Pipe(7));
    assertThat(restored.<List<Integer>>read(zone::bores)).containsExactly(1, 3);
  }

  @Test
  void onlyTheSavesThatTheBackupLacksAreMadeAgain() throws IOException {
    ObjectEditingSession session = db.edit(file);
    session.write("weigh", tx -> zone.weight.add(tx, 5));
    Path early = copy("early");
    session.save();
    Path backup = backup(original);
    session.write("weigh more", tx -> zone.weight.add(tx, 100));
    Path late = copy("late");
    Path twin = copy("twin");
    session.save();

    Keelson restored = restore(backup);
    restored.edit(late).save();
    for (Path saved : List.of(early, twin)) {
      assertThat(restored.edit(saved).clashes()).singleElement().matches(Clash::isSavedCopy);
    }
    assertThat(restored.<Long>read(zone.weight::get)).isEqualTo(105);
  }

  @Test
  void aSaveThatTheFileNeverHeardOfIsFoundInTheBackup() throws IOException {
    Path crashed = scratch.resolve("crashed");
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("scan", tx -> tx.raw().create(new byte[2 << 20]));
      session.write("weigh", tx -> zone.weight.add(tx, 5));
      Files.createLink(crashed, file); // It outlives the rewrite that follows a large save.
      session.save();
    }

    ObjectEditingSession session = restore(backup(original)).edit(crashed);
    assertThat(session.edits()).isEmpty();
    assertThat(session.resolve()).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void aVersionThatAnEarlierEditReadStaysASourceOfTheBase() throws IOException {
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("match", tx -> tx.overwrite(zone.spare, tx.get(zone.main)));
      db.write(tx -> tx.put(zone.main, new Pipe(3)));
      session.write("match back", tx -> tx.modify(zone.main, _ -> tx.get(zone.spare)));
    }
    db.write(tx -> tx.put(zone.main, new Pipe(4)));

    ObjectEditingSession session = restore(backup(original)).edit(file);
    session.resolve(
        session.clashes().getFirst(),
        Pipe.class,
        (base, mine, theirs) -> {
          assertThat(base).isIn(null, mine);
          return theirs;
        });
  }

  @Test
  void aTotalClashesIfTheAdditionThatACopySavedWasTakenBack() throws IOException {
    Path early;
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("weigh", tx -> zone.weight.add(tx, 100));
      early = copy("early");
      session.write("size", tx -> tx.overwrite(zone.main, new Pipe((int) zone.weight.get(tx))));
    }
    db.edit(early).save();
    db.write(tx -> zone.weight.add(tx, -100));

    ObjectEditingSession session = restore(backup(original)).edit(file);
    session.discard(session.clashes().getFirst().edit());
    assertThat(session.clashes()).hasSize(1);
  }

  @Test
  void whatWasShownStillProtectsColleagues() throws IOException {
    try (ObjectEditingSession session = db.edit(file)) {
      session.read(view -> view.get(zone.main));
      session.write("weigh", tx -> zone.weight.add(tx, 5));
    }
    db.write(tx -> tx.put(zone.main, new Pipe(9)));

    ObjectEditingSession session = restore(backup(original)).edit(file);
    session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(2)));
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(zone.main.id());
  }

  @Test
  void newObjectsMoveIfTheDatabaseLacksTheirPages() throws IOException {
    try (ObjectEditingSession session = db.edit(file)) {
      Zone deck = session.update("lay out", SessionFileRestoreTest::createZone);
      session.write("name", tx -> tx.raw().setRoot("deck", tx.create(deck).id()));
      session.write(
          "route",
          tx -> {
            ((Tx) tx.raw()).createAt(ON_A_LATER_SHARD, tx.raw().get(deck.spare.id()));
            deck.pipes.add(tx, Ref.of(Pipe.class, ON_A_LATER_SHARD));
            tx.raw()
                .setRoot(
                    "deck",
                    tx.create(
                            new Zone(
                                Ref.of(Pipe.class, ON_A_LATER_SHARD),
                                deck.spare,
                                deck.pipes,
                                deck.weight))
                        .id());
          });
      session.write("route more", tx -> deck.route(tx, deck.bores(tx).getFirst() + 1));
    }
    Path twin = copy("twin");

    Keelson restored = restore(backup(original));
    ObjectEditingSession reopened = restored.edit(file);
    assertThat(reopened.clashes()).isNotEmpty().allMatch(c -> c.type().equals(Clash.UNVERIFIED));
    reopened.clashes().forEach(reopened.raw()::keepMine);
    reopened.save();
    assertThat(
            restored.<Pipe>read(
                    view ->
                        view.get(
                            view.get(Ref.of(Zone.class, view.raw().root("deck").orElseThrow()))
                                .main))
                .bore)
        .isEqualTo(2);
    assertThat(
            restored.<List<Integer>>read(
                view ->
                    view.get(Ref.of(Zone.class, view.raw().root("deck").orElseThrow()))
                        .bores(view)))
        .containsExactly(2, 3);
    assertThat(restored.edit(twin).clashes()).hasSize(4).allMatch(Clash::isSavedCopy);
  }

  @Test
  void editsGoFromOneRestoreOfABackupToAnother() throws IOException {
    Path backup = backup(original);
    original = restored(original, backup);
    try (ObjectEditingSession session = Keelson.of(connect(original.options())).edit(file)) {
      session.write("route", tx -> zone.route(tx, tx.get(zone.main).bore));
    }

    Keelson again = restore(backup);
    again.edit(file).save();
    assertThat(again.<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  @Test
  void aRehearsalLeavesTheEditsToTheLiveDatabase() throws IOException {
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("route", tx -> zone.route(tx, 5));
    }
    Cluster rehearsal = successor(original, addresses(1));
    keelson("restore", backup(original), rehearsal.at()).succeeds();
    try (EditingSession session = connect(rehearsal.options().withRehearsal(true)).edit(file)) {
      assertThatThrownBy(session::save).isInstanceOf(DatabaseReplacedException.class);
    }

    db.edit(file).save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(5);
  }

  @Test
  void anEditOfAnEarlierReleaseIsSavedOnlyOnceTheUserHasAcceptedIt() throws IOException {
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(5)));
    }
    stripToFormat1();

    Cluster target = restored(original, backup(original));
    Keelson restored = Keelson.of(connect(target.options()));
    ObjectEditingSession session = restored.edit(file);
    assertThat(session.clashes()).extracting(Clash::type).containsExactly(Clash.UNVERIFIED);
    assertThatThrownBy(session::save).hasMessageContaining("still wanted");
    session.keepMine(session.clashes().getFirst());
    session.save();
    assertThat(restored.<Pipe>read(view -> view.get(zone.main)).bore).isEqualTo(5);
    keelson("check", target.at()).succeeds();
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, target.at()).succeeds();
    assertThat(export).content().doesNotContain("keelson.seals", "\"bytes\"");
  }

  @Test
  void theObjectsThatAnEarlierReleaseHasSavedAreNotCreatedAgain() throws IOException {
    long id;
    try (ObjectEditingSession session = db.edit(file)) {
      id = session.update("route", tx -> tx.create(new Pipe(5))).id();
      byte[] value = session.edits().getFirst().value(id);
      db.raw()
          .write(
              tx -> ((Tx) tx).system().restore(id, value)); // All that a backup has of such a save.
    }
    stripToFormat1();

    ObjectEditingSession session = restore(backup(original)).edit(file);
    assertThatThrownBy(() -> session.clashes().forEach(session::keepMine))
        .hasMessageContaining("has been saved");
  }

  /** The cluster answers for an epoch that it has forgotten as for one that never was. */
  @Test
  void aFileOutlastsTheClustersMemoryOfItsEpoch() {
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("route", tx -> zone.route(tx, tx.get(zone.spare).bore));
    }
    changeStepOfEdit(
        step -> with(step, "basis", List.of(with(step.basis().getFirst(), "epoch", 12_345L))));

    db.edit(file).save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(2);
  }

  @Test
  void aProgramThatRunsThroughTheRestoreOpensItsSessionAgain() {
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("route", tx -> zone.route(tx, tx.get(zone.spare).bore));
      replace(original, backup(original));
      assertThatThrownBy(session::save).isInstanceOf(DatabaseReplacedException.class);
    }

    db.edit(file).save();
    assertThat(db.<List<Integer>>read(zone::bores)).containsExactly(2);
  }

  @Test
  void plainBytesAreSavedThoughTheDatabaseLacksTheirPages() throws IOException {
    try (EditingSession session = db.raw().edit(file)) {
      session.write("scan", tx -> ((Tx) tx).createAt(ON_A_LATER_SHARD, VALUE));
    }

    Keelson restored = restore(backup(original));
    ObjectEditingSession session = restored.edit(file);
    assertThatThrownBy(session::save).hasMessageContaining("plain bytes");
    long moved = session.edits().getFirst().written()[0];
    session.keepMine(session.clashes().getFirst());
    session.save();
    assertThat(restored.raw().<byte[]>read(view -> Objects.requireNonNull(view.get(moved))))
        .isEqualTo(VALUE);
  }

  @Test
  void aLaterEditWithPlainBytesClashesThoughItNeverReadTheMovedObject() throws IOException {
    long list = db.raw().update(tx -> tx.create(VALUE));
    try (EditingSession session = db.raw().edit(file)) {
      session.write("scan", tx -> ((Tx) tx).createAt(ON_A_LATER_SHARD, VALUE));
      session.write(
          "link",
          tx -> tx.modify(list, _ -> ByteBuffer.allocate(8).putLong(ON_A_LATER_SHARD).array()));
    }

    assertThat(restore(backup(original)).edit(file).clashes())
        .map(clash -> clash.edit().label())
        .containsExactlyInAnyOrder("scan", "link");
  }

  /** Takes out the runs and digests, which release 0.5.0 did not store. */
  private void stripToFormat1() {
    changeStepOfEdit(
        step -> {
          Step.Edit edit = step.edits().getFirst();
          Step.Evidence old =
              new Step.Evidence(edit.evidence().seal(), 0, edit.evidence().bases(), new long[0]);
          return with(step, "edits", List.of(with(edit, "evidence", old)));
        });
  }

  private void changeStepOfEdit(UnaryOperator<Step> change) {
    List<Step> steps = new ArrayList<>();
    try (WorkFile work = WorkFile.open(file, steps::add)) {
      work.rewrite(
          steps.stream()
              .filter(each -> !each.edits().isEmpty())
              .findFirst()
              .map(change)
              .orElseThrow());
    }
  }

  @SuppressWarnings("unchecked") // It calls the constructor of the record's own class.
  private static <R extends Record> R with(R record, String field, Object value) {
    try {
      List<Object> values = new ArrayList<>();
      for (var each : record.getClass().getRecordComponents()) {
        values.add(each.getName().equals(field) ? value : each.getAccessor().invoke(record));
      }
      return (R) record.getClass().getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Zone createZone(ObjectTransaction tx) {
    return new Zone(
        tx.create(new Pipe(1)), tx.create(new Pipe(2)), tx.createSet(Pipe.class), tx.createSum());
  }

  private Path copy(String name) throws IOException {
    return Files.copy(file, scratch.resolve(name));
  }

  private Keelson restore(Path backup) throws IOException {
    return Keelson.of(connect(restored(original, backup).options()));
  }
}
