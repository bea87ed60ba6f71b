package dev.keelson.server.gateway;

import dev.keelson.server.host.Mailbox;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import java.util.function.LongSupplier;

/** A gateway's context: its clock, and the core's mailbox, through which it reaches every node. */
public final class GatewayContext extends AgentContext {
  final Mailbox<ToCore> core;
  private final LongSupplier clock;

  public GatewayContext(
      int node, int agent, Tuning tuning, long random, LongSupplier clock, Mailbox<ToCore> core) {
    super(node, agent, tuning, random);
    this.clock = clock;
    this.core = core;
  }

  @Override
  public long now() {
    return clock.getAsLong();
  }

  @Override
  public void send(int to, PeerMessage message) {
    core.send(new ToCore.Send(to, message));
  }
}
