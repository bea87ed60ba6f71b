package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.sequencer.ReplicaLayout;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The first entry of a new database's log. Nothing else ever creates one. */
public final class Genesis {
  static final long INDEX = 1;

  private Genesis() {}

  public static int defaultShards(int nodes) {
    return ReplicaLayout.shardsFor(nodes);
  }

  /**
   * The record to put in the log of one voter, such as the first node. The others start empty and
   * get it from there once every voter is up.
   *
   * @param opening what is decided from the start, such as revocations
   */
  public static WalRecord create(
      long identity, List<Topology.Node> nodes, int shards, int replication, Command... opening) {
    if (identity == 0
        || shards < 1
        || shards > Ids.MAX_SHARDS
        || replication < 1
        || replication > Math.min(5, nodes.size())) {
      throw new IllegalArgumentException(
          "A database needs 1 to %d shards with 1 to 5 replicas each, and a node for each replica"
              .formatted(Ids.MAX_SHARDS));
    }
    Topology topology = new Topology(List.copyOf(nodes), List.of(), replication);
    if (Arrays.stream(opening).anyMatch(Command.FixCopies.class::isInstance)) {
      topology = topology.withFixedCopies();
    }
    List<Integer> voters =
        Objects.requireNonNull(
            new ReplicaLayout(topology, _ -> true).choose(ReplicaLayout.votersFor(topology)));
    for (int shard = 0; shard < shards; shard++) {
      topology =
          topology.with(
              shard, Objects.requireNonNull(new ReplicaLayout(topology, _ -> true).newShard()));
    }
    Ledger ledger = new Ledger(Ledger.Image.founded(identity, topology));
    Arrays.stream(opening).forEach(ledger::apply);
    byte[] state =
        Feed.CODEC.encode(new Feed.Image(ledger.image(), List.of(), Raft.FOUNDING_VOTER_CHANGES));
    return new WalRecord.Snapshot(new LogSnapshot(INDEX, 1, voters, state));
  }
}
