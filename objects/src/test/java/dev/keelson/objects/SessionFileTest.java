package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.History;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Limits;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions in files: reopening, damage, copies, other databases and working offline. */
class SessionFileTest {
  record Pipe(int bore) {}

  record Zone(
      Ref<Pipe> main,
      Index<String, Pipe> tags,
      Index<Integer, Pipe> frames,
      RefSet<Pipe> pipes,
      Sum weight) {
    static Zone create(ObjectTransaction tx) {
      return new Zone(
          tx.create(new Pipe(1)),
          tx.createIndex(String.class, Pipe.class),
          tx.createIndex(Integer.class, Pipe.class),
          tx.createSet(Pipe.class),
          tx.createSum());
    }

    Ref<Pipe> route(ObjectTransaction tx, int bore) {
      Ref<Pipe> pipe = tx.create(new Pipe(bore));
      tags.put(tx, "P-" + bore, pipe);
      frames.put(tx, bore, pipe);
      pipes.add(tx, pipe);
      weight.add(tx, bore);
      return pipe;
    }

    /** The bores, once all four structures agree on them. */
    List<Integer> bores(ObjectView view) {
      List<Ref<Pipe>> all = frames.entries(view).map(Map.Entry::getValue).toList();
      List<Integer> bores = all.stream().map(pipe -> view.get(pipe).bore).toList();
      assertThat(tags.entries(view).map(Map.Entry::getValue))
          .containsExactlyInAnyOrderElementsOf(all);
      assertThat(pipes.stream(view)).containsExactlyInAnyOrderElementsOf(all);
      assertThat(weight.get(view)).isEqualTo(bores.stream().mapToLong(bore -> bore).sum());
      return bores;
    }
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();

  @AutoClose final Keelson ann = Keelson.connect(DATABASE.options().withName("ann"));
  @AutoClose final Keelson bob = Keelson.connect(DATABASE.options().withName("bob"));
  final Zone zone = bob.update(Zone::create);
  final Path folder;
  final Path file;

  SessionFileTest(@TempDir Path folder) {
    this.folder = folder;
    file = folder.resolve("ann.work");
  }

  @Test
  void aCopyIsNeitherSavedNorShownTwiceAndKeepsItsOwnEdits() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("weigh", tx -> zone.weight.add(tx, 5));
    ObjectEditingSession copy = bob.edit(Files.copy(file, folder.resolve("copy")));
    copy.write("weigh more", tx -> zone.weight.add(tx, 100));
    session.save();

    assertThatThrownBy(copy::save)
        .isInstanceOf(ConflictException.class)
        .hasMessageContaining("copy");
    assertThatThrownBy(() -> copy.read(zone.weight::get)).isInstanceOf(ConflictException.class);
    Clash clash = copy.clashes().getFirst();
    assertThat(clash.author()).contains("ann");
    assertThatThrownBy(() -> copy.keepMine(clash)).hasMessageContaining("copy");
    assertThatThrownBy(copy::redo).hasMessageContaining("copy");
    copy.discard(clash.edit());
    copy.save();
    assertThat(bob.<Long>read(zone.weight::get)).isEqualTo(105);
  }

  @Test
  void editsAfterACopyWasTakenCanBeSavedOnceTheCopyHasBeen() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("route", tx -> zone.route(tx, 5));
    Path copy = Files.copy(file, folder.resolve("copy"));
    session.write("route more", tx -> zone.route(tx, 6));
    bob.edit(copy).save();

    assertThat(session.discard(session.clashes().getFirst().edit())).hasToString("[route]");
    session.save();
    assertThat(ann.<List<Integer>>read(zone::bores)).containsExactly(5, 6);
  }

  @Test
  void anEditThatRestsOnOneThatACopyHasSavedCanBeKept() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(2)));
    Path copy = Files.copy(file, folder.resolve("copy"));
    session.write("widen more", tx -> tx.modify(zone.main, pipe -> new Pipe(pipe.bore + 1)));
    bob.edit(copy).save();

    assertThat(session.discard(session.clashes().getFirst().edit())).hasToString("[widen]");
    session.save();
    assertThat(bob.<Pipe>read(view -> view.get(zone.main)).bore).isEqualTo(3);
  }

  @Test
  void editsGoOnFromTheObjectsAndEntriesThatACopyHasSaved() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    Zone deck = session.update("lay out", Zone::create);
    Ref<Pipe> pipe = session.update("route", tx -> deck.route(tx, 5));
    session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(2)));
    Path copy = Files.copy(file, folder.resolve("copy"));
    for (int i = 0; i < 2; i++) {
      session.write(
          "follow",
          tx -> {
            assertThat(deck.pipes.stream(tx)).containsExactly(pipe);
            tx.modify(deck.tags.get(tx, "P-5").orElseThrow(), old -> new Pipe(old.bore + 1));
            tx.modify(zone.main, old -> new Pipe(old.bore + 1));
          });
    }
    session.write("route more", tx -> deck.route(tx, 10));
    bob.edit(copy).save();

    discardSaved(session);
    assertThat(session.edits()).hasToString("[follow, follow, route more]");
    session.write("tag", tx -> zone.tags.put(tx, "far", pipe));
    session.close();
    ann.edit(file).save();
    assertThat(
            bob.<List<Object>>read(
                view -> List.of(view.get(pipe), view.get(zone.main), deck.weight.get(view))))
        .containsExactly(new Pipe(7), new Pipe(4), 15L);
  }

  @Test
  void anEditThatRestedOnASavedOneClashesWithLaterChanges() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    Ref<Pipe> pipe = session.update("route", tx -> zone.route(tx, 5));
    Path copy = Files.copy(file, folder.resolve("copy"));
    Edit match =
        session.write(
            "match", tx -> tx.overwrite(zone.main, tx.get(zone.tags.get(tx, "P-5").orElseThrow())));
    bob.edit(copy).save();
    bob.write(tx -> tx.put(pipe, new Pipe(6)));
    bob.write(tx -> zone.tags.remove(tx, "P-5"));

    discardSaved(session);
    assertThat(session.clashes()).extracting(Clash::type).containsExactly("Pipe", "Index<String>");
    assertThat(session.discard(match)).hasToString("[match]");
  }

  @Test
  void aCopyIsToldApartAfterAnyNumberOfEditsAndDiscards() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    for (int i = 0; i < 4200; i++) {
      session.write("weigh", tx -> zone.weight.add(tx, 1));
    }
    ObjectEditingSession copy = bob.edit(Files.copy(file, folder.resolve("copy")));
    session.write("weigh more", tx -> zone.weight.add(tx, 10_000));
    copy.discard(copy.edits().get(4150));
    copy.save();

    assertThat(session.clashes())
        .hasSize(4199)
        .extracting(Clash::edit)
        .doesNotContain(session.edits().get(4150), session.edits().getLast());
  }

  @Test
  void theNumberOfEditsAndOfRunsTakesNothingFromTheLimit() {
    for (int run = 0; run < 10; run++) {
      try (ObjectEditingSession session = ann.edit(file)) {
        session.write("one", tx -> tx.create(tx.get(zone.main)));
        session.write("another", tx -> createPipes(tx, 1));
      }
    }
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("many", tx -> createPipes(tx, Limits.TRANSACTION_WRITES - 22));
    }
    bob.write(tx -> tx.put(zone.main, new Pipe(3)));
    ObjectEditingSession full = ann.edit(file);
    full.keepMine(full.clashes().getFirst());
    assertThat(full.save()).isPositive();
  }

  private static void discardSaved(ObjectEditingSession session) {
    session.clashes().stream()
        .filter(Clash::isSavedCopy)
        .forEach(clash -> session.discard(clash.edit()));
  }

  @Test
  void theEditsThatReturnedBeforeOneWasTooManyCanBeResolvedAndSaved() {
    ObjectEditingSession session = ann.edit(file);
    session.write("copy", tx -> tx.create(tx.get(zone.main)));
    session.write("many", tx -> createPipes(tx, Limits.TRANSACTION_WRITES - 20));
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 20; i++) {
                session.write("one more", tx -> createPipes(tx, 1));
              }
            })
        .isInstanceOf(LimitExceededException.class);

    bob.write(tx -> tx.put(zone.main, new Pipe(3)));
    session.keepMine(session.clashes().getFirst());
    assertThat(session.save()).isPositive();
  }

  @Test
  void aRedoThatLeavesNoRoomForTheSealsIsRefused() {
    ObjectEditingSession session = ann.edit(file);
    session.write("many", tx -> createPipes(tx, tx.get(zone.main).bore));
    bob.write(tx -> tx.put(zone.main, new Pipe(Limits.TRANSACTION_WRITES)));
    assertThat(session.clashes()).hasSize(1);
    assertThatThrownBy(session::redo).hasStackTraceContaining("Save it first");

    session.keepMine(session.clashes().getFirst());
    assertThat(session.save()).isPositive();
  }

  private static void createPipes(ObjectTransaction tx, int count) {
    IntStream.range(0, count).forEach(bore -> tx.keyed(bore).create(new Pipe(bore)));
  }

  @Test
  void aSaveLeavesNoObjectOfItsOwnAndCanBeUndone() {
    ObjectEditingSession session = ann.edit(file);
    session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(2)));
    long saved = session.save();

    assertThat(ann.raw().history().changes(saved))
        .extracting(History.Change::id)
        .containsExactly(zone.main.id());
    try (var snapshot = ann.raw().snapshot()) {
      snapshot.scan(
          (id, _) -> assertThat(snapshot.version(id) == saved).isEqualTo(id == zone.main.id()));
    }
    bob.history().undo(saved);
    assertThat(bob.<Pipe>read(view -> view.get(zone.main)).bore).isEqualTo(1);
  }

  @Test
  void whatWasShownProtectsColleaguesAfterACrash() throws IOException {
    bob.write(tx -> zone.tags.put(tx, "A", zone.main));
    try (ObjectEditingSession session = ann.edit(folder.resolve("running"))) {
      session.read(view -> view.get(zone.tags.get(view, "A").orElseThrow()));
      Files.copy(folder.resolve("running"), file);
    }
    bob.write(tx -> tx.put(zone.main, new Pipe(9)));
    bob.write(tx -> zone.tags.put(tx, "A", tx.create(new Pipe(8))));
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("widen", tx -> tx.overwrite(zone.main, new Pipe(2)));
      session.write("untag", tx -> zone.tags.remove(tx, "A"));
    }

    ObjectEditingSession session = ann.edit(file);
    assertThat(session.clashes())
        .extracting(clash -> clash.edit().label())
        .containsExactly("widen", "untag");
    assertThatThrownBy(session::redo).hasMessageContaining("no body");
  }

  @Test
  void anyChangedOrMissingByteIsRefusedAndLeftAlone() throws IOException {
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("one", tx -> zone.weight.add(tx, 1));
      session.write("two", tx -> zone.weight.add(tx, 2));
    }
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 2;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> ann.edit(file)).hasMessageContaining("The file is unchanged");
        assertThat(file).hasBinaryContent(damaged);
      }
    }
  }

  @Test
  void aFileHasOneUser() {
    ObjectEditingSession session = ann.edit(file);
    assertThatThrownBy(() -> bob.edit(file)).hasMessageContaining("Another client");
    ann.close();
    assertThatThrownBy(() -> session.write("late", _ -> {}))
        .isInstanceOf(IllegalStateException.class);
    assertThat(bob.edit(file).edits()).isEmpty();
  }

  @Test
  void anEditThatCannotBeWrittenIsNotMade() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("first", tx -> zone.route(tx, 1));
    Files.delete(file);
    Path obstacle = Files.createDirectories(file.resolve("in the way"));
    assertThatThrownBy(() -> session.write("lost", tx -> zone.route(tx, 2)))
        .hasMessageContaining("Cannot write");
    assertThatThrownBy(session::save).hasMessageContaining("Cannot write");
    Files.delete(obstacle);
    Files.delete(file);
    session.write("third", tx -> zone.route(tx, 3));
    session.close();

    assertThat(ann.edit(file).<List<Integer>>read(zone::bores)).containsExactly(1, 3);
  }

  /** As a tool that synchronises folders may do, by renaming or in place. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noEditIsTakenWhileAnotherFileIsInItsPlace(boolean byRenaming) throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("first", tx -> zone.route(tx, 1));
    byte[] earlier = Files.readAllBytes(file);
    session.write("second", tx -> zone.route(tx, 2));
    if (byRenaming) {
      Files.move(Files.copy(file, folder.resolve("copy")), file, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.write(file, earlier);
    }
    byte[] other = Files.readAllBytes(file);

    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> session.write("refused", tx -> zone.route(tx, 3)))
          .hasMessageContaining("another program");
    }
    assertThat(file).hasBinaryContent(other);
    Files.delete(file);
    session.write("fourth", tx -> zone.route(tx, 4));
    session.close();
    assertThat(ann.edit(file).<List<Integer>>read(zone::bores)).containsExactly(1, 2, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void aFileThatIsOverwrittenByOneAtLeastAsLongLosesNoEdit(int longerBy) throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("first", tx -> zone.route(tx, 1));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    session.write("only touched", tx -> zone.route(tx, 2));
    byte[] other = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) + longerBy);
    other[40] ^= 1;
    Files.write(file, other);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    assertThatThrownBy(() -> session.write("refused", tx -> zone.route(tx, 3)))
        .hasMessageContaining("another program");
    assertThatThrownBy(session::close).hasMessageContaining("ann.work.kept-1");
    assertThat(file).hasBinaryContent(other);
    ann.edit(folder.resolve("ann.work.kept-1")).save();
    assertThat(bob.<List<Integer>>read(zone::bores)).containsExactly(1, 2);
  }

  @Test
  void aFileThatWasDeletedIsWrittenAgainOnClosing() throws IOException {
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("first", tx -> zone.route(tx, 1));
      Files.delete(file);
    }
    assertThat(ann.edit(file).<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  /** A full disk leaves a part of a record, and then has no room for a rewrite either. */
  @Test
  void aTornFileOpensAndSavesWithoutASecondFile() throws IOException {
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("first", tx -> zone.route(tx, 1));
    }
    Files.write(file, new byte[] {0, 0, 1, 0, 7}, StandardOpenOption.APPEND);
    Files.createDirectories(folder.resolve("ann.work.rewriting/in the way"));

    ann.edit(file).save();
    assertThat(bob.<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  @Test
  void aCrashInTheRewriteAfterASaveSavesNothingTwice() throws IOException {
    Path before = folder.resolve("before");
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("scan", tx -> tx.raw().create(new byte[2 << 20]));
      session.write("weigh", tx -> zone.weight.add(tx, 5));
      Files.createLink(before, file); // It outlives the rename.
      session.save();
    }
    byte[] rewritten = Files.readAllBytes(file);
    assertThat(Files.size(before)).isGreaterThan(rewritten.length);

    for (int length : new int[] {0, rewritten.length / 2, rewritten.length}) {
      Files.copy(before, file, StandardCopyOption.REPLACE_EXISTING);
      Path left =
          Files.write(folder.resolve("ann.work.rewriting"), Arrays.copyOf(rewritten, length));
      try (ObjectEditingSession session = ann.edit(file)) {
        assertThat(session.edits()).isEmpty();
        session.write("more", tx -> zone.weight.add(tx, 100));
        session.save();
      }
      assertThat(left).doesNotExist();
    }
    assertThat(bob.<Long>read(zone.weight::get)).isEqualTo(305);
  }

  @Test
  void anyLabelCanBeReadAgain() {
    List<String> labels = List.of("", "half \ud83d", "x".repeat(1 << 20));
    try (ObjectEditingSession session = ann.edit(file)) {
      labels.forEach(label -> session.write(label, tx -> zone.weight.add(tx, -1)));
    }
    ann.edit(file).save();
    assertThat(bob.<Long>read(zone.weight::get)).isEqualTo(-3);
  }

  @Test
  void theFileShrinksAfterALargeSave() throws IOException {
    ObjectEditingSession session = ann.edit(file);
    session.write("scan", tx -> tx.raw().create(new byte[3 << 20]));
    session.save();
    assertThat(Files.size(file)).isLessThan(1000);
  }

  @Test
  void editsStayWithTheirDatabase() {
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("route", tx -> zone.route(tx, 1));
    }
    try (TestDatabase other = TestDatabase.start();
        ObjectEditingSession session = Keelson.of(other.connect()).edit(file)) {
      assertThat(session.edits()).hasSize(1);
      assertThatThrownBy(session::save).isInstanceOf(DatabaseReplacedException.class);
      assertThatThrownBy(session::offline).isInstanceOf(DatabaseReplacedException.class);
      assertThatThrownBy(() -> session.read(_ -> 0)).isInstanceOf(DatabaseReplacedException.class);
      assertThatThrownBy(() -> session.write("more", _ -> {}))
          .isInstanceOf(DatabaseReplacedException.class);
    }
    ann.edit(file).save();
    assertThat(bob.<List<Integer>>read(zone::bores)).containsExactly(1);
  }

  @Test
  void takesEditsOfflineAlsoAfterARestart() {
    try (TestDatabase yard = TestDatabase.start()) {
      ClientOptions laptop = yard.options().withCacheFile(folder.resolve("cache"));
      Zone tank = Keelson.of(yard.connect()).update(Zone::create);
      try (Keelson db = Keelson.connect(laptop)) {
        db.read(view -> List.of(view.get(tank.main), tank.bores(view)));
        db.edit(file).write("ashore", tx -> tank.route(tx, 1));
      }
      yard.stopNode(1);
      Set<Ref<Pipe>> created = new HashSet<>();
      for (int day = 2; day <= 3; day++) {
        int bore = day;
        try (Keelson db = Keelson.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
          ObjectEditingSession session = db.edit(file);
          session.discard(session.write("mistake", tx -> created.add(tank.route(tx, 99))));
          created.add(session.update("at sea", tx -> tank.route(tx, bore)));
          session.write("widen", tx -> tx.modify(tank.main, pipe -> new Pipe(pipe.bore + 1)));
          assertThatThrownBy(() -> session.write("far", tx -> tx.raw().get(1 << 30)))
              .isInstanceOf(UnavailableException.class);
          assertThat(tank.bores(session.offline())).hasSize(day);
          Ref<Pipe> scrap = session.update("try", tx -> tx.create(new Pipe(0)));
          session.write("scrap", tx -> tx.delete(scrap));
          assertThatThrownBy(() -> session.offline().get(scrap))
              .isInstanceOf(NoSuchObjectException.class);
        }
      }
      yard.startNode(1);
      Keelson db = Keelson.of(yard.connect());
      db.edit(file).save();

      assertThat(created).hasSize(4);
      assertThat(db.<List<Integer>>read(tank::bores)).containsExactly(1, 2, 3);
      assertThat(db.<Pipe>read(view -> view.get(tank.main)).bore).isEqualTo(3);
    }
  }

  @Test
  void twoCopiesThatGaveOutOneIdOfflineAreSavedUnderDifferentIds() throws IOException {
    try (TestDatabase yard = TestDatabase.start()) {
      ClientOptions laptop = yard.options().withCacheFile(folder.resolve("cache"));
      Zone tank = Keelson.of(yard.connect()).update(Zone::create);
      try (Keelson db = Keelson.connect(laptop)) {
        db.read(tank::bores);
        db.edit(file).close();
      }
      Path copy = Files.copy(file, folder.resolve("copy"));
      byte[] clone = Files.readAllBytes(folder.resolve("cache.ids"));
      yard.stopNode(1);
      Ref<Pipe> pipe;
      try (Keelson db = Keelson.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
        pipe = db.edit(file).update("one", tx -> tx.create(new Pipe(1)));
      }
      Files.write(folder.resolve("cache.ids"), clone); // As on a clone of the disk.
      try (Keelson db = Keelson.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
        List<Ref<Pipe>> others =
            db.edit(copy).update("two", tx -> List.of(tank.route(tx, 2), tank.route(tx, 3)));
        assertThat(others).contains(pipe);
      }
      yard.startNode(1);
      Keelson db = Keelson.of(yard.connect());
      ObjectEditingSession late = db.edit(copy);
      db.edit(file).save();

      assertThatThrownBy(late::save).isInstanceOf(ConflictException.class);
      late.clashes().forEach(late::keepMine);
      late.save();
      assertThat(db.<List<Integer>>read(tank::bores)).containsExactly(2, 3);
      assertThat(db.<Pipe>read(view -> view.get(pipe)).bore).isEqualTo(1);
    }
  }

  @Test
  void aRangeMayEndAtAnyText() {
    try (ObjectEditingSession session = ann.edit(file)) {
      session.write("look", tx -> assertThat(zone.tags.range(tx, "", "P\udbff")).isEmpty());
    }
    bob.write(
        tx -> zone.tags.putAll(tx, Map.of("", zone.main, "P\u20ac", zone.main, "Q", zone.main)));
    assertThat(ann.edit(file).clashes())
        .extracting(clash -> clash.key().orElseThrow())
        .containsExactly("", "P\u20ac");
  }

  /** Never replace the sample: it stands for users' files. */
  @Test
  void opensAFileOfFormat1() throws IOException {
    try (var sample = getClass().getResourceAsStream("/format-1.work")) {
      Files.copy(sample, file);
    }
    ObjectEditingSession session = ann.edit(file);
    assertThat(session.edits()).extracting(Edit::label).containsExactly("route", "count");
    assertThat(session.edits())
        .extracting(
            edit -> session.valueIn(edit, Ref.of(Pipe.class, edit.written()[0])).orElseThrow().bore)
        .containsExactly(40, 7);
    assertThat(session.discard(session.edits().getFirst())).hasSize(2);

    session.write("here", tx -> zone.route(tx, 1)); // Without edits it can move to this database.
    session.save();
    assertThat(bob.<List<Integer>>read(zone::bores)).containsExactly(1);
  }
}
