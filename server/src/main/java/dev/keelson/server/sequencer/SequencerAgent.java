package dev.keelson.server.sequencer;

import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.wire.PeerMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The agent that validates and orders commits while its node leads. It has no disk, socket or timer
 * of its own: requests come decoded, and entries and their answers go to the core, whose ticks it
 * shares. Nothing that it holds outlives a term (I2).
 */
public final class SequencerAgent implements Agent, PeerReceiver {
  private final SequencerContext context;
  private final Mailbox<LogRequest> core;

  /** Null while this node does not lead. */
  private @Nullable Term term;

  public SequencerAgent(SequencerContext context, Mailbox<LogRequest> core) {
    this.context = context;
    this.core = core;
  }

  /** Takes a message from the core. */
  public void onEvent(LogEvent event) {
    switch (event) {
      case LogEvent.Leading group -> termOf(group).onLeading(group);
      case LogEvent.Established start -> {
        Term current = termOf(start.group());
        current.start = start;
        current.onLeading(start.group());
      }
      case LogEvent.Committed committed ->
          Objects.requireNonNull(sequencer()).onCommitted(committed);
      case LogEvent.Deposed _ -> term = null;
      case LogEvent.LinkDown(int node) -> {
        if (sequencer() instanceof Sequencer current) {
          current.onLinkDown(node);
        }
      }
    }
  }

  @Override
  public int agent() {
    return SEQUENCER;
  }

  @Override
  public void onMessage(int from, PeerMessage message) {
    if (message instanceof PeerMessage.TellTime answer) {
      if (term != null) {
        term.clock.onAnswer(from, answer);
      }
    } else if (sequencer() instanceof Sequencer current) {
      current.onMessage(from, (PeerMessage.ToSequencer) message);
    } else if (message instanceof PeerMessage.Decide decide) {
      decline(from, decide.call());
    } else if (message instanceof PeerMessage.DecideOnceStaged(PeerMessage.Decide decide)) {
      context.send(from, new PeerMessage.StageFirst(decide.call()));
    } else if (message instanceof PeerMessage.DecideRound round) {
      round.requests().forEach(one -> context.send(from, new PeerMessage.StageFirst(one.call())));
    } else if (message instanceof PeerMessage.Forward forward) {
      decline(from, forward.call());
    }
  }

  @Override
  public long step() {
    if (term != null) {
      term.step();
    }
    return context.takeWakeTime();
  }

  private void decline(int from, long call) {
    Reply refusal =
        new Reply.Refused(Reply.Reason.UNAVAILABLE, "The sequencer is changing its leader");
    context.send(from, new PeerMessage.CommitResult(call, 0, refusal));
  }

  private Term termOf(LogEvent.Leading group) {
    term = term == null ? new Term(group) : term;
    return term;
  }

  private @Nullable Sequencer sequencer() {
    return term == null ? null : term.sequencer();
  }

  private final class Term {
    final ClusterClock clock = new ClusterClock(context);
    final LogLink log;

    /** The state that the term starts from, once the core has sent it. */
    LogEvent.@Nullable Established start;

    /** Null until there is a {@link #start} and the wait for the clocks is over. */
    private @Nullable Sequencer sequencer;

    /** Whether the core has reported on the group since the sequencer last ticked. */
    private boolean tickIsDue;

    Term(LogEvent.Leading group) {
      log = new LogLink(core, group);
    }

    void onLeading(LogEvent.Leading group) {
      log.onLeading(group, context.now());
      clock.tick(group.nodes(), group.voters(), start != null);
      tickIsDue = true;
    }

    void step() {
      if (sequencer() instanceof Sequencer current) {
        if (tickIsDue) {
          tickIsDue = false;
          current.tick();
        }
        current.step();
      }
    }

    /**
     * Null until every earlier decision is known and the time has been asked for. A sequencer
     * begins by numbering commits.
     */
    @Nullable Sequencer sequencer() {
      if (sequencer == null && start != null && !clock.isAwaited()) {
        sequencer = new Sequencer(context, log, start, clock);
      }
      return sequencer;
    }
  }
}
