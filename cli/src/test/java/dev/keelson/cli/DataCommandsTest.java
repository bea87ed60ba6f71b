package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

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
}
