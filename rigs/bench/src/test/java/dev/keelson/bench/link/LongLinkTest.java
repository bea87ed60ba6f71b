package dev.keelson.bench.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class LongLinkTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void delaysAndCountsWhatGoesToAnyAddress() throws IOException {
    try (var link = new LongLink()) {
      link.setRoundTrip(40);
      for (int node = 1; node <= 2; node++) {
        try (var server = new ServerSocket(0, 0, LOOPBACK);
            Socket caller = behind(link)) {
          caller.connect(server.getLocalSocketAddress());
          try (Socket callee = server.accept()) {
            long start = System.nanoTime();
            caller.getOutputStream().write(new byte[] {1, 2, 3});
            callee.getOutputStream().write(callee.getInputStream().readNBytes(3));

            assertThat(caller.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
            assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(40_000_000);
          }
          assertThat(caller.getInputStream().read()).isEqualTo(-1);
          assertThat(link.bytes()).isEqualTo(6L * node);
        }
      }
    }
  }

  @Test
  void passesOnARefusal() throws IOException {
    try (var link = new LongLink();
        var notListening = new Socket();
        Socket caller = behind(link)) {
      notListening.bind(new InetSocketAddress(LOOPBACK, 0));

      assertThatThrownBy(() -> caller.connect(notListening.getLocalSocketAddress()))
          .hasMessageContaining("refused");
    }
  }

  private static Socket behind(LongLink link) {
    return new Socket(new Proxy(Proxy.Type.SOCKS, link.address()));
  }
}
