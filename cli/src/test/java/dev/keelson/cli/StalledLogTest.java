package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.NodeProcess;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** A node's standard error is a pipe that nobody reads. */
class StalledLogTest {
  @TempDir Path folder;
  private Process process;

  /** Logs far more than a pipe and the queue hold. */
  static final class Chatter {
    private Chatter() {}

    public static void main(String[] args) {
      Runnable end = Logging.queue();
      for (int i = 0; i < 50_000; i++) {
        LoggerFactory.getLogger(Chatter.class).warn("Message {}", i);
      }
      end.run();
    }
  }

  /** Runs the command while another thread is stuck in standard error. */
  static final class Clogged {
    private Clogged() {}

    public static void main(String[] args) throws InterruptedException {
      Thread writer =
          Thread.ofPlatform().daemon().start(() -> System.err.print("x".repeat(1 << 20)));
      while (Stream.of(writer.getStackTrace())
          .noneMatch(at -> at.getMethodName().equals("writeBytes"))) {
        Thread.sleep(1);
      }
      Main.main(args);
    }
  }

  @AfterEach
  void kill() {
    process.destroyForcibly();
  }

  @Test
  void loggingDoesNotWait() throws Exception {
    process = start(Chatter.class);
    assertThat(process.waitFor(90, TimeUnit.SECONDS)).isTrue();
    assertThat(new String(process.getErrorStream().readNBytes(200), StandardCharsets.UTF_8))
        .contains("WARN", " - Message 0");
  }

  @Test
  void aNodeThatFailsStillEndsAndLeavesItsReason() throws Exception {
    Path data = Files.writeString(folder.resolve("data"), "not a folder");
    Path config =
        Files.writeString(
            folder.resolve("keelson.toml"),
            "node = 1\nlisten = '%s'\ndata = '%s'\n".formatted(LoopbackPorts.reserve(), data));
    process = start(Clogged.class, "node", "--config", config.toString());
    assertThat(process.waitFor(90, TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue()).isEqualTo(1);
    assertThat(folder.resolve("halt_pid" + process.pid() + ".log"))
        .content()
        .contains(data.toString());
  }

  static Process start(Class<?> main, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(NodeProcess.options("jvm.options"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).start();
  }
}
