package dev.keelson.server.ledger;

import dev.keelson.protocol.Codec;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.replication.StateMachine;
import dev.keelson.server.support.Context;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A node's reading of the sequencer's log. It keeps the ledger, the recent changes, and the
 * decisions that some shard has not yet checkpointed, and tells the node's other parts of each.
 */
public final class Feed implements StateMachine {
  public static final Codec<Image> CODEC = Codec.of(Image.class);

  /** Follows the feed. The ledger already holds what is being reported. */
  public interface Listener {
    default void onDecision(Decision decision) {}

    /** The topology has changed. */
    default void onRearranged() {}

    /** A restore has begun. */
    default void onRestoring() {}

    /** A snapshot has replaced the ledger, so decisions after this number were missed. */
    default void onGap(long lastNumber) {}
  }

  /** The state in a snapshot of the log. */
  public record Image(Ledger.Image ledger, List<Unsettled> unsettled) {}

  /** An encoded batch with the commit numbers after one and up to another, on these shards. */
  public record Unsettled(long afterNumber, long throughNumber, long[] shards, byte[] batch) {}

  private final ChangeLog changes;
  private final List<Listener> listeners = new ArrayList<>();
  private List<Unsettled> unsettled = new ArrayList<>();
  private Ledger ledger =
      new Ledger(Ledger.Image.founded(0, new Topology(List.of(), List.of(), 0)));

  public Feed(Tuning tuning) {
    changes = new ChangeLog(tuning.rememberedChanges(), 0);
  }

  /** The topologies that an entry of the log would put in force. */
  public static Stream<Topology> topologiesIn(byte[] data) {
    return Batch.CODEC.decode(data).commands().stream()
        .flatMap(
            command ->
                command instanceof Command.Rearrange(Topology topology)
                    ? Stream.of(topology)
                    : Stream.empty());
  }

  public void subscribe(Listener listener) {
    listeners.add(listener);
  }

  /** The ledger as of the last applied entry. A snapshot replaces it, so do not keep it. */
  public Ledger ledger() {
    return ledger;
  }

  public ChangeLog changes() {
    return changes;
  }

  public int unsettledBatches() {
    return unsettled.size();
  }

  /** A shard's decisions after a number, which must not be below the shard's floor. */
  public void replay(int shard, long after, Consumer<Decision> visitor) {
    Context.check(after >= ledger.shard(shard).floor(), "settled decisions are not asked for");
    for (Unsettled entry : unsettled) {
      if (entry.throughNumber > after && Arrays.binarySearch(entry.shards, shard) >= 0) {
        Batch batch = Batch.CODEC.decode(entry.batch);
        long number = entry.afterNumber;
        for (Command command : batch.commands()) {
          if (command instanceof Command.Commit commit
              && ++number > after
              && Arrays.binarySearch(Decision.shardsOf(commit), shard) >= 0) {
            visitor.accept(new Decision(number, batch.timeMillis(), commit));
          }
        }
      }
    }
  }

  @Override
  public long identity() {
    return ledger.identity();
  }

  @Override
  public List<Integer> members() {
    return ledger.topology().nodes().stream().map(Topology.Node::id).toList();
  }

  @Override
  public void apply(byte[] data) {
    Batch batch = Batch.CODEC.decode(data);
    ledger.advanceTo(batch.timeMillis());
    long before = ledger.commitNumber();
    BitSet shards = new BitSet();
    boolean rearranged = false;
    for (Command command : batch.commands()) {
      ledger.apply(command);
      if (command instanceof Command.Commit commit) {
        Decision decision = new Decision(ledger.commitNumber(), batch.timeMillis(), commit);
        changes.add(commit, decision.number());
        for (int shard : decision.shards()) {
          shards.set(shard);
        }
        for (Listener listener : listeners) {
          listener.onDecision(decision);
        }
      } else if (command instanceof Command.Settle) {
        unsettled.removeIf(this::isSettled);
      } else if (command instanceof Command.Restoring && ledger.isRestoring()) {
        listeners.forEach(Listener::onRestoring);
      }
      rearranged |= command instanceof Command.Rearrange;
    }
    if (!shards.isEmpty()) {
      unsettled.add(
          new Unsettled(
              before, ledger.commitNumber(), shards.stream().asLongStream().toArray(), data));
    }
    if (rearranged) {
      listeners.forEach(Listener::onRearranged);
    }
  }

  @Override
  public Supplier<byte[]> capture() {
    Image image = new Image(ledger.image(), List.copyOf(unsettled));
    return () -> CODEC.encode(image);
  }

  @Override
  public void restore(byte[] state) {
    Image image = CODEC.decode(state);
    Ledger old = ledger;
    ledger = new Ledger(image.ledger);
    Context.check(
        old.identity() == 0
            || old.commitNumber() == 0
            || ledger.descendsFrom(old.epoch(), old.commitNumber()),
        Raft.DIVERGED);
    unsettled = new ArrayList<>(image.unsettled);
    changes.skipTo(ledger.commitNumber());
    listeners.forEach(listener -> listener.onGap(old.commitNumber()));
    listeners.forEach(Listener::onRearranged);
  }

  private boolean isSettled(Unsettled entry) {
    for (long shard : entry.shards) {
      if (ledger.shard((int) shard).floor() < entry.throughNumber) {
        return false;
      }
    }
    return true;
  }
}
