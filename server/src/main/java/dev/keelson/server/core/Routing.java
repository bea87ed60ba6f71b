package dev.keelson.server.core;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Says which agent a message is for, so that it passes through no other. A result goes to the agent
 * that made the call. All requests to the sequencer go to its agent, so a release stays behind the
 * request for a decision that was sent before it.
 *
 * <p>This is the one part of the logic that all threads share. Only the core changes it.
 */
final class Routing implements LedgerView.Listener {
  private final CoreContext context;
  private final LedgerView feed;

  /** By agent. It is filled before any agent runs, and has the core where there is none. */
  private final PeerReceiver[] receivers = new PeerReceiver[AgentContext.MAX_AGENTS];

  /** A ledger with the applied revocations, which never changes. */
  private volatile Ledger revocations;

  private volatile boolean retired;

  Routing(CoreContext context, LedgerView feed, PeerReceiver core) {
    this.context = context;
    this.feed = feed;
    revocations = feed.ledger().outline();
    Arrays.fill(receivers, core);
  }

  void add(PeerReceiver receiver) {
    receivers[receiver.agent()] = receiver;
  }

  /** From now on, no agent hears or reaches another node. */
  void retire() {
    retired = true;
  }

  /** The core gets what is to be dropped. */
  PeerReceiver receiverOf(int from, PeerMessage message) {
    int agent =
        switch (message) {
          case PeerMessage.Result result when AgentContext.callerOf(result) != Agent.SEQUENCER ->
              AgentContext.callerOf(result);
          case PeerMessage.ToSequencer _, PeerMessage.TellTime _ -> Agent.SEQUENCER;
          default -> Agent.CORE;
        };
    return receivers[isShutOut(from) ? Agent.CORE : agent];
  }

  /**
   * How one agent passes on messages from some node to whichever agent of this one they are for.
   */
  BiConsumer<Integer, PeerMessage> newCourier() {
    record Envelope(int from, PeerMessage message) {}
    List<Mailbox<Envelope>> mailboxes = new ArrayList<>();
    for (int i = 0; i < receivers.length; i++) {
      int agent = i <= context.tuning().gateways() || i == Agent.SEQUENCER ? i : Agent.CORE;
      mailboxes.add(
          context
              .host()
              .mailbox(agent, mail -> receivers[agent].onMessage(mail.from, mail.message)));
    }
    return (from, message) ->
        mailboxes.get(receiverOf(from, message).agent()).send(new Envelope(from, message));
  }

  /** An agent's way to every node, this one included. */
  PeerSender senderFor(int agent) {
    PeerSender peers = context.host().senderFor(agent);
    BiConsumer<Integer, PeerMessage> courier = newCourier();
    return (to, message) -> {
      if (to == context.node()) {
        courier.accept(to, message);
      } else if (!isShutOut(to)) {
        peers.send(to, message);
      }
    };
  }

  @Override
  public void onBatch(Batch batch) {
    if (feed.ledger().revoked().size() != revocations.revoked().size()) {
      revocations = feed.ledger().outline();
    }
  }

  @Override
  public void onGap(long lastNumber) {
    revocations = feed.ledger().outline();
  }

  private boolean isShutOut(int node) {
    return node != context.node() && (retired || revocations.isRevoked(node));
  }
}
