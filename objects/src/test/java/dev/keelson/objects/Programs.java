package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a workstation's program in a JVM of its own, against a fresh database. */
final class Programs {
  private Programs() {}

  /**
   * The program is a class or a source file. It is given its scenario, a node's address and a
   * folder, and must exit with 0.
   */
  static void run(String javaHome, String program, String scenario, Path folder, String... options)
      throws IOException, InterruptedException {
    runOn(System.getProperty("java.class.path"), javaHome, program, scenario, folder, options);
  }

  /** The same, with this class path. */
  static void runOn(
      String classPath,
      String javaHome,
      String program,
      String scenario,
      Path folder,
      String... options)
      throws IOException, InterruptedException {
    try (TestDatabase database = TestDatabase.start()) {
      List<String> command = new ArrayList<>();
      command.add(Path.of(javaHome, "bin", "java").toString());
      command.addAll(List.of(options));
      command.addAll(List.of("-cp", classPath, program));
      command.addAll(List.of(scenario, database.addresses().getFirst(), folder.toString()));
      Path output = folder.resolve("output");
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      try {
        boolean ended = process.waitFor(3, TimeUnit.MINUTES);
        assertThat(ended).as("ended, having printed: %s", Files.readString(output)).isTrue();
        assertThat(process.exitValue()).as("%s", Files.readString(output)).isZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
