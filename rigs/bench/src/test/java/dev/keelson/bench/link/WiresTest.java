package dev.keelson.bench.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WiresTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void unevenDelaysKeepTheOrderAndTheEndComesLast() throws IOException {
    byte[] sent = new byte[2000];
    new SplittableRandom(1).nextBytes(sent);
    try (var wires = new Wires(new Wires.Shape(1, 0, true, 1), List.of());
        var server = new ServerSocket(0, 0, LOOPBACK)) {
      String proxy = wires.proxy("127.0.0.1:" + server.getLocalPort());
      try (var caller = new Socket(LOOPBACK, URI.create("//" + proxy).getPort())) {
        caller.setTcpNoDelay(true);
        for (byte one : sent) {
          caller.getOutputStream().write(one);
          LockSupport.parkNanos(20_000);
        }
      }
      try (Socket callee = server.accept()) {
        assertThat(callee.getInputStream().readAllBytes()).isEqualTo(sent);
      }
    }
  }

  @Test
  void loopsThatStartTogetherGetThreadsOfTheirOwn() {
    try (var wires = new Wires(new Wires.Shape(1, 0, false, 1), List.of())) {
      assertThat(
              IntStream.range(0, 10_000)
                  .parallel()
                  .mapToObj(_ -> wires.newThread(() -> {}))
                  .distinct()
                  .count())
          .isEqualTo(10_000);
    }
  }

  @Test
  void theBareRoundTripCrossesTheDelay() throws InterruptedException {
    try (var wires = new Wires(new Wires.Shape(20, 0, false, 1), List.of(() -> {}))) {
      var _ = wires.proxy("127.0.0.1:1");
      try (LinkMeter meter = wires.meter()) {
        LinkUse use = meter.take();
        while (use.bareRoundTrips().getTotalCount() == 0) {
          Thread.sleep(50);
          use = meter.take();
        }
        assertThat(use.bareRoundTrips().getValueAtPercentile(1)).isGreaterThanOrEqualTo(20_000);
      }
    }
  }
}
