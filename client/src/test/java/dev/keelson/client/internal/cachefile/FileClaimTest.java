package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileClaimTest {
  @TempDir Path folder;

  /** Takes a file, and dies without closing it. */
  static final class Rival {
    private Rival() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println("took " + FileClaim.take(Path.of(arguments[0])).path);
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void aClaimOutlastsACopyOfItsLockFileButNotItsProcess() throws IOException {
    Path file = folder.resolve("hull");
    try (FileClaim claim = FileClaim.take(file)) {
      Files.copy(folder.resolve("hull.lock"), folder.resolve("copy.lock"));
      assertThat(rivalOn(claim.path)).contains("Another client is using");
      assertThat(rivalOn(folder.resolve("copy"))).contains("took ");
    }
    assertThat(rivalOn(file)).contains("took ");
    FileClaim.take(file).close();
  }

  private static String rivalOn(Path file) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process rival =
        new ProcessBuilder(java, "-cp", classPath, Rival.class.getName(), file.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(rival.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    rival.onExit().join();
    return said;
  }
}
