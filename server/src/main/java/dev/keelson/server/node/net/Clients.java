package dev.keelson.server.node.net;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The connected clients, and the bounds on the memory that they can tie up. */
final class Clients {
  /** Room for several of the largest answers. */
  private static final long BACKLOG_BYTES = 96 << 20;

  private static final int SILENCE_SECONDS = 30;
  private static final int SWEEP_SECONDS = 1;

  private final Traffic traffic;
  private final Supplier<NodeLogic> logic;
  private final Set<ClientConnection> connections = new HashSet<>();
  private final FrameBudget frames;
  private final CallBudget calls;
  private final int maxClients;
  private final long maxTotalBacklogBytes;
  private long totalBacklogBytes;

  Clients(Traffic traffic, Supplier<NodeLogic> logic, long heapBytes, int maxClients) {
    this.maxClients = maxClients;
    this.traffic = traffic;
    this.logic = logic;
    frames = new FrameBudget(Math.max(Limits.FRAME_BYTES, heapBytes / 16), heapBytes / 32);
    calls = new CallBudget(heapBytes);
    maxTotalBacklogBytes = Math.max(BACKLOG_BYTES, heapBytes / 4);
    var _ =
        traffic
            .loop
            .io()
            .scheduleWithFixedDelay(frames::sweep, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
  }

  Connection add(Channel channel, Principal principal) {
    Transport.breakAfterSilence(channel, SILENCE_SECONDS);
    ClientConnection client = new ClientConnection(channel, traffic, this, principal);
    connections.add(client);
    traffic.loop.post(() -> client.introduceTo(logic.get()));
    if (connections.size() > maxClients) {
      client.turnAway(
          Reply.Reason.OVERLOADED,
          "the node has "
              + maxClients
              + " clients, which is all that its heap and open files allow");
    }
    return client;
  }

  void remove(ClientConnection client) {
    connections.remove(client);
    frames.release(client);
  }

  int count() {
    return connections.size();
  }

  FrameBudget frames() {
    return frames;
  }

  CallBudget calls() {
    return calls;
  }

  long backlogBytes() {
    return totalBacklogBytes;
  }

  void onBacklogChange(long bytes) {
    totalBacklogBytes += bytes;
  }

  /** Drops the client that was just sent something if it is too far behind, or else the worst. */
  void boundBacklog(ClientConnection latest) {
    if (latest.backlogBytes() > BACKLOG_BYTES) {
      latest.drop("the client does not read its answers");
    }
    while (totalBacklogBytes > maxTotalBacklogBytes) {
      Collections.max(connections, Comparator.comparingLong(Connection::backlogBytes))
          .drop("clients have too many unread answers, and this one has the most");
    }
  }
}
