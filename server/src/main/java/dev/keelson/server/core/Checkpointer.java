package dev.keelson.server.core;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.Shards;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.LogSnapshot;
import java.util.function.Supplier;

/**
 * Decides when to checkpoint, and cuts the whole node at one instant: the objects applied, the
 * ledger, and how far each shard had got. What is still undecided is logged again after the cut, so
 * the log before it is never needed again.
 */
final class Checkpointer {
  /** An idle node logs only the passing of time. */
  private static final int IDLE_PERIODS = 10;

  private static final long MAX_DELAY_MICROS = 3_000_000;

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final Shards shards;
  private boolean running;
  private long lastMicros;
  private long lastLoggedBytes;

  /** Until it has a leader, a restarted node enforces only the revocations of its checkpoint. */
  private int savedRevocations;

  /** Since when a checkpoint has been waiting to start. */
  private long dueMicros;

  /**
   * Staggers checkpoints. A shard's replicas fill up together, and would otherwise all write at
   * once.
   */
  private double share;

  Checkpointer(CoreContext context, Raft raft, Feed feed, Shards shards) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.shards = shards;
    this.savedRevocations = feed.ledger().revoked().size();
    this.lastMicros = context.now();
    this.dueMicros = lastMicros;
    this.share = drawShare();
  }

  void tick() {
    Tuning tuning = context.tuning();
    long period = tuning.checkpointMicros() * (shards.unsavedBytes() > 0 ? 1 : IDLE_PERIODS);
    // Halfway to where a disk with little room would have writes wait.
    long mostUnstored = context.host().diskSpace().mostUnstoredBytes();
    boolean due =
        shards.needsCheckpoint()
            || feed.ledger().revoked().size() != savedRevocations
            || shards.unsavedBytes() >= tuning.checkpointBytes() * share
            || (mostUnstored > 0 && shards.unsavedBytes() > mostUnstored / 2)
            || context.now() - lastMicros > period * share
            || context.loggedBytes() - lastLoggedBytes > 2 * tuning.checkpointBytes();
    if (!due || running || raft.appliedIndex() == 0) {
      dueMicros = context.now();
    } else if (!shards.isAmidBulk() || context.now() - dueMicros > MAX_DELAY_MICROS) {
      start();
    }
  }

  private double drawShare() {
    return context.host().random().nextDouble(0.6, 1);
  }

  private void start() {
    running = true;
    share = drawShare();
    lastMicros = context.now();
    lastLoggedBytes = context.loggedBytes();
    savedRevocations = feed.ledger().revoked().size();
    context.count(Counter.CHECKPOINTS);
    Supplier<LogSnapshot> log = raft.capture();
    FormatVersion version = feed.ledger().version();
    Shards.Cut cut = shards.cut();
    context
        .host()
        .checkpoint(
            new Checkpoint(
                () ->
                    new NodeImage(log.get(), cut.image()).encodeWith(cut.history().get(), version),
                cut.dropped(),
                cut.contents()),
            stored -> {
              running = false;
              cut.onStored().accept(stored);
            });
    raft.rewriteTail();
    shards.rewriteStaged();
  }
}
