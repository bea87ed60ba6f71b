package dev.keelson.site.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteServerTest {
  @Test
  void givesItsStatusThoughItHasNoRoomForAWorkstation(@TempDir Path folder) throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocket cluster = new ServerSocket(0, 1, loopback)) {
      ClientOptions options = ClientOptions.of("127.0.0.1:" + cluster.getLocalPort());
      var listen = new InetSocketAddress(loopback, 0);
      try (var server = new SiteServer(options, listen, folder, 1 << 20, 0);
          Socket operator = new Socket(loopback, server.port.getLocalPort());
          Socket workstation = new Socket(loopback, server.port.getLocalPort())) {
        assertThat(ask(operator, new Request.Admin.DescribeSite()))
            .isInstanceOf(Reply.SiteReport.class);
        assertThatIOException().isThrownBy(() -> ask(workstation, Request.Heartbeat.PING));
      }
    }
  }

  /** A site node in a process of its own, which prints its port and runs until its input ends. */
  static final class Alone {
    private Alone() {}

    public static void main(String[] folderAndCluster) throws IOException {
      var listen = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
      ClientOptions options = ClientOptions.of(folderAndCluster[1]);
      try (var server = new SiteServer(options, listen, Path.of(folderAndCluster[0]), 1 << 20)) {
        System.out.println(server.port.getLocalPort());
        System.in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  @Test
  void givesWorkstationsOnlyHalfOfItsOpenFiles(@TempDir Path folder) throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    List<Socket> sockets = new ArrayList<>();
    try (ServerSocket cluster = new ServerSocket(0, 1, loopback)) {
      Process site =
          new ProcessBuilder(
                  "sh",
                  "-c",
                  "ulimit -n 256 && exec \"$@\"",
                  "sh",
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx256m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Alone.class.getName(),
                  folder.toString(),
                  "127.0.0.1:" + cluster.getLocalPort())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        int port = Integer.parseInt(site.inputReader().readLine());
        while (sockets.size() < 128 + 2) {
          sockets.add(new Socket(loopback, port));
        }
        assertThatIOException().isThrownBy(() -> ask(sockets.get(128), Request.Heartbeat.PING));
        assertThat(ask(sockets.get(129), new Request.Admin.DescribeSite()))
            .isInstanceOf(Reply.SiteReport.class);
      } finally {
        site.destroyForcibly().waitFor();
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  private static Reply ask(Socket socket, Request request) throws IOException {
    Output frames = new Output();
    Wire.HELLO.writeFrame(new Hello.Client("tester"), frames);
    Wire.CALL.writeFrame(new Call(1, request), frames);
    socket.getOutputStream().write(Wire.preamble());
    socket.getOutputStream().write(frames.toArray());
    var in = new DataInputStream(socket.getInputStream());
    Wire.readNodesPreamble(in);
    return Wire.ANSWER.decode(in.readNBytes(in.readInt())).reply();
  }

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
