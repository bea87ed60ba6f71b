package dev.keelson.client.internal.platform;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketLinkTest implements Platform.Listener {
  private static final Hello.Client HELLO = new Hello.Client("ann");
  private static final int PATIENCE_SECONDS = 60;

  private final CompletableFuture<String> closed = new CompletableFuture<>();

  @Test
  void smallFirstCallsGoWithTheHelloAndTheRestFollowInOrder() throws IOException {
    Call open = new Call(1, new Request.Open(1, 2, 3, false, Request.Open.Wanted.LIVE));
    Call large = new Call(2, new Request.Unsupported("x".repeat(5000)));
    Call last = new Call(3, new Request.Admin.Status());
    try (Socket node = connect(open, large, last)) {
      DataInputStream in = new DataInputStream(node.getInputStream());
      assertThat(in.readNBytes(Wire.PREAMBLE_BYTES)).isEqualTo(Wire.preamble());
      assertThat(Wire.HELLO.decode(frame(in))).isEqualTo(HELLO);
      assertThat(Wire.CALL.decode(frame(in))).isEqualTo(open);
      assertThat(in.available()).isZero();

      node.getOutputStream().write(Wire.preamble());
      assertThat(Wire.CALL.decode(frame(in))).isEqualTo(large);
      assertThat(Wire.CALL.decode(frame(in))).isEqualTo(last);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 8, 11})
  void aPreambleThatIsCutShortEndsTheLink(int bytes) throws Exception {
    try (Socket node = connect()) {
      node.getOutputStream().write(Wire.preamble(), 0, bytes);
      node.shutdownOutput();
      assertThat(closed.get(PATIENCE_SECONDS, SECONDS)).contains("hung up");
    }
  }

  @Test
  void aListWithCommasIsNoAddress() {
    assertThatThrownBy(() -> SocketLink.parse("db1:7400,db2:7400"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("is not an address");
  }

  /** The JDK refuses this name without asking a name server. */
  @Test
  void aNameThatDoesNotResolveIsReportedAsSuch() {
    linkTo("[db1]:7400").run();
    assertThat(closed).isCompletedWithValue("the name [db1] did not resolve");
  }

  /** Returns the node's end. */
  private Socket connect(Call... calls) throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SocketLink link = linkTo("127.0.0.1:" + port.getLocalPort());
      for (Call call : calls) {
        link.send(call);
      }
      assertThat(link.isLookingUp()).isTrue();
      Thread.ofVirtual().start(link::run);
      Socket node = port.accept();
      assertThat(link.isLookingUp()).isFalse();
      node.setSoTimeout(1000 * PATIENCE_SECONDS);
      return node;
    }
  }

  private SocketLink linkTo(String address) {
    return new SocketLink(address, null, HELLO, this, Thread::startVirtualThread);
  }

  private static byte[] frame(DataInputStream in) throws IOException {
    return in.readNBytes(in.readInt());
  }

  @Override
  public void onAnswer(Answer answer) {}

  @Override
  public void onClosed(String reason, boolean denied) {
    closed.complete(reason);
  }
}
