package dev.keelson.server.sequencer;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.Host;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The context of the sequencer's agent, which also has the time of day and random numbers. */
public final class SequencerContext extends AgentContext {
  /** Only for what any agent may ask of it. */
  private final Host host;

  private final PeerSender sender;
  private final RandomGenerator random;
  private final boolean usesTls;

  /** Call it as part of the core. */
  public SequencerContext(CoreContext core, PeerSender sender) {
    super(core.node(), Agent.SEQUENCER, core.tuning(), core.randomId());
    this.host = core.host();
    this.sender = sender;
    this.random = new SplittableRandom(core.randomId());
    this.usesTls = host.usesTls();
  }

  @Override
  public long now() {
    return host.nowMicros();
  }

  @Override
  public void send(int to, PeerMessage message) {
    sender.send(to, message);
  }

  long wallMillis() {
    return host.wallMillis();
  }

  /** A positive number that no other node or incarnation will draw. */
  long randomId() {
    return randomId(random);
  }

  long silentPinMillis() {
    return host.history().silentPinMillis();
  }

  boolean usesTls() {
    return usesTls;
  }
}
