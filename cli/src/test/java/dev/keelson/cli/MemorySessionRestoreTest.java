package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session in memory follows its running client into another history. */
class MemorySessionRestoreTest extends RestoreFixture {
  record Pipe(int bore) {}

  record Link(Ref<Pipe> to) {}

  Cluster original;
  Keelson db;
  Ref<Pipe> main;
  Ref<Pipe> spare;
  ObjectEditingSession session;

  @BeforeEach
  void startOriginal() throws IOException {
    original = cluster(1);
    db = Keelson.of(connect(original.options()));
    main = db.update(tx -> tx.create(new Pipe(1)));
    spare = db.update(tx -> tx.create(new Pipe(2)));
    session = db.edit();
  }

  @Test
  void onlyEditsThatReadOtherValuesClashAndTheyCanBeRedone() {
    RefSet<Pipe> pipes = db.update(tx -> tx.createSet(Pipe.class));
    Sum weight = db.update(tx -> tx.createSum());
    Path backup = backup(original);
    setBore(spare, 20);
    Ref<Pipe> routed = session.update("route", tx -> tx.create(tx.get(main)));
    session.write("list", tx -> pipes.add(tx, routed));
    session.write("weigh", tx -> weight.add(tx, 5));
    session.write("widen", tx -> tx.modify(spare, pipe -> new Pipe(pipe.bore + 5)));
    replace(original, backup);

    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(spare.id());
    assertThat(session.redo()).hasToString("[widen]");
    session.save();
    assertThat(List.of(bore(routed), bore(spare))).containsExactly(1, 7);
    assertThat(db.<Long>read(weight::get)).isEqualTo(5);
    assertThat(db.<List<Ref<Pipe>>>read(view -> pipes.stream(view).toList()))
        .containsExactly(routed);
  }

  @Test
  void aReferenceToWhatWasDeletedBeforeTheBackupCanStillBeKeptAndCopied() {
    record Run(int revision, Ref<Pipe> pipe) {}
    Ref<Run> run = db.update(tx -> tx.create(new Run(1, spare)));
    db.write(tx -> tx.delete(spare));
    Path backup = backup(original);
    Ref<Run> copy = session.update("copy", tx -> tx.create(tx.get(run)));
    replace(original, backup);

    session.save();
    assertThat(db.<Long>read(view -> view.version(spare))).as("the backup lacks it").isZero();
    db.write(tx -> tx.put(run, new Run(2, spare)));
    assertThat(db.<Run>update(tx -> tx.get(tx.create(tx.get(copy)))).pipe).isEqualTo(spare);
  }

  @Test
  void aClashThatWasListedBeforeTheRestoreAcceptsNothingAfterIt() {
    Path backup = backup(original);
    session.write("widen", tx -> tx.modify(spare, pipe -> new Pipe(pipe.bore + 5)));
    for (int bore = 10; bore < 40; bore++) {
      setBore(spare, bore);
    }
    Clash listed = session.clashes().getFirst();
    replace(original, backup);
    setBore(spare, 100);

    assertThatThrownBy(session::redo).isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> session.raw().keepMine(listed))
        .hasMessageContaining("before a restore");
    session.resolve(session.clashes().getFirst(), Pipe.class, (base, mine, theirs) -> mine);
    session.save();
    assertThat(bore(spare)).isEqualTo(7);
  }

  @Test
  void whatWasShownStillProtectsColleaguesWithOrWithoutEdits() {
    Path backup = backup(original);
    for (int bore = 10; bore < 40; bore++) {
      setBore(main, bore);
    }
    List<ObjectEditingSession> sessions = List.of(db.edit(), session);
    sessions.forEach(each -> each.read(view -> view.get(main)));
    session.write("route", tx -> tx.create(new Pipe(3)));
    replace(original, backup);
    setBore(main, 9);

    for (ObjectEditingSession each : sessions) {
      assertThat(each.<Pipe>read(view -> view.get(spare))).isEqualTo(new Pipe(2));
      each.write("widen", tx -> tx.overwrite(main, new Pipe(40)));
      assertThat(each.clashes()).extracting(Clash::id).containsExactly(main.id());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileWithoutEditsRemembersWhatItShowedBeforeAndAfterTheRestore(boolean reopens) {
    Path backup = backup(original);
    Path file = scratch.resolve("work");
    session = db.edit(file);
    session.read(view -> view.get(main));
    replace(original, backup);
    assertThat(bore(main)).isOne();
    if (reopens) {
      session.close();
      session = db.edit(file);
    }
    session.read(view -> view.get(spare));
    setBore(main, 9);

    session.write("widen", tx -> tx.overwrite(spare, new Pipe(40)));
    assertThat(session.clashes()).isEmpty();
    session.write("widen", tx -> tx.overwrite(main, new Pipe(40)));
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(main.id());
  }

  @Test
  void aPlainPutOfAnObjectThatNobodyChangedIsSavedAfterARestore() {
    session.read(view -> view.get(main));
    replace(original, backup(original));
    assertThat(bore(main)).isOne();

    Pipe shown = session.read(view -> view.get(main));
    session.write("widen", tx -> tx.overwrite(main, new Pipe(shown.bore + 5)));
    session.save();
    assertThat(bore(main)).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARestoreAPlainPutClashesOnlyIfAnotherValueWasShown(boolean isInFile) {
    EditingSession raw = isInFile ? db.raw().edit(scratch.resolve("work")) : session.raw();
    long[] ids =
        db.raw()
            .update(tx -> LongStream.range(0, 9).map(_ -> tx.create(new byte[20_000])).toArray());
    long unchanged = ids[0];
    long savedItself = ids[1];
    long changedBeforeBackup = ids[2];
    long lostChange = ids[3];
    long changedAfter = ids[4];
    long shownOtherwiseAfter = ids[5];
    long givenOtherwiseAfter = ids[6];
    long redrawn = ids[7];
    long deletedUnread = ids[8];
    raw.read(view -> view.getMany(ids));
    raw.write("own", tx -> tx.modify(savedItself, _ -> VALUE));
    raw.save();
    set(changedBeforeBackup, VALUE);
    Path backup = backup(original);
    set(lostChange, VALUE);
    raw.read(view -> view.get(lostChange));
    raw.close();
    replace(original, backup);
    List.of(changedAfter, shownOtherwiseAfter, givenOtherwiseAfter).forEach(id -> set(id, VALUE));

    EditingSession after = isInFile ? db.raw().edit(scratch.resolve("work")) : raw;
    after.read(view -> view.getMany(shownOtherwiseAfter, redrawn));
    after.update("look", tx -> tx.get(givenOtherwiseAfter));
    after.discard(after.edits().getFirst());
    List.of(shownOtherwiseAfter, givenOtherwiseAfter).forEach(id -> set(id, new byte[20_000]));
    for (long id : Arrays.copyOf(ids, 8)) {
      after.write("put", tx -> tx.put(id, Arrays.copyOf(tx.get(id), 42)));
    }
    after.write("delete", tx -> tx.delete(deletedUnread));

    assertThat(after.clashes())
        .extracting(Clash::id)
        .doesNotContain(unchanged, savedItself, redrawn)
        .containsExactly(
            changedBeforeBackup,
            lostChange,
            changedAfter,
            shownOtherwiseAfter,
            givenOtherwiseAfter);
  }

  @Test
  @ExpectedToFail(
      value = "The save has replaced the digest of what was shown",
      withExceptions = ConflictException.class)
  void aPlainPutRepeatsAnOwnSaveThatTheRestoreLost() {
    session.read(view -> view.get(main));
    Path backup = backup(original);
    session.write("widen", tx -> tx.overwrite(main, new Pipe(6)));
    assertThatCode(session::save).doesNotThrowAnyException();
    replace(original, backup);
    assertThat(bore(main)).isOne();

    session.write("widen", tx -> tx.overwrite(main, new Pipe(6)));
    session.save();
  }

  private void set(long id, byte[] value) {
    db.raw().write(tx -> tx.overwrite(id, value));
  }

  @Test
  void plainBytesAreCheckedByTheUserIfTheirObjectNeedsAnotherId() {
    long onALaterShard = Ids.of(Ids.pageOf(1000, 1L << 27), 0);
    EditingSession raw = session.raw();
    raw.write("scan", tx -> ((Tx) tx).createAt(onALaterShard, VALUE));
    replace(original, backup(original));

    assertThat(raw.clashes()).extracting(Clash::type).containsExactly(Clash.UNVERIFIED);
    raw.clashes().forEach(raw::keepMine);
    assertThatThrownBy(
            () ->
                session.write("link", tx -> tx.create(new Link(Ref.of(Pipe.class, onALaterShard)))))
        .isInstanceOf(NoSuchObjectException.class);
    long moved = raw.edits().getFirst().written()[0];
    raw.save();
    assertThat(db.raw().<byte[]>read(view -> Objects.requireNonNull(view.get(moved))))
        .isEqualTo(VALUE);
  }

  @Test
  void aLaterEditsPlainBytesAreCheckedTooInMemoryAndInAFile() {
    long onALaterShard = Ids.of(Ids.pageOf(1000, 1L << 27), 0);
    Path file = scratch.resolve("work");
    try (EditingSession inFile = db.raw().edit(file)) {
      for (EditingSession each : List.of(session.raw(), inFile)) {
        each.write("note", tx -> tx.create(VALUE));
        each.write("make", tx -> ((Tx) tx).createAt(onALaterShard, VALUE));
        each.write(
            "link",
            tx -> tx.create(ByteBuffer.allocate(Long.BYTES).putLong(onALaterShard).array()));
      }
    }
    replace(original, backup(original));
    assertThat(bore(main)).isOne();

    for (EditingSession each : List.of(session.raw(), db.raw().edit(file))) {
      assertThat(each.clashes())
          .extracting(clash -> clash.edit().label())
          .containsExactly("make", "link");
    }
  }

  @Test
  void editsGoFromOneRestoreOfABackupToAnother() throws IOException {
    Path backup = backup(original);
    original.stop();
    Cluster first = successor(original, original.addresses());
    keelson("restore", "--promote", GONE, backup, first.at()).succeeds();
    assertThat(bore(main)).isOne();
    session.write("match", tx -> tx.overwrite(main, tx.get(spare)));
    assertThat(session.clashes()).isEmpty();
    first.stop();
    Cluster second = successor(first, first.addresses());
    keelson("restore", "--promote", GONE, "--abandon-later-commits", backup, second.at())
        .succeeds();

    session.save();
    assertThat(bore(main)).isEqualTo(2);
  }

  @Test
  void anUnrelatedDatabaseTakesNoEdits() throws IOException {
    session.write("route", tx -> tx.create(new Pipe(3)));
    original.stop();
    Cluster other = successor(original, original.addresses());
    keelson("open", other.at()).succeeds();
    connect(other.options()).write(tx -> tx.create(VALUE));

    assertThatThrownBy(session::save).isInstanceOf(DatabaseReplacedException.class);
    assertThatThrownBy(() -> session.read(_ -> 0)).isInstanceOf(DatabaseReplacedException.class);
    assertThat(session.discard(session.edits().getFirst())).hasSize(1);
  }

  @Test
  void aSaveInDoubtIsNotMadeAgain() {
    session.write("route", tx -> tx.create(new Pipe(3)));
    assertThatThrownBy(
            () ->
                session
                    .raw()
                    .save(
                        tx ->
                            ((Tx) tx)
                                .tellBeforeCommit(
                                    id -> {
                                      throw new InDoubtException(id);
                                    },
                                    Runnable::run)))
        .isInstanceOf(InDoubtException.class);
    replace(original, backup(original));

    assertThatThrownBy(session::clashes).isInstanceOf(DatabaseReplacedException.class);
    assertThat(session.resolve()).isInstanceOf(Outcome.Unknown.class);
    assertThatThrownBy(session::save)
        .isInstanceOf(DatabaseReplacedException.class)
        .hasMessageContaining("in doubt");
    session.discard(session.edits().getFirst());
    session.write("widen", tx -> tx.overwrite(main, new Pipe(4)));
    session.save();
    assertThat(bore(main)).isEqualTo(4);
  }

  /** The cluster answers for an epoch that it has forgotten as for one that never was. */
  @Test
  void editsOutlastTheClustersMemoryOfTheirEpoch() throws IOException, InterruptedException {
    Ref<Pipe> routed = session.update("route", tx -> tx.create(tx.get(spare)));
    Session link = db.raw().read(view -> ((BaseView) view).session);
    Cache cache = link.cache();
    original.stop();
    while (link.isOpen()) {
      Thread.sleep(1);
    }
    link.runInOrder(() -> cache.moveTo(cache.identity(), 12_345, cache.through()));
    restart(original);

    session.save();
    assertThat(cache.isVoid()).isTrue();
    assertThat(bore(routed)).isEqualTo(2);
  }

  @Test
  void aSightThatIsForgottenAfterTheRestoreStillProtectsColleagues()
      throws ReflectiveOperationException {
    Ref<Pipe> distant = db.update(tx -> tx.createApart(new Pipe(3)));
    session.read(view -> view.get(main));
    session.write("route", tx -> tx.create(new Pipe(4)));
    replace(original, backup(original));
    setBore(main, 100);

    // Room for one page stands in for a display of millions of objects.
    Object state = field(session.raw(), "state").get(session.raw());
    Object shown = field(state, "shownVersions").get(state);
    field(shown, "mostBytes").setLong(shown, 200);
    session.read(view -> view.get(distant));

    session.write("widen", tx -> tx.overwrite(main, new Pipe(6)));
    assertThat(session.clashes()).extracting(Clash::id).containsExactly(main.id());
  }

  @Test
  void aResolvedClashOverAnObjectThatTheBackupLacksCanBeSaved() {
    Path backup = backup(original);
    // New clients get pages on each shard in turn, and some shards are empty in the backup.
    for (int client = 0; client < 8; client++) {
      Ref<Pipe> late = Keelson.of(connect(original.options())).update(tx -> tx.create(new Pipe(3)));
      session.write("widen", tx -> tx.overwrite(late, new Pipe(4)));
    }
    replace(original, backup);

    for (Clash clash : session.clashes()) {
      session.resolve(clash, Pipe.class, (base, mine, theirs) -> theirs);
    }
    assertThatCode(session::save).doesNotThrowAnyException();
  }

  @Test
  void newObjectsKeepTheirIdsOnShardsThatWereEmptyInTheBackup() {
    Path backup = backup(original);
    Map<ObjectEditingSession, Ref<Pipe>> routed = new HashMap<>();
    for (int client = 0; client < 8; client++) {
      Keelson own = Keelson.of(connect(original.options()));
      ObjectEditingSession each = own.edit();
      Ref<Pipe> copy = each.update("route", tx -> tx.keyed("copy").create(tx.get(spare)));
      each.write("widen", tx -> tx.modify(copy, pipe -> new Pipe(pipe.bore + 5)));
      routed.put(each, copy);
    }
    replace(original, backup);
    setBore(spare, 20);

    routed.forEach(
        (each, copy) -> {
          assertThat(each.redo(each.clashes())).hasToString("[route, widen]");
          each.save();
          assertThat(bore(copy)).isEqualTo(25);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clashesOverObjectsOfAShardThatTheBackupLacksCanBeResolvedAndSaved(boolean isInFile) {
    Path backup = backup(original);
    List<Ref<Pipe>> late = createOnANewShard(3);
    Path file = scratch.resolve("work");
    session = isInFile ? db.edit(file) : session;
    session.write("drop", tx -> tx.overwrite(late.get(0), new Pipe(4)));
    session.write("keep", tx -> tx.overwrite(late.get(1), new Pipe(5)));
    session.write("read", tx -> tx.overwrite(main, tx.get(late.get(2))));
    Ref<Link> link = session.update("link", tx -> tx.create(new Link(late.get(1))));
    session.close();
    replace(original, backup);
    assertThat(bore(main)).isOne();
    session = isInFile ? db.edit(file) : session;

    assertThat(unverified())
        .map(clash -> clash.edit().label())
        .containsExactly("drop", "keep", "read");
    unverified().forEach(session.raw()::keepMine);
    List<Clash> clashes = session.clashes();
    assertThat(clashes).map(clash -> clash.edit().label()).containsExactly("drop", "keep", "read");
    session.resolve(clashes.get(0), Pipe.class, (_, _, theirs) -> theirs);
    session.raw().keepMine(clashes.get(1));
    session.resolve(clashes.get(2), Pipe.class, (_, _, _) -> new Pipe(6));
    if (!isInFile) {
      assertThatThrownBy(() -> session.write("held", tx -> tx.create(new Link(late.get(2)))))
          .isInstanceOf(NoSuchObjectException.class);
    }
    session.save();
    assertThat(bore(db.read(view -> view.get(link).to))).isEqualTo(5);
    assertThat(bore(Ref.of(Pipe.class, clashes.get(2).id()))).isEqualTo(6);
    assertThat(bore(main)).isEqualTo(3);
  }

  @Test
  void aBaseThatIsLostDoesNotMakeADeletionLookLikeNoChange() {
    Path backup = backup(original);
    List.of(main, spare).forEach(pipe -> setBore(pipe, 10));
    session.write("delete", tx -> tx.delete(main));
    session.write("widen", tx -> tx.overwrite(spare, new Pipe(11)));
    replace(original, backup);
    db.write(tx -> tx.delete(spare));

    List<Clash> clashes = session.clashes();
    assertThat(clashes).hasSize(2);
    for (Clash clash : clashes) {
      assertThatThrownBy(
              () ->
                  session.resolve(
                      clash,
                      Pipe.class,
                      (base, mine, theirs) -> Objects.equals(base, mine) ? theirs : mine))
          .hasMessageContaining("no certain base");
      session.raw().keepMine(clash);
    }
    session.save();
    assertThat(db.<Optional<Pipe>>read(view -> view.find(main))).isEmpty();
    assertThat(bore(spare)).isEqualTo(11);
  }

  @Test
  void anEditThatReadAnObjectOfAShardThatTheBackupLacksCanBeRedone() {
    Path backup = backup(original);
    Ref<Pipe> late = createOnANewShard(1).getFirst();
    session.write("match", tx -> tx.overwrite(main, tx.find(late).orElse(new Pipe(9))));
    replace(original, backup);

    session.redo(session.clashes());
    session.save();
    assertThat(bore(main)).isEqualTo(9);
  }

  /** Only an admin can open the shard that the old id names. */
  @Test
  void anObjectOnAShardThatTheBackupLacksIsSavedUnderANewIdAndItsOldOneIsRefused() {
    Path backup = backup(original);
    session.write("widen", tx -> tx.modify(main, pipe -> new Pipe(pipe.bore + 5)));
    Ref<Pipe> held = copyOnANewShard();
    replace(original, backup);
    setBore(main, 10);
    setBore(spare, 20);

    assertThat(session.clashes()).hasSize(3);
    assertThat(unverified()).map(clash -> clash.edit().label()).containsExactly("route");
    Ref<Pipe> moved = Ref.of(Pipe.class, session.edits().getLast().written()[0]);
    assertThat(session.redo()).hasToString("[widen, route]");
    assertThatThrownBy(() -> session.read(view -> view.get(held)))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> session.write("link", tx -> tx.create(new Link(held))))
        .isInstanceOf(NoSuchObjectException.class);
    session.save();
    assertThat(List.of(bore(main), bore(moved))).containsExactly(15, 20);
    assertThatThrownBy(() -> db.write(tx -> tx.create(new Link(held))))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void takingAHeldRefOffAListAfterItsIdHasMovedWorksOrIsRefused() {
    record Route(List<Ref<Pipe>> pipes) {}
    Ref<Route> route = db.update(tx -> tx.create(new Route(List.of())));
    Path backup = backup(original);
    Ref<Pipe> held = copyOnANewShard();
    session.write("list", tx -> tx.modify(route, _ -> new Route(List.of(held))));
    replace(original, backup);
    assertThat(bore(main)).isOne();

    UnaryOperator<Route> withoutIt =
        old -> new Route(old.pipes.stream().filter(pipe -> !pipe.equals(held)).toList());
    try {
      session.write("take off", tx -> tx.modify(route, withoutIt));
      session.save();
    } catch (KeelsonException refused) {
      // Then nothing was saved.
    }
    assertThat(db.<Route>read(view -> view.get(route)).pipes).isEmpty();
  }

  @Test
  void aLaterEditThatMayHoldAMovedIdIsNotRedone() {
    Path backup = backup(original);
    Ref<Pipe> held = copyOnANewShard();
    session.write(
        "widen if it is there",
        tx -> tx.modify(main, pipe -> new Pipe(pipe.bore + (tx.find(held).isPresent() ? 5 : 0))));
    replace(original, backup);
    setBore(main, 10);

    assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("no body");
    assertThat(session.edits()).hasSize(2);
  }

  @Test
  void theUserIsToldOfAMovedIdBeforeAnythingIsSavedOrRedone() {
    Path backup = backup(original);
    copyOnANewShard();
    replace(original, backup);
    assertThat(bore(main)).isOne();

    assertThatThrownBy(session::save).hasMessageContaining("look up its objects again");
    assertThatThrownBy(session::redo).isInstanceOf(ConflictException.class);
    Ref<Pipe> moved = Ref.of(Pipe.class, session.edits().getFirst().written()[0]);
    unverified().forEach(session.raw()::keepMine);
    session.save();
    assertThat(bore(moved)).isEqualTo(2);
  }

  private List<Clash> unverified() {
    return session.clashes().stream()
        .filter(clash -> clash.type().equals(Clash.UNVERIFIED))
        .toList();
  }

  private Ref<Pipe> copyOnANewShard() {
    int shard = Ids.shard(createOnANewShard(1).getFirst().id());
    for (int pages = 0; pages < 10_000; pages++) {
      Ref<Pipe> copy = session.update("route", tx -> tx.keyed("copy").createApart(tx.get(spare)));
      if (Ids.shard(copy.id()) == shard) {
        return copy;
      }
      session.discard(session.edits().getLast());
    }
    throw new AssertionError("The client is given no page of the new shard");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aSecondRestoreAsksAgainAboutPlainBytes(boolean isInFile, boolean accepts)
      throws IOException {
    Path backup = backup(original);
    Path file = scratch.resolve("work");
    EditingSession raw = isInFile ? db.raw().edit(file) : session.raw();
    raw.write("note", tx -> tx.create(VALUE));
    raw.write("scan", tx -> ((Tx) tx).createAt(Ids.of(Ids.pageOf(1000, 1L << 27), 0), VALUE));
    Cluster running = original;
    for (int restore = 0; restore < 2; restore++) {
      raw.close();
      running.stop();
      running = successor(running, running.addresses());
      keelson("restore", "--promote", GONE, "--abandon-later-commits", backup, running.at())
          .succeeds();
      assertThat(bore(main)).isOne();
      raw = isInFile ? db.raw().edit(file) : raw;

      assertThat(raw.clashes())
          .extracting(clash -> clash.edit().label() + " " + clash.type())
          .containsExactly("scan " + Clash.UNVERIFIED);
      if (accepts || restore == 1) {
        raw.keepMine(raw.clashes().getFirst());
      }
    }
    raw.save();
  }

  /** Opens a shard, and commits pipes there. */
  private List<Ref<Pipe>> createOnANewShard(int count) {
    int shard;
    try (AdminClient admin = AdminClient.connect(original.options())) {
      shard = admin.describe().nextPages().size();
      admin.provision(shard, 1L << 28);
    }
    long first = Ids.of(Ids.pageOf(shard, 1L << 27), 0);
    Ref<Pipe> model = db.update(tx -> tx.create(new Pipe(3)));
    List<Ref<Pipe>> pipes =
        LongStream.range(first, first + count).mapToObj(id -> Ref.of(Pipe.class, id)).toList();
    db.raw()
        .write(
            tx ->
                pipes.forEach(
                    pipe ->
                        ((Tx) tx).createAt(pipe.id(), Objects.requireNonNull(tx.get(model.id())))));
    return pipes;
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private int bore(Ref<Pipe> pipe) {
    return db.read(view -> view.get(pipe).bore);
  }

  private void setBore(Ref<Pipe> pipe, int bore) {
    db.write(tx -> tx.put(pipe, new Pipe(bore)));
  }
}
