package dev.keelson.server.node.net;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.ConnectionLimit.Use;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** One gateway's clients, and the bounds on the memory that they can tie up. */
final class Clients {

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);

  private final Traffic traffic;
  private final GatewayLogic logic;
  private final Set<ClientConnection> connections = new HashSet<>();
  private final AtomicInteger assigned = new AtomicInteger();
  private final Credits calls;
  private final ConnectionLimit limit;
  private final long maxTotalBacklogBytes;
  private long totalBacklogBytes;
  private boolean grantIsDue;

  /** Sweeps until a call that found no room is forgotten. Its client backs off meanwhile. */
  private int crowdedSweeps;

  Clients(Traffic traffic, GatewayLogic logic, long heapBytes, ConnectionLimit limit) {
    this.limit = limit;
    this.traffic = traffic;
    this.logic = logic;
    calls = Intake.creditsFor(heapBytes);
    maxTotalBacklogBytes = Math.max(NetworkLimits.CLIENT_BACKLOG_BYTES, heapBytes / 4);
    traffic.runner.every(SWEEP_PERIOD, this::sweep);
  }

  /** Counts a client that is on its way here. Any thread may call this. */
  Greeting.Arrival expect(Channel channel, ClientTerms terms) {
    assigned.incrementAndGet();
    Background.whenDone(channel.closeFuture(), assigned::decrementAndGet);
    return new Greeting.Arrival(traffic.runner, () -> add(channel, terms));
  }

  /** The clients that are here or on their way. Any thread may call this. */
  int assigned() {
    return assigned.get();
  }

  Traffic traffic() {
    return traffic;
  }

  private Connection add(Channel channel, ClientTerms terms) {

    ClientConnection client = new ClientConnection(channel, traffic, this, terms);
    connections.add(client);
    traffic.runner.post(() -> client.introduceTo(logic));
    return client;
  }

  /** Returns whether there is room for the session, and otherwise turns the client away. */
  boolean admits(ClientConnection client, Request.Open open) {
    boolean isOperator = open.operator() && client.principal().role() == Principal.Role.ADMIN;
    if (limit.admitsSession(client.channel, isOperator ? Use.OPERATOR : Use.WORKSTATION)) {
      return true;
    }
    client.turnAway(
        Reply.Reason.OVERLOADED,
        "the node has %s clients, which is all that its heap and open files allow"
            .formatted(limit.maxWorkstations()));
    return false;
  }

  void remove(ClientConnection client) {
    connections.remove(client);
  }

  int count() {
    return connections.size();
  }

  Credits calls() {
    return calls;
  }

  /** Credit for calls may have come free. */
  void grantSoon() {
    if (calls.waitingClaims() > 0 && !grantIsDue) {
      grantIsDue = true;
      traffic.runner.submit(
          () -> {
            grantIsDue = false;
            calls.grant();
          });
    }
  }

  void onNoRoom() {
    crowdedSweeps = 3;
  }

  long backlogBytes() {
    return totalBacklogBytes;
  }

  void onBacklogChange(long bytes) {
    totalBacklogBytes += bytes;
  }

  /** Drops the client that was just sent something if it is too far behind, or else the worst. */
  void boundBacklog(ClientConnection latest) {
    if (latest.backlogBytes() > NetworkLimits.CLIENT_BACKLOG_BYTES) {
      latest.drop("the client does not read its answers");
    }
    while (totalBacklogBytes > maxTotalBacklogBytes) {
      Collections.max(connections, Comparator.comparingLong(Connection::backlogBytes))
          .drop("clients have too many unread answers, and this one has the most");
    }
  }

  private void sweep() {
    boolean contended = calls.isContended() || crowdedSweeps > 0;
    crowdedSweeps = Math.max(0, crowdedSweeps - 1);
    List.copyOf(connections).forEach(client -> client.sweep(contended));
    grantSoon();
  }
}
