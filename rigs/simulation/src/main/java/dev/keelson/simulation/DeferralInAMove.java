package dev.keelson.simulation;

import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes a deferred commit meet the drain of one of its shard's three replicas. Writes are staged on
 * only that one and a second. The move is held up until such a commit is deferred. As the replicas
 * change, both crash and the second loses its disk.
 */
final class DeferralInAMove implements Tap {
  private final Cluster cluster;
  private final int shard;
  private final Machine leaving;
  private final Machine holder;
  private final Set<Long> deferred = new HashSet<>();
  private int joining;
  private boolean isOver;

  DeferralInAMove(Cluster cluster, int shard, Machine leaving, Machine holder) {
    this.cluster = cluster;
    this.shard = shard;
    this.leaving = leaving;
    this.holder = holder;
  }

  boolean isOver() {
    return isOver;
  }

  void end() {
    isOver = true;
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (isOver) {
      return true;
    }
    if (message instanceof PeerMessage.Append append) {
      for (LogEntry entry : append.entries()) {
        if (entry.body() instanceof LogEntry.Data(byte[] bytes)) {
          Batch.CODEC.decode(bytes).commands().forEach(this::onLogged);
        }
      }
    }
    return switch (message) {
      case PeerMessage.Stage stage
          when stage.parts().stream().anyMatch(part -> part.shard() == shard) ->
          to == leaving.id() || to == holder.id();
      case PeerMessage.Report _ -> from != joining || !deferred.isEmpty();
      default -> true;
    };
  }

  private void onLogged(Command command) {
    switch (command) {
      case Command.Defer defer when defer.writes().isEmpty() ->
          deferred.add(defer.commit().stageKey());
      case Command.Commit commit -> deferred.remove(commit.stageKey());
      case Command.Rearrange(Topology topology) when !isOver -> {
        Topology.Placement now = topology.shards().get(shard);
        joining = now.joining();
        if (!now.replicas().contains(leaving.id())) {
          isOver = true;
          cluster.world().trace().count("moves that met a deferred commit", 1);
          cluster.world().after(1, this::strike);
        }
      }
      default -> {}
    }
  }

  private void strike() {
    leaving.crash();
    holder.replaceDisk(new Disk());
  }
}
