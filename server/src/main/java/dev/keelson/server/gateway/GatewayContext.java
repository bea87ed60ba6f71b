package dev.keelson.server.gateway;

import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import java.util.function.LongSupplier;

/** A gateway's context: its clock, the core's mailbox, and its own way to the nodes. */
public final class GatewayContext extends AgentContext {
  final Mailbox<ToCore> core;
  final int agent;
  private final LongSupplier clock;
  private final PeerSender sender;

  public GatewayContext(
      int node,
      int agent,
      Tuning tuning,
      long random,
      LongSupplier clock,
      Mailbox<ToCore> core,
      PeerSender sender) {
    super(node, agent, tuning, random);
    this.clock = clock;
    this.core = core;
    this.agent = agent;
    this.sender = sender;
  }

  @Override
  public long now() {
    return clock.getAsLong();
  }

  @Override
  public void send(int to, PeerMessage message) {
    if (to == node() && !(message instanceof PeerMessage.ToSequencer)) {
      core.send(new ToCore.Send(message)); // So that it counts towards that mailbox's bound.
    } else {
      sender.send(to, message);
    }
  }
}
