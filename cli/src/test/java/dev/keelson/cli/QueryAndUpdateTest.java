package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.BoxIndex;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.Ref;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.Table;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table's members are found from the command line, and come back from a spreadsheet. */
class QueryAndUpdateTest {
  record Material(String grade) {}

  record Span(double from, double to) {}

  record Part(String tag, double kg, int count, Span span, Ref<Material> material) {}

  record Hull(Table<Part> parts) {}

  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start();
  final Keelson db = Keelson.of(database.connect());
  final String cluster = "--cluster=" + String.join(",", database.options().addresses());
  List<Ref<Part>> parts;

  @BeforeEach
  void createHull() {
    parts =
        db.update(
            tx -> {
              Table<Part> table =
                  tx.createTable(
                      Part.class,
                      KeyIndex.of(Part.class, "tag", String.class).unique(),
                      KeyIndex.of(Part.class, "kg", Double.class),
                      BoxIndex.of(Part.class, "span", Span.class));
              tx.raw().setRoot("hull", tx.create(new Hull(table)).id());
              Ref<Material> steel = tx.create(new Material("AH36"));
              return List.of(
                  table.create(tx, new Part("007", 12, 1, new Span(0, 1), steel)),
                  table.create(tx, new Part("=Ø;\n+1", 0.1 + 0.2, 2, new Span(2, 3), steel)),
                  table.create(tx, new Part("rib", 1234.56789012345, 3, new Span(4, 5), steel)));
            });
  }

  @Test
  void membersAreFoundByKeyRangeAndBox() {
    assertThat(query("--key", "tag=007", "--select", "span.to,material/grade", "--json").succeeds())
        .isEqualToIgnoringWhitespace(
            "{\"id\":%d,\"value\":{\"span.to\":1.0,\"material/grade\":\"AH36\"}}"
                .formatted(parts.getFirst().id()));
    assertThat(query("--from", "kg=12", "--to", "kg=1000").succeeds().lines())
        .hasSize(2)
        .last()
        .asString()
        .contains("007");
    assertThat(query("--box", "-1,2.5", "--json").succeeds().lines()).hasSize(2);
    assertThat(query().succeeds().lines()).hasSize(4);
  }

  @Test
  void aQuestionThatCannotBeAnsweredSaysWhatWould() {
    query("--key", "count=1").failsWith("index on tag");
    assertThat(query("--key", "tag=007", "--key", "tag=rib").err()).contains("one value");
    query("--key", "kg=heavy").failsWith("a number");
    query("--select", "weight").failsWith("[tag, kg");
    keelson("query", "hull", cluster).failsWith("parts");
  }

  @Test
  void onlyTheChangedCellsAreStoredAndOnlyWhenAskedTo() throws IOException {
    Path file = edited(text -> text.replace("12.0,1", "12.5,4").replace("'007", "008"));
    List<Part> before = saved();
    assertThat(update(file).succeeds()).contains("kg: 12.0 -> 12.5", "3 changed cells");
    assertThat(saved()).isEqualTo(before);

    update(file, "--apply").succeeds();
    Part first = before.getFirst();
    assertThat(saved())
        .containsExactly(
            new Part("008", 12.5, 4, first.span, first.material), before.get(1), before.get(2));
    assertThat(query("--key", "tag=008").succeeds().lines()).hasSize(2);
  }

  @Test
  void aFileAsAGermanSpreadsheetSavesItChangesNoUntouchedCell() throws IOException {
    Path file =
        edited(
            text ->
                text.replace("\uFEFF", ";;\r\n")
                        .replace(',', ';')
                        .replace(";0.3;", ";3,00E-01;")
                        .replace("1234.56789", "1234,56789")
                        .replace("1234.567;", "1234,567;")
                        .replace("12.0", "12,125")
                        .replaceFirst("\"(\\$row ✓ \\w+)\"", "$1")
                        .replace("\r\n", ";;\n")
                    + "\n;;;\n");
    update(file, "--apply").succeeds();
    assertThat(saved()).extracting(Part::kg).containsExactly(12.125, 0.1 + 0.2, 1234.56789012345);
    assertThat(saved().get(1).tag).isEqualTo("=Ø;\n+1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12.0,1|12.0,1.5|whole numbers",
        "12.0,1|\"1,250\",1|thousands",
        "12.0,1|12. Mai,1|plain number",
        "12.0,1|2.23457E+11,1|apostrophe",
        "12.0,1|12.0|fewer cells",
        "12.0,1|12.0,1,9|no heading",
        "rib|007|007",
        "12.0,1|,1|when it is empty",
        "count|cuont|no column \"cuont\"",
        "✓|?|UTF-8",
        "1234.567,|1234567,|--decimal-comma",
        "@|x|cannot be added",
      })
  void aFileThatDoesNotFitStoresNothing(String old, String edit, String words) throws IOException {
    Path file = edited(text -> text.replace("9,3", "9,9").replace(old, edit));
    long newest = db.history().newest();
    for (Run run : List.of(update(file), update(file, "--apply"))) {
      run.exitsWith(1);
      assertThat(run.err()).contains(words);
    }
    assertThat(db.history().newest()).isEqualTo(newest);
  }

  @Test
  void aFileWithDecimalCommasComesBackUnchanged() {
    Path file = folder.resolve("commas.csv");
    query("--csv", file, "--decimal-comma").succeeds();
    assertThat(file).content(StandardCharsets.UTF_8).contains("\"12,0\"");
    assertThat(update(file).succeeds()).contains("No cell");
  }

  @Test
  void aFileInAnotherEncodingIsRefused() throws IOException {
    Path file = edited(text -> text);
    Files.write(file, Files.readString(file).getBytes(StandardCharsets.UTF_16));
    update(file).failsWith("CSV UTF-8");
  }

  @Test
  void onlyAnEditedRowIsRefusedForAColleaguesChange() throws IOException {
    Path file = edited(text -> text.replace("12.0,1", "13,1"));
    long recount = setCount(parts.getFirst(), 7);
    Run refused = update(file, "--apply");
    refused.failsWith("Nothing was stored");
    assertThat(refused.err()).contains("object " + parts.getFirst().id() + " has changed");

    db.history().undo(recount);
    setCount(parts.getLast(), 8);
    update(file, "--apply").succeeds();
    assertThat(saved().getFirst().kg).isEqualTo(13);
    assertThat(saved().getLast().count).isEqualTo(8);
  }

  @Test
  void theDryRunNamesTheValuesThatNoRowShowsToFit() throws IOException {
    enum Status {
      DRAFT,
      APPROVED
    }
    record Valve(Status status, byte turns) {}
    Table<Valve> valves = db.update(tx -> tx.createTable(Valve.class));
    db.write(
        tx -> {
          valves.create(tx, new Valve(Status.DRAFT, (byte) 1));
          valves.create(tx, new Valve(Status.DRAFT, (byte) 2));
          valves.create(tx, new Valve(Status.APPROVED, (byte) 3));
        });
    Path file = folder.resolve("valves.csv");
    keelson("query", valves.id(), "--csv", file, cluster).succeeds();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("DRAFT\",1", "APPROVED\",100")
            .replace("DRAFT\",2", "APROVED\",200"));

    assertThat(update(file).succeeds().lines().filter(line -> line.startsWith("Check")))
        .satisfiesExactly(
            line -> assertThat(line).endsWith("status, which no row had: \"APROVED\""),
            line -> assertThat(line).endsWith("turns, which no row had: 200"));
  }

  @Test
  @ExpectedToFail(value = "The database has no schema", withExceptions = WrongTypeException.class)
  void aValueThatTheProgramCannotReadIsNotStored() throws IOException {
    record Valve(byte turns) {}
    Table<Valve> valves = db.update(tx -> tx.createTable(Valve.class));
    Ref<Valve> valve = db.update(tx -> valves.create(tx, new Valve((byte) 7)));
    Path file = folder.resolve("valves.csv");
    keelson("query", valves.id(), "--csv", file, cluster).succeeds();
    update(Files.writeString(file, Files.readString(file).replace(",,7", ",,200")), "--apply");

    assertThat(db.<Valve>read(view -> view.get(valve)).turns).isEqualTo((byte) 7);
  }

  /** So no command can tell the field that refuses a value from the one that must take it. */
  @Test
  void aNarrowFieldLeavesNoTraceInWhatIsStored() {
    enum Status {
      DRAFT
    }
    @StoredAs("Valve")
    record Narrow(byte turns, Status status, char size) {}
    @StoredAs("Valve")
    record Wide(int turns, String status, String size) {}
    db.write(
        tx ->
            assertThat(tx.raw().get(tx.create(new Narrow((byte) 7, Status.DRAFT, 'A')).id()))
                .isEqualTo(tx.raw().get(tx.create(new Wide(7, "DRAFT", "A")).id())));
  }

  sealed interface Section {
    record Tube(int size) implements Section {}

    record Bar(double size, String finish) implements Section {}
  }

  record Order(LocalDate due, Instant placed, UUID key, String note, Section section) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2024-02-01|2024-02-30|LocalDate",
        "2024-02-01|2024-02-01T10:00|LocalDate",
        "T10:00:01Z|T10:00|Instant",
        "-000000000001|-00000000000g|UUID",
        ",40|,40.5|whole numbers",
        "Tube|Bar|record's type",
        "2024-02-01|2025-12-31|",
        "T10:00:01Z|T11:30:00Z|",
        "-000000000001|-00000000000A|",
        "2023-05-05|next spring|",
        ",2.5|,2.75|",
      })
  void aValueIsStoredOnlyIfItFitsWhatTheOtherRowsShow(
      String old, String edit, @Nullable String refusal) throws IOException {
    Table<Order> orders = db.update(tx -> tx.createTable(Order.class));
    List<Order> before =
        List.of(
            order(1, "2023-05-05", new Section.Tube(40)),
            order(2, "soon", new Section.Bar(2.5, "raw")));
    List<Ref<Order>> refs =
        db.update(tx -> before.stream().map(each -> orders.create(tx, each)).toList());
    Path file = folder.resolve("orders.csv");
    String columns = "--select=due,placed,key,note,section.@type,section.size";
    keelson("query", orders.id(), columns, "--csv", file, cluster).succeeds();

    Run run = update(Files.writeString(file, Files.readString(file).replace(old, edit)), "--apply");

    List<Order> after = db.read(view -> view.getAll(refs));
    if (refusal == null) {
      assertThat(run.succeeds()).contains("stored 1 changed cells");
      assertThat(after).isNotEqualTo(before);
    } else {
      assertThat(run.err()).contains(refusal);
      assertThat(after).isEqualTo(before);
    }
  }

  private static Order order(int n, String note, Section section) {
    Instant placed = Instant.parse("2020-01-01T10:00:00Z").plusSeconds(n);
    return new Order(LocalDate.of(2024, 2, n), placed, new UUID(0, n), note, section);
  }

  private long setCount(Ref<Part> part, int count) {
    return db.write(tx -> tx.modify(part, p -> new Part(p.tag, p.kg, count, p.span, p.material)));
  }

  private List<Part> saved() {
    return db.read(view -> view.getAll(parts));
  }

  private Path edited(UnaryOperator<String> edit) throws IOException {
    Path file = folder.resolve("parts.csv");
    query("--select", "tag,kg,count", "--csv", file).succeeds();
    return Files.writeString(file, edit.apply(Files.readString(file)));
  }

  private Run query(Object... options) {
    return keelson("query", "hull", "parts", List.of(options), cluster);
  }

  private Run update(Path file, String... options) {
    return keelson("update", file, List.of(options), cluster);
  }
}
