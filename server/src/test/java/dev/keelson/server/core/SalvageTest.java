package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.history.HistoryImage;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.Recovered;
import dev.keelson.server.host.StoredObjects;
import dev.keelson.server.ledger.Elections.Term;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.ShardsImage.ReplicaImage;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Disks written by hand. Commit n sets one object on each of two shards to n. */
class SalvageTest {
  private static final long IDENTITY = 77;
  private static final long EPOCH = 5;
  private static final int LOST = -1;
  private static final List<Integer> VOTERS = List.of(1, 2, 3);
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(),
          List.of(
              new Topology.Placement(1, List.of(1, 2, 3), 0, 0, 0),
              new Topology.Placement(1, List.of(3, 4, 5), 0, 0, 0)),
          3);

  @Test
  void rollsCheckpointsOfDifferentAgesForwardToOneCommit() throws Exception {
    Salvage salvage = salvage(new Disk(0, 2).logs(3, 4, 5, 6), new Disk(1, 5).logs(6));
    assertThat(salvage.commitNumber()).isEqualTo(6);
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 6, id(1), 6));
  }

  @Test
  void stopsBeforeWritesThatNoDiskHas() throws Exception {
    Salvage salvage =
        salvage(new Disk(0, 2).logs(3, 4, 5, 6), new Disk(1, 3).logs(4).misses(5).logs(6));
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 4, id(1), 4));
    assertThat(salvage.newestLogged()).isEqualTo(6);
    assertThat(salvage.shortfall())
        .isEqualTo("Shard 1 was on nodes [3, 4, 5], and can be rebuilt only at commits 3 to 4.");
  }

  @Test
  void oneDiskSuppliesWhatAnotherMissed() throws Exception {
    Salvage salvage =
        salvage(
            new Disk(0, 2).logs(3, 4), new Disk(1, 2).misses(3).logs(4), new Disk(1, 2).logs(3));
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 4, id(1), 4));
  }

  @Test
  void leavesOutWhatADeposedLeaderLogged() throws Exception {
    Salvage salvage =
        salvage(new Disk(0, 2).logs(3).electsLeader().logs(4), new Disk(1, 2).logs(3, 40, 50));
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 3, id(1), 3));
    assertThat(salvage.newestLogged()).isEqualTo(4);
  }

  @Test
  void anAbandonedCheckpointDoesNotOutweighLaterCommits() {
    Disk vouchedFor = new Disk(0, 2).electsLeader().logs(30, 40);
    assertThatThrownBy(() -> salvage(vouchedFor, new Disk(0, 3), new Disk(1, 3)))
        .hasMessageContaining("contradict each other");
  }

  @Test
  void neitherDoesAnAbandonedLogWithAHigherTerm() {
    Disk vouchedFor = new Disk(0, 2).electsLeader().logs(30, 40);
    Disk abandoned = new Disk(1, 2).logs(3);
    abandoned.term += 5;
    assertThatThrownBy(() -> salvage(vouchedFor, abandoned.electsLeader()))
        .hasMessageContaining("contradict each other");
  }

  @Test
  void leavesOutATermOfWhichOnlyTheElectionWasCommitted() throws Exception {
    Disk deposed = new Disk(0, 2).logs(3).electsLeader().logs(40);
    Disk next = new Disk(1, 2).logs(3);
    next.log.add(
        new WalRecord.Entries(
            ++next.index, List.of(new LogEntry(++next.term, new LogEntry.Marker()))));
    assertThat(contents(salvage(deposed, next.electsLeader())))
        .isEqualTo(Map.of(id(0), 3, id(1), 3));
  }

  @Test
  void leavesOutThatTermAfterACheckpointToo() throws Exception {
    Disk deposed = new Disk(0, 2).logs(3).electsLeader().logs(40);
    Disk next = new Disk(1, 3).checkpointedInTerm(4);
    assertThat(contents(salvage(deposed, next))).isEqualTo(Map.of(id(0), 3, id(1), 3));
    assertThat(salvage(deposed, next).mayHaveForked()).as("it remembers no terms").isTrue();

    next.terms = List.of(new Term(2, false), new Term(3, true), new Term(4, true));
    assertThat(contents(salvage(deposed, next))).isEqualTo(Map.of(id(0), 3, id(1), 3));
    assertThat(salvage(deposed, next).mayHaveForked()).isFalse();
  }

  @Test
  void aCheckpointThatHasNotSeenTheElectionContradictsItsCommits() {
    Disk vouchedFor = new Disk(0, 2).logs(3).electsLeader().logs(40);
    Disk abandoned = new Disk(1, 3).checkpointedInTerm(4);
    abandoned.terms = List.of(new Term(2, false), new Term(4, true));
    assertThatThrownBy(() -> salvage(vouchedFor, abandoned))
        .hasMessageContaining("contradict each other");
  }

  @Test
  void soDoesOneThatRemembersNoTermsAndHasCommitsThatTheLeaderLacked() {
    Disk vouchedFor = new Disk(0, 2).electsLeader().logs(30, 40);
    assertThatThrownBy(() -> salvage(vouchedFor, new Disk(1, 3).checkpointedInTerm(4)))
        .hasMessageContaining("contradict each other");
  }

  @Test
  void doesNotBridgeDecisionsThatNoDiskKeeps() {
    assertThatThrownBy(() -> salvage(new Disk(0, 2).logs(3), new Disk(1, 8).logs(9)))
        .isInstanceOf(Salvage.Impossible.class)
        .hasMessageContaining(
            "Shard 0 was on nodes [1, 2, 3], and can be rebuilt only at commits 2 to 3");
  }

  @Test
  void namesAShardThatIsGone() {
    assertThatThrownBy(() -> salvage(new Disk(0, 2).logs(3)))
        .hasMessageContaining("Shard 1 was on nodes [3, 4, 5], and no whole copy of it is here");
  }

  @Test
  void aShardThatNobodyWroteIsTheSameAtEarlierCommits() throws Exception {
    Disk idle = new Disk(1, 8);
    idle.version = 1;
    assertThat(contents(salvage(new Disk(0, 2).logs(3), idle)))
        .isEqualTo(Map.of(id(0), 3, id(1), 1));
  }

  @Test
  void eachDiskSuppliesWhatIsDamagedOnAnother() throws Exception {
    Salvage salvage =
        salvage(
            new Disk(0, 2).holds(5, 6, 7).damaged(5, 7).logs(3),
            new Disk(0, 2).holds(5, 6, 7).damaged(0, 6),
            new Disk(1, 2).logs(3));
    assertThat(contents(salvage))
        .isEqualTo(Map.of(id(0), 3, id(0) + 5, 2, id(0) + 6, 2, id(0) + 7, 2, id(1), 3));
  }

  @Test
  void whatIsDamagedEverywhereIsNamedUnlessTheLogHasIt() throws Exception {
    Salvage salvage =
        salvage(new Disk(0, 2).holds(5, 6, 7).damaged(0, 6).logs(3), new Disk(1, 2).logs(3));
    assertThat(contents(salvage))
        .isEqualTo(Map.of(id(0), 3, id(0) + 5, 2, id(0) + 6, LOST, id(0) + 7, 2, id(1), 3));
  }

  @Test
  void anOlderCopyDoesNotStandInIfWhatChangedSinceIsUnknown() throws Exception {
    Salvage salvage =
        salvage(new Disk(0, 2).holds(5), new Disk(0, 8).holds(5).damaged(5), new Disk(1, 8));
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 8, id(0) + 5, LOST, id(1), 8));
  }

  @Test
  void aNewerCopyStandsInForWhatItHasNotChanged() throws Exception {
    Disk newer = new Disk(0, 8).holds(5, 6);
    newer.olderVersions.put(6, 2);
    Salvage salvage = salvage(new Disk(0, 2).holds(5, 6).damaged(5, 6), newer, new Disk(1, 2));
    assertThat(contents(salvage))
        .isEqualTo(Map.of(id(0), 2, id(0) + 5, LOST, id(0) + 6, 2, id(1), 2));
  }

  @Test
  void aNewerCopyThatHasSkippedAVersionDoesNotStandIn() throws Exception {
    // It was not given the version of commit 2, which commit 9 had replaced by then.
    Disk newer = new Disk(0, 8).holds(5).logs(9);
    newer.olderVersions.put(5, 1);
    newer.readableFrom = 9;
    Salvage salvage = salvage(new Disk(0, 2).holds(5).damaged(5), newer, new Disk(1, 2));
    assertThat(contents(salvage)).isEqualTo(Map.of(id(0), 2, id(0) + 5, LOST, id(1), 2));
  }

  @Test
  void mixedItGivesEachObjectsNewestVersionOnAnyDiskOrLog() throws Exception {
    Disk starved = new Disk(0, 4).holds(5, 6);
    starved.wholeThrough = 1;
    starved.olderVersions.putAll(Map.of(0, 1, 6, 1));
    Salvage salvage = mixed(new Disk(0, 2).holds(5, 6, 7).logs(3), starved, new Disk(1, 8).logs(9));
    assertThat(salvage.isMixed()).isTrue();
    assertThat(contents(salvage))
        .isEqualTo(Map.of(id(0), 3, id(0) + 5, 4, id(0) + 6, 2, id(0) + 7, 2, id(1), 9));
  }

  @Test
  void mixedItGivesTheOtherShardsIfOneIsGone() throws Exception {
    assertThat(contents(mixed(new Disk(0, 2).logs(3)))).isEqualTo(Map.of(id(0), 3));
  }

  @Test
  void mixedItNamesOnlyDamageThatNoOtherDiskMends() throws Exception {
    Salvage salvage =
        mixed(
            new Disk(0, 2).holds(5, 6, 7).damaged(6),
            new Disk(0, 4).holds(5, 6, 7).damaged(5, 6),
            new Disk(1, 8));
    assertThat(contents(salvage))
        .isEqualTo(Map.of(id(0), 4, id(0) + 5, 2, id(0) + 6, LOST, id(0) + 7, 4, id(1), 8));
  }

  @Test
  void nothingIsMixedIfEveryShardReachesTheLastCommit() throws Exception {
    assertThat(mixed(new Disk(0, 2).logs(3), new Disk(1, 2).logs(3)).isMixed()).isFalse();
  }

  private static Salvage salvage(Disk... disks) throws Salvage.Impossible {
    return new Salvage(remains(disks), false);
  }

  private static Salvage mixed(Disk... disks) throws Salvage.Impossible {
    return new Salvage(remains(disks), true);
  }

  private static List<Salvage.Remains> remains(Disk... disks) {
    return Stream.of(disks)
        .map(disk -> new Salvage.Remains(disk.recovered(), HistoryStore.NONE))
        .toList();
  }

  private static Map<Long, Integer> contents(Salvage salvage) {
    Map<Long, Integer> contents = new HashMap<>();
    salvage.forEach(
        new Salvage.Visitor() {
          @Override
          public void visit(long id, byte[] value) {
            assertThat(contents.put(id, (int) value[0])).isNull();
          }

          @Override
          public void onLost(long firstId, long lastId) {
            LongStream.rangeClosed(firstId, lastId).forEach(id -> contents.put(id, LOST));
          }
        });
    return contents;
  }

  private static long id(int shard) {
    return Ids.of(Ids.pageOf(shard, Ids.FIRST_FREE_PAGE), 0);
  }

  /** A node with one shard, whose checkpoint is at a number that every shard has settled. */
  private static final class Disk implements StoredObjects {
    private final int shard;
    private final int checkpoint;
    private final List<WalRecord> log = new ArrayList<>();
    private final Set<Integer> slots = new TreeSet<>(List.of(0, 1));
    private final Set<Integer> damaged = new TreeSet<>();
    private final Map<Integer, Integer> olderVersions = new HashMap<>();
    private int version;
    private int wholeThrough;
    private int readableFrom;
    private long index;
    private long term = 2;
    private long checkpointTerm = term;
    private List<Term> terms = List.of();

    Disk(int shard, int checkpoint) {
      this.shard = shard;
      this.checkpoint = checkpoint;
      index = 10L + checkpoint;
      version = checkpoint;
      wholeThrough = checkpoint;
    }

    /** Has further objects in these slots. */
    Disk holds(Integer... more) {
      slots.addAll(List.of(more));
      return this;
    }

    Disk damaged(Integer... some) {
      damaged.addAll(List.of(some));
      return this;
    }

    Disk logs(int... values) {
      for (int value : values) {
        Write write = new Write(id(shard), Write.Kind.PUT, new byte[] {(byte) value});
        log.add(new WalRecord.Stage(new Staged(value, shard, 0, List.of(write))));
        misses(value);
      }
      return this;
    }

    /** Logs a decision without its writes. */
    Disk misses(int value) {
      return append(
          new Command.Commit(
              new TxId(1, 0, value), value, 0, new long[] {id(0), id(1)}, new long[0]));
    }

    /** Its checkpoint ends with that term's election, after those of the terms between. */
    Disk checkpointedInTerm(long later) {
      index += later - term;
      term = later;
      checkpointTerm = later;
      return this;
    }

    Disk electsLeader() {
      term++;
      return append(new Command.Epoch(EPOCH + term));
    }

    private Disk append(Command command) {
      byte[] batch = Batch.CODEC.encode(new Batch(0, List.of(command)));
      log.add(
          new WalRecord.Entries(++index, List.of(new LogEntry(term, new LogEntry.Data(batch)))));
      return this;
    }

    Recovered recovered() {
      Ledger ledger = new Ledger(Ledger.Image.founded(IDENTITY, TOPOLOGY));
      ledger.apply(new Command.Epoch(EPOCH));
      ledger.apply(new Command.Register(1, "client"));
      for (int number = 1; number <= checkpoint; number++) {
        ledger.apply(
            new Command.Commit(new TxId(1, 0, number), number, 0, new long[] {id(0)}, new long[0]));
      }
      ledger.apply(new Command.Settle(new long[] {checkpoint, checkpoint}, new long[2]));
      byte[] feed = Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), 0, terms));
      NodeImage image =
          new NodeImage(
              new LogSnapshot(10L + checkpoint + checkpointTerm - 2, checkpointTerm, VOTERS, feed),
              new ShardsImage(
                  List.of(new ReplicaImage(shard, checkpoint, wholeThrough, readableFrom)),
                  List.of()));
      return new Recovered(image.encodeWith(HistoryImage.EMPTY, FormatVersion.NEWEST), this, log);
    }

    @Override
    public void scan(long fromId, long toId, ObjectVisitor visitor) {
      for (int slot : slots) {
        long id = id(shard) + slot;
        if (id < fromId || id >= toId) {
          continue;
        } else if (damaged.contains(slot)) {
          throw new DamagedBlockException(Ids.page(id), new IOException());
        }
        int length = slot == 1 ? ObjectVisitor.DELETED : 1;
        int number = olderVersions.getOrDefault(slot, version);
        if (!visitor.visit(id, number, new byte[] {(byte) number}, 0, length)) {
          return;
        }
      }
    }

    @Override
    public void release() {}
  }
}
