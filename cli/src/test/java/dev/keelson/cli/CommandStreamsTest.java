package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.testkit.TestDatabase;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;

/** Commands whose input is damaged or huge, or whose output has nowhere to go. */
@Timeout(300)
class CommandStreamsTest {
  private static final int HUGE_CHARS = 120_000_000;

  @TempDir Path folder;
  @AutoClose final TestDatabase database = TestDatabase.start();
  private final String at = "--cluster=" + database.addresses().getFirst();

  @Test
  void joinedGzipFilesAreImportedWholeOrNotAtAll() throws IOException {
    byte[] first = gzip(object(1, "{}"));
    byte[] second = gzip(object(2, "{}"));
    for (int length = 1; length < second.length; length++) {
      importJoined(first, Arrays.copyOf(second, length)).failsWith("not a whole gzip file");
    }
    // The magic number, the method, the flags, the checksum and the length.
    for (int place : new int[] {0, 1, 2, 3, second.length - 8, second.length - 1}) {
      byte[] damaged = second.clone();
      damaged[place] ^= (byte) 0xe0;
      importJoined(first, damaged).failsWith("not a whole gzip file");
    }
    assertThat(export()).doesNotContain("\"type\"");
    assertThat(importJoined(first, second).succeeds()).contains("Imported 2 objects");
  }

  @Test
  void aDashIsRefusedWhereItCannotBeAStream() {
    for (String line :
        List.of(
            "backup -",
            "backup x --since -",
            "backup verify -",
            "restore -",
            "salvage --out - x",
            "salvage --out x -",
            "export --scratch -",
            "init --folder - 127.0.0.1:1",
            "credentials issue --name ann --role reader --out -",
            "node --config -",
            "status --credentials -")) {
      Run run = Run.keelson(List.of(line.split(" ", -1)));
      assertThat(run.exitCode()).as(line).isEqualTo(2);
      run.failsWith("cannot be standard input or output");
    }
    Run.keelson("restore", "x", "-").failsWith("'-'");
  }

  @Test
  void anExportGoesThroughAPipeIntoAnImport() throws Exception {
    database.connect().write(tx -> tx.setRoot("r", tx.create(new byte[1])));
    File pipe = folder.resolve("pipe").toFile();
    inProcessOfItsOwn(Redirect.to(pipe), List.of("export", "-", at)).succeeds();
    inProcessOfItsOwn(
            Redirect.from(pipe), Redirect.DISCARD, List.of("import", "-", "--replace-roots", at))
        .succeeds();
    assertThat(export().lines().filter(line -> line.contains("\"bytes\""))).hasSize(2);
  }

  @Test
  void aRootsNameSteersNoTerminal() {
    String name = "deck\u001b[2J\nhull";
    database.connect().write(tx -> tx.setRoot(name, tx.create(new byte[1])));
    assertThat(Run.keelson("roots", at).succeeds()).contains("deck?[2J?hull");
    Run.keelson("get", name + "s", at).failsWith("deck?[2J hulls");
  }

  @Test
  void anErrorIsOneLineLikeAnyFailure() {
    @Command(name = "failing")
    class Failing implements Runnable {
      @Override
      public void run() {
        throw new OutOfMemoryError("Java heap space");
      }
    }
    StringWriter err = new StringWriter();
    assertThat(Main.commandLine(new Failing()).setErr(new PrintWriter(err)).execute()).isOne();
    assertThat(err.toString()).startsWith("keelson: Out of memory").hasLineCount(1);
  }

  @Test
  void negativeZeroKeepsItsSignHoweverItIsWritten() throws IOException {
    String zeros = "{\"z\":[-0,-0.0,-0.000000,-0e5,-0.00E-3,0,0.0,0.000]}";
    Path file = Files.writeString(folder.resolve("zeros"), object(1, zeros));
    Run.keelson("import", at, file).succeeds();
    String kept = "{\"z\":[-0.0,-0.0,-0.0,-0.0,-0.0,0,0.0,0.000]}";
    assertThat(export()).containsOnlyOnce(kept);

    Run.keelson("import", at, folder.resolve("export")).succeeds();
    assertThat(export().lines().filter(line -> line.contains(kept))).hasSize(2);
  }

  @Test
  void aCommandWhoseOutputCannotBeWrittenFailsWithTheCause() throws Exception {
    File full = new File("/dev/full");
    assumeTrue(full.exists());
    Path file =
        Files.writeString(folder.resolve("in"), object(1, "{}") + "{\"root\":\"r\",\"id\":1}");
    Run.keelson("import", at, file).succeeds();
    try (Database db = Database.connect(ClientOptions.of(database.addresses().getFirst()))) {
      db.claim("mine", db.<Long>update(tx -> tx.create(new byte[1])));
    }
    for (String command :
        List.of(
            "log --json",
            "log --follow",
            "get r",
            "roots",
            "claims --json",
            "status",
            "export",
            "log --help")) {
      List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
      arguments.add(at);
      Run run = inProcessOfItsOwn(Redirect.to(full), arguments);
      assertThat(run.exitCode()).as(command).isOne();
      run.failsWith("No space left on device");
    }
  }

  @Test
  void aHugeLineIsRefusedOnASmallHeapWhateverItHolds() throws Exception {
    assertHugeLineRefused("{\"a\":\"", _ -> "x".repeat(1000), "\"}");
    assertHugeLineRefused("{\"", _ -> "x".repeat(1000), "\":1}");
    assertHugeLineRefused("{\"a\":", _ -> "7".repeat(1000), "}");
    assertHugeLineRefused("{\"a\":[", _ -> "{},[],".repeat(100), "1]}");
    assertHugeLineRefused("{\"a\":[", _ -> "1.50,".repeat(100), "1]}");
    assertHugeLineRefused("{\"a\":[", _ -> "\"€" + "x".repeat(5_000_000) + "\",", "1]}");
    assertHugeLineRefused("{", i -> "\"" + i + "\":1,", "\"a\":1}");
    assertHugeLineRefused("{", i -> "\"" + i + "x".repeat(5_000_000) + "\":1,", "\"a\":1}");
    assertThat(export()).doesNotContain("\"type\"");
  }

  private void assertHugeLineRefused(String start, IntFunction<String> part, String end)
      throws Exception {
    Path file = folder.resolve("huge");
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write(object(1, "{}") + "{\"id\":2,\"type\":\"T\",\"value\":" + start);
      for (int i = 0, chars = 0; chars < HUGE_CHARS; i++) {
        String text = part.apply(i);
        out.write(text);
        chars += text.length();
      }
      out.write(end + "}\n");
    }
    inProcessOfItsOwn(Redirect.DISCARD, List.of("import", at, file.toString()))
        .failsWith("line 2: the object is larger than");
  }

  private Run inProcessOfItsOwn(Redirect output, List<String> arguments) throws Exception {
    return inProcessOfItsOwn(Redirect.PIPE, output, arguments);
  }

  private Run inProcessOfItsOwn(Redirect input, Redirect output, List<String> arguments)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(arguments);
    Path err = folder.resolve("err");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(input)
            .redirectOutput(output)
            .redirectError(err.toFile());
    builder.environment().put("LC_ALL", "C");
    Process process = builder.start();
    try {
      return new Run(process.waitFor(), "", Files.readString(err));
    } finally {
      process.destroyForcibly();
    }
  }

  private Run importJoined(byte[] first, byte[] second) throws IOException {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    joined.writeBytes(first);
    joined.writeBytes(second);
    return Run.keelson("import", at, Files.write(folder.resolve("in.gz"), joined.toByteArray()));
  }

  private String export() throws IOException {
    Run.keelson("export", at, "--force", folder.resolve("export")).succeeds();
    return Files.readString(folder.resolve("export"));
  }

  private static String object(int id, String fields) {
    return "{\"id\":%d,\"type\":\"T\",\"value\":%s}\n".formatted(id, fields);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(StandardCharsets.UTF_8));
    }
    return bytes.toByteArray();
  }
}
