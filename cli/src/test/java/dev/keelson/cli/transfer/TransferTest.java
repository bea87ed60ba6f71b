package dev.keelson.cli.transfer;

import static dev.keelson.cli.transfer.Reporter.SILENT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.objects.Blob;
import dev.keelson.objects.Document;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.RefSet;
import dev.keelson.objects.Root;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.Sum;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.protocol.Ids;
import dev.keelson.testkit.TestDatabase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  record Link(String name, Ref<Link> next) {}

  record Group(List<Ref<Link>> members) {}

  record Ship(List<Ref<Group>> groups) {}

  record Odd(
      List<Double> doubles,
      List<BigDecimal> decimals,
      BigInteger big,
      long least,
      float single,
      Blob mesh,
      Map<String, String> text,
      Ref<Link> gone,
      Index<String, Link> links) {}

  private static final Root<Ref<Link>> FIRST = Root.of("first", Link.class);

  @TempDir Path scratch;
  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson db = Keelson.of(database.connect());

  @AfterEach
  void noWorkingFilesAreLeft() {
    assertThat(scratch).isEmptyDirectory();
  }

  private Importer.Result load(Keelson into, byte[] file, Reporter reporter) throws IOException {
    return new Importer(into.raw(), false, reporter).run(new ByteArrayInputStream(file), scratch);
  }

  private Importer.Result load(String file) throws IOException {
    return load(db, file.getBytes(UTF_8), SILENT);
  }

  private String export(Keelson from, Reporter reporter) throws IOException {
    var file = new ByteArrayOutputStream();
    Exporter.run(from.raw(), file, scratch, reporter);
    return file.toString(UTF_8);
  }

  private static String link(String id, String next) {
    return "{\"id\":\"%1$s\",\"type\":\"Link\",\"value\":{\"name\":\"%1$s\",\"next\":{\"$ref\":\"%2$s\"}}}\n"
        .formatted(id, next);
  }

  /** A cycle that spans several transactions. */
  private static String ring(int size) {
    return IntStream.range(0, size)
        .mapToObj(i -> link("n" + i, "n" + (i + 1) % size))
        .collect(Collectors.joining("", "{\"root\":\"first\",\"id\":\"n0\"}\n", ""));
  }

  @Test
  void aSetIsSortedAgainForItsMembersNewIds() throws IOException {
    Root<RefSet<Link>> links = Root.ofSet("links", Link.class);
    Root<Sum> count = Root.ofSum("count");
    db.write(
        tx -> {
          RefSet<Link> set = tx.root(links, () -> tx.createSet(Link.class));
          List<Ref<Link>> all =
              IntStream.range(0, 5000).mapToObj(i -> tx.create(new Link("n" + i, null))).toList();
          all.forEach(link -> set.add(tx, link));
          tx.delete(all.get(77));
          tx.root(count, tx::createSum).add(tx, all.size());
          // Its members are met first through this list, in another order.
          tx.setRoot(Root.of("all", Group.class), tx.create(new Group(all.reversed())));
        });
    try (TestDatabase other = TestDatabase.start();
        Keelson copy = Keelson.of(other.connect())) {
      load(copy, export(db, SILENT).getBytes(UTF_8), SILENT);
      copy.write(
          tx -> {
            RefSet<Link> set = tx.root(links);
            List<Ref<Link>> all = tx.get(tx.root(Root.of("all", Group.class))).members();
            assertThat(set.stream(tx).map(Ref::id)).isSorted().hasSize(5000);
            assertThat(all).allMatch(link -> set.contains(tx, link));
            assertThat(tx.root(count).get(tx)).isEqualTo(5000);
            all.forEach(link -> set.remove(tx, link));
            assertThat(set.stream(tx)).isEmpty();
          });
    }
  }

  @Test
  void aSpreadSumKeepsItsTotalAndTakesMore() throws IOException {
    Root<Sum> name = Root.ofSum("weight");
    Sum sum = db.update(tx -> tx.root(name, tx::createSum));
    AtomicBoolean isFirstRun = new AtomicBoolean(true);
    try (Keelson colleague = Keelson.of(database.connect());
        TestDatabase other = TestDatabase.start();
        Keelson copy = Keelson.of(other.connect())) {
      db.write(
          tx -> {
            sum.add(tx, 1 + sum.get(tx));
            if (isFirstRun.getAndSet(false)) {
              colleague.write(theirs -> sum.add(theirs, 1));
            }
          });
      db.write(tx -> sum.add(tx, 10));
      String exported = export(db, SILENT);
      assertThat(exported).contains("Sum<Part>");
      load(copy, exported.getBytes(UTF_8), SILENT);

      Sum imported = copy.read(view -> view.root(name));
      long mistake = copy.write(tx -> imported.add(tx, 1000));
      copy.write(tx -> imported.add(tx, 100));
      copy.history().undo(mistake);
      assertThat(copy.read(imported::get)).isEqualTo(113);
    }
  }

  @Test
  void cyclesAndForwardReferencesAreLinked() throws IOException {
    assertThat(load(ring(20_000))).isEqualTo(new Importer.Result(20_000, 1));
    assertIsOneRing(20_000);
  }

  private void assertIsOneRing(int size) {
    assertThat(stored(db)).hasSize(size);
    try (var view = db.snapshot()) {
      Ref<Link> at = view.root(FIRST);
      for (int i = 0; i < size; i++) {
        assertThat(view.get(at).name()).isEqualTo("n" + i);
        at = view.get(at).next();
      }
      assertThat(at).isEqualTo(view.root(FIRST));
    }
  }

  @Test
  void aRoundTripLosesNothing() throws IOException {
    var root = Root.of("odd ø", Odd.class);
    byte[] lookalike = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83, 1, 0x60, (byte) 0xA0, 7};
    Odd odd = db.update(tx -> tx.get(tx.root(root, () -> tx.create(odd(tx)))));
    db.write(
        tx -> {
          tx.delete(odd.gone());
          tx.setRoot(FIRST, odd.gone());
          tx.raw().setRoot("plain", tx.raw().create(lookalike));
          tx.raw().create(new byte[0]);
        });
    String file = export(db, SILENT);

    try (var other = TestDatabase.start()) {
      Keelson copy = Keelson.of(other.connect());
      copy.write(tx -> tx.createApart(new Link("so that ids differ", null)));
      load(copy, file.getBytes(UTF_8), SILENT);
      try (var view = copy.snapshot()) {
        Odd read = view.get(view.root(root));
        assertThat(read)
            .isEqualTo(
                new Odd(
                    odd.doubles(),
                    odd.decimals(),
                    odd.big(),
                    odd.least(),
                    odd.single(),
                    odd.mesh(),
                    odd.text(),
                    view.root(FIRST),
                    read.links()));
        assertThat(view.find(read.gone())).isEmpty();
        assertThat(read.links().entries(view))
            .hasSize(4000)
            .allMatch(entry -> view.get(entry.getValue()).name().equals(entry.getKey()));
        assertThat(view.raw().get(view.raw().root("plain").orElseThrow())).isEqualTo(lookalike);
      }
      assertThat(withoutIds(export(copy, SILENT)).filter(line -> !line.contains("ids differ")))
          .isEqualTo(withoutIds(file).toList());
    }
  }

  @Test
  void anEmptyNumberIsStillNotZeroAfterARoundTrip() throws IOException {
    record Gauge(String name, Optional<Integer> mm) {}
    @StoredAs("Gauge")
    record OldGauge(String name, int mm) {}
    var root = Root.of("gauge", Gauge.class);
    db.write(tx -> tx.setRoot(root, tx.create(new Gauge("g", Optional.empty()))));

    try (var other = TestDatabase.start()) {
      Keelson copy = Keelson.of(other.connect());
      load(copy, export(db, SILENT).getBytes(UTF_8), SILENT);
      try (var view = copy.snapshot()) {
        assertThat(view.get(view.root(root)).mm()).isEmpty();
        assertThatThrownBy(() -> view.get(view.root(root).as(OldGauge.class)))
            .isInstanceOf(WrongTypeException.class);
      }
    }
  }

  private static Odd odd(ObjectTransaction tx) {
    Index<String, Link> links = tx.createIndex(String.class, Link.class);
    links.putAll(
        tx,
        IntStream.range(0, 4000)
            .mapToObj(i -> "k" + i)
            .collect(Collectors.toMap(key -> key, key -> tx.create(new Link(key, null)))));
    return new Odd(
        List.of(0.1, -0.0, 1e21, 2e-3, Double.MIN_VALUE, Double.NaN, Double.NEGATIVE_INFINITY),
        Stream.of("1.50", "0.1", "15", "1E+3", "1E-400", "0.000", "0.12345678901234567890123")
            .map(BigDecimal::new)
            .toList(),
        BigInteger.TEN.pow(1500).negate(),
        Long.MIN_VALUE,
        0.1f,
        Blob.of(new byte[] {0, -1, 10}),
        Map.of("$ref", "007", "$$", "\uD83D\uDEA2\n\0\"", "", "1e3"),
        tx.create(new Link("gone", null)),
        links);
  }

  private static Stream<String> withoutIds(String file) {
    return file.replaceAll("(\"id\"|\"\\$ref\"|\"snapshot\"):\\d+", "$1:0").lines().sorted();
  }

  @Test
  void anExportIsOneSnapshot() throws IOException {
    load(ring(3));
    String before = export(db, SILENT);
    String during =
        export(db, _ -> db.write(tx -> tx.setRoot(FIRST, tx.create(new Link("late", null)))));
    assertThat(during.lines().skip(1)).isEqualTo(before.lines().skip(1).toList());
  }

  @Test
  void membersOfAGroupShareAPageInAnyFileOrder() throws IOException {
    List<String> lines = new ArrayList<>(List.of("{\"root\":\"ship\",\"id\":\"ship\"}\n"));
    lines.add("{\"id\":\"ship\",\"type\":\"Ship\",\"value\":{\"groups\":" + refs("g", 30) + "}}\n");
    for (int g = 0; g < 30; g++) {
      lines.add(
          "{\"id\":\"g%d\",\"type\":\"Group\",\"value\":{\"members\":%s}}\n"
              .formatted(g, refs(g + "-", 40)));
      for (int m = 0; m < 40; m++) {
        lines.add(link(g + "-" + m, (g + 1) % 30 + "-" + m));
      }
    }
    Collections.shuffle(lines, new Random(1));
    load(String.join("", lines));

    List<Group> groups =
        db.read(tx -> tx.getAll(tx.get(tx.root(Root.of("ship", Ship.class))).groups()));
    assertThat(groups)
        .hasSize(30)
        .allMatch(
            group -> group.members().stream().map(m -> Ids.page(m.id())).distinct().count() == 1);
  }

  private static String refs(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"$ref\":\"" + prefix + i + "\"}")
        .toList()
        .toString();
  }

  @Test
  void errorsNameTheLineAndNothingIsWritten() throws IOException {
    String typed = "{\"id\":1,\"type\":\"T\",\"value\":%s}\n";
    Map<String, String> cases = new LinkedHashMap<>();
    cases.put(link("a", "a"), "the id \"a\" is already used on line 1");
    cases.put(link("b", "typo"), "no line of the file has the id \"typo\"");
    cases.put("{\"id\":1,\"type\":\"T\",\"value\":{}\n" + link("c", "a"), "invalid JSON");
    cases.put("{\"id\":1,", "");
    cases.put(
        typed.formatted("{\"a\":NaN}"),
        "invalid JSON: Non-standard token 'NaN': write {\"$double\": \"NaN\"}");
    cases.put("oops\n", "invalid JSON");
    cases.put("[1]", "expected one JSON object a line");
    cases.put("{\"id\":1,\"type\":\"T\",\"value\":{},\"extra\":1}", "expected the keys");
    cases.put("{\"id\":1.5,\"bytes\":\"\"}", "an id must be");
    cases.put("{\"id\":1,\"bytes\":\"*\"}", "\"bytes\" is not Base64");
    cases.put("{\"keelson\":5}", "the file is in format version 5");
    cases.put(typed.formatted("{},\"arrays\":\"sets\""), "\"arrays\" must be \"lists\"");
    cases.put(typed.formatted("{\"a\":{\"$set\":1}}"), "\"$set\" must be a plain JSON array");
    cases.put(typed.formatted("{\"a\":{\"$set\":{\"$list\":[]}}}"), "\"$set\" must be a plain");
    cases.put(typed.formatted("{\"a\":{\"$list\":[],\"b\":1}}"), "the key \"$list\" is reserved");
    cases.put(typed.formatted("{\"a\":" + "[".repeat(1500) + "]".repeat(1500) + "}"), "");
    cases.put(typed.formatted("{\"a\":1,\"a\":2}"), "invalid JSON: Duplicate field 'a'");
    cases.put(typed.formatted("{\"a\":{\"$rfe\":1}}"), "the key \"$rfe\" is reserved");
    cases.put(typed.formatted("{\"a\":\"\\ud800\"}"), "");
    cases.put(typed.formatted("{\"a\":1e99999999999}"), "the exponent");
    cases.put(typed.formatted("{\"a\":" + "[".repeat(5000)), "invalid JSON");
    cases.put(typed.formatted("{\"a\":\"" + "x".repeat(17 << 20) + "\"}"), "the object is larger");
    cases.forEach(
        (bad, problem) ->
            assertThatThrownBy(() -> load(link("a", "a") + "\n" + bad))
                .isInstanceOf(CommandException.class)
                .hasMessageStartingWith("line 3: " + problem));
    assertThatThrownBy(
            () -> load(db, (link("a", "a") + link("rør", "a")).getBytes(ISO_8859_1), SILENT))
        .hasMessageStartingWith("line 2: the text is not UTF-8");
    assertIsEmpty();
  }

  @Test
  void anObjectIsWeighedByWhatItStoresAndNotByHowTheFileSpellsIt() throws IOException {
    String id = "p".repeat(2_000);
    String members = Collections.nCopies(20_000, "{\"$ref\":\"" + id + "\"}").toString();
    String group = "{\"id\":1,\"type\":\"Group\",\"value\":{\"members\":" + members + "}}\n";
    assertThat(load(link(id, id) + group).objects()).isEqualTo(2);
  }

  @Test
  void moreRootsThanOneTransactionCanSetAreRefusedBeforeAnythingIsStored() {
    String file =
        IntStream.range(0, 96_000)
            .mapToObj(i -> "{\"root\":\"" + i + "船".repeat(250) + "\",\"id\":\"a\"}\n")
            .collect(Collectors.joining("", link("a", "a"), ""));
    assertThatThrownBy(() -> load(file)).hasMessageContaining("roots do not fit");
    assertThat(db.raw().history().newest()).isZero();
  }

  @Test
  void theRootOfAnUnfinishedRestoreCanBeNeitherImportedNorSet() {
    String name = "keelson.unfinished-restore";
    assertThatThrownBy(() -> load(link("a", "a") + "{\"root\":\"" + name + "\",\"id\":\"a\"}"))
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> db.raw().write(tx -> tx.setRoot(name, tx.create(new byte[1]))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("reserved");
  }

  @Test
  void noCommitOfAKilledImportCanBeUndoneSoItResumesWhole() throws IOException {
    loadAndDieHalfWay();
    for (long commit : LongStream.rangeClosed(1, db.history().newest()).toArray()) {
      assertThatThrownBy(() -> db.history().undo(commit)).hasMessageContaining("an import");
    }
    String journal = journalIn(db).root();
    assertThatThrownBy(() -> db.raw().write(tx -> tx.removeRoot(journal)))
        .hasMessageContaining("reserved");
    assertThatThrownBy(() -> db.raw().write(tx -> tx.delete(tx.root(journal).orElseThrow())))
        .hasMessageContaining("journal of an import");
    db.history().undo(db.raw().write(tx -> tx.create(new byte[1])));

    load(ring(20_000));
    assertThat(stored(db)).hasSize(20_000);
  }

  @Test
  void anImportThatAnotherReleaseBeganIsDeletedAndStartedAgain() throws IOException {
    loadAndDieHalfWay();
    String journal = journalIn(db).root();
    db.raw()
        .write(
            tx -> {
              ReservedRoots.allowIn(tx);
              long id = tx.root(journal).orElseThrow();
              Document head = Document.decode(Objects.requireNonNull(tx.get(id)));
              String[] input = head.fields().path("input").asText().split("/", -1);
              head.fields().put("input", input[0] + "/" + input[1]); // As 0.5.0 wrote it.
              tx.put(id, head.encode());
            });
    Set<Long> begun = stored(db).keySet();

    load(ring(20_000));
    assertThat(stored(db)).hasSize(20_000);
    assertThat(stored(db).keySet().stream().filter(begun::contains).count()).isZero();
    assertThat(ImportJournal.all(db.raw())).isEmpty();
  }

  @Test
  void theRootOfSealsThatAnOlderToolExportedIsLeftOutButAnApplicationsIsRefused()
      throws IOException {
    String file =
        """
        {"id": 1, "bytes": "%s"}
        {"root": "keelson.seals", "id": 1}
        {"root": "other", "id": 1}
        """;
    assertThatThrownBy(() -> load(file.formatted("AQID"))).hasMessageContaining("reserved");
    load(file.formatted(Base64.getEncoder().encodeToString(SealFormat.encode(7, new TreeMap<>()))));
    assertThat(db.raw().read(View::roots)).containsOnlyKeys("other");
  }

  @Test
  void undoingTheCommitThatSetAnImportsRootsLeavesItFinished() throws IOException {
    load(ring(3));
    long naming =
        db.history()
            .commitsAfter(0)
            .filter(commit -> commit.message().equals("Set the roots of an import"))
            .findAny()
            .orElseThrow()
            .number();
    db.history().undo(naming);
    assertThat(db.raw().read(View::roots)).isEmpty();
    assertThat(stored(db)).hasSize(3);
  }

  @Test
  void anExportThatWasCutShortIsRefused() throws IOException {
    load(ring(3));
    String cut = export(db, SILENT).lines().limit(4).collect(Collectors.joining("\n"));
    assertThatThrownBy(() -> load(cut)).hasMessageStartingWith("line 4: the export is cut short");
    assertThatThrownBy(() -> load("")).hasMessageStartingWith("The file holds no objects");
  }

  @Test
  void filesSavedOnWindowsAreRead() throws IOException {
    String file = ring(2).replace("\n", "\r\n\r\n");
    assertThat(load("\uFEFF" + file).objects()).isEqualTo(2);
  }

  @Test
  void textInAnotherEncodingIsRefused() {
    for (var charset : List.of(UTF_16, UTF_16LE, UTF_16BE)) {
      assertThatThrownBy(() -> load(db, ring(2).getBytes(charset), SILENT))
          .hasMessageStartingWith("line 1: the text is not UTF-8");
    }
    // The form of a slash that is one byte too long.
    byte[] overlong = (ring(500) + link("\u00c0\u00af", "0")).getBytes(ISO_8859_1);
    assertThatThrownBy(() -> load(db, overlong, SILENT))
        .hasMessageStartingWith(
            "line %d: the text is not UTF-8".formatted(ring(500).lines().count() + 1));
  }

  @Test
  void aFailureHalfWayShowsNoRootAndLeavesNoObjects() throws IOException {
    Reporter failing =
        status -> {
          if (status.get().startsWith("Stored 16")) {
            assertThat(db.raw().read(View::roots)).containsOnlyKeys(journalIn(db).root());
            throw new CommandException("Interrupted.");
          }
        };
    assertThatThrownBy(() -> load(db, ring(20_000).getBytes(UTF_8), failing))
        .hasMessage("Interrupted. Nothing was imported.");
    assertIsEmpty();
  }

  @Test
  void aKilledImportCanBeDiscardedWithoutTouchingAnythingElse() throws IOException {
    db.write(tx -> tx.setRoot(Root.of("other", Link.class), tx.create(new Link("other", null))));
    String before = export(db, SILENT);
    loadAndDieHalfWay();
    long links = stored(db).values().stream().filter(bytes -> isOfType(bytes, "Link")).count() - 1;
    assertThat(links).isBetween(16_384L, 20_000L);
    assertThat(journalIn(db).remove(SILENT)).isEqualTo(new ImportJournal.Removal(false, links));
    assertThat(stored(db)).hasSize(1);
    assertThat(export(db, SILENT).lines().skip(1)).isEqualTo(before.lines().skip(1).toList());
  }

  @Test
  void anUnfinishedImportIsNotExportedAndItsJournalCannotBeCopied() throws IOException {
    loadAndDieHalfWay();
    assertThat(export(db, SILENT)).hasLineCount(2);
    var file = new ByteArrayOutputStream();
    Exporter.run(db.raw(), new Selection(journalIn(db).root(), null, null), file, scratch, SILENT);
    assertThatThrownBy(() -> load(file.toString(UTF_8))).hasMessageContaining("is reserved");
  }

  @Test
  void anEarlierReleasesJournalAndItsCopyEachDiscardTheirOwnObjects() throws IOException {
    load(
        """
        {"root":"keelson.unfinished-import.old","id":"head"}
        {"id":"head","type":"UnfinishedImport","value":{"state":"LOADING","latest":{"$ref":2}}}
        {"id":2,"type":"ImportedBatch","value":{"earlier":{"$ref":1},"objects":[{"$ref":"b"}]}}
        {"id":1,"type":"ImportedBatch","value":{"earlier":null,"objects":[{"$ref":"a"}]}}
        """
            + link("a", "b")
            + link("b", "a"));
    try (var other = TestDatabase.start()) {
      Keelson copy = Keelson.of(other.connect());
      load(copy, ring(200).getBytes(UTF_8), SILENT);
      load(copy, export(db, SILENT).getBytes(UTF_8), SILENT);
      assertThat(journalIn(copy).remove(SILENT)).isEqualTo(new ImportJournal.Removal(false, 2));
      assertThat(stored(copy)).hasSize(200);
    }
    journalIn(db).remove(SILENT);
    assertIsEmpty();
  }

  @Test
  void aKilledImportGoesOnWithTheSameFileAndWithNoOther() throws IOException {
    loadAndDieHalfWay();
    List<String> stages = new ArrayList<>();
    Reporter killer =
        status -> {
          if (status.get().startsWith("Stored")) {
            stages.add(status.get());
            throw new InternalError("killed");
          }
        };
    byte[] edited = ring(20_000).replace("\"name\":\"n7\"", "\"name\":\"m7\"").getBytes(UTF_8);
    assertThatThrownBy(() -> load(db, edited, killer)).hasMessage("killed");
    assertThatThrownBy(() -> load(db, ring(20_000).getBytes(UTF_8), killer)).hasMessage("killed");
    assertThat(stages)
        .containsExactly("Stored 8,192 of 20,000 objects", "Stored 20,000 of 20,000 objects");
    load(ring(20_000));
    journalIn(db).remove(SILENT);
    assertIsOneRing(20_000);
  }

  @Test
  void aRunThatIsTakenOverLeavesTheOthersWorkAlone() throws IOException {
    Reporter rival =
        status -> {
          if (status.get().startsWith("Stored 8")) {
            loadAndDieHalfWay();
          }
        };
    assertThatThrownBy(() -> load(db, ring(20_000).getBytes(UTF_8), rival))
        .hasMessageStartingWith("Another run has taken over");
    assertThat(stored(db)).hasSizeGreaterThan(16_384);
    load(ring(20_000));
    assertIsOneRing(20_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void anErrorInAnyChunkNamesItsLine(String lineEnd) {
    String longLine = "{\"id\":1,\"bytes\":\"" + "AAAA".repeat(Chunks.BYTES / 2) + "\"}\n";
    String start = longLine + ring(30_000);
    Map<String, String> cases = new LinkedHashMap<>();
    cases.put(link("n5", "n6"), "the id \"n5\" is already used on line 8");
    cases.put(link("a", "typo"), "no line of the file has the id \"typo\"");
    cases.put("{\"root\":\"first\",\"id\":1}\n", "the root \"first\" is set twice");
    cases.put("{\"keelson\":3}\n", "the \"keelson\" line must come first");
    cases.put("{\"id\":3,\"type\":\"T\",\"value\":{}\n", "invalid JSON");
    String end = longLine.replace(":1,", ":2,") + link("z", "later typo");
    cases.forEach(
        (bad, problem) ->
            assertThatThrownBy(() -> load((start + bad + end).replace("\n", lineEnd)))
                .hasMessageStartingWith("line 30003: " + problem));
    assertThatThrownBy(() -> load((start + "{\"end\":true}\n" + end).replace("\n", lineEnd)))
        .hasMessageStartingWith("line 30004: nothing may follow");
    assertIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectsMaySpanLinesOrShareOne(boolean indented) throws IOException {
    String file = ring(40_000);
    load(indented ? file.replaceAll("[{}]", "\n $0\n ") : file.replace("\n", ""));
    assertIsOneRing(40_000);
  }

  @Test
  void largeObjectsOfOneGroupAreSpreadOverTransactions() throws IOException {
    var file =
        new StringBuilder("{\"id\":0,\"type\":\"G\",\"value\":{\"all\":" + refs("m", 24) + "}}\n");
    for (int i = 0; i < 24; i++) {
      file.append("{\"id\":\"m" + i + "\",\"bytes\":\"").repeat("AAAA", 1 << 20).append("\"}\n");
    }
    assertThat(load(file.toString()).objects()).isEqualTo(25);
    assertThat(stored(db).values()).filteredOn(bytes -> bytes.length == 3 << 20).hasSize(24);
  }

  private void assertIsEmpty() {
    assertThat(stored(db)).isEmpty();
    assertThat(db.raw().read(View::roots)).isEmpty();
  }

  /** All objects, also those that an export leaves out. */
  private static Map<Long, byte[]> stored(Keelson keelson) {
    Map<Long, byte[]> objects = new LinkedHashMap<>();
    try (var snapshot = keelson.raw().snapshot()) {
      snapshot.scan(objects::put);
    }
    return objects;
  }

  private static boolean isOfType(byte[] bytes, String type) {
    Document document = SelectedObjects.documentIn(bytes);
    return document != null && document.type().equals(type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Stored 8", "Stored 20"})
  void discardingARunningImportStopsIt(String stage) throws IOException {
    Reporter operator =
        status -> {
          if (status.get().startsWith(stage)) {
            journalIn(db).remove(SILENT);
          }
        };
    assertThatThrownBy(() -> load(db, ring(20_000).getBytes(UTF_8), operator))
        .hasMessage(
            "Someone has discarded this import, or restored the database from a backup."
                + " Nothing was imported.");
    assertIsEmpty();
  }

  @Test
  void anImportThatWasKilledAfterItSetItsRootsKeepsItsObjects() throws IOException {
    loadAndDieHalfWay();
    ImportJournal journal = journalIn(db);
    assertThat(journal.takeOver()).isEqualTo(2);
    journal.complete(_ -> {});
    long links = stored(db).values().stream().filter(bytes -> isOfType(bytes, "Link")).count();
    assertThat(export(db, SILENT)).hasLineCount(2 + (int) links);
    assertThat(journalIn(db).remove(SILENT)).isEqualTo(new ImportJournal.Removal(true, 0));
    assertThat(stored(db)).hasSize((int) links).hasSizeGreaterThanOrEqualTo(16_384);
  }

  /** An error gives the import no chance to clean up. */
  private void loadAndDieHalfWay() {
    Reporter killer =
        status -> {
          if (status.get().startsWith("Stored 16")) {
            assertThat(scratch).isEmptyDirectory();
            throw new InternalError("killed");
          }
        };
    assertThatThrownBy(() -> load(db, ring(20_000).getBytes(UTF_8), killer)).hasMessage("killed");
  }

  private static ImportJournal journalIn(Keelson keelson) {
    return ImportJournal.all(keelson.raw()).getFirst();
  }

  @Test
  void aRootThatAppearsMeanwhileIsNotReplaced() throws IOException {
    Reporter rival =
        status -> {
          if (status.get().startsWith("Stored")) {
            db.write(tx -> tx.setRoot(FIRST, tx.create(new Link("rival", null))));
          }
        };
    assertThatThrownBy(() -> load(db, ring(5).getBytes(UTF_8), rival))
        .hasMessageContaining("--replace-roots");
    assertThat(export(db, SILENT)).hasLineCount(4).contains("rival");
    assertThat(stored(db)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportThatWasKilledAfterItsLastCommitIsNotRepeated(boolean replaceRoots)
      throws IOException {
    byte[] file = ring(5).getBytes(UTF_8);
    long link = importAndDieBeforeCleaningUp(file);

    assertThat(
            new Importer(db.raw(), replaceRoots, SILENT)
                .run(new ByteArrayInputStream(file), scratch))
        .isEqualTo(new Importer.Result(5, 1));
    assertThat(stored(db)).hasSize(5).containsKey(link);
  }

  @Test
  void suchAnImportIsRepeatedOnceItsRootLeadsElsewhere() throws IOException {
    byte[] file = ring(5).getBytes(UTF_8);
    importAndDieBeforeCleaningUp(file);
    db.raw().write(tx -> tx.setRoot("first", tx.create(new byte[1])));

    var _ = new Importer(db.raw(), true, SILENT).run(new ByteArrayInputStream(file), scratch);

    long first = db.raw().read(view -> view.root("first").orElseThrow());
    assertThat(isOfType(stored(db).get(first), "Link")).isTrue();
  }

  /** Returns the object that it made the root. */
  private long importAndDieBeforeCleaningUp(byte[] file) {
    Reporter killer =
        status -> {
          if (status.get().startsWith("Stored")) {
            throw new InternalError("killed");
          }
        };
    assertThatThrownBy(() -> load(db, file, killer)).hasMessage("killed");
    long link =
        stored(db).entrySet().stream()
            .filter(object -> isOfType(object.getValue(), "Link"))
            .findFirst()
            .orElseThrow()
            .getKey();
    ImportJournal journal = journalIn(db);
    assertThat(journal.takeOver()).isOne();
    journal.complete(tx -> tx.setRoot("first", link));

    return link;
  }
}
