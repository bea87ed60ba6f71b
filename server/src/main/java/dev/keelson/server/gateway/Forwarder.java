package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Forward;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Passes repeatable requests to the sequencer's leader, again and again until it answers. */
final class Forwarder {
  private static final long RESEND_MICROS = 500_000;
  private static final long SILENT_MICROS = 400_000;
  private static final int MAX_IN_FLIGHT = 1 << 15;

  private final AgentContext context;
  private final CoreLink core;
  private final Set<Forwarded> inFlight = new LinkedHashSet<>();

  Forwarder(AgentContext context, CoreLink core) {
    this.context = context;
    this.core = core;
  }

  boolean isFull() {
    return inFlight.size() >= MAX_IN_FLIGHT;
  }

  /** The reply comes once this node's feed has caught up with it, unless the session ends first. */
  void forward(Session session, Request.Sequenced request, Consumer<Reply> then) {
    Forwarded forwarded = new Forwarded(session, request, then);
    inFlight.add(forwarded);
    forwarded.sendIfDue();
  }

  /** Sends a message once, without retries. Losing it only costs time. */
  void hint(PeerMessage.ToSequencer message) {
    if (core.leader() != 0) {
      context.send(core.leader(), message);
    }
  }

  void release(Session session, long reservation) {
    if (reservation != 0) {
      hint(new PeerMessage.Release(session.name, reservation));
    }
  }

  void tick() {
    for (Forwarded forwarded : List.copyOf(inFlight)) {
      if (forwarded.session.closed) {
        forwarded.end();
      } else {
        forwarded.sendIfDue();
      }
    }
  }

  private final class Forwarded {
    private final Session session;
    private final Forward message;
    private final Consumer<Reply> then;
    private long sentTerm;
    private long resendMicros;

    Forwarded(Session session, Request.Sequenced request, Consumer<Reply> then) {
      this.session = session;
      this.then = then;
      this.message =
          new Forward(
              context.openCall((_, result) -> onCommitResult((CommitResult) result)),
              session.link.principal(),
              request);
    }

    void sendIfDue() {
      if (core.leader() != 0
          && (core.term() != sentTerm || context.now() >= resendMicros)
          && !reservesForSilentClient()) {
        sentTerm = core.term();
        resendMicros = context.now() + RESEND_MICROS;
        context.send(core.leader(), message);
      }
    }

    /**
     * Whether this asks for a reservation for a silent client. If it were resent, a new leader
     * would give it a whole new lease.
     */
    private boolean reservesForSilentClient() {
      return message.request() instanceof Request.Reserve
          && context.now() - session.heardMicros > SILENT_MICROS;
    }

    private void onCommitResult(CommitResult commitResult) {
      if (commitResult.index() == 0) {
        resendMicros = context.now();
      } else {
        end();
        core.whenApplied(commitResult.index(), () -> then.accept(commitResult.reply()));
      }
    }

    void end() {
      context.closeCall(message.call());
      inFlight.remove(this);
    }
  }
}
