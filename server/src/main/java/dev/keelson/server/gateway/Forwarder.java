package dev.keelson.server.gateway;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.Principal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Passes repeatable requests to the sequencer's leader, again and again until it answers. */
final class Forwarder {
  private static final long RESEND_MICROS = 500_000;

  /** A request of many megabytes takes a while to carry out, and is costly to repeat. */
  private static final long BULK_RESEND_MICROS = 5_000_000;

  private static final long SILENT_MICROS = 400_000;

  private final AgentContext context;
  private final CoreLink core;

  /** Sends a message in the packet of the next staged writes. */
  private final BiConsumer<Integer, PeerMessage> withBatches;

  private final Set<Forwarded> inFlight = new LinkedHashSet<>();

  Forwarder(AgentContext context, CoreLink core, BiConsumer<Integer, PeerMessage> withBatches) {
    this.withBatches = withBatches;
    this.context = context;
    this.core = core;
  }

  boolean isFull() {
    return inFlight.size() >= GatewayLimits.MAX_FORWARDED_CALLS;
  }

  /** The reply comes once this node's feed has caught up with it, unless the session ends first. */
  void forward(Session session, Request.Sequenced request, Consumer<Reply> then) {
    // A reservation that was resent for a silent client would get a whole lease from a new leader.
    BooleanSupplier isHeldBack =
        () ->
            request instanceof Request.Reserve
                && context.now() - session.heardMicros > SILENT_MICROS;
    long turnMicros = request instanceof Request.Reserve ? session.turns.usualMicros() : 0;
    new Forwarded(
            session.link.principal(), request, turnMicros, () -> session.closed, isHeldBack, then)
        .begin();
  }

  /** The same for a request of the gateway's own. */
  void forward(
      Principal principal,
      Request.Sequenced request,
      BooleanSupplier isAbandoned,
      Consumer<Reply> then) {
    new Forwarded(principal, request, 0, isAbandoned, () -> false, then).begin();
  }

  /** Ends a reservation that no commit will end, unless it is 0. */
  void release(Session session, long reservation) {
    if (reservation != 0) {
      hint(new PeerMessage.Release(session.name, reservation));
    }
  }

  /** Sends a message once, without retries. Losing it only costs time. */
  void hint(PeerMessage.ToSequencer message) {
    if (core.leader() != 0) {
      context.send(core.leader(), message);
    }
  }

  void tick() {
    for (Forwarded forwarded : List.copyOf(inFlight)) {
      if (forwarded.isAbandoned.getAsBoolean()) {
        forwarded.end();
      } else {
        forwarded.sendIfDue();
      }
    }
  }

  private final class Forwarded {
    private final BooleanSupplier isAbandoned;
    private final BooleanSupplier isHeldBack;
    private final Forward message;
    private final Consumer<Reply> then;
    private long sentTerm;
    private long resendMicros;
    private long backoffMicros;

    Forwarded(
        Principal principal,
        Request.Sequenced request,
        long turnMicros,
        BooleanSupplier isAbandoned,
        BooleanSupplier isHeldBack,
        Consumer<Reply> then) {
      this.isAbandoned = isAbandoned;
      this.isHeldBack = isHeldBack;
      this.then = then;
      this.message =
          new Forward(
              context.openCall((_, result) -> onCommitResult((CommitResult) result)),
              principal,
              request,
              turnMicros);
    }

    void begin() {
      inFlight.add(this);
      sendIfDue();
    }

    void sendIfDue() {
      long now = isBulk() ? context.linkNow(core.leader()) : context.now();
      if (core.leader() != 0
          && (core.term() != sentTerm || now >= resendMicros)
          && !isHeldBack.getAsBoolean()) {
        // An unanswered reservation is mostly queued, and repeats would slow down its queue.
        boolean backsOff = core.term() == sentTerm && message.request() instanceof Request.Reserve;
        backoffMicros =
            Math.clamp(backsOff ? 2 * backoffMicros : 0, RESEND_MICROS, BULK_RESEND_MICROS);
        sentTerm = core.term();
        resendMicros = context.now() + (isBulk() ? BULK_RESEND_MICROS : backoffMicros);
        // Thousands of readers a second would each cost the leader a packet.
        if (message.request() instanceof Request.Reserve reserve
            && reserve.holdMillis() > 0
            && reserve.exclusive().pageCount() == 0
            && !isBulk()) {
          withBatches.accept(core.leader(), message);
        } else {
          context.send(core.leader(), message);
        }
      }
    }

    /** Whether it or its answer may be large. */
    private boolean isBulk() {
      return message.bulk() || message.request() instanceof Request.Claims(ClaimCall.Show _);
    }

    private void onCommitResult(CommitResult commitResult) {
      if (commitResult.index() == 0) {
        backoffMicros = 0;
        resendMicros = context.now() + (isBulk() ? RESEND_MICROS : 0);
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
