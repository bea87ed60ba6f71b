package dev.keelson.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.internal.table.TableCheck;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import dev.keelson.objects.Shared;
import dev.keelson.objects.Table;
import dev.keelson.testkit.TestDatabase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import gives new ids, and builds the indexes of tables for those. */
class TableTransferTest {
  record Valve(String tag) {}

  record Pipe(String tag, Ref<Valve> valve) {}

  static final KeyIndex<Pipe, String> TAG = KeyIndex.of(Pipe.class, "tag", String.class).unique();
  static final KeyIndex<Pipe, Ref<Valve>> VALVE =
      KeyIndex.ofRef(Pipe.class, "valve", Valve.class).restrict();
  static final Root<Table<Pipe>> FIRST = Root.ofTable("first", Pipe.class);

  /** More members than the builder of indexes reads at once. */
  static final int MOST = 4500;

  @AutoClose final TestDatabase source = TestDatabase.start();
  @AutoClose final TestDatabase target = TestDatabase.start();
  @AutoClose final Keelson from = Keelson.of(source.connect());
  @AutoClose final Keelson to = Keelson.of(target.connect());
  @TempDir Path scratch;

  @BeforeEach
  void createTwoShipsWithOneCatalogue() {
    from.write(
        tx -> {
          Table<Valve> catalogue = tx.createTable(Valve.class);
          List<Ref<Valve>> valves =
              IntStream.range(0, 4)
                  .mapToObj(n -> catalogue.create(tx, new Valve("V" + n)))
                  .toList();
          for (String ship : List.of("first", "second")) {
            Table<Pipe> pipes =
                tx.root(
                    Root.ofTable(ship, Pipe.class), () -> tx.createTable(Pipe.class, TAG, VALVE));
            IntStream.range(0, 400)
                .forEach(n -> pipes.create(tx, new Pipe(ship + n, valves.get(n % 4))));
          }
        });
  }

  @Test
  void whereUsedIsRightAfterAnImport() throws IOException {
    load(export(Selection.ALL));
    Table<Pipe> pipes = to.read(view -> view.root(FIRST));
    Ref<Valve> valve =
        to.read(view -> view.get(pipes.find(view, TAG, "first7").orElseThrow()).valve);
    assertThat(to.<Long>read(view -> pipes.where(view, VALVE, valve).count())).isEqualTo(100);
    assertThatThrownBy(() -> to.write(tx -> tx.delete(valve)))
        .isInstanceOf(DanglingReferenceException.class);
    assertThat(check(to)).isEqualTo(check(from)).isEqualTo(new TableCheck.Totals(3, 804, 2404, 0));
  }

  @Test
  void oneShipIsExportedWithItsCatalogueAndWithoutTheOther() throws IOException {
    load(export(new Selection("first", null, null)));
    assertThat(check(to)).isEqualTo(new TableCheck.Totals(2, 404, 1204, 0));
  }

  @Test
  void aFileThatBreaksAConstraintLeavesNothing() throws IOException {
    String edited = export(Selection.ALL).replace("\"second399\"", "\"second1\"");
    assertThatThrownBy(() -> load(edited))
        .hasMessageContainingAll("\"second1\"", "Nothing was imported");
    assertIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, MOST})
  void anImportThatIsKilledWhileItBuildsIndexesGoesOn(int after) throws IOException {
    String file = largerExport();
    Runnable kill =
        () -> {
          throw new InternalError("killed");
        };
    assertThatThrownBy(() -> load(file, whileBuilding(after, kill))).hasMessage("killed");
    load(file);
    assertThat(check(to)).isEqualTo(check(from));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, MOST})
  void discardingAnImportThatBuildsIndexesStopsIt(int after) throws IOException {
    String file = largerExport();
    Runnable discard = () -> ImportJournal.all(to.raw()).getFirst().remove(Reporter.SILENT);
    assertThatThrownBy(() -> load(file, whileBuilding(after, discard)))
        .hasMessageContaining("Nothing was imported");
    assertIsEmpty();
  }

  @Test
  void aRunThatWasOvertakenAddsNoEntries() throws IOException {
    String file = largerExport();
    Runnable rival =
        () -> {
          assertThatCode(() -> load(file)).doesNotThrowAnyException();
          to.write(
              tx ->
                  IntStream.range(0, MOST)
                      .forEach(
                          n -> tx.delete(tx.root(FIRST).find(tx, TAG, "more" + n).orElseThrow())));
        };
    assertThatThrownBy(() -> load(file, whileBuilding(MOST, rival)))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining("Another run");
    assertThat(check(to)).isEqualTo(new TableCheck.Totals(3, 804, 2404, 0));
  }

  private String largerExport() throws IOException {
    from.write(
        tx -> {
          Table<Pipe> pipes = tx.root(FIRST);
          Ref<Valve> valve = tx.get(pipes.find(tx, TAG, "first7").orElseThrow()).valve;
          IntStream.range(0, MOST).forEach(n -> pipes.create(tx, new Pipe("more" + n, valve)));
        });
    return export(Selection.ALL);
  }

  private static Reporter whileBuilding(int after, Runnable action) {
    AtomicInteger objects = new AtomicInteger();
    return status -> {
      if (status.get().startsWith("Building") && objects.incrementAndGet() == after) {
        action.run();
      }
    };
  }

  /** By a scan, since an export leaves out what an unfinished import has stored. */
  private void assertIsEmpty() throws IOException {
    List<Long> left = new ArrayList<>();
    try (var snapshot = to.raw().snapshot()) {
      snapshot.scan((id, _) -> left.add(id));
      snapshot.root(Upkeep.ROOT).ifPresent(marker -> left.remove(Long.valueOf(marker)));
    }
    assertThat(left).isEmpty();
    assertThat(check(to)).isEqualTo(new TableCheck.Totals(0, 0, 0, 0));
  }

  private String export(Selection selection) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Exporter.run(from.raw(), selection, file, scratch, Reporter.SILENT);
    return file.toString(StandardCharsets.UTF_8);
  }

  private void load(String file) throws IOException {
    load(file, Reporter.SILENT);
  }

  private void load(String file, Reporter reporter) throws IOException {
    new Importer(to.raw(), false, reporter)
        .run(new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)), scratch);
  }

  private TableCheck.Totals check(Keelson db) throws IOException {
    return Verifier.run(db.raw(), scratch, Reporter.SILENT, _ -> {});
  }

  @Test
  void aMemberNeedNotSayThatItsTableIsInAList() throws IOException {
    load(
        export(Selection.ALL)
            .replace("\"arrays\":\"lists\",\"value\":{\"@table", "\"value\":{\"@table"));
    assertThat(check(to)).isEqualTo(check(from));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'t'",
        "null",
        "{'$ref':'t'}",
        "[{'$ref':'t'}]",
        "[{'$ref':'gone'}]",
        "[{'$ref':'t'},1]"
      })
  void aMemberOfWhatIsNoTableIsRefusedByLine(String table) throws IOException {
    String file =
        """
        {'id':'t','type':'Valve','value':{}}
        {'id':'a','type':'Valve','value':{'@table':%s}}
        {'id':'gone','deleted':true}
        """
            .formatted(table)
            .replace('\'', '"');
    assertThatThrownBy(() -> load(file)).hasMessageContainingAll("line 2", "@table");
    assertIsEmpty();
  }

  @Test
  void checkFindsAnObjectThatNamesATableAndIsNoMember() throws IOException {
    long id =
        from.raw()
            .update(
                tx -> {
                  // Format 1, in which an array does not say that it is a list.
                  String stray =
                      "d94b45830164"
                          + hex("Pipe")
                          + "a166"
                          + hex("@table")
                          + "81d8271b%016x".formatted(tx.root("first").orElseThrow());
                  return tx.create(HexFormat.of().parseHex(stray));
                });
    List<String> faults = new ArrayList<>();
    assertThat(Verifier.run(from.raw(), scratch, Reporter.SILENT, faults::add).faults()).isOne();
    assertThat(faults.getFirst()).contains("Object " + id, "@table");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberInAnotherSpellingOfCborStaysAMember(boolean asBytes) throws IOException {
    long id = respell("66" + hex("first7"), "7806" + hex("first7"));
    String file = export(Selection.ALL);
    String bytes = from.raw().read(view -> Base64.getEncoder().encodeToString(view.get(id)));
    load(
        asBytes
            ? file.replaceFirst("(\\{\"id\":" + id + ",).*", "$1\"bytes\":\"" + bytes + "\"}")
            : file);
    assertThat(check(to)).isEqualTo(check(from));
  }

  @Test
  void aMemberWhoseIdsCannotBeChangedIsRefusedByLine() throws IOException {
    respell("66" + hex("first7"), "d82066" + hex("first7"));
    String file = export(Selection.ALL);
    assertThatThrownBy(() -> load(file)).hasMessageContainingAll("line ", "table");
    assertIsEmpty();
  }

  /** Replaces some bytes of one pipe, and returns its id. */
  private long respell(String old, String next) {
    long id = from.read(view -> view.root(FIRST).find(view, TAG, "first7").orElseThrow().id());
    HexFormat hex = HexFormat.of();
    from.raw().write(tx -> tx.put(id, hex.parseHex(hex.formatHex(tx.get(id)).replace(old, next))));
    return id;
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void aBrokenConstraintNamesItsLines() throws IOException {
    List<String> lines =
        export(Selection.ALL).replace("\"second399\"", "\"second1\"").lines().toList();
    String[] twins =
        IntStream.range(0, lines.size())
            .filter(n -> lines.get(n).contains("\"second1\""))
            .mapToObj(n -> "Pipe on line " + (n + 1) + " ")
            .toArray(String[]::new);
    assertThat(twins).hasSize(2);
    assertThatThrownBy(() -> load(String.join("\n", lines))).hasMessageContainingAll(twins);
  }

  record Deck(List<Ref<Pipe>> pipes, List<Ref<Deck>> below, List<Table<Pipe>> tables) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherMembersAreExportedAndCopiedOnlyIfAFieldLeadsToTheirTable(boolean leads)
      throws IOException {
    Ref<Deck> top =
        from.update(
            tx -> {
              Table<Pipe> pipes = tx.root(FIRST);
              // The walk meets the table through its member before it comes to this field.
              Ref<Deck> lowest =
                  tx.create(new Deck(List.of(), List.of(), leads ? List.of(pipes) : List.of()));
              Ref<Deck> lower = tx.create(new Deck(List.of(), List.of(lowest), List.of()));
              var deck =
                  new Deck(
                      pipes.find(tx, TAG, "first7").stream().toList(), List.of(lower), List.of());
              return tx.root(Root.of("deck", Deck.class), () -> tx.create(deck));
            });
    var taken = leads ? new TableCheck.Totals(2, 404, 1204, 0) : new TableCheck.Totals(2, 2, 4, 0);
    load(export(new Selection("deck", null, null)));
    assertThat(check(to)).isEqualTo(taken);

    from.copy(top, Root.of("copy", Deck.class), Shared.NOTHING);
    assertThat(check(from))
        .isEqualTo(new TableCheck.Totals(5, 804 + taken.members(), 2404 + taken.entries(), 0));
  }

  @Test
  void aCopyMayShareAMemberOfATableThatNoFieldLeadsTo() throws IOException {
    Ref<Pipe> pipe = from.read(view -> view.root(FIRST).find(view, TAG, "first7").orElseThrow());
    Ref<Pipe> copy = from.copy(pipe, Root.of("copy", Pipe.class), Shared.NOTHING.and(Valve.class));
    assertThat(from.<Pipe>read(view -> view.get(copy)))
        .isEqualTo(from.<Pipe>read(view -> view.get(pipe)));
    assertThat(check(from)).isEqualTo(new TableCheck.Totals(4, 805, 2407, 0));
  }

  @Test
  void aStoppedRunDoesNotRemoveBesideWhoeverDiscardsIt() throws IOException {
    String file = largerExport();
    Reporter pause =
        _ -> {
          throw new InternalError("paused");
        };
    Runnable beginDiscard =
        () ->
            assertThatThrownBy(() -> ImportJournal.all(to.raw()).getFirst().remove(pause))
                .hasMessage("paused");
    assertThatThrownBy(() -> load(file, whileBuilding(MOST, beginDiscard)))
        .hasMessageContaining("Nothing was imported");

    assertThat(ImportJournal.all(to.raw())).hasSize(1);
    ImportJournal.all(to.raw()).getFirst().remove(Reporter.SILENT);
    assertIsEmpty();
  }
}
