package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.console.Waiting;
import dev.keelson.server.node.net.LoopbackPorts;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  /** Runs a site node, one of whose process's threads then dies of an error. */
  static final class LosesAThread {
    private LosesAThread() {}

    public static void main(String[] args) {
      Thread.ofPlatform()
          .start(
              () -> {
                Waiting.until(Waiting.FOR_EVER, LosesAThread::isAccepting);
                throw new OutOfMemoryError("unable to create native thread");
              });
      Main.main(args);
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

  @Test
  void aSiteNodeExitsWhenAThreadDiesOfAnError() throws Exception {
    assertExits(
        LosesAThread.class,
        "site = 'site-far'\nlisten = '%s'\ncluster = ['%s']\ndata = 'data'\ndisk_limit_bytes = 10000000\n"
            .formatted(LoopbackPorts.reserve(), LoopbackPorts.reserve()),
        "unable to create native thread");
  }

  private void assertExits(Class<?> main, String settings, String reason) throws Exception {
    Path config = Files.writeString(folder.resolve("keelson.toml"), settings);
    process = StalledLogTest.start(main, "node", "--config", config.toString());
    assertThat(process.waitFor(90, TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue()).isEqualTo(1);
    assertThat(folder.resolve("halt_pid" + process.pid() + ".log")).content().contains(reason);
  }
}
