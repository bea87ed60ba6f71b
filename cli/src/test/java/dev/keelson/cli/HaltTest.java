package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Waiting;
import dev.keelson.server.node.net.LoopbackPorts;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that cannot go on exits, so that it can be restarted. */
class HaltTest {
  @TempDir Path folder;
  private Process process;

  /** Runs the command without the thread on which Netty reports that it has shut down. */
  static final class NeverCloses {
    private NeverCloses() {}

    public static void main(String[] args) {
      GlobalEventExecutor.INSTANCE.execute(() -> Waiting.until(Waiting.FOR_EVER, () -> false));
      Main.main(args);
    }
  }

  /** Runs a site node, one of whose process's threads then dies. */
  static final class LosesAThread {
    private LosesAThread() {}

    public static void main(String[] args) {
      Thread.ofPlatform()
          .start(
              () -> {
                Waiting.until(Waiting.FOR_EVER, LosesAThread::isAccepting);
                if (Boolean.parseBoolean(args[0])) {
                  throw new OutOfMemoryError("the thread's last words");
                }
                throw new IllegalStateException("the thread's last words");
              });
      Main.main(Arrays.copyOfRange(args, 1, args.length));
    }

    private static boolean isAccepting() {
      return Thread.getAllStackTraces().keySet().stream()
          .anyMatch(thread -> thread.getName().equals("site-acceptor"));
    }
  }

  @AfterEach
  void kill() {
    process.destroyForcibly();
  }

  @Test
  void aNodeThatHasFailedExitsThoughItCannotClose() throws Exception {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      assertExits(
          NeverCloses.class,
          "node = 1\nlisten = '127.0.0.1:%s'\ndata = 'data'\n".formatted(taken.getLocalPort()),
          "cannot listen");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSiteNodeExitsWhenAThreadDies(boolean ofAnError) throws Exception {
    assertExits(
        LosesAThread.class,
        "site = 'site-far'\nlisten = '%s'\ncluster = ['%s']\ndata = 'data'\ndisk_limit_bytes = 10000000\n"
            .formatted(LoopbackPorts.reserve(), LoopbackPorts.reserve()),
        "the thread's last words",
        String.valueOf(ofAnError));
  }

  private void assertExits(Class<?> main, String settings, String reason, String... firstArguments)
      throws Exception {
    Path config = Files.writeString(folder.resolve("keelson.toml"), settings);
    Stream<String> command = Stream.of("node", "--config", config.toString());
    process =
        StalledLogTest.start(
            main, Stream.concat(Stream.of(firstArguments), command).toArray(String[]::new));
    assertThat(process.waitFor(90, TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue()).isEqualTo(1);
    assertThat(folder.resolve("halt_pid" + process.pid() + ".log")).content().contains(reason);
  }
}
