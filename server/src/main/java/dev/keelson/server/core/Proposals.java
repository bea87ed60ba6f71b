package dev.keelson.server.core;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.sequencer.LogEvent;
import dev.keelson.server.sequencer.LogRequest;
import dev.keelson.server.sequencer.SequencerAgent;
import dev.keelson.server.sequencer.SequencerContext;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The core's end of the sequencer's mailboxes. It says when a term begins and ends, appends that
 * term's entries, and sends their answers once they are committed. It never calls the sequencer.
 */
final class Proposals {
  /** By then the gateway has stopped waiting for the acknowledgement, and asks again. */
  private static final long PATIENCE_MICROS = 2_000_000;

  private record Appended(long batch, long index, List<LogRequest.Answer> answers) {}

  /** A commit whose writes the log keeps, and that too few replicas of these shards hold yet. */
  private record Unacknowledged(
      int to, PeerMessage.CommitResult result, int[] shards, long deadlineMicros) {}

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final SequencerContext agentContext;
  private final SequencerAgent agent;
  private final Mailbox<LogEvent> mailbox;
  private final ArrayDeque<Appended> uncommitted = new ArrayDeque<>();
  private final List<Unacknowledged> unacknowledged = new ArrayList<>();
  private final BooleanSupplier isSuspended;

  /** What the sequencer has asked for in this term while the node was suspended, in order. */
  private final ArrayDeque<LogRequest> held = new ArrayDeque<>();

  /** The term that the sequencer has been told it leads in, or 0. */
  private long term;

  /** As of the last proposal. */
  private Topology topology;

  private boolean established;
  private long lastBatch;
  private long changesHandled;

  Proposals(
      CoreContext context, Raft raft, Feed feed, Routing routing, BooleanSupplier isSuspended) {
    this.isSuspended = isSuspended;
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    topology = feed.ledger().topology();
    agentContext = new SequencerContext(context, routing.senderFor(Agent.SEQUENCER));
    agent = new SequencerAgent(agentContext, context.host().mailbox(Agent.CORE, this::onRequest));
    mailbox = context.host().mailbox(Agent.SEQUENCER, agent::onEvent);
    routing.add(agent);
  }

  /** For the host to run. */
  Agent agent() {
    return agent;
  }

  AgentContext agentContext() {
    return agentContext;
  }

  void onLinkDown(int node) {
    if (term != 0) {
      mailbox.send(new LogEvent.LinkDown(node));
    }
  }

  void tick() {
    followRole();
    if (term != 0 && !mailbox.isFull()) {
      mailbox.send(group());
    }
  }

  /** Call it after committed entries have been applied. */
  void step() {
    followRole();
    while (!held.isEmpty() && !isSuspended.getAsBoolean()) {
      handle(held.removeFirst());
    }
    long committedBatch = 0;
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index <= raft.appliedIndex()) {
      Appended committed = uncommitted.removeFirst();
      committedBatch = committed.batch;
      for (LogRequest.Answer answer : committed.answers) {
        send(answer, committed.index);
      }
    }
    if (committedBatch != 0) {
      mailbox.send(new LogEvent.Committed(committedBatch, raft.appliedIndex()));
    }
    if (!unacknowledged.isEmpty()) {
      unacknowledged.removeIf(this::tryToAcknowledge);
    }
  }

  private void onRequest(LogRequest request) {
    followRole();
    if (request.term() != term) {
      return;
    }
    if (isSuspended.getAsBoolean() || !held.isEmpty()) {
      held.add(request);
    } else {
      handle(request);
    }
  }

  private void handle(LogRequest request) {
    switch (request) {
      case LogRequest.Propose proposal -> {
        check(proposal.batch() == ++lastBatch, "every batch that was validated is logged (I2)");
        if (proposal.entry() instanceof byte[] entry) {
          raft.propose(term, entry);
        }
        topology = proposal.topology();
        context.setSequencerLag(proposal.lagMicros());
        uncommitted.add(new Appended(lastBatch, raft.lastIndex(), proposal.answers()));
      }
      case LogRequest.GroupChange change -> {
        carryOut(change);
        changesHandled++;
        followRole();
        if (term != 0) {
          mailbox.send(group());
        }
      }
    }
  }

  private void carryOut(LogRequest.GroupChange change) {
    switch (change) {
      case LogRequest.ChangeVoters voters -> {
        check(voters.from().equals(raft.voters()), "the sequencer knows the voters");
        raft.changeVoters(voters.to());
      }
      case LogRequest.Abdicate _ -> raft.abdicate();
      case LogRequest.HandOver _ -> raft.handOver();
    }
  }

  private void followRole() {
    long leadingTerm = raft.leader() == context.node() ? raft.term() : 0;
    if (leadingTerm != term) {
      if (term != 0) {
        mailbox.send(new LogEvent.Deposed());
      }
      term = leadingTerm;
      established = false;
      lastBatch = 0;
      context.setSequencerLag(0);
      changesHandled = 0;
      held.clear();
      uncommitted.clear();
      unacknowledged.clear();
      if (term != 0) {
        mailbox.send(group());
      }
    }
    if (!established && raft.isEstablishedLeader()) {
      established = true;
      mailbox.send(
          new LogEvent.Established(
              group(), feed.ledger().copy(), feed.recallChanges(), raft.appliedIndex()));
    }
  }

  /** The voters are among the nodes, since a new leader's ledger may not know of them yet. */
  private LogEvent.Leading group() {
    Ledger ledger = feed.ledger();
    // In a take-over the ledger still names the site that is lost.
    boolean takesOver = Eras.of(term) > ledger.era() && ledger.topology().isMirror(context.node());
    Set<Integer> all = new LinkedHashSet<>(takesOver ? feed.mirrors() : feed.members());
    all.addAll(raft.voters());
    List<Integer> nodes = new ArrayList<>(all);
    nodes.removeIf(node -> node != context.node() && feed.ledger().isRevoked(node));
    all.removeIf(node -> !raft.isInStep(node));
    return new LogEvent.Leading(
        term,
        nodes,
        raft.voters(),
        all,
        raft.hearsMajority(),
        changesHandled,
        context.now(),
        context.host().syncIntervalMicros());
  }

  private void send(LogRequest.Answer answer, long index) {
    var result = new PeerMessage.CommitResult(answer.call(), index, answer.reply());
    if (answer.mayBeKept()
        && answer.reply() instanceof Reply.Committed(long number)
        && feed.unsettled(number) instanceof Decision decision
        && decision.isKept()) {
      unacknowledged.add(
          new Unacknowledged(
              answer.to(), result, decision.shards(), context.now() + PATIENCE_MICROS));
    } else {
      context.send(answer.to(), result);
    }
  }

  /** Returns whether it is done with. */
  private boolean tryToAcknowledge(Unacknowledged waiting) {
    boolean durable =
        topology.hasMajorities(waiting.shards, node -> raft.isHeldBy(node, waiting.result.index()));
    if (durable) {
      context.send(waiting.to, waiting.result);
    }
    return durable || context.now() > waiting.deadlineMicros;
  }
}
