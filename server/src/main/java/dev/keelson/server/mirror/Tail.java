package dev.keelson.server.mirror;

import dev.keelson.protocol.TakeOver;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.MirroredShards;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a mirror node has logged and not applied. It finds the values that each needs
 * here, has them fetched as far as memory allows, and knows up to which entry all are on disk.
 */
final class Tail {
  /** An entry of the log, with what the ledger will say once it is applied. */
  static final class Entry {
    final long index;
    final long term;
    long commit;
    long logMillis;
    long datedMillis;
    Topology topology;

    /** How many of its wants have not ended, and the size of those that have been let in. */
    int lacking;

    long bytes;

    /** Whether it has been applied or replaced, so that its values are of no more use. */
    boolean isPassed;

    private Entry(long index, long term, Ledger ledger) {
      this.index = index;
      this.term = term;
      commit = ledger.commitNumber();
      logMillis = ledger.timeMillis();
      datedMillis = ledger.times().lastMillis();
      topology = ledger.topology();
    }

    private Entry(Entry before, long term) {
      index = before.index + 1;
      this.term = term;
      commit = before.commit;
      logMillis = before.logMillis;
      datedMillis = before.datedMillis;
      topology = before.topology;
    }
  }

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final MirroredShards shards;
  private final Consumer<Topology> onTopology;
  private final ArrayDeque<Entry> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Entry> incomplete = new ArrayDeque<>();
  private final ArrayDeque<Want> waitingForRoom = new ArrayDeque<>();

  /** By commit number, in ascending order. */
  private final Long2LongLinkedOpenHashMap stageKeys = new Long2LongLinkedOpenHashMap();

  private Entry last;
  private Entry held;
  private long admittedBytes;

  /** Begins after what the node has applied. */
  Tail(
      CoreContext context,
      Raft raft,
      Feed feed,
      MirroredShards shards,
      Consumer<Topology> onTopology) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.shards = shards;
    this.onTopology = onTopology;
    last = new Entry(raft.appliedIndex(), raft.entry(raft.appliedIndex()).term(), feed.ledger());
    held = last;
  }

  Entry last() {
    return last;
  }

  /** The last entry that is on disk, with all values that it and the earlier ones need here. */
  Entry held() {
    return held;
  }

  /** False once a snapshot or another leader has replaced the entries. */
  boolean matchesLog() {
    return raft.appliedIndex() <= last.index
        && last.index <= raft.lastIndex()
        && !raft.contradicts(last.index, last.term);
  }

  void close() {
    unapplied.forEach(entry -> entry.isPassed = true);
  }

  /** The writes of a commit that is not applied yet, if they are here. */
  @Nullable Staged staged(int shard, long commit) {
    return stageKeys.containsKey(commit) ? shards.staged(shard, stageKeys.get(commit)) : null;
  }

  /** Forgets what has been applied. Returns whether some of that was not held. */
  boolean forgetApplied() {
    boolean hasOutrun = false;
    while (unapplied.peek() instanceof Entry first && first.index <= raft.appliedIndex()) {
      unapplied.removeFirst();
      first.isPassed = true;
      admittedBytes -= first.bytes;
      if (first.index > held.index) {
        hasOutrun = true;
        held = first;
      }
    }
    while (!stageKeys.isEmpty() && stageKeys.firstLongKey() <= feed.ledger().commitNumber()) {
      stageKeys.removeFirstLong();
    }
    return hasOutrun;
  }

  /** Takes in the entries that have been logged since the last call. */
  void scan() {
    while (last.index < raft.lastIndex()) {
      LogEntry logged = raft.entry(last.index + 1);
      last = new Entry(last, logged.term());
      unapplied.add(last);
      incomplete.add(last);
      if (logged.body() instanceof LogEntry.Data data) {
        scan(Batch.CODEC.decode(data.bytes()), last);
      }
    }
  }

  private void scan(Batch batch, Entry entry) {
    List<Decision> decisions = Decision.allIn(batch, entry.commit);
    Topology before = entry.topology;
    entry.commit += decisions.size();
    entry.logMillis = batch.timeMillis();
    for (Command command : batch.commands()) {
      switch (command) {
        case Command.Rearrange(Topology topology) -> {
          entry.topology = topology;
          onTopology.accept(topology);
        }
        case Command.SkipTo(long number) -> entry.commit = number;
        case Command.TakeOver _ -> entry.commit = TakeOver.resumeAfter(entry.commit);
        case Command.Timestamp(long millis) -> entry.datedMillis = millis;
        default -> {}
      }
    }
    for (Decision decision : decisions) {
      stageKeys.put(decision.number(), decision.commit().stageKey());
      IntPredicate isHere =
          shard ->
              before.places(shard, context.node()) || entry.topology.places(shard, context.node());
      for (int shard : decision.shards()) {
        if (shards.staged(shard, decision.commit().stageKey()) instanceof Staged earlier) {
          entry.bytes += earlier.weight();
          admittedBytes += earlier.weight();
        }
      }
      // The others may have been sent the entry without them, and then ask this node.
      decision.loggedParts().stream()
          .filter(part -> isHere.test(part.shard()))
          .forEach(shards::keep);
      for (int shard : decision.shards()) {
        if (isHere.test(shard) && shards.staged(shard, decision.commit().stageKey()) == null) {
          entry.lacking++;
          waitingForRoom.add(new Want(entry, decision, shard));
        }
      }
    }
  }

  /**
   * Passes on the next wants that fit in memory, of which a quarter is left to replicas that are
   * being copied. The next entry to apply always fits.
   */
  void admit(Consumer<Want> fetcher) {
    while (waitingForRoom.peek() instanceof Want want) {
      if (!want.isEnded()) {
        boolean fits = admittedBytes < context.tuning().stagedBytes() * 3 / 4;
        if (context.host().diskIsFull() || !(fits || want.entry.equals(unapplied.peek()))) {
          return;
        }
        want.entry.bytes += want.bytes();
        admittedBytes += want.bytes();
        fetcher.accept(want);
      }
      waitingForRoom.removeFirst();
    }
  }

  /** Has the entries that lack nothing count as held, once all that is logged is on disk. */
  void noteComplete() {
    Entry complete = held;
    while (incomplete.peek() instanceof Entry first && (first.lacking == 0 || first.isPassed)) {
      complete = incomplete.removeFirst();
    }
    Entry through = complete;
    if (through.index > held.index) {
      context.whenDurable(() -> held = through.index > held.index ? through : held);
    }
  }
}
