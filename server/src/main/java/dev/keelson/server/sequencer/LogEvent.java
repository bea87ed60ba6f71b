package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.ChangeLog;
import dev.keelson.server.ledger.Ledger;
import java.util.List;
import java.util.Set;

/** What the core, which has the replicated log, tells the sequencer's agent. */
public sealed interface LogEvent {
  /**
   * This node leads. Sent at each tick of the core, and whenever a change of the voters or of the
   * leader has been asked for.
   *
   * @param nodes every node that is not revoked, by the applied ledger and the voters
   * @param inStep the nodes that have caught up and are answering
   * @param changesHandled how many {@link LogRequest.GroupChange}s of this term the core has
   *     handled
   * @param syncMicros how far apart the node would have its fsyncs
   */
  record Leading(
      long term,
      List<Integer> nodes,
      List<Integer> voters,
      Set<Integer> inStep,
      boolean hearsMajority,
      long changesHandled,
      long sentMicros,
      long syncMicros)
      implements LogEvent {}

  /** Every entry of earlier terms is applied. The ledger and the changes are the receiver's own. */
  record Established(Leading group, Ledger ledger, ChangeLog changes, long appliedIndex)
      implements LogEvent {}

  /** The term's batches up to this one are committed, and the core has applied them. */
  record Committed(long batch, long appliedIndex) implements LogEvent {}

  /** A link to or from that node broke, or the node has fallen silent. */
  record LinkDown(int node) implements LogEvent {}

  /** The term has ended. */
  record Deposed() implements LogEvent {}
}
