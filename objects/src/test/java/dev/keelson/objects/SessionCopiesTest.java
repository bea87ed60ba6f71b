package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a session's file share no ids, and lose nothing once one of them has been saved. */
class SessionCopiesTest {
  record Part(String name) {}

  record Deck(String name, List<Ref<Part>> parts) {}

  /** The calls that run the program's code. */
  enum Call {
    READ,
    EDIT,
    REDO,
    SAVE_WITH_BODY
  }

  @TempDir Path folder;
  @AutoClose final TestDatabase yard = TestDatabase.start();
  final List<Ref<Part>> valves = new ArrayList<>();
  final Keelson ann = Keelson.of(yard.connect());
  final Keelson bob = Keelson.of(yard.connect());
  final Ref<Deck> deck = bob.update(tx -> tx.create(new Deck("upper", List.of())));

  @Test
  void copiesGiveOutDifferentIdsSoEditsMayMeanBothObjects() throws IOException {
    editTwoCopiesOffline(false, SessionCopiesTest::valve);
    ann.edit(folder.resolve("file")).save();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    Ref<Part> valve = valves.getFirst();

    assertThat(late.<Part>read(view -> view.get(valve))).isEqualTo(new Part("valve"));
    Ref<Part> pump = late.read(view -> view.get(deck).parts.getFirst());
    Ref<Deck> lower =
        late.update("lower", tx -> tx.create(new Deck("lower", List.of(pump, valve))));
    late.save();
    assertThat(partsOf(lower)).containsExactly(new Part("pump"), new Part("valve"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"copied", "missing", "damaged"})
  void withoutItsOwnSpareIdsAClientChangesButCreatesNothingOffline(String ids) throws IOException {
    prepareLaptop();
    Path other = Files.createDirectory(folder.resolve("other"));
    Files.copy(folder.resolve("cache"), other.resolve("cache"));
    if (ids.equals("copied")) {
      Files.copy(spareIds(), other.resolve("cache.ids"), StandardCopyOption.COPY_ATTRIBUTES);
    } else if (ids.equals("damaged")) {
      byte[] content = Files.readAllBytes(spareIds());
      content[content.length / 2 + 11] ^= 1;
      Files.write(Files.move(spareIds(), other.resolve("cache.ids")), content);
    }
    ClientOptions second = yard.options().withCacheFile(other.resolve("cache"));

    offline(
        second,
        "file",
        session -> {
          session.write("rename", this::rename);
          assertThatThrownBy(() -> session.update("valve", SessionCopiesTest::valve))
              .isInstanceOf(UnavailableException.class)
              .hasMessageContaining("no spare ids");
        });
    try (Keelson db = Keelson.connect(second)) {
      db.edit(folder.resolve("file")).close();
    }
    offline(second, "file", session -> session.update("valve", SessionCopiesTest::valve));
    ObjectEditingSession session = ann.edit(folder.resolve("file"));
    assertThat(session.edits()).hasSize(2);
    assertThat(session.save()).isPositive();
  }

  @Test
  void aChangeThatOnlyACopyHasMergedIsStillNews() throws IOException {
    try (ObjectEditingSession session = ann.edit(folder.resolve("file"))) {
      Deck shown = session.read(view -> view.get(deck));
      session.write("rename", tx -> tx.put(deck, shown, new Deck("lower", List.of())));
    }
    bob.write(tx -> tx.put(deck, new Deck("upper", List.of(tx.create(new Part("pump"))))));
    try (var copy = ann.edit(Files.copy(folder.resolve("file"), folder.resolve("copy")))) {
      copy.merge(copy.clashes().getFirst(), Deck.class, _ -> true);
      copy.save();
    }
    ObjectEditingSession session = ann.edit(folder.resolve("file"));
    session.discard(session.clashes().getFirst().edit());
    session.write("clear", tx -> tx.modify(deck, old -> new Deck(old.name, List.of())));

    assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
    assertThat(partsOf(deck)).containsExactly(new Part("pump"));
  }

  @Test
  void spareIdsOutlastRestartsAndAMoveAndAreNeverGivenOutTwice() throws IOException {
    prepareLaptop();
    offline(laptop(), "file", session -> valves.add(session.update("1", SessionCopiesTest::valve)));
    Files.move(folder.resolve("cache"), folder.resolve("moved"));
    Files.move(spareIds(), folder.resolve("moved.ids"));
    offline(
        yard.options().withCacheFile(folder.resolve("moved")),
        "file",
        session ->
            session.write(
                "many", tx -> IntStream.range(0, 16_000).forEach(_ -> valves.add(valve(tx)))));

    ann.edit(folder.resolve("file")).save();
    assertThat(Set.copyOf(valves)).hasSize(16_001);
    assertThat(bob.<List<Part>>read(view -> view.getAll(valves))).containsOnly(new Part("valve"));
  }

  @Test
  void anotherProgramsFileInThePlaceOfTheSpareIdsIsLeftAlone() throws IOException {
    Files.writeString(spareIds(), "notes");
    try (Keelson db = Keelson.connect(laptop())) {
      ObjectEditingSession session = db.edit(folder.resolve("file"));
      session.update("valve", SessionCopiesTest::valve);
      assertThat(session.save()).isPositive();
    }
    assertThat(spareIds()).hasContent("notes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openingAFileMovesItsTakenIdsAndNoCommittedReference(boolean hasChanged) throws IOException {
    saveOneOfTwoClonesThatShareAnId(SessionCopiesTest::valve);
    Part pump = new Part(hasChanged ? "large pump" : "pump");
    if (hasChanged) {
      ann.write(tx -> tx.put(tx.get(deck).parts.getFirst(), pump));
    }
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));

    assertThat(late.clashes()).isEmpty();
    assertThat(late.<List<Part>>read(view -> view.getAll(view.get(deck).parts)))
        .containsExactly(pump);
    late.write("rename", this::rename);
    Ref<Part> moved = Ref.of(Part.class, late.edits().getFirst().written()[0]);
    late.save();
    assertThat(partsOf(deck)).containsExactly(pump);
    assertThat(bob.<Part>read(view -> view.get(moved))).isEqualTo(new Part("valve"));
  }

  @ParameterizedTest
  @EnumSource
  void anOpenSessionRunsNoCodeOnceAnIdIsTaken(Call first) throws IOException {
    ObjectEditingSession late = openOneCloneAndThenSaveTheOther();

    assertIsRefused(late, first);
    for (Call call : Call.values()) {
      assertIsRefused(late, call);
    }
    assertThatThrownBy(late::offline).hasMessageContaining("open it again");
    late.close();
    ObjectEditingSession reopened = ann.edit(folder.resolve("copy"));
    assertThat(reopened.edits()).hasSize(1);
    assertThat(reopened.save(this::rename)).isPositive();
    assertThat(partsOf(deck)).containsExactly(new Part("pump"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldReferenceNeitherShowsNorChangesTheCopysObject(boolean discards) throws IOException {
    ObjectEditingSession late = openOneCloneAndThenSaveTheOther();
    Clash taken = late.clashes().getFirst();
    assertThat(taken.type()).isEqualTo(Clash.TAKEN_ID);
    if (discards) {
      late.discard(taken.edit());
    } else {
      late.keepMine(taken);
    }

    for (Call call : Call.values()) {
      assertIsRefused(late, call);
    }
    assertThat(late.save() > 0).isEqualTo(!discards);
    late.close();
    assertThat(ann.edit(folder.resolve("copy")).save(this::rename)).isPositive();
    assertThat(partsOf(deck)).containsExactly(new Part("pump"));
  }

  @Test
  void anIdThatIsTakenAfterItsEditWasDiscardedStopsEditsToo() throws IOException {
    editTwoCopiesOffline(true, SessionCopiesTest::valve);
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.discard(late.edits().getFirst());
    late.write("unrelated", tx -> tx.create(new Part("vent")));
    ann.edit(folder.resolve("file")).save();

    assertIsRefused(late, Call.EDIT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfflineEditOnTopOfWhatTheCloneHasSavedGetsOtherIds(boolean opensFirst) throws IOException {
    prepareLaptop();
    offline(laptop(), "file", session -> valves.add(session.update("1", SessionCopiesTest::valve)));
    Files.copy(folder.resolve("file"), folder.resolve("copy"));
    byte[] clone = Files.readAllBytes(spareIds());
    List<Ref<Deck>> decks = new ArrayList<>();
    for (String name : List.of("file", "copy")) {
      Files.write(spareIds(), clone);
      offline(
          laptop(),
          name,
          each -> decks.add(each.update(name, tx -> tx.create(new Deck(name, valves)))));
    }
    assertThat(decks.getFirst()).isEqualTo(decks.getLast());
    ObjectEditingSession early = opensFirst ? ann.edit(folder.resolve("copy")) : null;
    ann.edit(folder.resolve("file")).save();

    try (var late = early != null ? early : ann.edit(folder.resolve("copy"))) {
      Clash saved = late.clashes().getFirst();
      assertThat(saved.isSavedCopy()).isTrue();
      assertThat(late.discard(saved.edit())).hasSize(1);
      if (opensFirst) {
        assertIsRefused(late, Call.READ);
      }
    }
    ObjectEditingSession reopened = ann.edit(folder.resolve("copy"));
    assertThat(reopened.clashes()).isEmpty();
    Ref<Deck> moved = Ref.of(Deck.class, reopened.edits().getFirst().written()[0]);
    reopened.save();
    assertThat(bob.<List<Deck>>read(view -> view.getAll(List.of(decks.getFirst(), moved))))
        .containsExactly(new Deck("file", valves), new Deck("copy", valves));
  }

  @Test
  void noMergeRunsOnceAnIdIsTaken() throws IOException {
    editTwoCopiesOffline(true, SessionCopiesTest::valve);
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.write("rename", this::rename);
    ann.edit(folder.resolve("file")).save();
    Clash overDeck = late.clashes().getLast();

    assertThatThrownBy(
            () -> late.resolve(overDeck, Deck.class, (_, _, _) -> new Deck("tween", valves)))
        .hasMessageContaining("open it again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdThatWasCommittedBeforeItWasGivenOutAgainIsNotMoved(boolean inOneEdit)
      throws IOException {
    assertIsNotMovedAfter(
        session -> {
          if (!inOneEdit) {
            session.write("rename", this::rename);
          }
          session.write(
              "valve",
              tx -> {
                valve(tx);
                if (inOneEdit) {
                  rename(tx);
                }
              });
        });
  }

  @Test
  void aReferenceTakenFromTheDisplayIsNotMoved() throws IOException {
    assertIsNotMovedAfter(
        session -> {
          List<Ref<Part>> shown = session.offline().get(deck).parts;
          session.write("lower", tx -> tx.create(new Deck("lower", shown)));
        });
  }

  @Test
  void plainBytesUnderATakenIdAreSavedOnceTheUserHasCheckedThem() throws IOException {
    byte[] scan = {1, 2, 3};
    saveOneOfTwoClonesThatShareAnId(tx -> Ref.of(Part.class, tx.raw().create(scan)));
    ann.edit(folder.resolve("copy")).close();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    assertThat(late.clashes()).extracting(Clash::type).containsExactly(Clash.UNVERIFIED);
    assertThatThrownBy(late::save).hasMessageContaining("plain bytes");
    long moved = late.edits().getFirst().written()[0];
    late.keepMine(late.clashes().getFirst());
    late.save();
    assertThat(ann.raw().<byte[]>read(view -> Objects.requireNonNull(view.get(moved))))
        .isEqualTo(scan);
    assertThat(partsOf(deck)).containsExactly(new Part("pump"));
  }

  @Test
  void aMergeOfPlainBytesHidesNoEarlierEditThatNeedsChecking() throws IOException {
    long note = bob.update(tx -> tx.raw().create(new byte[] {1}));
    editTwoCopiesOffline(true, tx -> Ref.of(Part.class, tx.raw().create(new byte[] {9})));
    EditingSession late = ann.edit(folder.resolve("copy")).raw();
    late.write("note", tx -> tx.modify(note, _ -> new byte[] {2}));
    late.write("second note", tx -> tx.create(new byte[] {4}));
    ann.edit(folder.resolve("file")).save();
    bob.write(tx -> tx.raw().put(note, new byte[] {3}));
    late.keepMine(late.clashes().getLast());
    late.keepMine(late.clashes().getFirst());

    assertThat(late.clashes())
        .allMatch(clash -> clash.type().equals(Clash.UNVERIFIED))
        .map(Clash::edit)
        .isEqualTo(late.edits());
  }

  @Test
  void aSaveThatChangesNothingCountsForItsCopies() throws IOException {
    RefSet<Deck> approved = bob.update(tx -> tx.createSet(Deck.class));
    Path file = folder.resolve("file");
    ObjectEditingSession session = bob.edit(file);
    session.write("approve", tx -> approved.add(tx, deck));
    Path copy = Files.copy(file, folder.resolve("copy"));
    bob.write(tx -> approved.add(tx, deck));
    session.save();
    bob.write(tx -> approved.remove(tx, deck));

    assertThat(bob.edit(copy).clashes()).singleElement().matches(Clash::isSavedCopy);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void whatACopyHasSavedCountsAsShownAndWhatCameAfterDoesNot(boolean changesAgain, boolean reopens)
      throws IOException {
    Index<String, Deck> decks = bob.update(tx -> tx.createIndex(String.class, Deck.class));
    Ref<Deck> other = bob.update(tx -> tx.create(new Deck("other", List.of())));
    Path file = folder.resolve("file");
    ObjectEditingSession session = bob.edit(file);
    session.write("rename", tx -> tx.overwrite(deck, new Deck("main", List.of())));
    session.write("file", tx -> decks.put(tx, "A", deck));
    session.read(view -> List.of(view.get(deck), decks.get(view, "A")));
    bob.edit(Files.copy(file, folder.resolve("copy"))).save();
    if (changesAgain) {
      bob.write(tx -> tx.put(deck, new Deck("lower", List.of())));
      bob.write(tx -> decks.put(tx, "A", other));
    }
    for (Clash clash : session.clashes()) {
      session.discard(clash.edit());
    }
    if (reopens) {
      session.close();
      session = bob.edit(file);
    }

    session.write("name back", tx -> tx.overwrite(deck, new Deck("upper", List.of())));
    session.write("take out", tx -> decks.remove(tx, "A"));
    List<Clash> clashes = session.clashes();
    assertThat(clashes).hasSize(changesAgain ? 2 : 0);
    if (changesAgain) {
      session.resolve(
          clashes.getFirst(),
          Deck.class,
          (base, mine, theirs) -> Objects.equals(base, mine) ? theirs : mine);
      assertThat(clashes.getLast().entry().orElseThrow().readId()).isEqualTo(deck.id());
      session.keepMine(clashes.getLast());
    }
    session.save();
    assertThat(bob.<String>read(view -> view.get(deck).name)).isEqualTo("upper");
  }

  @Test
  void savedEditsCanBeDiscardedNewestFirst() throws IOException {
    Index<String, Deck> decks = bob.update(tx -> tx.createIndex(String.class, Deck.class));
    bob.write(tx -> decks.put(tx, "A", tx.create(new Deck("old", List.of()))));
    Path file = folder.resolve("file");
    ObjectEditingSession session = bob.edit(file);
    session.write("free", tx -> decks.remove(tx, "A"));
    session.write("assign", tx -> decks.put(tx, "A", deck));
    Path copy = Files.copy(file, folder.resolve("copy"));
    session.write("duplicate", tx -> tx.create(tx.get(decks.get(tx, "A").orElseThrow())));
    bob.edit(copy).save();
    bob.write(tx -> decks.remove(tx, "A"));

    session.clashes().reversed().stream()
        .filter(Clash::isSavedCopy)
        .forEach(clash -> session.discard(clash.edit()));
    assertThat(session.clashes()).hasSize(1);
  }

  private ClientOptions laptop() {
    return yard.options().withCacheFile(folder.resolve("cache"));
  }

  private void rename(ObjectTransaction tx) {
    tx.modify(deck, old -> new Deck("main", old.parts));
  }

  private static Ref<Part> valve(ObjectTransaction tx) {
    return tx.create(new Part("valve"));
  }

  private List<Part> partsOf(Ref<Deck> one) {
    return bob.read(view -> view.getAll(view.get(one).parts));
  }

  private Path spareIds() {
    return folder.resolve("cache.ids");
  }

  private void assertIsRefused(ObjectEditingSession session, Call call) {
    Ref<Part> held = valves.getFirst();
    assertThatThrownBy(
            () -> {
              switch (call) {
                case READ -> session.read(view -> view.find(held));
                case EDIT -> session.write("size", tx -> tx.put(held, new Part("large valve")));
                case REDO -> session.redo();
                case SAVE_WITH_BODY -> session.save(tx -> tx.delete(held));
              }
            })
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining("open it again");
  }

  /** The edits are made offline, with the id of an object that the cache has already heard of. */
  private void assertIsNotMovedAfter(Consumer<ObjectEditingSession> edits) throws IOException {
    byte[] clone = prepareLaptop();
    Files.copy(folder.resolve("file"), folder.resolve("copy"));
    offline(laptop(), "file", this::addPump);
    ann.edit(folder.resolve("file")).save();
    try (Keelson db = Keelson.connect(laptop())) {
      db.read(view -> view.get(deck));
    }
    Files.write(spareIds(), clone);
    offline(laptop(), "copy", edits);

    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    List<EditingSession.Edit> kept = late.edits();
    assertThatThrownBy(() -> late.keepMine(late.clashes().getFirst()))
        .hasMessageContaining("cannot be told for certain");
    assertThatThrownBy(() -> late.read(view -> view.get(deck))).hasMessageContaining("discard");
    assertThat(late.edits()).isNotEmpty().isEqualTo(kept);
  }

  private ObjectEditingSession openOneCloneAndThenSaveTheOther() throws IOException {
    editTwoCopiesOffline(true, SessionCopiesTest::valve);
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.read(view -> view.get(valves.getFirst()));
    ann.edit(folder.resolve("file")).save();
    return late;
  }

  private void saveOneOfTwoClonesThatShareAnId(Function<ObjectTransaction, Ref<Part>> unsaved)
      throws IOException {
    editTwoCopiesOffline(true, unsaved);
    ann.edit(folder.resolve("file")).save();
  }

  /**
   * One copy adds a pump to the deck, and the other creates an object.
   *
   * @param clonesDisk whether the second finds the spare ids as the first did, in the same inode
   */
  private void editTwoCopiesOffline(
      boolean clonesDisk, Function<ObjectTransaction, Ref<Part>> unsaved) throws IOException {
    byte[] clone = prepareLaptop();
    Files.copy(folder.resolve("file"), folder.resolve("copy"));
    offline(laptop(), "file", this::addPump);
    if (clonesDisk) {
      Files.write(spareIds(), clone);
    }
    offline(laptop(), "copy", session -> valves.add(session.update("valve", unsaved)));
  }

  private void addPump(ObjectEditingSession session) {
    session.write(
        "pump",
        tx -> tx.modify(deck, old -> new Deck(old.name, List.of(tx.create(new Part("pump"))))));
  }

  /** Returns the content of its file of spare ids. */
  private byte[] prepareLaptop() throws IOException {
    try (Keelson db = Keelson.connect(laptop())) {
      db.read(view -> view.get(deck));
      db.edit(folder.resolve("file")).close();
    }
    return Files.readAllBytes(spareIds());
  }

  private void offline(ClientOptions client, String file, Consumer<ObjectEditingSession> work) {
    yard.stopNode(1);
    try (Keelson db = Keelson.connect(client.withTimeout(Duration.ofMillis(200)))) {
      work.accept(db.edit(folder.resolve(file)));
    }
    yard.startNode(1);
  }
}
