package dev.keelson.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compiles and runs every Java block of a page against a database of its own.
 *
 * <p>A block with a {@code main} method is a program. The others make up one more: those that begin
 * with a declaration are its members, and the rest, in order, its statements. Assertions are on,
 * {@code @Test} methods are called, and what follows {@code // prints} must be printed.
 */
class DocumentationTest {
  private static final Pattern BLOCK = Pattern.compile("(?ms)^ *```java\\R(.*?)^ *```");
  private static final Pattern DECLARATION = Pattern.compile("\\s*(record|sealed|enum|static|@)");
  private static final Pattern INDEX_ROW = Pattern.compile("(?m)^\\| \\[.*?]\\((.*?)\\)");
  private static final Pattern TEST = Pattern.compile("@Test\\s+void (\\w+)");
  private static final Pattern PRINTS = Pattern.compile("// prints (.*)");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/tutorial.md"})
  void everyJavaBlockRuns(String page) throws Exception {
    runBlocks(Files.readString(Path.of("..", page)));
  }

  @Test
  void theDevelopersPagesFormOneProgramInTheOrderOfTheirIndex() throws Exception {
    Path develop = Path.of("../docs/develop");
    List<String> pages = matches(INDEX_ROW, Files.readString(develop.resolve("README.md")));
    assertThat(develop.toFile().list()).containsAll(pages).hasSize(pages.size() + 1);
    var text = new StringBuilder();
    for (String page : pages) {
      text.append(Files.readString(develop.resolve(page)));
    }
    runBlocks(text.toString());
  }

  private void runBlocks(String text) throws Exception {
    List<String> programs = programs(text);
    assertThat(programs).isNotEmpty();
    try (var database = TestDatabase.start()) {
      for (String program : programs) {
        run(program.replace("127.0.0.1:7400", database.addresses().getFirst()));
      }
    }
  }

  private static List<String> programs(String page) {
    List<String> programs = new ArrayList<>();
    var members = new StringBuilder();
    var statements = new StringBuilder();
    for (String block : matches(BLOCK, page)) {
      if (block.contains("void main(")) {
        programs.add(block);
      } else if (DECLARATION.matcher(block).lookingAt()) {
        members.append(block);
        matches(TEST, block).forEach(test -> statements.append(test).append("();\n"));
      } else {
        statements.append(block);
      }
    }
    if (!members.isEmpty() || !statements.isEmpty()) {
      programs.add(program(members, statements));
    }
    return programs;
  }

  private static String program(CharSequence members, CharSequence statements) {
    return """
      import static org.junit.jupiter.api.Assertions.*;
      import dev.keelson.client.*;
      import dev.keelson.objects.*;
      import dev.keelson.testkit.*;
      import org.junit.jupiter.api.*;
      %s
      void main() throws Exception {
      %s
      }
      """
        .formatted(members, statements);
  }

  private void run(String program) throws Exception {
    Path source = Files.writeString(folder.resolve("Snippet.java"), program);
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-cp",
                System.getProperty("java.class.path"),
                source.toString())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      boolean succeeded = process.waitFor(2, TimeUnit.MINUTES) && process.exitValue() == 0;
      assertThat(succeeded).as(Files.readString(output)).isTrue();
      assertThat(Files.readAllLines(output)).containsAll(matches(PRINTS, program));
    } finally {
      process.destroyForcibly();
    }
  }

  private static List<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
