package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a command says does not depend on the machine that it starts on. */
@Timeout(120)
class CommandStartTest {
  @AutoClose final TestDatabase database = TestDatabase.start();
  private final String node = database.addresses().getFirst();

  @Test
  void aFirstCallThatTakesTooLongDoesNotCountAgainstTheNode() throws IOException {
    try (SlowLink link = new SlowLink(node)) {
      link.holdNextConnection();
      Run status = Run.keelson("status", "--json", "--cluster=" + link.address());
      assertThat(status.out()).contains("\"leader\":1");
    }
  }

  @Test
  void numbersHaveAsciiDigitsInAnyLocale() throws Exception {
    long commit = database.connect().write(tx -> tx.create(new byte[1]));
    Process log =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Duser.language=ar",
                "-Duser.country=EG",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "log",
                "--cluster=" + node)
            .start();
    try {
      assertThat(new String(log.getInputStream().readAllBytes(), UTF_8)).startsWith(commit + "  ");
    } finally {
      log.destroyForcibly();
    }
  }
}
