package dev.keelson.server.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void aReservedPortCanBeListenedOnAndIsNotChosenAgain() {
    int port = Addresses.parse(LoopbackPorts.reserve()).getPort();

    assertThat(LoopbackPorts.isFree(port)).isTrue();
    assertThat(LoopbackPorts.tryReserve(port)).isFalse();
  }

  @Test
  void aPortThatIsListenedOnIsNotChosen() throws IOException {
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      assertThat(LoopbackPorts.tryReserve(other.getLocalPort())).isFalse();
    }
  }
}
