package dev.keelson.server.shard;

import dev.keelson.server.history.HistoryUpkeep;
import dev.keelson.server.wire.Staged;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a mirror node needs of its replicas, and of the writes that wait for them. */
public final class MirroredShards {
  private final Staging staging;
  private final IntFunction<@Nullable Replica> replicas;
  private final HistoryUpkeep history;
  private final BooleanSupplier restartsAsMirror;

  MirroredShards(
      Staging staging,
      IntFunction<@Nullable Replica> replicas,
      HistoryUpkeep history,
      BooleanSupplier restartsAsMirror) {
    this.restartsAsMirror = restartsAsMirror;
    this.history = history;
    this.staging = staging;
    this.replicas = replicas;
  }

  public @Nullable Staged staged(int shard, long key) {
    return staging.get(shard, key);
  }

  /** Keeps and logs the writes. */
  public void stage(Staged writes) {
    staging.write(writes);
  }

  /** Keeps writes that the log has on disk already. */
  public void keep(Staged writes) {
    staging.keep(writes);
  }

  /**
   * Whether this node's disk alone gives the shard up to the last applied decision, with its past.
   */
  public boolean isSelfContained(int shard) {
    return restartsAsMirror.getAsBoolean()
        && replicas.apply(shard) instanceof Replica replica
        && replica.isSelfContained()
        && history.isMended(shard);
  }

  public long historyRoomBytes() {
    return history.roomBytes();
  }

  /** Whether the replica is gone, or has given up writes that it was to apply. */
  public boolean isBroken(int shard) {
    return !(replicas.apply(shard) instanceof Replica replica)
        || replica.state() == Replica.State.COPYING
        || replica.hasFailed();
  }
}
