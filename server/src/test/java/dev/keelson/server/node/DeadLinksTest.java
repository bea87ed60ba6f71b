package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Hello;
import dev.keelson.server.host.BrokenBulkLinks;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.AskPresent;
import dev.keelson.server.wire.SnapshotPiece;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members, each of which reaches the other through a cable. */
@Timeout(90)
class DeadLinksTest {
  @TempDir Path folder;
  private Puppet one;
  private Puppet two;
  private Cable toOne;
  private Cable toTwo;

  @BeforeEach
  void connect() throws Exception {
    one = new Puppet(Puppet.config(1, folder));
    two = new Puppet(Puppet.config(2, folder));
    toOne = new Cable(one.config.listen());
    toTwo = new Cable(two.config.listen());
    one.members = List.of(1, 2);
    two.members = List.of(1, 2);
    two.order(host -> host.locate(1, toOne.address()));
    one.order(host -> host.locate(2, toTwo.address()));
    one.order(host -> host.send(2, new AskPresent(0)));
    two.messages.take();
    two.order(host -> host.send(1, new AskPresent(0)));
    one.messages.take();
    Puppet.await(() -> isBulkWorking(one, 2) && isBulkWorking(two, 1));
  }

  @AfterEach
  void stop() throws IOException {
    one.close();
    two.close();
    toOne.close();
    toTwo.close();
  }

  @ParameterizedTest(name = "bulk: {0}")
  @ValueSource(booleans = {false, true})
  void aConnectionThatSwallowsItsBytesIsReplacedAndTheOtherLaneIsKept(boolean bulk)
      throws Exception {
    List<Cable.Strand> other = lane(!bulk);
    assertThat(lane(bulk)).isNotEmpty();
    lane(bulk).forEach(strand -> strand.isDead = true);
    PeerMessage message = bulk ? piece(10) : new AskPresent(1);

    one.keepSending(2, message);

    assertThat(two.messages.take().message()).isInstanceOf(message.getClass());
    assertThat(lane(!bulk)).isEqualTo(other);
  }

  @Test
  void theLogicIsToldOfANodeThatCannotBeReached() throws Exception {
    toOne.unplugPort();
    toTwo.unplugPort();
    strands().forEach(strand -> strand.isDead = true);

    assertThat(one.linksDown.take()).isEqualTo(2);
    Puppet.await(() -> !isBulkWorking(one, 2));
  }

  @Test
  void aStalledNodeKeepsItsConnections() throws Exception {
    Semaphore held = two.hold();
    try {
      Puppet.await(() -> probes() >= 3);
    } finally {
      held.release();
    }

    one.order(host -> host.send(2, new AskPresent(1)));
    assertThat(two.messages.take().message()).isEqualTo(new AskPresent(1));
    assertThat(one.linksDown).isEmpty();
    assertThat(two.linksDown).isEmpty();
  }

  /** It takes 6 s, and a ping would wait behind it. */
  @Test
  void aSlowConnectionThatStillMovesBytesIsKept() throws Exception {
    lane(true).forEach(strand -> strand.pausePerPiece = Duration.ofMillis(20));

    one.order(host -> host.send(2, piece(300 * 1400)));

    assertThat(two.messages.take().message()).isInstanceOf(PeerMessage.Install.class);
    assertThat(one.linksDown).isEmpty();
  }

  @Test
  void aLaneForLargeMessagesThatCannotBeOpenedIsReportedThoughUnused() throws Exception {
    toOne.refuses = hello -> hello instanceof Hello.Peer peer && peer.bulk();
    toTwo.refuses = toOne.refuses;
    lane(true).forEach(strand -> strand.isDead = true);

    assertThat(one.linksDown.take()).isEqualTo(2);
    Puppet.await(() -> !isBulkWorking(one, 2));

    toOne.refuses = _ -> false;
    toTwo.refuses = _ -> false;
    Puppet.await(() -> isBulkWorking(one, 2));
    assertThat(two.messages).as("no ping reaches the logic").isEmpty();
  }

  /** Pings are small, so each new connection looks sound until a large message sticks in it. */
  @Test
  void aPathThatDropsOnlyFullSizedPacketsIsNotReportedAsWorking() throws Exception {
    toOne.dropsFullPackets = true;
    toTwo.dropsFullPackets = true;
    one.order(host -> host.send(2, piece(10 * 1400)));
    one.linksDown.take();

    long end = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (System.nanoTime() < end) {
      assertThat(isBulkWorking(one, 2)).isFalse();
      Thread.sleep(10);
    }
  }

  @Test
  void suchAPathIsReportedAsWorkingOnceItIsMended() throws Exception {
    toOne.dropsFullPackets = true;
    toTwo.dropsFullPackets = true;
    one.order(host -> host.send(2, piece(10 * 1400)));
    one.linksDown.take();
    one.linksDown.take(); // The first burst has stuck too.

    toOne.dropsFullPackets = false;
    toTwo.dropsFullPackets = false;

    Puppet.await(() -> isBulkWorking(one, 2) && isBulkWorking(two, 1));
    assertThat(two.messages)
        .as("no ping reaches the logic")
        .allMatch(heard -> heard.message() instanceof PeerMessage.Arriving);
  }

  private static PeerMessage piece(int bytes) {
    return new PeerMessage.Install(
        1, 1, new SnapshotPiece(1, 1, List.of(), bytes, 0, new byte[bytes]));
  }

  private static boolean isBulkWorking(Puppet node, int other) {
    return !node.ask(host -> host.gauges()).contains(BrokenBulkLinks.gaugeOf(other));
  }

  private Stream<Cable.Strand> strands() {
    return Stream.concat(toOne.strands.stream(), toTwo.strands.stream());
  }

  private List<Cable.Strand> lane(boolean bulk) {
    return strands()
        .filter(strand -> strand.hello instanceof Hello.Peer peer && peer.bulk() == bulk)
        .toList();
  }

  private long probes() {
    return toTwo.strands.stream().filter(strand -> strand.hello instanceof Hello.Namesake).count();
  }
}
