package dev.keelson.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs Keelson in a process that obeys file modes, also if the tests run as root. */
final class Unprivileged {
  private static final String SETPRIV = "/usr/bin/setpriv";

  private Unprivileged() {}

  /** The command line, but for Keelson's arguments. */
  static List<String> keelsonThatCannotWrite(Path folder) {
    List<String> command = new ArrayList<>();
    if (Files.isWritable(folder)) { // Root gives up its right to ignore modes.
      assumeTrue(Files.isExecutable(Path.of(SETPRIV)));
      command.addAll(List.of(SETPRIV, "--bounding-set=-dac_override", "--inh-caps=-dac_override"));
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName()));
    return command;
  }
}
