package dev.keelson.server.sequencer;

import dev.keelson.server.host.Mailbox;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Ticker;
import dev.keelson.server.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's end of its mailboxes with the core, for one term. Invariant: {@link #voters} are
 * those at the log's end, unless it {@link #awaitsChange}, since only the sequencer changes them.
 */
final class LogLink {
  private final Mailbox<LogRequest> core;
  private final Ticker ticks = new Ticker();

  /** The core's latest word on the Raft group. Its term never changes. */
  private LogEvent.Leading group;

  /**
   * The changes to the group asked for in this term. {@code group.changesHandled() <=
   * changesAsked}.
   */
  private long changesAsked;

  LogLink(Mailbox<LogRequest> core, LogEvent.Leading group) {
    this.core = core;
    this.group = group;
  }

  void onLeading(LogEvent.Leading latest, long nowMicros) {
    AgentContext.check(latest.term() == group.term(), "a sequencer lives for one term (I2)");
    group = latest;
    ticks.onTick(nowMicros - latest.sentMicros());
  }

  List<Integer> voters() {
    return group.voters();
  }

  /** Whether that node had caught up and was answering, at the core's last tick. */
  boolean isInStep(int node) {
    return group.inStep().contains(node);
  }

  long syncMicros() {
    return group.syncMicros();
  }

  boolean hearsMajority() {
    return group.hearsMajority();
  }

  /** Whether the core has yet to say what came of a request to change the voters or the leader. */
  boolean awaitsChange() {
    return group.changesHandled() < changesAsked;
  }

  void propose(
      long batch, byte @Nullable [] entry, Topology topology, List<LogRequest.Answer> answers) {
    core.send(
        new LogRequest.Propose(group.term(), batch, entry, topology, answers, ticks.lagMicros()));
  }

  void changeVoters(List<Integer> voters) {
    ask(new LogRequest.ChangeVoters(group.term(), group.voters(), voters));
  }

  void abdicate() {
    ask(new LogRequest.Abdicate(group.term()));
  }

  void handOver() {
    ask(new LogRequest.HandOver(group.term()));
  }

  private void ask(LogRequest.GroupChange change) {
    changesAsked++;
    core.send(change);
  }
}
