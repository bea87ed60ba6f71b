package dev.keelson.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Version;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whom node 4 asks for a shard on nodes 1 to 3, and how soon it asks another. */
class ShardReaderTest {
  private static final PeerMessage.Exactly QUERY =
      new PeerMessage.Exactly(new long[] {1}, new long[] {1});

  private final List<Integer> asked = new ArrayList<>();
  private final List<ReadResult> results = new ArrayList<>();
  private final AgentContext context =
      new AgentContext(4, 1, Tuning.forHeap(1 << 28), 1) {
        @Override
        public long now() {
          return now;
        }

        @Override
        public void send(int to, PeerMessage message) {
          asked.add(to);
          call = ((PeerMessage.Read) message).call();
        }
      };
  private final ShardReader reader;
  private long now;
  private long call;

  ShardReaderTest() {
    var placement = new Topology.Placement(1, List.of(1, 2, 3), 0, 0, 0);
    LedgerView feed = new LedgerView(16);
    feed.skipTo(
        new Ledger(Ledger.Image.founded(1, new Topology(List.of(), List.of(placement), 3))));
    reader = new ShardReader(context, feed);
  }

  @Test
  void aLateReadIsAskedOfAnotherReplicaWithinAFewUsualWaits() {
    readRepeatedly(100, 2_000);
    read(5_000);
    assertThat(asked).hasSize(1);
    read(7_000);
    assertThat(asked).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void whenEveryReplicaIsSlowReadsSoonStopBeingSentTwice() {
    readRepeatedly(100, 1_000);
    readRepeatedly(30, 30_000);
    assertThat(readRepeatedly(100, 30_000)).isEqualTo(100);
  }

  @Test
  void readsAreNotSentTwiceOverANetworkThatIsFull() {
    readRepeatedly(30, 300_000);
    assertThat(readRepeatedly(20, 300_000)).isEqualTo(20);
  }

  @Test
  void anOutlierIsAskedLast() {
    context.avoid(Set.of(2));
    for (int i = 0; i < 3; i++) {
      read(90_000);
      assertThat(asked.subList(0, 2)).containsExactlyInAnyOrder(1, 3);
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Status.class,
      names = {"NOT_READY", "BUSY", "WORKING"})
  void aVersionOfTheHistoryIsNotGoneWhileItsHolderGivesNoAnswer(Status excuse) {
    context.avoid(Set.of(3));
    reader.readWithout(List.of(), 0, QUERY, results::add);
    answer(1, Status.OK, Version.withheld(1, 2));
    answer(2, Status.TOO_OLD);
    while (results.isEmpty()) {
      answer(3, excuse);
      now += 100_000;
      reader.tick();
    }
    assertThat(results).extracting(ReadResult::status).containsExactly(Status.OUT_OF_REACH);
  }

  @Test
  void aSlowHolderOfAVersionOfTheHistoryIsWaitedFor() {
    context.avoid(Set.of(3));
    reader.readWithout(List.of(), 0, QUERY, results::add);
    answer(1, Status.OK, Version.withheld(1, 2));
    answer(2, Status.OK, Version.withheld(1, 2));
    now += 2_000_000;
    reader.tick();
    Version wanted = Version.deleted(1, 1);
    answer(3, Status.OK, wanted);
    assertThat(results).singleElement().extracting(ReadResult::versions).isEqualTo(List.of(wanted));
  }

  @Test
  void aVersionOfTheHistoryIsGoneOnceEveryReplicaHasSaidSo() {
    reader.readWithout(List.of(), 0, QUERY, results::add);
    answer(1, Status.OK, Version.withheld(1, 2));
    answer(2, Status.TOO_OLD);
    answer(3, Status.OK, Version.withheld(1, 3));
    assertThat(results).extracting(ReadResult::status).containsExactly(Status.TOO_OLD);
  }

  private void answer(int node, Status status, Version... versions) {
    context.onResult(node, new ReadResult(call, status, List.of(versions), 0));
  }

  /** Returns how many messages that took. */
  private int readRepeatedly(int reads, long micros) {
    int messages = 0;
    for (int i = 0; i < reads; i++) {
      read(micros);
      messages += asked.size();
    }
    return messages;
  }

  /** The first replica that is asked answers after so long. */
  private void read(long micros) {
    asked.clear();
    reader.read(0, QUERY, _ -> {});
    for (long end = now + micros; now < end; now += 100) {
      reader.step();
    }
    context.onResult(
        asked.getFirst(), new PeerMessage.ReadResult(call, PeerMessage.Status.OK, List.of(), 0));
  }
}
