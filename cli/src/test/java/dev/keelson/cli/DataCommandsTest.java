package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Import, export, get and roots as a person uses them, on the file that the manual shows. */
class DataCommandsTest {
  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start();

  private String run(int expectedExit, String... arguments) {
    var output = new StringWriter();
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--cluster=" + database.addresses().getFirst());
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(all.toArray(String[]::new));
    assertThat(exit).as(output.toString()).isEqualTo(expectedExit);
    return output.toString();
  }

  @Test
  void importLookAroundAndExport() throws IOException {
    String guide = Files.readString(Path.of("../docs/develop/import.md"));
    String sample = guide.replaceFirst("(?s).*?```jsonl\n(.*?)```.*", "$1");
    String file = Files.writeString(folder.resolve("deck.jsonl"), sample).toString();
    assertThat(run(0, "roots")).contains("no roots");
    assertThat(run(0, "import", file)).contains("Imported 3 objects and 1 root.");
    assertThat(run(1, "import", file)).contains("\"deck-b\" exists", "--replace-roots");
    assertThat(run(1, "discard-import", "deck-b")).contains("No unfinished import");

    assertThat(run(0, "roots")).containsPattern("deck-b +\\d+ +Deck");
    String deck = run(0, "get", "--json", "deck-b");
    String pipe = deck.replaceFirst("(?s).*?\"\\$ref\":(\\d+).*", "$1");
    assertThat(run(0, "get", pipe)).contains("\"type\": \"Pipe\"", "\"name\": \"fuel-1\"");
    assertThat(run(1, "get", "deck-c")).contains("neither a root nor an object id");

    Path export = folder.resolve("export.jsonl");
    assertThat(run(0, "export", export.toString())).contains("Exported 3 objects");
    assertThat(Files.readString(export)).contains(deck, run(0, "roots", "--json"));
    assertThat(run(1, "export", export.toString())).contains("--force");
    run(0, "import", "--replace-roots", export.toString());
    assertThat(run(0, "export", "--force", export.toString())).contains("Exported 6 objects");
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("deck.jsonl", "export.jsonl");
  }

  @Test
  void addressesMayHaveSpacesAndTheLineEndOfAWindowsFile() {
    String address = database.addresses().getFirst();
    Run run = Run.keelson("roots", "--cluster=" + address + " , " + address + "\r\n");
    run.succeeds();
    assertThat(run.out() + run.err()).contains("no roots");
  }

  private void load(String lines) throws IOException {
    run(0, "import", Files.writeString(folder.resolve("in.jsonl"), lines).toString());
  }

  private static final String TWO_DECKS =
      """
      {"root":"a","id":"a"}
      {"root":"b","id":"b"}
      {"id":"a","type":"Deck","value":{"pipes":{"$set":[{"$ref":"p"},{"$ref":"gone"}]},"raw":{"$ref":"raw"}}}
      {"id":"b","type":"Deck","value":{"pipes":[{"$ref":"r"}]}}
      {"id":"p","type":"Pipe","value":{"name":"first","feeds":{"$ref":"q"}}}
      {"id":"q","type":"Pipe","value":{"name":"second","feeds":{"$ref":"p"}}}
      {"id":"r","type":"Pipe","value":{"name":"third","feeds":{"$ref":"gone"}}}
      {"id":"raw","bytes":"AQID"}
      {"id":"gone","deleted":true}
      """;

  @Test
  void oneRootIsExportedWithAllThatItLeadsTo() throws IOException {
    load(TWO_DECKS);
    Path file = folder.resolve("a.jsonl");
    assertThat(run(1, "export", "--root=c", file.toString())).contains("no root \"c\"");
    assertThat(run(0, "export", "--root=a", file.toString())).contains("4 objects and 1 root");
    assertThat(Files.readString(file))
        .contains("first", "second", "AQID", "deleted")
        .doesNotContain("third");
    assertThat(run(0, "import", "--replace-roots", file.toString())).contains("and 1 root");
    assertThat(run(0, "export", "--force", "--root=a", file.toString())).contains("4 objects");
  }

  @Test
  void aLargeRootIsExportedAsTheWholeDatabaseIs() throws IOException {
    var lines = new StringBuilder("{\"root\":\"a\",\"id\":0}\n");
    for (int i = 0; i < 3001; i++) {
      lines.append(
          "{\"id\":%d,\"type\":\"T\",\"value\":{\"to\":[{\"$ref\":%d},{\"$ref\":%d}]}}\n"
              .formatted(i, i * 37 % 3001, (i + 1) % 3001));
    }
    load(lines.toString());
    Path all = folder.resolve("all.jsonl");
    Path root = folder.resolve("root.jsonl");
    run(0, "export", all.toString());
    run(0, "export", "--root=a", root.toString());
    assertThat(Files.readAllLines(root).stream().skip(1).toList())
        .isEqualTo(Files.readAllLines(all).stream().skip(1).toList());
  }

  @Test
  void anExportOfOneTypeNeverCallsOtherObjectsDeleted() throws IOException {
    load(TWO_DECKS);
    String file = folder.resolve("out.jsonl").toString();
    assertThat(run(1, "export", "--type=pipe", file)).contains("type \"pipe\"", "Deck, Pipe");
    assertThat(run(1, "export", "--csv", file)).contains("--type");
    assertThat(run(0, "export", "--type=Deck", file))
        .contains("2 objects", "other types or areas (3)");
    run(1, "import", file);
    assertThat(run(0, "export", "--force", "--type=Pipe", "--root=a", file)).contains("2 objects");
    assertThat(run(0, "export", "--force", "--type=Pipe", file))
        .contains("3 objects")
        .doesNotContain("refuse");
    run(0, "import", file);
  }

  @Test
  void csvHasEveryFieldWithExactNumbersAndTextThatStaysText() throws IOException {
    load(
        """
        {"id":1,"type":"T","value":{"id":"Ø \\"x\\",\\ny","n":-12345678901234567890.10,"=h":true}}
        {"id":2,"type":"T","arrays":"lists","value":{"n":null,"$$id":[1,{"a":"=b"}],"id":""}}
        {"id":3,"type":"Other","value":{"other":1}}
        """);
    assertThat(csvOf("T"))
        .isEqualTo(
            """
            "$id","id","n","'=h","$$id"\r
            ID,"Ø ""x"",
            y",-12345678901234567890.10,true,\r
            ID,"",,,"[1,{""a"":""=b""}]"\r
            """);

    List<String> marked =
        List.of(
            "=1+1",
            "+a",
            "-a",
            "@a",
            " =a",
            "＝a",
            "'a",
            "#N/A",
            "007",
            "1E5",
            "1/2",
            "TRUE",
            "MAR1",
            "3 pm",
            "10 A",
            "Mar 1, 2026 9:30 AM",
            "2026-03-01T14:30:00Z",
            "3. Okt",
            "1. MÄRZ 2026",
            "2 août",
            "5 de mayo de 2026",
            "2026年3月1日",
            "fuel-1",
            "2 inch",
            "5 kr",
            "R$ 5",
            "CHF 5",
            "R5.00",
            "Mon 3/5/27",
            "Mrz 5",
            "sept-27",
            "MAR-2027",
            "Err:502");
    List<String> plain =
        List.of(
            "DWG-1001",
            "weld both sides of 2",
            "DN50",
            "a=b",
            "May",
            "E5",
            "true north",
            "P-101",
            "V-1");
    var lines = new StringBuilder();
    var expected = new StringBuilder("\"$id\",\"s\"\r\n");
    for (List<String> texts : List.of(marked, plain)) {
      for (String text : texts) {
        lines.append(
            "{\"id\":\"%1$s\",\"type\":\"S\",\"value\":{\"s\":\"%1$s\"}}\n".formatted(text));
        expected.append("ID,\"%s%s\"\r\n".formatted(marked.contains(text) ? "'" : "", text));
      }
    }
    load(lines.toString());
    assertThat(csvOf("S")).isEqualTo(expected.toString());
  }

  @Test
  void csvHasNoFormulaForASpreadsheetThatSplitsAtSemicolons() throws IOException {
    load(
        """
        {"id":1,"type":"T","arrays":"lists","value":{"s":"a;=1; -2;'b;c\\n@d","l":[";+3;"]}}
        """);
    assertThat(csvOf("T")).endsWith("ID,\"'a;'=1;' -2;''b;c\n'@d\",\"[\"\";'+3;\"\"]\"\r\n");
  }

  /** What follows the byte order mark, with ID for each row's id. */
  private String csvOf(String type) throws IOException {
    Path file = folder.resolve(type + ".csv");
    run(0, "export", "--type=" + type, file.toString());
    String csv = Files.readString(file);
    assertThat(csv.codePointAt(0)).isEqualTo(0xFEFF);
    return csv.substring(1).replaceAll("(?m)^\\d+,", "ID,");
  }

  @Test
  @Timeout(120)
  void aFileThatAppearsDuringAnExportStays() throws Exception {
    Path file = folder.resolve("export.jsonl");
    database.stopNode(1);
    var export = CompletableFuture.supplyAsync(() -> run(1, "export", file.toString()));
    while (folder.toFile().list().length == 0) {
      Thread.sleep(10);
    }
    Files.writeString(file, "a colleague's");
    database.startNode(1);
    assertThat(export.get()).contains("already exists");
    assertThat(file).hasContent("a colleague's");
    assertThat(folder.toFile().list()).hasSize(1);
  }

  @Test
  void aSpreadsheetsCsvIsRefusedByName() throws IOException {
    Path file = Files.writeString(folder.resolve("Pipes.CSV"), "\uFEFFtag;bore\r\nV-1;80\r\n");
    assertThat(run(1, "import", file.toString())).contains("CSV cannot be imported");
  }

  @Test
  void gzippedFilesAreReadAndWrittenAndDamageIsNamed() throws IOException {
    Path file = folder.resolve("in.jsonl.gz");
    try (var gzip = new GZIPOutputStream(Files.newOutputStream(file))) {
      gzip.write("{\"id\":1,\"type\":\"T\",\"value\":{}}".getBytes(StandardCharsets.UTF_8));
    }
    assertThat(run(0, "import", file.toString())).contains("Imported 1 object");
    String export = folder.resolve("out.gz").toString();
    run(0, "export", export);
    assertThat(run(0, "import", export)).contains("Imported 1 object");

    byte[] whole = Files.readAllBytes(file);
    Path unnamed = Files.write(folder.resolve("in.jsonl"), whole);
    assertThat(run(1, "import", unnamed.toString())).contains("end its name in .gz");
    for (int length : new int[] {0, whole.length / 2, whole.length - 3}) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertThat(run(1, "import", file.toString())).contains("not a whole gzip file");
    }
    assertThat(run(0, "export", "--force", export)).contains("Exported 2 objects");

    // Padded with zeros, as a tape or a block device leaves it.
    byte[] padded = Arrays.copyOf(whole, whole.length + 512);
    assertThat(run(0, "import", Files.write(file, padded).toString())).contains("Imported 1");
    padded[padded.length - 1] = 1;
    assertThat(run(1, "import", Files.write(file, padded).toString())).contains("not a whole gzip");

    byte[] emptyExtraField = Arrays.copyOf(Arrays.copyOf(whole, 10), whole.length + 2);
    emptyExtraField[3] = 4;
    System.arraycopy(whole, 10, emptyExtraField, 12, whole.length - 10);
    assertThat(run(0, "import", Files.write(file, emptyExtraField).toString()))
        .contains("Imported 1");
  }

  @Test
  void controlCharactersAreEscapedInJsonAndComeBackWhole() throws IOException {
    String text = "\\u001B\\u007F\\u009B\\u202E\\u2028\\uDB40\\uDC01Ø😀".repeat(500);
    String name = "r\\u009B";
    load(
        "{\"id\":1,\"type\":\"T\\u202E\",\"value\":{\"%s\":\"%s\"}}\n{\"root\":\"top\",\"id\":1}\n{\"root\":\"%1$s\",\"id\":1}"
            .formatted(name, text));
    Path file = folder.resolve("escaped.jsonl");
    run(0, "export", file.toString());
    run(0, "import", "--replace-roots", file.toString());

    assertThat(
            List.of(
                Files.readString(file),
                run(0, "get", "top"),
                run(0, "get", "--json", "top"),
                run(0, "diff", "--values", "1")))
        .allSatisfy(
            shown ->
                assertThat(shown)
                    .contains(name, text)
                    .doesNotContainPattern("[\\p{Cc}\\p{Cf}&&[^\\n]]"));
    assertThat(run(0, "roots", "--json")).contains(name);
  }

  record Valve(String tag) {}

  @Test
  void anExportNamesAnIndexThatIsStillBeingBuilt() {
    try (Database raw = database.connect()) {
      long table =
          Keelson.of(raw)
              .update(
                  tx ->
                      tx.createTable(
                          Valve.class, KeyIndex.of(Valve.class, "tag", String.class).unique()))
              .id();
      raw.write(
          tx -> {
            Upkeep.bypass(tx);
            TableDefinition ready = TableDefinition.read(tx, table);
            var index = ready.indexes().getLast();
            var building =
                new TableDefinition.StoredIndex(
                    index.spec(), TableDefinition.State.BUILDING, index.roots());
            tx.put(
                table,
                new TableDefinition(
                        ready.format(),
                        List.of(ready.indexes().getFirst(), building),
                        ready.users())
                    .encode());
          });
      assertThat(run(0, "export", folder.resolve("building.jsonl").toString()))
          .contains("unique index on tag", "Table#" + table);
    }
  }
}
