package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Wire;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.SnapshotPiece;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("dev.keelson.server.node.Puppet#clusterVersions")
class PeerLinksTest {
  @Parameter FormatVersion clusterVersion;
  @TempDir Path folder;
  private Puppet one;
  private Puppet two;

  @BeforeEach
  void start() {
    one = new Puppet(Puppet.config(1, folder), clusterVersion);
    two = new Puppet(Puppet.config(2, folder), clusterVersion);
    one.order(host -> host.locate(2, two.config.advertise()));
  }

  @AfterEach
  void stop() {
    one.close();
    two.close();
  }

  @Test
  void messagesKeepTheirOrderAndAStrangerIsCalledBack() throws Exception {
    for (int round = 0; round < 1000; round++) {
      AskPresent message = new AskPresent(round);
      one.order(host -> host.send(2, message));
    }
    for (int round = 0; round < 1000; round++) {
      assertThat(two.messages.take()).isEqualTo(new Puppet.Message(1, new AskPresent(round)));
    }
    two.order(host -> host.send(1, new AskPresent(7)));
    assertThat(one.messages.take()).isEqualTo(new Puppet.Message(2, new AskPresent(7)));
    assertThat(one.linksDown).isEmpty();
  }

  @Test
  void answersTakeTheCallersConnectionOnceItsProcessHasAnsweredAtItsAddress() throws Exception {
    long runOfTwo;
    try (Caller asking =
        new Caller(two).greet(new Hello.Peer(9, one.config.advertise(), false, 1))) {
      runOfTwo = ((Hello.Peer) asking.read(Wire.HELLO)).run();
    }
    try (Caller caller = speakAsNodeTwo(runOfTwo)) {
      one.order(host -> host.send(2, new AskPresent(2)));

      assertThat(caller.read(PeerMessage.CODEC)).isEqualTo(new AskPresent(2));
    }
  }

  @Test
  void aCopyIsNeverAnsweredOnItsConnection() throws Exception {
    try (Caller copy = speakAsNodeTwo(1)) {
      one.order(host -> host.send(2, new AskPresent(2)));

      assertThat(two.messages.take()).isEqualTo(new Puppet.Message(1, new AskPresent(2)));
      copy.expectEnd();
    }
  }

  @Test
  void aStoppedNodeIsNoticedAndRedialed() throws Exception {
    one.order(host -> host.send(2, new AskPresent(1)));
    two.messages.take();
    two.close();
    assertThat(one.linksDown.take()).isEqualTo(2);

    two = new Puppet(two.config, clusterVersion);
    one.order(host -> host.send(2, new AskPresent(2)));
    assertThat(two.messages.take().message()).isEqualTo(new AskPresent(2));
  }

  @Test
  void nothingIsDeliveredToTheWrongNode() throws Exception {
    one.order(
        host -> {
          host.locate(3, two.config.advertise());
          host.send(3, new AskPresent(1));
        });
    assertThat(one.linksDown.take()).isEqualTo(3);
    one.order(host -> host.send(2, new AskPresent(2)));
    assertThat(two.messages.take().message()).isEqualTo(new AskPresent(2));
  }

  @Test
  void aNewConnectionSilencesTheOldOneOfItsLane() throws Exception {
    try (Caller old = dialAsNodeNine(false);
        Caller bulk = dialAsNodeNine(true);
        Caller replacement = dialAsNodeNine(false)) {
      old.expectEnd();
      assertThat(one.linksDown.take()).isEqualTo(9);
      for (Caller caller : List.of(bulk, replacement)) {
        caller.write(Caller.frame(PeerMessage.CODEC, new AskPresent(4)));
        assertThat(one.messages.take()).isEqualTo(new Puppet.Message(9, new AskPresent(4)));
      }
    }
  }

  /** Node 9 answers a dial and sends on it, gives it up, and dials anew. The old bytes are late. */
  @Test
  void aMessageOnAnAbandonedConnectionDoesNotFollowALaterOne() throws Exception {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Hello.Peer nine = new Hello.Peer(9, "127.0.0.1:" + port.getLocalPort(), false, 1);
      one.order(
          host -> {
            host.locate(9, nine.address());
            host.send(9, new AskPresent(0));
          });
      try (Caller abandoned = new Caller(port.accept()).greet(nine)) {
        abandoned.read(Wire.HELLO);
        abandoned.read(PeerMessage.CODEC);
        try (Caller next = new Caller(one).greet(nine)) {
          next.read(Wire.HELLO);
          next.write(Caller.frame(PeerMessage.CODEC, new AskPresent(2)));
          assertThat(one.messages.take().message()).isEqualTo(new AskPresent(2));

          abandoned.write(Caller.frame(PeerMessage.CODEC, new AskPresent(1)));

          Puppet.await(() -> !one.linksDown.isEmpty() || !one.messages.isEmpty());
          assertThat(one.messages).isEmpty();
        }
      }
    }
  }

  /** The same, but the new connection has also ended before the old one's answer arrives. */
  @Test
  void aMessageOnADialThatIsAnsweredLateDoesNotFollowALaterOne() throws Exception {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Hello.Peer nine = new Hello.Peer(9, "127.0.0.1:" + port.getLocalPort(), false, 1);
      one.order(
          host -> {
            host.locate(9, nine.address());
            host.send(9, new AskPresent(0));
          });
      try (Caller abandoned = new Caller(port.accept())) {
        try (Caller next = new Caller(one).greet(nine)) {
          next.read(Wire.HELLO);
          next.write(Caller.frame(PeerMessage.CODEC, new AskPresent(2)));
          assertThat(one.messages.take().message()).isEqualTo(new AskPresent(2));
        }
        assertThat(one.linksDown.take()).isEqualTo(9);

        abandoned.greet(nine).write(Caller.frame(PeerMessage.CODEC, new AskPresent(1)));

        Puppet.await(() -> !one.linksDown.isEmpty() || !one.messages.isEmpty());
        assertThat(one.messages).isEmpty();
      }

      one.order(host -> host.send(9, new AskPresent(0)));
      try (Caller fresh = new Caller(port.accept()).greet(nine)) {
        fresh.write(Caller.frame(PeerMessage.CODEC, new AskPresent(3)));
        assertThat(one.messages.take().message()).isEqualTo(new AskPresent(3));
      }
    }
  }

  /** The node's thread is held, so that it finds the end and the answer in one poll. */
  @Test
  void aConnectionThatEndsJustAsADialIsAnsweredDoesNotEndTheDialing() throws Exception {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      port.setSoTimeout(30_000);
      Hello.Peer nine = new Hello.Peer(9, "127.0.0.1:" + port.getLocalPort(), false, 1);
      Caller accepted = new Caller(one).greet(nine);
      accepted.read(Wire.HELLO);
      accepted.write(Caller.frame(PeerMessage.CODEC, new AskPresent(1)));
      one.messages.take();
      one.order(host -> host.send(9, new AskPresent(2)));
      try (Caller dialed = new Caller(port.accept())) {
        Semaphore held = one.hold();
        dialed.greet(nine);
        for (int turn = 0; turn < 2; turn++) { // The acceptor has then handed the answer on.
          new Caller(one).greet(new Hello.Namesake(9, 0, 1)).close();
        }
        accepted.close();
        held.release();
        assertThat(one.linksDown.take()).isEqualTo(9);
      }

      one.keepSending(9, new AskPresent(3)); // The first may still take the closed connection.

      try (Caller fresh = new Caller(port.accept()).greet(nine)) {
        fresh.read(Wire.HELLO);
        assertThat(fresh.read(PeerMessage.CODEC)).isEqualTo(new AskPresent(3));
      }
    }
  }

  @Test
  void aSecondProcessOfARunningNodeIsNotHeardAndDisplacesNothing() throws Exception {
    one.order(host -> host.send(2, new AskPresent(1)));
    two.messages.take();
    two.order(host -> host.send(1, new AskPresent(2)));
    one.messages.take();
    try (Caller copy = new Caller(one).greet(new Hello.Peer(2, two.config.advertise(), false, 1))) {
      copy.expectEnd();
    }
    two.order(host -> host.send(1, new AskPresent(3)));
    assertThat(one.messages.take()).isEqualTo(new Puppet.Message(2, new AskPresent(3)));
    assertThat(one.linksDown).isEmpty();
  }

  @Test
  void aSecondProcessThatCameFirstIsPutOutWhenTheNodeAnswers() throws Exception {
    try (Caller copy = new Caller(one).greet(new Hello.Peer(2, two.config.advertise(), false, 1))) {
      copy.read(Wire.HELLO);
      one.order(host -> host.send(2, new AskPresent(1)));
      copy.expectEnd();
    }
  }

  @Test
  void theLargestMessagePassesAndAFloodIsCutOff() throws Exception {
    byte[] bytes = new byte[Limits.FRAME_BYTES - 100];
    SnapshotPiece piece = new SnapshotPiece(1, 1, List.of(), bytes.length, 0, bytes);
    one.order(
        host -> {
          for (int term = 1; term <= 4; term++) {
            host.send(2, new PeerMessage.Install(1, term, piece));
          }
          host.send(2, new AskPresent(1));
        });
    assertThat(Stream.of(two.messages.take(), two.messages.take(), two.messages.take()))
        .filteredOn(received -> received.message().bulk())
        .hasSize(2);
    assertThat(one.measure("peer_messages_dropped")).isEqualTo(2);
  }

  private Caller speakAsNodeTwo(long run) throws Exception {
    Caller caller = new Caller(one).greet(new Hello.Peer(2, two.config.advertise(), false, run));
    caller.read(Wire.HELLO);
    caller.write(Caller.frame(PeerMessage.CODEC, new AskPresent(1)));
    assertThat(one.messages.take()).isEqualTo(new Puppet.Message(2, new AskPresent(1)));
    return caller;
  }

  private Caller dialAsNodeNine(boolean bulk) throws IOException {
    Caller caller = new Caller(one).greet(new Hello.Peer(9, two.config.advertise(), bulk, 1));
    Hello.Peer answer = (Hello.Peer) caller.read(Wire.HELLO);
    assertThat(answer).isEqualTo(new Hello.Peer(1, one.config.advertise(), bulk, answer.run()));
    return caller;
  }
}
