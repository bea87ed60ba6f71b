package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.shard.LocalReplicas;
import dev.keelson.server.support.Transit;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import java.util.List;
import java.util.Set;

/** What a node's core tells its gateways. */
public sealed interface ToGateway {
  /** About how much memory it keeps alive, if that can be much. */
  default long bytes() {
    return 0;
  }

  /**
   * The next batch of the feed.
   *
   * @param writes for each commit of the batch, those of its writes that this node has at hand, in
   *     ascending order of id
   */
  record Applied(Batch batch, List<List<Write>> writes) implements ToGateway {
    @Override
    public long bytes() {
      long bytes = 0;
      int commits = 0;
      for (Command command : batch.commands()) {
        if (command instanceof Command.Commit commit) {
          bytes += (long) Long.BYTES * commit.idCount();
          bytes += writes.get(commits++).isEmpty() ? 0 : (commit.kibibytes() + 1L) << 10;
        }
      }
      return bytes;
    }
  }

  /** A snapshot has replaced the ledger. This outline is the gateway's own. */
  record Restored(Ledger outline) implements ToGateway {}

  /**
   * How the log stands. Every batch up to the index has been sent.
   *
   * @param leader 0 if none is known
   * @param cutOff whether most voters have stopped answering quorum reads
   * @param rejoining whether the node has restarted, and has yet to catch up
   */
  record LogState(
      long term,
      int leader,
      long appliedIndex,
      long commitNumber,
      boolean cutOff,
      boolean rejoining)
      implements ToGateway {}

  /** This node's replicas, which the gateway may read on its own thread. */
  record Lent(LocalReplicas replicas) implements ToGateway {}

  /**
   * Answers {@link ToCore.AwaitPresent}, and all of the gateway's earlier ones.
   *
   * @param commitNumber what the core had applied by then
   * @param lagMicros the worst lag among this node's core, the leader's and the rest of a majority
   */
  record Present(long ticket, long commitNumber, long lagMicros) implements ToGateway {}

  /** A message from a node, which may be this one. */
  record Received(int from, PeerMessage message) implements ToGateway {
    @Override
    public long bytes() {
      return message instanceof PeerMessage.ReadResult read
          ? PeerMessage.ReadResult.valueBytes(read.versions())
          : 0;
    }
  }

  /**
   * The nodes that are slow, silent or stopping have changed.
   *
   * @param evacuationMicros over how long to send the workstations away, or 0 to keep them
   */
  record Advice(Set<Integer> avoided, long evacuationMicros) implements ToGateway {}

  /** A database that this rehearsal came from has revoked these names. */
  record RevokedByOriginal(Reply.RevokedNames answer) implements ToGateway {}

  /** News of the bulk lanes to and from that node. */
  record InTransit(int node, Transit transit) implements ToGateway {}

  /** That node has just said that it is there, and hears this one. */
  record Heard(int node) implements ToGateway {}

  /** A link to or from that node broke, so messages may have been lost. */
  record LinkDown(int node) implements ToGateway {}
}
