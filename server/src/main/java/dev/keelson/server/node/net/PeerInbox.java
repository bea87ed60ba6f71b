package dev.keelson.server.node.net;

import dev.keelson.server.host.Agent;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.PeerReceiver;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries what one runner has read from other nodes to the agents that it is for, in order. */
final class PeerInbox {
  /** Past this, the sockets are left unread until the agents have caught up. */
  private static final long MAX_WAITING_BYTES = 16 << 20;

  private final AgentRunner reader;
  private final IntFunction<AgentRunner> agents;
  private final Supplier<NodeLogic> logic;

  /** Without what gateways are sent, which they have asked for. So a slow one stops nobody. */
  private final AtomicLong waitingBytes = new AtomicLong();

  /** By agent, what this poll has brought. */
  private final @Nullable Parcel[] parcels = new Parcel[Agent.SEQUENCER + 1];

  private final Runnable handOver = this::handOver;
  private boolean isEmpty = true;

  PeerInbox(AgentRunner reader, IntFunction<AgentRunner> agents, Supplier<NodeLogic> logic) {
    this.reader = reader;
    this.agents = agents;
    this.logic = logic;
    reader.pauseWhile(this::isBackedUp);
  }

  boolean isBackedUp() {
    return waitingBytes.get() > MAX_WAITING_BYTES;
  }

  void onMessage(int from, PeerMessage message, int length) {
    PeerReceiver receiver = logic.get().receiverOf(from, message);
    int agent = receiver.agent();
    Parcel parcel = parcelFor(agent);
    parcel.events.add(() -> receiver.onMessage(from, message));
    parcel.bytes += agent == Agent.CORE || agent == Agent.SEQUENCER ? length : 0;
  }

  void onArriving(int from) {
    parcelFor(Agent.CORE).events.add(() -> logic.get().onArriving(from));
  }

  void onLinkDown(int node) {
    parcelFor(Agent.CORE).events.add(() -> logic.get().onLinkDown(node));
  }

  private Parcel parcelFor(int agent) {
    if (isEmpty) {
      isEmpty = false;
      reader.post(handOver);
    }
    Parcel parcel = parcels[agent];
    if (parcel == null) {
      parcel = new Parcel();
      parcels[agent] = parcel;
    }
    return parcel;
  }

  /** The core's goes last, so that its notice of a broken link follows that link's messages. */
  private void handOver() {
    isEmpty = true;
    for (int agent = parcels.length - 1; agent >= Agent.CORE; agent--) {
      if (parcels[agent] instanceof Parcel parcel) {
        parcels[agent] = null;
        waitingBytes.addAndGet(parcel.bytes);
        agents.apply(agent).submit(parcel);
      }
    }
  }

  private final class Parcel implements Runnable {
    final List<Runnable> events = new ArrayList<>();
    long bytes;

    @Override
    public void run() {
      waitingBytes.addAndGet(-bytes);
      events.forEach(Runnable::run);
    }
  }
}
