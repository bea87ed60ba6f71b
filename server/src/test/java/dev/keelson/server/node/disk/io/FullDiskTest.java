package dev.keelson.server.node.disk.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  @Test
  void aWriteIsRepeatedUntilThereIsRoom() throws Exception {
    Path full = Path.of("/dev/full");
    assumeTrue(Files.isWritable(full));
    Deque<Path> targets = new ArrayDeque<>(List.of(full, full, Path.of("/dev/null")));
    List<Integer> waiting = new ArrayList<>();
    FullDisk.outlast(
        "a test",
        () -> {
          waiting.add(FullDisk.waitingWrites());
          Files.write(targets.remove(), new byte[1]);
        });
    assertThat(targets).isEmpty();
    assertThat(waiting).containsExactly(0, 1, 1);
    assertThat(FullDisk.waitingWrites()).isZero();
  }

  /** Prints what it makes of a full disk and of an exceeded quota, and the former's message. */
  static final class Judge {
    private Judge() {}

    public static void main(String[] args) {
      try {
        Files.write(Path.of("/dev/full"), new byte[1]);
      } catch (IOException full) {
        var quota = new IOException("Der zugewiesene Plattenplatz (Quota) ist \u00fcberschritten");
        System.out.println(
            FullDisk.isCauseOf(full) + " " + FullDisk.isCauseOf(quota) + " " + full.getMessage());
      }
    }
  }

  @Test
  void aFullDiskAndAnExceededQuotaAreKnownInGerman() throws IOException {
    assumeTrue(Files.isWritable(Path.of("/dev/full")));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var builder =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Judge.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
    String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);
    assumeFalse(output.contains("No space"), "the C library has no German messages");
    assertThat(output).startsWith("true true ");
  }

  @Test
  void aFilesNameIsNotTakenForTheError() {
    String name = "/data/quota exceeded/No space left on device";
    assertThat(FullDisk.isCauseOf(new FileSystemException(name, null, "Input/output error")))
        .isFalse();
  }

  @Test
  void anyOtherFailureIsFinal() {
    IOException failure = new IOException("Input/output error");
    FullDisk.Attempt failing =
        () -> {
          throw failure;
        };
    assertThatThrownBy(() -> FullDisk.outlast("a test", failing)).isSameAs(failure);
  }
}
