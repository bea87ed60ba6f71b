package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ReleaseNumber;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PythonPackageTest {
  private static final Path PACKAGE = Path.of("../python");

  @Test
  @Timeout(600)
  void itsOwnTestsPass() throws Exception {
    var command = new ProcessBuilder("python3", "-B", "-W", "error", "-m", "unittest", "-v");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().put("KEELSON_CLASSPATH", System.getProperty("java.class.path"));
    Process python = command.directory(PACKAGE.toFile()).redirectErrorStream(true).start();
    try {
      String output = new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(python.waitFor()).as("%s", output).isZero();
      assertThat(output).containsPattern("Ran [1-9]\\d+ tests");
    } finally {
      python.destroy();
    }
  }

  @Test
  void itHasTheNumberOfThisRelease() {
    String number = " = \"" + ReleaseNumber.CURRENT + '"';
    assertThat(PACKAGE.resolve("pyproject.toml")).content().contains("version" + number);
    assertThat(PACKAGE.resolve("keelson/_launch.py")).content().contains("RELEASE" + number);
  }
}
