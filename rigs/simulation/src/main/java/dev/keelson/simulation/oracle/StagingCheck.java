package dev.keelson.simulation.oracle;

import dev.keelson.server.ledger.Decision;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.WalRecord;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a staged commit is decided only once enough disks have fsynced its writes (I1). A
 * client would notice an early decision only if the wrong disks were lost in that very moment.
 *
 * <p>Enough is a majority of the fewest replicas that a shard may have. Bulk commits and writes
 * that ride in the log are not checked here.
 */
public final class StagingCheck implements Tap {
  private record Part(long key, int shard) {}

  private final int majority;
  private final Set<Long> stagedKeys = new HashSet<>();
  private final Map<Part, Set<Integer>> syncedBy = new HashMap<>();

  public StagingCheck(int fewestReplicas) {
    majority = fewestReplicas / 2 + 1;
  }

  @Override
  public boolean passes(int from, int to, PeerMessage message) {
    if (message instanceof PeerMessage.Stage stage) {
      stage.parts().forEach(part -> stagedKeys.add(part.key()));
    }
    return true;
  }

  @Override
  public void onSynced(int node, WalRecord record) {
    if (record instanceof WalRecord.Stage(var staged)) {
      syncedBy
          .computeIfAbsent(new Part(staged.key(), staged.shard()), _ -> new HashSet<>())
          .add(node);
    }
  }

  @Override
  public void onLogged(int node, WalRecord record) {
    if (record instanceof WalRecord.Entries appended) {
      for (LogEntry entry : appended.entries()) {
        if (entry.body() instanceof LogEntry.Data(byte[] bytes)) {
          Batch.CODEC.decode(bytes).commands().forEach(this::check);
        }
      }
    }
  }

  private void check(Command command) {
    if (command instanceof Command.Commit commit && stagedKeys.contains(commit.stageKey())) {
      for (int shard : Decision.shardsOf(commit)) {
        Set<Integer> nodes = syncedBy.getOrDefault(new Part(commit.stageKey(), shard), Set.of());
        if (nodes.size() < majority) {
          throw new Violation(
              "durability",
              "%s is decided while only nodes %s have fsynced its writes to shard %d"
                  .formatted(commit.id(), nodes, shard));
        }
      }
    }
  }
}
