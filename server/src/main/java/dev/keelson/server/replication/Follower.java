package dev.keelson.server.replication;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.SnapshotAssembler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A follower's state for one leader: takes its entries, and works out what to acknowledge. */
final class Follower {
  static final String DIVERGED =
      "This node has applied commits that the rest of the cluster has lost, so the voters' disks were rolled back, or a take-over went on without them. Keep a copy of its data folder, then empty the folder and start the node again. But if it is a mirror and the whole main site was rolled back, stop that site, start the mirrors as they are, and run `keelson take-over`.";

  private static final long IDLE_ACK_MICROS = RaftLimits.HEARTBEAT_MICROS / 2;

  /** Relayed learners are many. The leader pings one after two such periods of silence. */
  private static final long RELAYED_ACK_MICROS = 70_000;

  private final int leader;
  private final RaftLog log;

  private final SnapshotAssembler incoming = new SnapshotAssembler();

  /** How far the log is known to be the leader's. */
  private long matchedIndex;

  /** The index in the last acknowledgement. {@code acknowledgedIndex <= matchedIndex}. */
  private long acknowledgedIndex;

  /** When that was sent, on the monotonic clock. A rejection resets it. */
  private long acknowledgedMicros = Long.MIN_VALUE;

  /** Whether the last message came through a relay, or this node is one. */
  private boolean isRelayed;

  /** Whether an acknowledgement is due even if it has no news. */
  private boolean owesAck;

  /**
   * The index of the marker that this incarnation must hold before it counts, once the leader names
   * it.
   */
  private long admitIndex = Long.MAX_VALUE;

  /** A snapshot that has arrived, and that the node may not take yet. */
  @Nullable LogSnapshot deferred;

  Follower(int leader, RaftLog log) {
    this.leader = leader;
    this.log = log;
  }

  int leader() {
    return leader;
  }

  long matchedIndex() {
    return matchedIndex;
  }

  /** The pieces of this leader's snapshot that have arrived. */
  SnapshotAssembler incoming() {
    return incoming;
  }

  /** Takes the entries, unless the log does not reach or match where they start. */
  boolean accept(Append append, boolean relayed, long commitIndex, long boot, long now) {
    isRelayed = relayed;
    check(!contradicts(append, commitIndex), DIVERGED);
    if (append.admitBoot() == boot) {
      admitIndex = append.admitIndex();
    }
    if (append.previousIndex() > commitIndex
        && !log.holds(append.previousIndex(), append.previousTerm())) {
      acknowledgedMicros = Long.MIN_VALUE;
      return false;
    }
    List<LogEntry> entries = append.entries();
    for (int i = 0; i < entries.size(); i++) {
      long index = append.previousIndex() + 1 + i;
      if (index > commitIndex && !log.holds(index, entries.get(i).term())) {
        log.write(index, entries.subList(i, entries.size()));
        break;
      }
    }
    match(append.previousIndex() + entries.size(), now);
    return true;
  }

  /** Whether the leader's log has another entry in place of one that is committed here. */
  boolean contradicts(Append append, long commitIndex) {
    long previous = append.previousIndex();
    for (int i = 0; i <= append.entries().size() && previous + i <= commitIndex; i++) {
      long term = i == 0 ? append.previousTerm() : append.entries().get(i - 1).term();
      if (hasOther(previous + i, term)) {
        return true;
      }
    }
    return false;
  }

  void match(long index, long now) {
    matchedIndex = Math.max(matchedIndex, index);
    owesAck |= now >= acknowledgedMicros + (isRelayed ? RELAYED_ACK_MICROS : IDLE_ACK_MICROS);
  }

  /**
   * Whether this incarnation holds an entry that was appended after its start and committed without
   * it.
   */
  boolean isAdmitted(long commitIndex) {
    return Math.min(commitIndex, heldIndex()) >= admitIndex;
  }

  /** Whether the leader has yet to be told that this index is held. */
  boolean owes(long index) {
    return acknowledgedIndex < index;
  }

  /** The index to acknowledge now, or -1. It answers seldom unless the answer is awaited. */
  long takeAck(boolean awaited, long now) {
    if (!owesAck && !(awaited && heldIndex() > acknowledgedIndex)) {
      return -1;
    }
    owesAck = false;
    acknowledgedMicros = now;
    acknowledgedIndex = heldIndex();
    return acknowledgedIndex;
  }

  private long heldIndex() {
    return Math.min(matchedIndex, log.durableIndex());
  }

  private boolean hasOther(long index, long term) {
    return index < log.baseIndex() ? term > log.termAt(log.baseIndex()) : term != log.termAt(index);
  }
}
