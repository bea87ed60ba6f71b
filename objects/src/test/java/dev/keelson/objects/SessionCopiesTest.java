package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is left of a session's file once a copy of it has been saved. */
class SessionCopiesTest {
  record Part(String name) {}

  record Deck(String name, List<Ref<Part>> parts) {}

  @TempDir Path folder;
  @AutoClose final TestDatabase yard = TestDatabase.start();
  final List<Ref<Part>> valves = new ArrayList<>();
  final Keelson bob = Keelson.of(yard.connect());
  final Ref<Deck> deck = bob.update(tx -> tx.create(new Deck("upper", List.of())));

  @Test
  void keepingATakenIdLeavesCommittedReferencesAlone() throws IOException {
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.write("rename", this::rename);
    ann.write(tx -> tx.put(tx.get(deck).parts.getFirst(), new Part("large pump")));

    if (catchThrowable(() -> late.keepMine(late.clashes().getFirst())) == null) {
      late.save();
    }
    assertThat(ann.<List<Part>>read(view -> view.getAll(view.get(deck).parts)))
        .containsExactly(new Part("large pump"));
  }

  @Test
  void aTakenIdCanBeKeptThoughTheCopysObjectHasChanged() throws IOException {
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ann.write(tx -> tx.put(tx.get(deck).parts.getFirst(), new Part("large pump")));
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));

    late.keepMine(late.clashes().getFirst());
    assertThat(late.save()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdThatWasCommittedBeforeItWasGivenOutAgainIsNotMoved(boolean inOneEdit)
      throws IOException {
    saveOneOfTwoCopiesThatShareAnId();
    try (Keelson db = Keelson.connect(laptop())) {
      db.read(view -> view.get(deck));
    }
    yard.stopNode(1);
    try (Keelson db = Keelson.connect(laptop().withTimeout(Duration.ofMillis(200)))) {
      ObjectEditingSession session = db.edit(folder.resolve("empty copy"));
      if (!inOneEdit) {
        session.write("rename", this::rename);
      }
      session.write(
          "valve",
          tx -> {
            tx.create(new Part("valve"));
            if (inOneEdit) {
              rename(tx);
            }
          });
    }
    yard.startNode(1);

    ObjectEditingSession late = Keelson.of(yard.connect()).edit(folder.resolve("empty copy"));
    assertThat(catchThrowable(() -> late.keepMine(late.clashes().getFirst())))
        .hasMessageContaining("cannot be told for certain");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDisplayAfterTheLastEditLetsATakenIdMove(boolean reopens) throws IOException {
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.read(view -> view.get(deck));
    if (reopens) {
      late.close();
      late = ann.edit(folder.resolve("copy"));
    }
    late.keepMine(late.clashes().getFirst());
    Ref<Part> valve = Ref.of(Part.class, late.edits().getFirst().written()[0]);
    late.save();
    assertThat(
            ann.<List<Part>>read(
                view -> view.getAll(List.of(view.get(deck).parts.getFirst(), valve))))
        .containsExactly(new Part("pump"), new Part("valve"));
  }

  @Test
  void aTakenIdIsNotMovedIfAnEditMayHaveItFromADisplayOfTheCopysSave() throws IOException {
    ObjectEditingSession late = saveOneOfTwoCopiesThatShareAnId().edit(folder.resolve("copy"));
    linkWhatTheDeckShows(late);
    assertThatThrownBy(() -> late.keepMine(late.clashes().getFirst()))
        .hasMessageContaining("cannot be told for certain");
  }

  @Test
  @ExpectedToFail(withExceptions = KeelsonException.class)
  void editsThatMeanBothObjectsOfATakenIdCanBeSaved() throws IOException {
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    Ref<Deck> lower = linkWhatTheDeckShows(late);
    late.clashes().forEach(late::keepMine);
    late.save();
    assertThat(ann.<List<Part>>read(view -> view.getAll(view.get(lower).parts)))
        .containsExactly(new Part("pump"));
  }

  @Test
  void plainBytesUnderATakenIdAreSavedOnceTheUserHasCheckedThem() throws IOException {
    byte[] scan = {1, 2, 3};
    Keelson ann = saveOneOfTwoCopiesThatShareAnId(tx -> Ref.of(Part.class, tx.raw().create(scan)));
    try (ObjectEditingSession late = ann.edit(folder.resolve("copy"))) {
      late.keepMine(late.clashes().getFirst());
    }
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    assertThat(late.clashes()).extracting(Clash::type).containsExactly(Clash.UNVERIFIED);
    assertThatThrownBy(late::save).hasMessageContaining("plain bytes");
    long moved = late.edits().getFirst().written()[0];
    late.keepMine(late.clashes().getFirst());
    late.save();
    assertThat(ann.raw().<byte[]>read(view -> Objects.requireNonNull(view.get(moved))))
        .isEqualTo(scan);
    assertThat(ann.<List<Part>>read(view -> view.getAll(view.get(deck).parts)))
        .containsExactly(new Part("pump"));
  }

  @Test
  void aMergeOfPlainBytesHidesNoEarlierEditThatNeedsChecking() throws IOException {
    long note = bob.update(tx -> tx.raw().create(new byte[] {1}));
    Keelson ann =
        saveOneOfTwoCopiesThatShareAnId(tx -> Ref.of(Part.class, tx.raw().create(new byte[] {9})));
    EditingSession late = ann.edit(folder.resolve("copy")).raw();
    late.write("note", tx -> tx.put(note, new byte[] {2}));
    late.write("second note", tx -> tx.create(new byte[] {4}));
    bob.write(tx -> tx.raw().put(note, new byte[] {3}));
    late.keepMine(late.clashes().getLast());
    late.keepMine(late.clashes().getFirst());

    assertThat(late.clashes())
        .allMatch(clash -> clash.type().equals(Clash.UNVERIFIED))
        .map(Clash::edit)
        .isEqualTo(late.edits());
  }

  @Test
  void aReferenceTakenFromTheDisplayIsNotMoved() throws IOException {
    saveOneOfTwoCopiesThatShareAnId();
    try (Keelson db = Keelson.connect(laptop())) {
      db.read(view -> view.get(deck));
    }
    yard.stopNode(1);
    try (Keelson db = Keelson.connect(laptop().withTimeout(Duration.ofMillis(200)))) {
      ObjectEditingSession session = db.edit(folder.resolve("empty copy"));
      List<Ref<Part>> shown = session.offline().get(deck).parts;
      session.write("lower", tx -> tx.create(new Deck("lower", shown)));
    }
    yard.startNode(1);

    ObjectEditingSession late = Keelson.of(yard.connect()).edit(folder.resolve("empty copy"));
    assertThatThrownBy(() -> late.keepMine(late.clashes().getFirst()))
        .hasMessageContaining("cannot be told for certain");
    assertThat(late.edits()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldReferenceDoesNotChangeOrLinkTheCopysObject(boolean discards) throws IOException {
    ObjectEditingSession late = saveOneOfTwoCopiesThatShareAnId().edit(folder.resolve("copy"));
    Clash clash = late.clashes().getFirst();
    Ref<Part> valve = valves.getFirst();
    if (discards) {
      late.discard(clash.edit());
    } else {
      late.keepMine(clash);
    }

    assertThatThrownBy(() -> late.write("size", tx -> tx.put(valve, new Part("large valve"))))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(
            () -> late.write("place", tx -> tx.create(new Deck("lower", List.of(valve)))))
        .isInstanceOf(NoSuchObjectException.class);
    late.write("rename", this::rename);
    late.write("rename again", this::rename);
    assertThat(late.save()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherASaveNorAMergeUsesAHeldReference(boolean discards) throws IOException {
    Index<String, Part> tags = bob.update(tx -> tx.createIndex(String.class, Part.class));
    RefSet<Part> approved = bob.update(tx -> tx.createSet(Part.class));
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    Clash taken = late.clashes().getFirst();
    Ref<Part> valve = valves.getFirst();
    if (discards) {
      late.discard(taken.edit());
    } else {
      late.keepMine(taken);
    }

    late.write("rename", this::rename);
    List<Consumer<ObjectTransaction>> bodies =
        List.of(
            tx -> tx.put(valve, new Part("large valve")),
            tx -> tx.delete(valve),
            tx -> tx.get(tx.create(new Deck("lower", List.of(valve)))),
            tx -> tags.put(tx, "V", valve),
            tx -> approved.add(tx, valve));
    assertThat(bodies)
        .allSatisfy(
            body ->
                assertThatThrownBy(() -> late.save(body))
                    .hasMessageContaining("no longer the one"));
    late.save(tx -> tags.put(tx, "P", tx.get(deck).parts.getFirst()));

    Ref<Deck> lower = ann.update(tx -> tx.create(new Deck("lower", List.of())));
    Consumer<ObjectTransaction> change =
        tx -> {
          tx.put(lower, new Deck("tween", List.of()));
          tags.put(tx, "V", tx.create(new Part("vent")));
        };
    late.write("change", change);
    ann.write(change);
    List<Clash> clashes = late.clashes();
    assertThatThrownBy(
            () ->
                late.resolve(
                    clashes.getFirst(), Deck.class, (_, _, _) -> new Deck("main", List.of(valve))))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> late.resolveEntry(clashes.getLast(), Part.class, (_, _, _) -> valve))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldReferenceDoesNotRemoveTheCopysObjectFromASet(boolean inSave) throws IOException {
    RefSet<Part> approved = bob.update(tx -> tx.createSet(Part.class));
    Keelson ann = saveOneOfTwoCopiesThatShareAnId();
    ann.write(tx -> approved.add(tx, tx.get(deck).parts.getFirst()));
    ObjectEditingSession late = ann.edit(folder.resolve("copy"));
    late.keepMine(late.clashes().getFirst());
    Consumer<Consumer<ObjectTransaction>> run =
        inSave ? late::save : body -> late.write("reject", body);

    assertThatThrownBy(() -> run.accept(tx -> approved.remove(tx, valves.getFirst())))
        .hasMessageContaining("no longer the one");
    run.accept(tx -> approved.remove(tx, tx.get(deck).parts.getFirst()));
    late.save();
    assertThat(ann.<Long>read(view -> approved.stream(view).count())).isZero();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aHeldReferenceDoesNotShowTheCopysObject() throws IOException {
    ObjectEditingSession late = saveOneOfTwoCopiesThatShareAnId().edit(folder.resolve("copy"));
    late.keepMine(late.clashes().getFirst());

    assertThat(late.<Optional<Part>>read(view -> view.find(valves.getFirst())))
        .isNotEqualTo(Optional.of(new Part("pump")));
  }

  @Test
  void discardingATakenIdLeavesTheCopysObjectUsable() throws IOException {
    ObjectEditingSession late = saveOneOfTwoCopiesThatShareAnId().edit(folder.resolve("copy"));
    late.discard(late.clashes().getFirst().edit());

    late.write("rename", this::rename);
    assertThat(late.save()).isPositive();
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
    session.write("rename", tx -> tx.put(deck, new Deck("main", List.of())));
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

    session.write("name back", tx -> tx.put(deck, new Deck("upper", List.of())));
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

  private Ref<Deck> linkWhatTheDeckShows(ObjectEditingSession session) {
    List<Ref<Part>> shown = session.read(view -> view.get(deck).parts);
    return session.update("lower", tx -> tx.create(new Deck("lower", shown)));
  }

  private Keelson saveOneOfTwoCopiesThatShareAnId() throws IOException {
    return saveOneOfTwoCopiesThatShareAnId(tx -> tx.create(new Part("valve")));
  }

  private Keelson saveOneOfTwoCopiesThatShareAnId(Function<ObjectTransaction, Ref<Part>> unsaved)
      throws IOException {
    Path file = folder.resolve("file");
    ClientOptions laptop = laptop();
    try (Keelson db = Keelson.connect(laptop)) {
      db.read(view -> view.get(deck));
      db.edit(file).close();
    }
    Path copy = Files.copy(file, folder.resolve("copy"));
    Files.copy(file, folder.resolve("empty copy"));
    yard.stopNode(1);
    try (Keelson db = Keelson.connect(laptop.withTimeout(Duration.ofMillis(200)))) {
      db.edit(file)
          .write(
              "pump", tx -> tx.put(deck, new Deck("upper", List.of(tx.create(new Part("pump"))))));
      valves.add(db.edit(copy).update("valve", unsaved));
    }
    yard.startNode(1);
    Keelson ann = Keelson.of(yard.connect());
    ann.edit(file).save();
    return ann;
  }
}
