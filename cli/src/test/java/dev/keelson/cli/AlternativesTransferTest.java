package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.client.Alternative;
import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.client.internal.work.Alternatives;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.StoredAlternative;
import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Sum;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of design alternatives in a restore and in an import. */
class AlternativesTransferTest extends RestoreFixture {
  record Pipe(int bore) {}

  record Shelf(RefSet<Pipe> pipes) {}

  record Group(Set<Ref<Pipe>> members) {}

  record Deck(
      Ref<Group> group,
      Index<String, Pipe> tags,
      RefSet<Pipe> pipes,
      RefSet<Pipe> scrap,
      Sum weight) {}

  @Test
  void aRestoredOneHasTheClashesThatItHadAndCanBeMerged() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    List<Ref<Pipe>> pipes =
        db.update(tx -> Stream.of(1, 2, 3).map(bore -> tx.create(new Pipe(bore))).toList());
    Index<String, Pipe> tags = db.update(tx -> tx.createIndex(String.class, Pipe.class));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      pipes.forEach(pipe -> trial.write("widen", tx -> tx.overwrite(pipe, new Pipe(50))));
      trial.write("route", tx -> tags.put(tx, "new", tx.create(new Pipe(60))));
    }
    db.write(tx -> tx.put(pipes.get(1), new Pipe(20)));
    db.write(tx -> tx.delete(pipes.get(2)));

    Keelson restored = Keelson.of(connect(restored(original, backup(original)).options()));
    try (ObjectEditingSession trial = restored.alternative("trial")) {
      assertThat(trial.clashes())
          .extracting(EditingSession.Clash::id)
          .containsExactly(pipes.get(1).id(), pipes.get(2).id());
      trial.clashes().forEach(clash -> trial.resolve(clash, Pipe.class, (_, _, theirs) -> theirs));
    }
    restored.alternative("trial").save();

    assertThat(
            restored.<List<Pipe>>read(
                view ->
                    Stream.concat(pipes.stream(), tags.get(view, "new").stream())
                        .flatMap(pipe -> view.find(pipe).stream())
                        .toList()))
        .extracting(Pipe::bore)
        .containsExactly(50, 20, 60);
  }

  @Test
  void aSessionInAFileCanBeSavedAfterARestoreToo() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(1)));
    Path file = scratch.resolve("ann.work");
    try (ObjectEditingSession session = db.edit(file)) {
      session.write("widen", tx -> tx.overwrite(pipe, new Pipe(50)));
    }

    Keelson restored = Keelson.of(connect(restored(original, backup(original)).options()));
    restored.edit(file).save();
    assertThat(restored.<Pipe>read(view -> view.get(pipe))).isEqualTo(new Pipe(50));
  }

  @Test
  void oneThatWasNotCarriedOverCanOnlyBeDropped() throws IOException {
    Cluster original = cluster(1);
    makeUnportable(connect(original.options()), "trial");
    Path export = scratch.resolve("export.jsonl");
    keelson("export", "--without-alternative=trial", export, original.at()).succeeds();
    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();
    Database db = connect(other.options());
    assertThatThrownBy(() -> db.viewAlternative("trial")).hasMessageContaining("import");
    db.alternative("new").close();

    assertThat(db.alternatives()).extracting(Alternative::isImported).containsExactly(false, true);
    assertThatThrownBy(() -> db.alternative("trial")).hasMessageContaining("import");
    assertThat(db.dropAlternative("trial")).isTrue();
    assertThat(db.alternative("trial").edits()).isEmpty();
  }

  @Test
  void anExportRefusesUntilEachAlternativeThatItCannotCarryIsLeftOut() throws IOException {
    Cluster original = cluster(1);
    assertExportIsRefused(original, "no alternative \"one\"", "--without-alternative=one");
    Database db = connect(original.options());
    makeUnportable(db, "one");
    makeUnportable(db, "two");
    db.alternative("sound").write("create", tx -> tx.create(VALUE));

    assertExportIsRefused(original, "alternative \"one\", the edit \"scrap\"");
    assertExportIsRefused(original, "alternative \"two\"", "--without-alternative=one");
    Cluster other = transferred(original, "--without-alternative=one", "--without-alternative=two");
    assertThat(connect(other.options()).viewAlternative("sound").edits()).hasSize(1);
    // Names without edits hold up no further export.
    assertThat(connect(transferred(other).options()).alternatives())
        .filteredOn(Alternative::isImported)
        .extracting(Alternative::name)
        .containsExactly("one", "two");
  }

  /** Each has two references, as R, and CBOR that Keelson cannot write. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a3 6161 R 6162 f0 6163 R", // A simple value.
        "a3 6161 R 6162 f0 6163 R 5c d82701", // Bytes after the end.
        "bf 6161 9f R c1 1a00000027 R ff ff", // A tag, and lengths that are left open.
        "a3 6161 R 07 43d82701 6163 81 R", // A number as a key, and bytes like a reference.
        "a3 6161 R 6161 fb3ff0d82701000000 6163 R" // A repeated key, and a number like one.
      })
  void oneWithCborThatKeelsonCannotWriteIsCarriedOverToo(String fields) throws IOException {
    Cluster original = cluster(1);
    Database db = connect(original.options());
    db.write(tx -> tx.setRoot("old", tx.create(VALUE)));
    db.alternative("trial")
        .write(
            "scan",
            tx -> {
              tx.setRoot("new", tx.create(VALUE));
              tx.setRoot("scan", tx.create(foreign(fields, tx)));
            });

    Database imported = connect(transferred(original).options());
    assertThat(imported.viewAlternative("trial").edits()).hasSize(1);
    imported.alternative("trial").save();
    try (Snapshot view = imported.snapshot()) {
      byte[] scan = requireNonNull(view.get(view.root("scan").orElseThrow()));
      assertThat(withLongIds(scan, view))
          .isEqualTo(HexFormat.of().formatHex(foreign(fields, view)));
    }
  }

  private static byte[] foreign(String fields, View view) {
    String hex = "d94b45 83 01 645363616e " + fields;
    for (String root : List.of("old", "new")) {
      hex = hex.replaceFirst("R", "d8271b%016x".formatted(view.root(root).orElseThrow()));
    }
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }

  /** In hexadecimal, with the two references in the width that {@link #foreign} gives them. */
  private static String withLongIds(byte[] value, View view) {
    String hex = HexFormat.of().formatHex(value);
    for (String root : List.of("old", "new")) {
      long id = view.root(root).orElseThrow();
      hex = hex.replace("d8271a%08x".formatted(id), "d8271b%016x".formatted(id));
    }
    return hex;
  }

  @Test
  void anImportLeavesTheDatabasesOwnAlone() throws IOException {
    Cluster cluster = cluster(1);
    Database db = connect(cluster.options());
    db.alternative("trial").write("create", tx -> tx.create(VALUE));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, cluster.at()).succeeds();
    keelson("import", export, cluster.at()).succeeds();
    keelson("import", "--replace-roots", export, cluster.at()).succeeds();

    assertThat(db.viewAlternative("trial").edits()).hasSize(1);
    assertThat(db.alternatives())
        .extracting(Alternative::name)
        .containsExactly("trial", "trial (2)", "trial (3)");
  }

  @Test
  void exportAndImportNameThoseThatAreLeftOut() throws IOException {
    Cluster cluster = cluster(1);
    Database db = connect(cluster.options());
    makeUnportable(db, "trial");
    EditingSession merged = db.alternative("merged");
    merged.write("create", tx -> tx.create(VALUE));
    merged.save();
    Path export = scratch.resolve("export.jsonl");
    for (List<String> command :
        List.of(List.of("export", "--without-alternative=trial"), List.of("import"))) {
      Run run = keelson(command, export, cluster.at());
      run.succeeds();
      assertThat(run.err()).contains("alternative \"trial\"").doesNotContain("\"merged\"");
    }

    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();
    assertThat(connect(other.options()).alternatives())
        .extracting(Alternative::name)
        .containsExactly("trial");
  }

  @Test
  void anImportedOneHasItsEdits() throws IOException {
    Cluster original = cluster(1);
    connect(original.options()).alternative("trial").write("create", tx -> tx.create(VALUE));

    assertThat(connect(transferred(original).options()).viewAlternative("trial").edits())
        .hasSize(1);
  }

  @Test
  void thoseTooLargeForAnObjectAndTogetherForATransactionAreCarriedOver() throws IOException {
    Cluster original = cluster(1);
    byte[] scan = new byte[Limits.OBJECT_BYTES];
    new Random(1).nextBytes(scan);
    List<String> names = List.of("a", "b", "c", "d");
    Database db = connect(original.options());
    for (String name : names) {
      try (EditingSession trial = db.alternative(name)) {
        trial.write("scan", tx -> tx.setRoot(name, tx.create(scan)));
      }
    }

    Database imported = connect(transferred(original).options());
    for (String name : names) {
      imported.alternative(name).save();
      byte[] merged =
          imported.read(view -> requireNonNull(view.get(view.root(name).orElseThrow())));
      assertThat(Arrays.mismatch(merged, scan)).isEqualTo(-1);
    }
  }

  @Test
  void oneWithMoreIdsThanAPartHoldsIsCarriedOver() throws IOException {
    record Route(List<Ref<Pipe>> pipes) {}
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    List<Integer> bores = IntStream.range(0, 40_000).boxed().toList();
    List<Ref<Pipe>> pipes =
        db.update(tx -> bores.stream().map(bore -> tx.create(new Pipe(bore))).toList());
    db.alternative("trial")
        .write("route", tx -> tx.raw().setRoot("route", tx.create(new Route(pipes)).id()));

    Keelson imported = Keelson.of(connect(transferred(original).options()));
    imported.alternative("trial").save();
    imported.read(
        view -> {
          Route route = view.get(Ref.of(Route.class, view.raw().root("route").orElseThrow()));
          return assertThat(route.pipes.stream().map(pipe -> view.get(pipe).bore).toList())
              .isEqualTo(bores);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImportThatStopsAmongTheEditsLeavesNoneOfThemBehind(boolean resumes) throws IOException {
    Cluster original = cluster(1);
    connect(original.options())
        .alternative("trial")
        .write("scan", tx -> tx.create(new byte[4 << 20]));
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, original.at()).succeeds();
    Cluster other = cluster(1);
    Database db = connect(other.options());
    AtomicInteger pieces = new AtomicInteger();
    Reporter failing =
        status -> {
          if (status.get().contains("alternatives") && pieces.incrementAndGet() == 3) {
            throw resumes
                ? new UnavailableException("An outage")
                : new CommandException("Interrupted");
          }
        };
    try (var input = Files.newInputStream(export)) {
      assertThatThrownBy(() -> new Importer(db, false, failing).run(input, scratch))
          .hasMessageContaining(resumes ? "To go on" : "Nothing was imported");
    }
    assertThat(db.alternatives()).isEmpty();

    Run again = keelson("import", export, other.at());
    again.succeeds();
    assertThat(again.err().contains("Resuming")).isEqualTo(resumes);
    assertThat(db.viewAlternative("trial").edits()).hasSize(1);
    assertThat(db.dropAlternative("trial")).isTrue();
    try (Snapshot left = db.snapshot()) {
      left.scan((_, value) -> assertThat(value.length).isLessThan(1000));
    }
  }

  @Test
  void anImportedOneHasTheClashesThatItHadAndMergesIntoTheImportedObjects() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    List<Ref<Pipe>> pipes =
        db.update(
            tx -> IntStream.range(0, 600).mapToObj(bore -> tx.create(new Pipe(bore))).toList());
    db.write(
        tx -> {
          Deck deck =
              new Deck(
                  tx.create(new Group(Set.copyOf(pipes.subList(3, 9)))),
                  tx.createIndex(String.class, Pipe.class),
                  tx.createSet(Pipe.class),
                  tx.createSet(Pipe.class),
                  tx.createSum());
          deck.tags.put(tx, "first", pipes.get(1));
          pipes.forEach(pipe -> deck.pipes.add(tx, pipe));
          pipes.forEach(pipe -> deck.scrap.add(tx, pipe));
          deck.weight.add(tx, 7);
          tx.raw().setRoot("deck", tx.create(deck).id());
        });
    try (ObjectEditingSession trial = db.alternative("trial")) {
      trial.write(
          "route",
          tx -> {
            Deck deck = deckIn(tx);
            Ref<Pipe> pipe = tx.create(new Pipe(1000 + (int) deck.pipes.stream(tx).count()));
            deck.pipes.add(tx, pipe);
            deck.pipes.remove(tx, pipes.get(0));
            deck.tags.put(tx, "new", pipe);
            deck.weight.add(tx, deck.weight.get(tx));
            tx.overwrite(deck.group, new Group(Set.of(pipe, pipes.get(2))));
            tx.raw().setRoot("newest", pipe.id());
          });
      trial.write(
          "widen",
          tx ->
              tx.modify(
                  deckIn(tx).tags.get(tx, "first").orElseThrow(),
                  pipe -> new Pipe(pipe.bore + 2000)));
      trial.write("tidy", tx -> deckIn(tx).scrap.delete(tx));
    }
    db.write(tx -> tx.put(pipes.get(1), new Pipe(21)));

    Keelson imported = Keelson.of(connect(transferred(transferred(original)).options()));
    ObjectEditingSession trial = imported.alternative("trial");
    assertThat(trial.clashes()).extracting(clash -> clash.edit().label()).containsExactly("widen");
    trial.resolve(
        trial.clashes().getFirst(),
        Pipe.class,
        (base, mine, theirs) -> new Pipe(theirs.bore + mine.bore - base.bore));
    trial.save();
    imported.read(
        view -> {
          Deck deck = deckIn(view);
          assertThat(deck.pipes.stream(view).map(pipe -> view.get(pipe).bore))
              .hasSize(600)
              .contains(1600, 2021)
              .doesNotContain(0);
          assertThat(view.get(deck.group).members)
              .extracting(pipe -> view.get(pipe).bore)
              .containsOnly(2, 1600);
          assertThat(view.raw().root("newest"))
              .hasValue(deck.tags.get(view, "new").orElseThrow().id());
          assertThat(view.raw().roots()).containsOnlyKeys("deck", "newest", "keelson.alternatives");
          return assertThat(deck.weight.get(view)).isEqualTo(14);
        });
  }

  @Test
  void anImportedOneKeepsItsTablesAndAsksAboutAQueryThatHadClashed() throws IOException {
    record Lists(Table<Pipe> stock, Table<Pipe> spares) {}
    KeyIndex<Pipe, Integer> byBore = KeyIndex.of(Pipe.class, "bore", Integer.class).unique();
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Table<Pipe> stock = db.update(tx -> tx.createTable(Pipe.class, byBore));
    Ref<Pipe> first = db.update(tx -> stock.create(tx, new Pipe(1)));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      trial.write("widen", tx -> tx.overwrite(first, new Pipe(2)));
      trial.write(
          "list",
          tx -> {
            Table<Pipe> spares = tx.createTable(Pipe.class, byBore);
            spares.create(tx, new Pipe(30));
            tx.raw().setRoot("lists", tx.create(new Lists(stock, spares)).id());
          });
      trial.write("count", tx -> stock.create(tx, new Pipe(10 + (int) stock.all(tx).count())));
    }
    db.write(tx -> stock.create(tx, new Pipe(5)));

    Cluster other = transferred(transferred(original));
    Keelson imported = Keelson.of(connect(other.options()));
    ObjectEditingSession trial = imported.alternative("trial");
    assertThat(trial.clashes())
        .extracting(clash -> clash.edit() + ": " + clash.type())
        .containsExactly("count: Unverified");
    trial.keepMine(trial.clashes().getFirst());
    trial.save();
    assertThat(
            imported.<Boolean>read(
                view -> {
                  Lists lists =
                      view.get(Ref.of(Lists.class, view.raw().root("lists").orElseThrow()));
                  return Stream.of(
                          lists.stock.find(view, byBore, 2),
                          lists.stock.find(view, byBore, 11),
                          lists.spares.find(view, byBore, 30))
                      .allMatch(Optional::isPresent);
                }))
        .isTrue();
    keelson("check", other.at()).succeeds();
  }

  @Test
  void anEditThatQueriesItsOwnNewTableGainsNoClashByAnImport() throws IOException {
    KeyIndex<Pipe, Integer> byBore = KeyIndex.of(Pipe.class, "bore", Integer.class);
    Cluster original = cluster(1);
    List<EditingSession.Clash> before;
    try (ObjectEditingSession trial =
        Keelson.of(connect(original.options())).alternative("trial")) {
      trial.write(
          "list",
          tx -> {
            Table<Pipe> spares = tx.createTable(Pipe.class, byBore);
            spares.create(tx, new Pipe(30));
            spares.create(tx, new Pipe((int) spares.all(tx).count()));
          });
      before = trial.clashes();
    }

    Keelson imported = Keelson.of(connect(transferred(original).options()));

    assertThat(imported.alternative("trial").clashes()).hasSameSizeAs(before);
  }

  @Test
  void importedQueriesClashJustWithTheLaterChangesThatConcernThem() throws IOException {
    record Span(double from, double to) {}
    record Valve(int size, Ref<Pipe> pipe, Span span) {}
    record Plant(Table<Valve> valves, List<Ref<Pipe>> pipes) {}
    var bySize = KeyIndex.of(Valve.class, "size", Integer.class);
    var byPipe = KeyIndex.ofRef(Valve.class, "pipe", Pipe.class);
    var bySpan = BoxIndex.of(Valve.class, "span", Span.class);
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    List<Ref<Pipe>> pipes =
        db.update(tx -> Stream.of(0, 1, 2).map(bore -> tx.create(new Pipe(bore))).toList());
    Table<Valve> valves = db.update(tx -> tx.createTable(Valve.class, bySize, byPipe, bySpan));
    db.write(
        tx -> {
          IntStream.range(0, 60)
              .forEach(
                  i ->
                      valves.create(
                          tx, new Valve(i / 2 * 10, pipes.get(i % 3), new Span(i, i + 1))));
          tx.raw().setRoot("plant", tx.create(new Plant(valves, pipes)).id());
        });
    Map<String, Function<ObjectView, Stream<Ref<Valve>>>> queries =
        Map.of(
            "all", valves::all,
            "any", view -> valves.all(view).limit(1),
            "equal", view -> valves.where(view, bySize, 55),
            "range", view -> valves.range(view, bySize, 100, 150),
            "least", view -> valves.range(view, bySize, 195, 900).limit(1),
            "most", view -> valves.descendingRange(view, bySize, 0, 45).limit(1),
            "pipe", view -> valves.where(view, byPipe, pipes.get(1)),
            "any of pipe", view -> valves.where(view, byPipe, pipes.get(2)).limit(1),
            "box", view -> valves.intersecting(view, bySpan, new Span(20, 25)));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      queries.forEach(
          (name, query) ->
              trial.write(name, tx -> tx.create(new Pipe(query.apply(tx).toList().size()))));
    }

    Keelson imported = Keelson.of(connect(transferred(transferred(original)).options()));
    Plant plant =
        imported.read(
            view -> view.get(Ref.of(Plant.class, view.raw().root("plant").orElseThrow())));
    ObjectEditingSession trial = imported.alternative("trial");
    assertThat(trial.clashes()).isEmpty();
    Span far = new Span(50, 51);
    Ref<Pipe> other = plant.pipes.getFirst();
    Map.of(
            "all", new Valve(205, other, far),
            "equal", new Valve(55, other, far),
            "range", new Valve(149, other, far),
            "least", new Valve(197, other, far),
            "most", new Valve(41, other, far),
            "pipe", new Valve(35, plant.pipes.get(1), far),
            "any of pipe", new Valve(150, plant.pipes.get(2), far),
            "box", new Valve(999, other, new Span(22, 23)))
        .forEach(
            (name, valve) -> {
              Ref<Valve> added = imported.update(tx -> plant.valves.create(tx, valve));
              assertThat(trial.clashes())
                  .extracting(clash -> clash.edit().label())
                  .containsOnly("all", "any", name);
              imported.write(tx -> tx.delete(added));
            });
    trial.save();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "addition", "removal", "addition before the export"})
  void aReadOfPartOfASetThatEarlierEditsChangedClashesJustWithAColleagues(String change)
      throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Ref<Pipe> spare = db.update(tx -> tx.create(new Pipe(-1)));
    RefSet<Pipe> pipes = createPipes(db, 600);
    List<Ref<Pipe>> members = db.read(view -> pipes.stream(view).toList());
    try (ObjectEditingSession trial = db.alternative("trial")) {
      trial.write("scrap", tx -> List.of(0, 300).forEach(i -> pipes.remove(tx, members.get(i))));
      trial.write("add", tx -> pipes.add(tx, tx.create(new Pipe(700))));
      trial.write("read", tx -> tx.create(new Pipe((int) pipes.stream(tx).limit(500).count())));
    }
    if (change.equals("addition before the export")) {
      assertThat(spare.id()).isLessThan(members.get(400).id());
      db.write(tx -> pipes.add(tx, spare));
    }

    Keelson imported = Keelson.of(connect(transferred(original).options()));
    RefSet<Pipe> copy = imported.read(view -> shelfIn(view).pipes());
    imported.write(
        tx -> {
          if (change.equals("addition")) {
            copy.add(tx, tx.create(new Pipe(800)));
          } else if (change.equals("removal")) {
            copy.remove(
                tx,
                copy.stream(tx).filter(one -> tx.get(one).bore() == 450).findFirst().orElseThrow());
          }
        });
    ObjectEditingSession trial = imported.alternative("trial");
    if (change.equals("nothing")) {
      trial.save();
      assertThat(imported.<Long>read(view -> copy.stream(view).count())).isEqualTo(599);
    } else {
      assertThat(trial.raw().clashes())
          .extracting(EditingSession.Clash::type)
          .isNotEmpty()
          .doesNotContain(EditingSession.Clash.UNVERIFIED);
    }
  }

  @Test
  void anExportRefusesAQueryOfPartOfAVeryLargeSet() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    RefSet<Pipe> pipes = createPipes(db, 11_000);
    db.alternative("trial")
        .write(
            "widen", tx -> tx.overwrite(pipes.stream(tx).findFirst().orElseThrow(), new Pipe(900)));

    assertExportIsRefused(original, "\"trial\", the edit \"widen\" has a query that stopped");
  }

  private void assertExportIsRefused(Cluster cluster, String words, String... options) {
    Path export = scratch.resolve("refused.jsonl");
    keelson("export", List.of(options), export, cluster.at()).failsWith(words);
    assertThat(export).doesNotExist();
  }

  private static RefSet<Pipe> createPipes(Keelson db, int count) {
    return db.update(
        tx -> {
          RefSet<Pipe> pipes = tx.createSet(Pipe.class);
          IntStream.range(0, count).forEach(bore -> pipes.add(tx, tx.create(new Pipe(bore))));
          tx.raw().setRoot("shelf", tx.create(new Shelf(pipes)).id());
          return pipes;
        });
  }

  private static Shelf shelfIn(ObjectView view) {
    return view.get(Ref.of(Shelf.class, view.raw().root("shelf").orElseThrow()));
  }

  @Test
  void anImportedQueryOfPartOfASetIsStillCheckedByItsResult() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    RefSet<Pipe> pipes = db.update(tx -> tx.createSet(Pipe.class));
    db.write(
        tx -> IntStream.range(0, 600).forEach(bore -> pipes.add(tx, tx.create(new Pipe(bore)))));
    db.alternative("trial")
        .write(
            "widen", tx -> tx.overwrite(pipes.stream(tx).findFirst().orElseThrow(), new Pipe(900)));

    assertThat(connect(transferred(original).options()).alternative("trial").clashes()).isEmpty();
  }

  @Test
  void anExportRefusesAQueryThatStoppedAmongVeryManyTies() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Table<Pipe> stock = db.update(tx -> tx.createTable(Pipe.class));
    db.write(tx -> IntStream.range(0, 11_000).forEach(bore -> stock.create(tx, new Pipe(bore))));
    db.alternative("trial")
        .write("scrap", tx -> tx.delete(stock.all(tx).findFirst().orElseThrow()));

    assertExportIsRefused(original, "\"trial\", the edit \"scrap\" has a query that stopped");
  }

  @Test
  void anImportedReadClashesWithAnotherValueInTheFileButNotWithAnotherSpelling()
      throws IOException {
    record Price(BigDecimal net, int tax) {}
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      for (String net : List.of("19.99", "19", "1.50", "1E+30", "7.25", "8.25")) {
        Ref<Price> price = db.update(tx -> tx.create(new Price(new BigDecimal(net), 1)));
        trial.write(net, tx -> tx.modify(price, old -> new Price(old.net, 2)));
      }
    }
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, original.at()).succeeds();
    String fields = "\"net\":7.25,\"tax\":1";
    assertThat(Files.readString(export)).contains(fields);
    Files.writeString(
        export,
        Files.readString(export)
            .replace(fields, "\"tax\":1,\"net\":7.25")
            .replace(":8.25", ":8.26"));
    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();

    assertThat(connect(other.options()).alternative("trial").clashes())
        .extracting(clash -> clash.edit().label())
        .containsExactly("8.25");
  }

  @Test
  void anImportedQueryClashesIfTheFileHasOtherMembersInItsRange() throws IOException {
    var byBore = KeyIndex.of(Pipe.class, "bore", Integer.class);
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Table<Pipe> stock = db.update(tx -> tx.createTable(Pipe.class, byBore));
    List<Integer> bores = List.of(31, 32, 33, 34, 35);
    db.write(tx -> bores.forEach(bore -> stock.create(tx, new Pipe(bore))));
    try (ObjectEditingSession trial = db.alternative("trial")) {
      for (int bore : bores) {
        trial.write(
            "count " + bore,
            tx -> tx.create(new Pipe(stock.where(tx, byBore, bore).toList().size())));
      }
    }
    Path export = scratch.resolve("export.jsonl");
    keelson("export", export, original.at()).succeeds();
    // One range gains a member, one has another in place of its own, and one loses its member.
    Files.writeString(
        export,
        Files.readString(export)
            .replace("\"bore\":32", "\"bore\":31")
            .replace("\"bore\":33", "\"bore\":32"));
    Cluster other = cluster(1);
    keelson("import", export, other.at()).succeeds();

    assertThat(connect(other.options()).alternative("trial").clashes())
        .extracting(clash -> clash.edit().label())
        .containsOnly("count 31", "count 32", "count 33");
  }

  @Test
  void anImportedQueryIsStillCheckedByItsResult() throws IOException {
    Cluster original = cluster(1);
    Keelson db = Keelson.of(connect(original.options()));
    Table<Pipe> stock = db.update(tx -> tx.createTable(Pipe.class));
    db.alternative("trial")
        .write("count", tx -> stock.create(tx, new Pipe((int) stock.all(tx).count())));

    assertThat(connect(transferred(original).options()).alternative("trial").clashes()).isEmpty();
  }

  private static Deck deckIn(ObjectView view) {
    return view.get(Ref.of(Deck.class, view.raw().root("deck").orElseThrow()));
  }

  /** Stores an edit of 0.5.0 that was made in another database, whose history is not at hand. */
  private static void makeUnportable(Database db, String alternative) {
    byte[] steps = ExportedAlternatives.encode(List.of(replacementOfAWholeBucket(db)));
    db.write(
        tx -> {
          tx.removeRoot("deck");
          Alternatives all = ((Client) db).alternativesIn((Tx) tx);
          long[] chunks =
              StoredAlternative.chunksOf(steps)
                  .mapToLong(chunk -> all.createAlone((Tx) tx, chunk))
                  .toArray();
          all.addImported((Tx) tx, alternative, "ann", 1, chunks);
        });
  }

  /** As 0.5.0 stored an edit that removed the root "deck", with no copy of what it replaced. */
  private static Step.Edit replacementOfAWholeBucket(Database db) {
    long version = db.write(tx -> tx.setRoot("deck", tx.create(VALUE)));
    long[] bucket = {Roots.bucketOf("deck")};
    long[] versions = {version};
    long[] none = {};
    List<Write> writes = List.of(new Write(bucket[0], Write.Kind.DELETE, new byte[0]));
    ObjectSet empty = ObjectSet.EMPTY;
    var evidence = new Step.Evidence(0, 0, List.of(), none);
    return new Step.Edit(
        1,
        "scrap",
        "",
        Step.Origin.MADE,
        version,
        version,
        writes,
        versions,
        none,
        empty,
        bucket,
        versions,
        empty,
        empty,
        none,
        List.of(),
        none,
        none,
        none,
        List.of(),
        Step.Growth.NONE,
        evidence);
  }

  private Cluster transferred(Cluster from, String... options) throws IOException {
    Path export = Files.createTempDirectory(scratch, "export").resolve("export.jsonl");
    keelson("export", List.of(options), export, from.at()).succeeds();
    Cluster to = cluster(1);
    keelson("import", export, to.at()).succeeds();
    return to;
  }
}
