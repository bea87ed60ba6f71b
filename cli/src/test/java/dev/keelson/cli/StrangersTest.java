package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster is away, and something else answers at a workstation's addresses. */
class StrangersTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkstationStillStartsOffline(boolean tls) throws IOException {
    Path file = scratch.resolve("cache");
    ClientOptions own;
    long id;
    try (LocalCluster cluster = Clusters.started(scratch.resolve("own"), small(1).withTls(tls));
        Database db = Database.connect(cluster.clientOptions().withCacheFile(file))) {
      own = cluster.clientOptions();
      id = db.update(tx -> tx.create(new byte[] {1}));
    }
    try (ServerSocket web = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> answerLikeAWebServer(web));
      String stranger = "127.0.0.1:" + web.getLocalPort();
      ClientOptions beside =
          ClientOptions.of(stranger, LoopbackPorts.reserve())
              .withCredentials(own.credentials())
              .withTimeout(Duration.ofSeconds(1));
      try (Database db = Database.connect(beside.withCacheFile(file))) {
        assertThat(db.offline().get(id)).containsExactly(1);
        assertThatThrownBy(() -> db.read(view -> view.get(id)))
            .isInstanceOf(UnavailableException.class);
      }
      ClientOptions alone = ClientOptions.of(stranger).withCredentials(own.credentials());
      try (Database db = Database.connect(alone.withCacheFile(file))) {
        assertThat(db.offline().get(id)).containsExactly(1);
      }
      assertThatThrownBy(() -> Database.connect(alone)).isInstanceOf(AccessDeniedException.class);
    }
    if (tls) {
      try (LocalCluster other = Clusters.started(scratch.resolve("other"), small(1).withTls(true));
          Database db =
              Database.connect(
                  other.clientOptions().withCredentials(own.credentials()).withCacheFile(file))) {
        assertThat(db.offline().get(id)).containsExactly(1);
        assertThatThrownBy(() -> db.read(view -> view.get(id)))
            .isInstanceOf(AccessDeniedException.class);
      }
    }
  }

  private static void answerLikeAWebServer(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(US_ASCII));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        // The client has hung up.
      }
    }
  }
}
