package dev.keelson.server.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnMachineTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 127.0.0.2, true",
    "::1, ::1, true",
    "192.0.2.1, 192.0.2.1, true",
    "192.0.2.2, 192.0.2.1, false",
    "2001:db8::2, 2001:db8::1, false"
  })
  void aCallerIsOnTheNodesMachineIfItComesFromLoopbackOrFromTheAddressThatItCalls(
      String from, String to, boolean expected) {
    var remote = new InetSocketAddress(InetAddress.ofLiteral(from), 50_000);
    var local = new InetSocketAddress(InetAddress.ofLiteral(to), 7400);
    assertThat(Tls.isWithinMachine(remote, local)).isEqualTo(expected);
  }
}
