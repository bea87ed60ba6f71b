package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.BrokenBulkLinks;
import dev.keelson.server.host.GatewayLogic;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HostCounter;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.host.PeerSender;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Scheduler;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's connections, to other nodes on runners of their own, and to clients on their gateways'.
 */
public final class Network implements AutoCloseable {
  /**
   * Who the node is, and where.
   *
   * @param tls null for plain TCP
   */
  public record Settings(int node, InetSocketAddress listen, String advertise, @Nullable Tls tls) {}

  private record Sample(long nanos, long sent, long received) {}

  private final Scheduler scheduler;
  private final ConnectionFaults connectionFaults;
  private final int node;
  private final Acceptor acceptor;
  private final List<Clients> gateways = new ArrayList<>();
  private final ConnectionLimit limit;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final List<Peers> peers = new ArrayList<>();
  private final Resends resends = new Resends();

  /** Where the cluster knows this node. */
  private volatile String ownAddress = "";

  private Sample sample = new Sample(System.nanoTime(), 0, 0);

  /** The logic is asked for only by events, so it need not exist yet. */
  public Network(Settings settings, Scheduler scheduler, Supplier<NodeLogic> logic) {
    this.scheduler = scheduler;
    connectionFaults = new ConnectionFaults(settings.node());
    limit = new ConnectionLimit(ConnectionLimit.filesOfThisProcess(), heapBytes, connectionFaults);
    node = settings.node();
    acceptor = new Acceptor(settings, connectionFaults, limit);
    for (AgentRunner runner : scheduler.peerRunners()) {
      PeerInbox inbox = new PeerInbox(runner, scheduler::runner, logic);
      peers.add(new Peers(settings.node(), new Traffic(runner, connectionFaults), inbox, acceptor));
    }
  }

  /** Gives a gateway its share of the clients, which must be done before listening. */
  public void addGateway(AgentRunner runner, GatewayLogic gateway, int gatewayCount) {
    Traffic own = new Traffic(runner, connectionFaults);

    gateways.add(new Clients(own, gateway, heapBytes / gatewayCount, limit));
    runner.start(gateway);
    runner.pauseWhile(gateway::isBackedUp);
  }

  /** Binds the port. {@code web} sets up the connections that turn out to speak HTTP. */
  public void listen(BiConsumer<Channel, Principal> web) throws IOException {
    acceptor.listen(
        new Acceptor.Inside() {
          @Override
          public Greeting.Arrival addClient(Channel channel, ClientTerms terms) {
            return Collections.min(gateways, Comparator.comparingInt(Clients::assigned))
                .expect(channel, terms);
          }

          @Override
          public Greeting.Arrival addPeer(
              Channel channel, Hello.Peer hello, Codec<PeerMessage> codec, Runnable answer) {
            return Peers.of(hello.node(), peers).expect(channel, hello, codec, answer);
          }

          @Override
          public void serveHttp(Channel channel, Principal principal) {
            web.accept(channel, principal);
          }

          @Override
          public boolean isResponsiveTo(int peer) {
            return Peers.of(peer, peers).isResponsive();
          }
        });
  }

  /**
   * Throws if another process answers as this node of this database. It waits a second at most.
   *
   * @param address where the cluster knows the node
   */
  public void refuseIfCopy(long database, String address) throws IOException {
    new CloneDetector(acceptor, acceptor.belongTo(database), () -> address).checkAtStart();
  }

  /** Like {@link #refuseIfCopy}, but goes on asking in the background once the port is open. */
  public void haltIfCopy(long database, String address, Consumer<Throwable> halt) {
    ownAddress = address;
    new CloneDetector(acceptor, acceptor.belongTo(database), () -> ownAddress).watch(halt);
  }

  /** An agent's way to the other nodes. It must be asked for before the agent runs. */
  public PeerSender senderFor(int agent) {
    PeerOutbox outbox = new PeerOutbox(peers);
    scheduler.runner(agent).onHandOver(outbox::handOver);
    return outbox;
  }

  /** From now on, clients are offered the protocol of this cluster version. */
  public void useVersion(FormatVersion cluster) {
    acceptor.useVersion(cluster);
  }

  public void locate(int peer, String address) {
    if (peer == node) {
      ownAddress = address;
    } else {
      Peers.of(peer, peers).locate(peer, address);
    }
  }

  /** Keeps both lanes with these nodes working. The core must repeat it some times a second. */
  public void watch(List<Integer> members) {
    Set<Integer> nodes = Set.copyOf(members);
    peers.forEach(group -> group.watch(nodes));
    acceptor.setClusterSize(nodes.size());
  }

  /** See {@link BrokenBulkLinks}. */
  public List<Measure> brokenBulkLinks(List<Integer> members) {
    return members.stream()
        .filter(peer -> peer != node && !Peers.of(peer, peers).isBulkWorking(peer))
        .map(BrokenBulkLinks::gaugeOf)
        .toList();
  }

  /** See {@link Resends}. */
  public int resentPerMille() {
    return resends.perMille(peers.stream().flatMap(Peers::controlConnections).toList());
  }

  /** Since the last call, the rate of its busier direction. */
  public long bytesPerSecond() {
    Sample last = sample;
    sample =
        new Sample(
            System.nanoTime(), total(each -> each.bytesSent), total(each -> each.bytesReceived));
    long bytes = Math.max(sample.sent - last.sent, sample.received - last.received);
    return (long) (bytes * 1e9 / Math.max(1, sample.nanos - last.nanos));
  }

  /** Bytes are those of frames, before TLS. */
  public List<Measure> counters() {
    return List.of(
        HostCounter.BYTES_SENT.of(total(each -> each.bytesSent)),
        HostCounter.BYTES_RECEIVED.of(total(each -> each.bytesReceived)),
        HostCounter.SOCKET_WRITES.of(total(each -> each.sends)),
        HostCounter.CONNECTIONS_DROPPED.of(connectionFaults.count()),
        HostCounter.PEER_MESSAGES_DROPPED.of(ofPeers(Peers::droppedMessages)));
  }

  public List<Measure> gauges() {
    return List.of(
        Gauge.CLIENT_CONNECTIONS.of(ofClients(Clients::count)),
        Gauge.CLIENT_BACKLOG_BYTES.of(ofClients(Clients::backlogBytes)),
        Gauge.CLIENT_CALL_BYTES.of(ofClients(each -> each.calls().usedBytes())),
        Gauge.CLIENT_CALLS_WAITING.of(ofClients(each -> each.calls().waitingClaims())),
        Gauge.PEER_BACKLOG_BYTES.of(ofPeers(Peers::backlogBytes)));
  }

  /** Closes the port. The connections end with the scheduler, which must stop after this. */
  @Override
  public void close() {
    acceptor.close();
  }

  private long total(ToLongFunction<Traffic> measure) {
    return ofPeers(each -> measure.applyAsLong(each.traffic))
        + ofClients(each -> measure.applyAsLong(each.traffic()));
  }

  private long ofPeers(ToLongFunction<Peers> measure) {
    return peers.stream().mapToLong(measure).sum();
  }

  /** Reads other threads' figures, so it may be a moment out of date. */
  private long ofClients(ToLongFunction<Clients> measure) {
    return gateways.stream().mapToLong(measure).sum();
  }
}
