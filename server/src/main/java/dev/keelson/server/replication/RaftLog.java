package dev.keelson.server.replication;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.SnapshotPiece;
import dev.keelson.server.wire.WalRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's copy of the log, and its term: in memory, and written through to the write-ahead log.
 * Methods named {@code replay} change memory only.
 */
final class RaftLog {
  /** An entry, with the weight of the log up to it and the voters as of it. */
  private record Slot(LogEntry entry, long weightThrough, LogEntry.Voters voters) {}

  private final CoreContext context;

  /** The first slot stands for everything up to {@code baseIndex}. */
  private final ArrayList<Slot> slots = new ArrayList<>();

  /** The last index that only a snapshot covers. {@code baseIndex <= lastIndex()}. */
  private long baseIndex;

  /**
   * How far the log is known to be on disk. {@code durableIndex <= lastIndex()}. It falls when
   * entries are replaced.
   */
  private long durableIndex;

  /** The weight that applied entries have shed. The slots after this index still count it. */
  private long shedWeight;

  /** The last applied entry, up to which entries have shed what need not be kept. */
  private long shedIndex;

  /** The highest term that this node has seen. */
  private long term;

  /** The highest term on disk. {@code durableTerm <= term}. */
  private long durableTerm;

  RaftLog(CoreContext context) {
    this.context = context;
    replayBase(0, 0, new LogEntry.Voters(List.of(), 0));
  }

  long term() {
    return term;
  }

  boolean termIsDurable() {
    return durableTerm == term;
  }

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return baseIndex + slots.size() - 1;
  }

  long lastTerm() {
    return termAt(lastIndex());
  }

  long durableIndex() {
    return durableIndex;
  }

  LogEntry entry(long index) {
    return slot(index).entry;
  }

  long termAt(long index) {
    return entry(index).term();
  }

  boolean holds(long index, long entryTerm) {
    return index >= baseIndex && index <= lastIndex() && termAt(index) == entryTerm;
  }

  /** The voters now, which a change decides as soon as it is appended. */
  List<Integer> voters() {
    return votersAt(lastIndex());
  }

  List<Integer> votersAt(long index) {
    return slot(index).voters.nodes();
  }

  long voterChanges() {
    return voterChangesAt(lastIndex());
  }

  long voterChangesAt(long index) {
    return slot(index).voters.changes();
  }

  /** Whether it holds a new database, and at most the markers of attempts to lead it. */
  boolean isFounding() {
    return baseIndex == 1
        && slots.stream().allMatch(slot -> slot.entry.body() instanceof LogEntry.Marker);
  }

  /** The weight of the entries after one index, as far as they are kept, and up to another. */
  long weightBetween(long after, long through) {
    return weightThrough(through) - weightThrough(Math.clamp(after, baseIndex, through));
  }

  /** Entries from an index on, until they pass the weight. */
  List<LogEntry> entriesFrom(long first, long weight) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = first;
        index <= lastIndex() && weightBetween(first - 1, index - 1) < weight;
        index++) {
      entries.add(entry(index));
    }
    return entries;
  }

  void writeTerm(long newTerm) {
    term = newTerm;
    context.log(new WalRecord.Term(newTerm), 0);
    context.whenDurable(() -> durableTerm = newTerm);
  }

  /** Puts entries at an index, in place of any there and after. */
  void write(long first, List<LogEntry> entries) {
    replayEntries(first, entries);
    context.log(new WalRecord.Entries(first, entries), weightBetween(first - 1, lastIndex()));
    noteWhenDurable();
  }

  /** Logs the snapshot that has just become the base. */
  void write(LogSnapshot snapshot) {
    int offset = 0;
    do {
      SnapshotPiece piece = SnapshotPiece.of(snapshot, offset);
      context.log(new WalRecord.Piece(piece), piece.bytes().length);
      offset = piece.end();
    } while (offset < snapshot.state().length);
    noteWhenDurable();
  }

  /** Logs again what a checkpoint at this index does not cover. */
  void rewriteAfter(long index) {
    context.log(new WalRecord.Term(term), 0);
    if (index < lastIndex()) {
      context.log(new WalRecord.Entries(index + 1, entriesFrom(index + 1, Long.MAX_VALUE)), 0);
    }
  }

  void replayTerm(long seen) {
    term = Math.max(term, seen);
  }

  void replayBase(long index, long baseTerm, LogEntry.Voters voters) {
    slots.clear();
    slots.add(new Slot(new LogEntry(baseTerm, new LogEntry.Marker()), 0, voters));
    baseIndex = index;
    durableIndex = 0;
    shedIndex = index;
    shedWeight = 0;
    replayTerm(baseTerm);
  }

  void replayEntries(long first, List<LogEntry> entries) {
    check(first > baseIndex && first <= lastIndex() + 1, "the log has no gaps");
    slots.subList((int) (first - baseIndex), slots.size()).clear();
    durableIndex = Math.min(durableIndex, first - 1);
    for (LogEntry entry : entries) {
      Slot last = slots.getLast();
      LogEntry.Voters voters =
          switch (entry.body()) {
            case LogEntry.Voters change -> change;
            case LogEntry.UncountedVoters(List<Integer> nodes) -> new LogEntry.Voters(nodes, 0);
            case LogEntry.Data _, LogEntry.Marker _ -> last.voters;
          };
      slots.add(new Slot(entry, weightThrough(lastIndex()) + shedWeight + entry.weight(), voters));
    }
  }

  void endReplay() {
    durableIndex = lastIndex();
    durableTerm = term;
  }

  /** Replaces an entry that has just been applied by the part of it that must be kept. */
  void keepOfApplied(long index, LogEntry kept) {
    check(index == shedIndex + 1, "entries are applied in order");
    Slot old = slot(index);
    shedWeight += old.entry.weight() - kept.weight();
    shedIndex = index;
    slots.set(
        (int) (index - baseIndex), new Slot(kept, old.weightThrough - shedWeight, old.voters));
  }

  /** Forgets old applied entries once they pass the weight. Lagging nodes then get a snapshot. */
  void trim(long appliedIndex, long weight) {
    if (weightBetween(baseIndex, appliedIndex) > weight) {
      long base = baseIndex;
      while (weightBetween(base, appliedIndex) > weight * 3 / 4) {
        base++;
      }
      slots.subList(0, (int) (base - baseIndex)).clear();
      baseIndex = base;
    }
  }

  private void noteWhenDurable() {
    long index = lastIndex();
    long entryTerm = lastTerm();
    context.whenDurable(
        () -> {
          // The entry may have been replaced meanwhile. Its replacement has a note of its own.
          if (holds(index, entryTerm)) {
            durableIndex = Math.max(durableIndex, index);
          }
        });
  }

  private long weightThrough(long index) {
    return slot(index).weightThrough - (index > shedIndex ? shedWeight : 0);
  }

  private Slot slot(long index) {
    return slots.get((int) (index - baseIndex));
  }
}
