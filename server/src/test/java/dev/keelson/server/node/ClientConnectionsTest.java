package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.Pieces;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Wire;
import dev.keelson.protocol.Write;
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
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("dev.keelson.server.node.Puppet#clusterVersions")
class ClientConnectionsTest {
  @Parameter FormatVersion clusterVersion;
  private final List<Caller> stalled = new ArrayList<>();
  private Puppet node;
  private Caller bystander;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    node = new Puppet(Puppet.config(1, folder), clusterVersion);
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
    for (Caller caller : stalled) {
      caller.close();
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
      stream.write(
          Caller.frame(
              Wire.CALL.at(clusterVersion), new Call(1, new Request.Forget(new long[size]))));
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
    byte[] newer = Wire.preamble(new Offer(new Offer.Range(98, 99), Offer.ALL.peer()));
    try (Caller otherVersion = new Caller(node);
        Caller hugeHello = new Caller(node);
        Caller longName = new Caller(node)) {
      otherVersion.write(newer).expectPreamble();
      otherVersion.write(Caller.frame(Wire.HELLO, new Hello.Client("later"))).expectEnd();
      hugeHello.write(Wire.preamble()).expectPreamble();
      hugeHello.write(Caller.length(1 << 20)).expectEnd();
      longName.greet(new Hello.Client("n".repeat(Limits.NAME_CHARS + 1))).expectEnd();
    }
    assertThat(node.connected).isEmpty();
  }

  @Test
  void aClientOfARetiredProtocolLearnsWhichAreSpokenAndIsTurnedAway() throws IOException {
    Offer.Range only = new Offer.Range(7, 7);
    try (Caller client = new Caller(node)) {
      client.write(Wire.preamble(new Offer(only, only)));
      Offer nodes = Offer.of(client.readBytes(Wire.PREAMBLE_BYTES));
      assertThatThrownBy(() -> new Offer(only, only).clientVersionWith(nodes))
          .hasMessageContaining("Upgrade this side");
      assertThatThrownBy(() -> nodes.peerVersionWith(new Offer(only, only)))
          .hasMessageContaining("stop all its nodes");
      client.write(Caller.frame(Wire.HELLO, new Hello.Client("earlier"))).expectEnd();
    }
    assertThat(node.connected).isEmpty();
  }

  @Test
  void aCommitThatTurnsOutToBeTooNewIsRefusedWholeAndTheConnectionGoesOn() throws IOException {
    Request piece = new Request.CommitPiece(List.of(new Write(64, Write.Kind.PUT, new byte[1])));
    var head =
        new Request.Commit(new TxId(1, 0, 1), 0, ObjectSet.EMPTY, List.of(), 0, 0, new long[0]);
    try (Caller caller = Caller.client(node)) {
      caller.send(1, new Request.CommitHead(head, 3)).send(1, piece);
      caller.send(1, new Request.Unsupported("Write.colour needs Keelson 9.0.0")).send(1, piece);
      assertThat(caller.read(Wire.ANSWER).reply().toString())
          .contains("INVALID", "Write.colour", "keelson upgrade finish");
      caller.expectService();
    }
  }

  @Test
  void aLinkIsBehindOnlyAClusterThatIsNewerThanItsGreeting() throws Exception {
    try (Caller _ = Caller.client(node)) {
      ClientLink link = node.connected.take();
      assertThat(link.isBehind(clusterVersion)).isFalse();
      assertThat(link.isBehind(FormatVersion.NEWEST))
          .isEqualTo(clusterVersion != FormatVersion.NEWEST);
    }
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
    Request large = new Request.Sync(Collections.nCopies(200_000, new Request.Held(1, 0)), 0);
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
    stallLargeFrames();
    bystander.expectService();

    try (Caller honest = Caller.client(node)) {
      Request credit = new Request.Credit(1, 2L * Limits.FRAME_BYTES);
      assertThat(honest.send(2, credit).read(Wire.ANSWER).reply()).isEqualTo(Reply.DONE);
      assertThat(node.measure("connections_dropped")).isPositive();
      honest.send(3, new Request.Forget(new long[4 << 20]));
      assertThat(honest.read(Wire.ANSWER)).isEqualTo(new Answer(3, null, Reply.DONE));
      stalled.getFirst().expectEnd();
    }
  }

  @Test
  void aLargeFrameWithoutRoomIsSkippedAndTheCallsBehindItAreServed() throws Exception {
    stallLargeFrames();
    try (Caller late = Caller.client(node)) {
      late.write(Caller.length(Limits.FRAME_BYTES)).write(new byte[] {9});
      late.write(new byte[Limits.FRAME_BYTES - 1]);
      Answer answer = late.read(Wire.ANSWER);

      assertThat(answer.id()).isEqualTo(9);
      assertThat(((Reply.Refused) answer.reply()).reason()).isEqualTo(Reply.Reason.OVERLOADED);
      late.expectService();
    }
  }

  @Test
  void creditThatIsReturnedBeforeItIsGrantedIsAnsweredAndHoldsNothing() throws Exception {
    try (Caller caller = Caller.client(node)) {
      caller.send(1, new Request.Credit(7, Limits.FRAME_BYTES)).read(Wire.ANSWER);
      caller.send(2, new Request.Credit(8, 2L * Limits.FRAME_BYTES)).expectService();
      caller.send(3, new Request.ReturnCredit(8)).send(4, new Request.ReturnCredit(7));
      for (int id = 2; id <= 4; id++) {
        assertThat(caller.read(Wire.ANSWER).id()).isEqualTo(id);
      }
      assertThat(node.measure("client_call_bytes") + node.measure("client_calls_waiting")).isZero();
    }
  }

  @Test
  void aCommitInPiecesReachesTheLogicWholeAndOnce() throws Exception {
    node.answerer = request -> new Reply.Committed(((Request.Commit) request).writes().size());
    try (Caller caller = Caller.client(node)) {
      for (Call frame : inPieces(5)) {
        caller.send(frame.id(), frame.request());
      }
      assertThat(caller.read(Wire.ANSWER).reply()).isEqualTo(new Reply.Committed(5));
      node.answerer = _ -> Reply.DONE;
      caller.expectService();
      assertThat(node.measure("client_call_bytes")).isZero();
    }
  }

  @Test
  void aCommitGivesUpItsCreditWhileItWaits() throws Exception {
    node.withholds = Request.Commit.class::isInstance;
    try (Caller caller = Caller.client(node)) {
      for (Call frame : inPieces(5)) {
        caller.send(frame.id(), frame.request());
      }
      caller.send(2, new Request.Register()).read(Wire.ANSWER);
      assertThat(node.measure("client_call_bytes")).isPositive();

      ClientLink link = node.connected.take();
      node.order(_ -> link.releaseCredit(1));

      assertThat(node.measure("client_call_bytes")).isZero();
    }
  }

  @Test
  void aCommitThatLacksAPieceNeverReachesTheLogic() throws Exception {
    List<Call> frames = inPieces(2);
    Call stranger = new Call(2, new Request.Register());
    for (List<Call> calls :
        List.of(List.of(frames.get(0), frames.get(1), stranger), List.of(frames.get(1)))) {
      try (Caller caller = Caller.client(node)) {
        for (Call frame : calls) {
          caller.send(frame.id(), frame.request());
        }
        assertThatIOException().isThrownBy(() -> caller.read(Wire.ANSWER));
      }
    }
    Puppet.await(() -> node.measure("client_call_bytes") == 0);
  }

  @Test
  void aPieceWithoutRoomRefusesItsWholeCommit() throws Exception {
    stallLargeFrames();
    List<Call> frames = inPieces(2);
    try (Caller caller = Caller.client(node)) {
      caller.send(1, frames.get(0).request());
      caller.write(Caller.length(Limits.FRAME_BYTES)).write(new byte[] {1});
      caller.write(new byte[Limits.FRAME_BYTES - 1]);
      assertThat(caller.read(Wire.ANSWER).reply()).isInstanceOf(Reply.Refused.class);
      caller.send(1, frames.get(1).request()).send(1, frames.get(2).request());
      caller.send(2, new Request.Register());
      // A later piece may find no room either, and be refused again.
      Answer answer = caller.read(Wire.ANSWER);
      while (answer.id() == 1 && answer.reply() instanceof Reply.Refused) {
        answer = caller.read(Wire.ANSWER);
      }
      assertThat(answer.id()).isEqualTo(2);
    }
  }

  /** The frames of a commit with one write in each piece. */
  private static List<Call> inPieces(int count) {
    List<Write> writes =
        Collections.nCopies(count, new Write(64, Write.Kind.BLIND, new byte[1 << 18]));
    return Pieces.of(
        new Call(
            1,
            new Request.Commit(new TxId(1, 0, 1), 0, ObjectSet.EMPTY, writes, 0, 0, new long[0])));
  }

  /** Leaves no room for another frame of the largest size. */
  private void stallLargeFrames() throws Exception {
    long total = Runtime.getRuntime().maxMemory() / 8;
    while ((stalled.size() + 1L) * Limits.FRAME_BYTES <= total) {
      // In one write, or the node may report progress between the two.
      stalled.add(Caller.client(node).write(Arrays.copyOf(Caller.length(Limits.FRAME_BYTES), 5)));
      long claimed = (long) stalled.size() * Limits.FRAME_BYTES;
      Puppet.await(() -> node.measure("client_call_bytes") >= claimed);
    }
  }
}
