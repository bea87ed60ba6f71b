package dev.keelson.site.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteServerTest {
  @Test
  void stopsThoughItsDiskHangs(@TempDir Path folder) throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    Semaphore disk = new Semaphore(0);
    try (ServerSocket cluster = new ServerSocket(0, 1, loopback)) {
      ClientOptions options = ClientOptions.of("127.0.0.1:" + cluster.getLocalPort());
      var server = new SiteServer(options, new InetSocketAddress(loopback, 0), folder, 1 << 20);
      server.files.read(1, _ -> disk.acquireUninterruptibly());
      var stop =
          new FutureTask<>(
              () -> {
                server.close();
                return true;
              });

      Thread.ofPlatform().daemon().start(stop);

      assertThat(stop).succeedsWithin(Duration.ofSeconds(60));
    } finally {
      disk.release();
    }
  }
}
