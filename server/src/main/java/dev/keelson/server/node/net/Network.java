package dev.keelson.server.node.net;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's connections, as the logic's thread sees them. */
public final class Network implements AutoCloseable {
  /**
   * Who the node is, and where.
   *
   * @param tls null for plain TCP
   */
  public record Settings(int node, InetSocketAddress listen, String advertise, @Nullable Tls tls) {}

  private final int node;
  private final Supplier<NodeLogic> logic;
  private final Traffic traffic;
  private final Acceptor acceptor;
  private final Clients clients;
  private final Peers peers;

  /** The logic is asked for only by events of the loop, so it need not exist yet. */
  public Network(Settings settings, Loop loop, Supplier<NodeLogic> logic) {
    node = settings.node();
    this.logic = logic;
    traffic = new Traffic(loop, new Complaints(node));
    long heapBytes = Runtime.getRuntime().maxMemory();
    ConnectionLimit limit = new ConnectionLimit(heapBytes, traffic.complaints);
    acceptor = new Acceptor(settings, loop, traffic.complaints, limit);
    clients = new Clients(traffic, logic, heapBytes, limit.maxClients());
    peers = new Peers(traffic, logic, acceptor);
  }

  /** Binds the port. {@code web} sets up the connections that turn out to speak HTTP. */
  public void listen(BiConsumer<Channel, Principal> web) throws IOException {
    acceptor.listen(
        new Acceptor.Inside() {
          @Override
          public Connection addClient(Channel channel, Principal principal) {
            return clients.add(channel, principal);
          }

          @Override
          public Connection addPeer(Channel channel, Hello.Peer hello) {
            return peers.add(channel, hello);
          }

          @Override
          public void serveHttp(Channel channel, Principal principal) {
            web.accept(channel, principal);
          }
        });
  }

  public void send(int to, PeerMessage message) {
    if (to == node) {
      traffic.loop.post(() -> logic.get().onMessage(node, message));
    } else {
      peers.send(to, message);
    }
  }

  public void locate(int peer, String address) {
    peers.locate(peer, address);
  }

  /** Sends what this step has queued. */
  public void flush() {
    traffic.flush();
  }

  /** Bytes are those of frames, before TLS. */
  public List<Measure> counters() {
    return List.of(
        new Measure("bytes_sent", traffic.bytesSent),
        new Measure("bytes_received", traffic.bytesReceived),
        new Measure("socket_writes", traffic.sends),
        new Measure("connections_dropped", traffic.complaints.count()),
        new Measure("peer_messages_dropped", peers.droppedMessages()));
  }

  public List<Measure> gauges() {
    return List.of(
        new Measure("client_connections", clients.count()),
        new Measure("client_backlog_bytes", clients.backlogBytes()),
        new Measure("client_call_bytes", clients.calls().usedBytes()),
        new Measure("client_frames_waiting", clients.frames().waitingCount()),
        new Measure("peer_backlog_bytes", peers.backlogBytes()));
  }

  /** Closes the port. The connections end with the loop, which must stop after this. */
  @Override
  public void close() {
    acceptor.close();
  }
}
