package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Wire;
import dev.keelson.server.host.ClientLink;
import dev.keelson.server.host.Host;
import dev.keelson.server.wire.Principal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientConnectionsTest {
  private Puppet node;
  private Caller bystander;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    node = new Puppet(Puppet.config(1, folder));
    bystander = Caller.client(node);
    assertThat(node.connected.take().principal())
        .isEqualTo(new Principal("tester", Principal.Role.ADMIN));
  }

  @AfterEach
  void theBystanderHasNoticedNothing() throws IOException {
    try (Puppet _ = node;
        Caller caller = bystander) {
      caller.expectService();
    }
  }

  @Test
  void callsArriveWholeHoweverTheStreamIsCut() throws IOException {
    node.answerer = request -> new Reply.Committed(((Request.Forget) request).pages().length);
    SplittableRandom random = new SplittableRandom(3);
    int[] sizes = random.ints(60, 0, 18).map(bits -> random.nextInt(1 << bits)).toArray();
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(Wire.preamble());
    stream.write(Caller.frame(Wire.HELLO, new Hello.Client("eager")));
    for (int size : sizes) {
      stream.write(Caller.frame(Wire.CALL, new Call(1, new Request.Forget(new long[size]))));
    }
    byte[] bytes = stream.toByteArray();
    for (int longestPieceBits : new int[] {2, 12, 24}) {
      try (Caller caller = new Caller(node)) {
        for (int at = 0, to; at < bytes.length; at = to) {
          int piece = at > 2000 ? 50_000 : 1 + random.nextInt(1 << longestPieceBits);
          to = Math.min(bytes.length, at + piece);
          caller.write(Arrays.copyOfRange(bytes, at, to));
        }
        caller.expectPreamble();
        for (int size : sizes) {
          assertThat(caller.read(Wire.ANSWER).reply()).isEqualTo(new Reply.Committed(size));
        }
      }
    }
    node.answerer = _ -> Reply.DONE;
  }

  @Test
  void aMalformedFrameClosesOnlyItsConnection() throws Exception {
    List<byte[]> frames =
        List.of(
            Caller.length(0),
            Caller.length(-1),
            Caller.length(Limits.FRAME_BYTES + 1),
            new byte[] {0, 0, 0, 2, 1, (byte) 200},
            new byte[] {0, 0, 0, 3, 1, 10, 0});
    for (byte[] frame : frames) {
      try (Caller caller = Caller.client(node)) {
        caller.write(frame).expectEnd();
        assertThat(node.closed.take()).isSameAs(node.connected.take());
      }
    }
    assertThat(node.measure("connections_dropped")).isEqualTo(frames.size());
  }

  @Test
  void aBadGreetingNeverReachesTheLogic() throws IOException {
    byte[] newer = Wire.preamble();
    newer[Wire.PREAMBLE_BYTES - 1]++;
    try (Caller otherVersion = new Caller(node);
        Caller hugeHello = new Caller(node);
        Caller longName = new Caller(node)) {
      otherVersion.write(newer).expectPreamble();
      otherVersion.expectEnd();
      hugeHello.write(Wire.preamble()).expectPreamble();
      hugeHello.write(Caller.length(1 << 20)).expectEnd();
      longName.greet(new Hello.Client("n".repeat(Limits.NAME_CHARS + 1))).expectEnd();
    }
    assertThat(node.connected).isEmpty();
  }

  @Test
  void aCallerThatSaysNothingIsSentAway() throws IOException {
    try (Caller silent = new Caller(node)) {
      silent.expectEnd();
    }
  }

  @Test
  void aLinkThatTheLogicClosesDeliversItsLastAnswer() throws Exception {
    try (Caller caller = Caller.client(node)) {
      ClientLink link = node.connected.take();
      node.order(
          _ -> {
            link.send(new Answer(5, null, Reply.DONE));
            link.close();
            link.send(new Answer(6, null, Reply.DONE));
          });
      assertThat(caller.read(Wire.ANSWER).id()).isEqualTo(5);
      caller.expectEnd();
      assertThat(node.closed.take()).isSameAs(link);
    }
  }

  @Test
  void aStepsAnswersLeaveInOneWrite() throws Exception {
    try (Caller caller = Caller.client(node)) {
      ClientLink link = node.connected.take();
      node.order(
          _ -> LongStream.range(0, 500).forEach(id -> link.send(new Answer(id, null, Reply.DONE))));
      for (int id = 0; id < 500; id++) {
        assertThat(caller.read(Wire.ANSWER).id()).isEqualTo(id);
      }
      assertThat(node.measure("socket_writes")).isOne();
    }
  }

  @Test
  void aClientThatStopsReadingIsDroppedAndOneThatIsBehindIsNot() throws Exception {
    Reply large = new Reply.Synced(List.of(Version.value(64, 1, new byte[Limits.OBJECT_BYTES])));
    try (Caller caller = Caller.client(node)) {
      ClientLink link = node.connected.take();
      Consumer<Host> sendLarge = _ -> link.send(new Answer(1, null, large));
      Collections.nCopies(5, sendLarge).forEach(node::order);
      Puppet.await(() -> node.measure("client_backlog_bytes") > 4L * Limits.OBJECT_BYTES);
      for (int i = 0; i < 5; i++) {
        assertThat(caller.read(Wire.ANSWER).reply()).isInstanceOf(Reply.Synced.class);
      }
      Collections.nCopies(8, sendLarge).forEach(node::order);
      assertThat(node.closed.take()).isSameAs(link);
      assertThat(node.measure("client_backlog_bytes")).isZero();
    }
  }

  @Test
  void clientsThatAreEachWithinTheirLimitShareATotal() throws Exception {
    Reply large = new Reply.Synced(List.of(Version.value(64, 1, new byte[Limits.OBJECT_BYTES])));
    List<Caller> deaf = new ArrayList<>();
    while (node.measure("connections_dropped") == 0) {
      deaf.add(Caller.client(node));
      ClientLink link = node.connected.take();
      node.order(_ -> Collections.nCopies(5, new Answer(1, null, large)).forEach(link::send));
      assertThat(node.measure("client_backlog_bytes"))
          .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 4);
    }
    assertThat(deaf).hasSizeGreaterThan(1);
    for (Caller caller : deaf) {
      caller.close();
    }
  }

  @Test
  void unansweredCallsShareATotalThatLeavesRoomForSmallOnes() throws Exception {
    Request large = new Request.Sync(Collections.nCopies(200_000, new Request.Held(1, 0)));
    node.withholds = Request.Sync.class::isInstance;
    List<Caller> callers = new ArrayList<>();
    for (Reply reply = Reply.DONE; reply.equals(Reply.DONE); ) {
      Caller caller = Caller.client(node);
      callers.add(caller);
      reply = caller.send(1, large).send(2, new Request.Register()).read(Wire.ANSWER).reply();
      assertThat(node.measure("client_call_bytes"))
          .isLessThan(Runtime.getRuntime().maxMemory() / 2);
      if (reply instanceof Reply.Refused refused) {
        assertThat(refused.reason()).isEqualTo(Reply.Reason.OVERLOADED);
      }
    }
    bystander.expectService();
    for (Caller caller : callers) {
      caller.close();
    }
    Puppet.await(() -> node.measure("client_call_bytes") == 0);
  }

  @Test
  void stalledLargeFramesGiveWayToOneThatMoves() throws Exception {
    List<Caller> stalled = new ArrayList<>();
    while (node.measure("client_frames_waiting") == 0) {
      long received = node.measure("bytes_received");
      stalled.add(Caller.client(node).write(Caller.length(Limits.FRAME_BYTES)));
      Puppet.await(() -> node.measure("bytes_received") > received);
    }
    bystander.expectService();
    try (Caller honest = Caller.client(node)) {
      honest.send(3, new Request.Forget(new long[4 << 20]));
      assertThat(honest.read(Wire.ANSWER).id()).isEqualTo(3);
    }
    stalled.getFirst().expectEnd();
    for (Caller caller : stalled) {
      caller.close();
    }
  }
}
