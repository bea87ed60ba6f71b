package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Hello;
import dev.keelson.server.host.NodeLogic;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.wire.PeerMessage;
import io.netty.channel.Channel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links to and from the other nodes. */
final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final long PROGRESS_NANOS = 100_000_000;

  private final Traffic traffic;
  private final PeerInbox inbox;
  private final Supplier<NodeLogic> logic;
  private final Acceptor acceptor;
  private final Int2ObjectOpenHashMap<Peer> peers = new Int2ObjectOpenHashMap<>();
  private final Resends resends = new Resends();
  private long droppedMessages;

  Peers(Traffic traffic, PeerInbox inbox, Supplier<NodeLogic> logic, Acceptor acceptor) {
    this.inbox = inbox;
    this.traffic = traffic;
    this.logic = logic;
    this.acceptor = acceptor;
  }

  void send(int node, PeerMessage message) {
    Peer peer = peer(node);
    if (peer.address == null || !(message.bulk() ? peer.bulk : peer.control).send(message)) {
      droppedMessages++;
    }
  }

  void locate(int node, String address) {
    Peer peer = peer(node);
    peer.located = true;
    peer.moveTo(address);
  }

  /**
   * Takes a caller that says it is a node, and answers it if it may be. Any thread may call this.
   */
  Greeting.Arrival expect(
      Channel channel, Hello.Peer hello, Codec<PeerMessage> codec, Runnable answer) {
    return new Greeting.Arrival(
        inbox.traffic.runner,
        () -> {
          Transport.breakAfterSilence(channel, NetworkLimits.PEER_SILENCE_SECONDS);
          Inbound link = new Inbound(channel, hello, codec);
          inbox.add(() -> admit(link, answer), 0);
          return link;
        });
  }

  /**
   * Takes a node's connection in place of its last, from which nothing more is heard. The node is
   * the process that answers at its address. A restarted one gets in once the links to its last run
   * have broken.
   */
  private void admit(Inbound link, Runnable answer) {
    Hello.Peer hello = link.hello;
    Peer peer = peer(hello.node());
    if (peer.isAnotherThan(hello.run())) {
      String why =
          "it calls as node %d of %s, but may be a copy: another process has answered as that node at %s"
              .formatted(peer.node, hello.address(), peer.address);
      inbox.traffic.runner.submit(() -> link.drop(why));
      return;
    }
    if (!peer.located) {
      peer.moveTo(hello.address());
    }
    if (peer.inbound.get(hello.bulk()) instanceof Inbound old) {
      old.retire();
    }
    peer.inbound.put(hello.bulk(), link);
    link.isHeard = true;
    // Only now, so that of two connections the one that carries messages is the later.
    inbox.traffic.runner.submit(answer);
  }

  long droppedMessages() {
    return droppedMessages;
  }

  int resentPerMille() {
    return resends.perMille(
        peers.values().stream().flatMap(peer -> peer.control.connection().stream()).toList());
  }

  long backlogBytes() {
    return peers.values().stream()
        .mapToLong(peer -> peer.control.backlogBytes() + peer.bulk.backlogBytes())
        .sum();
  }

  private Peer peer(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      peer = new Peer(node);
      peers.put(node, peer);
    }
    return peer;
  }

  private final class Peer {
    final int node;
    final PeerLane control;
    final PeerLane bulk;

    /** By whether it is the bulk lane. */
    final Map<Boolean, Inbound> inbound = new HashMap<>();

    @Nullable String address;

    /** Whether the logic gave the address, which then overrides the node's own word. */
    boolean located;

    /** The run of the process that last answered at the address. */
    long run;

    /** Whether the last dial failed. Only a change is logged. */
    boolean unreachable;

    Peer(int node) {
      this.node = node;
      control = new PeerLane(node, false, traffic, this::dial, this::reportDown);
      bulk = new PeerLane(node, true, traffic, this::dial, this::reportDown);
    }

    void moveTo(String newAddress) {
      if (!newAddress.equals(address)) {
        address = newAddress;
        control.disconnect();
        bulk.disconnect();
      }
    }

    boolean isAnotherThan(long claimed) {
      return located
          && claimed != run
          && (control.connection().isPresent() || bulk.connection().isPresent());
    }

    /** Ends the links with every other process that has passed for this node. */
    void onAnsweredBy(long answering) {
      if (answering != run) {
        run = answering;
        control.disconnect();
        bulk.disconnect();
      }
      for (Inbound link : List.copyOf(inbound.values())) {
        if (link.hello.run() != run) {
          link.retire();
        }
      }
    }

    void dial(PeerLane lane) {
      Acceptor.Connected onConnected =
          (channel, answer, codec) -> {
            onAnsweredBy(answer.run());
            Transport.sendInBursts(channel);
            Transport.breakAfterSilence(channel, NetworkLimits.PEER_SILENCE_SECONDS);
            if (unreachable) {
              LOG.info("Node {} can be reached", node);
            }
            unreachable = false;
            return lane.onConnected(channel, codec);
          };
      Consumer<String> onFailed =
          why -> {
            if (!unreachable) {
              LOG.info("Node {} cannot be reached at {}: {}", node, address, why);
            }
            unreachable = true;
            lane.onFailed();
          };
      acceptor.dial(
          node, Objects.requireNonNull(address), lane.bulk, lane.failures(), onConnected, onFailed);
    }

    void reportDown() {
      traffic.runner.post(() -> logic.get().onLinkDown(node));
    }
  }

  /** The connection is the reader's, and whether it is heard is the core's to say. */
  private final class Inbound extends Connection {
    private final Hello.Peer hello;
    private final Codec<PeerMessage> codec;
    private boolean isHeard;
    private long toldNanos = System.nanoTime() - PROGRESS_NANOS;

    Inbound(Channel channel, Hello.Peer hello, Codec<PeerMessage> codec) {
      super(channel, inbox.traffic);
      this.hello = hello;
      this.codec = codec;
    }

    @Override
    public void onFrame(byte[] bytes, int length) {
      PeerMessage message = codec.decode(bytes, 0, length);
      inbox.add(() -> tell(core -> core.onMessage(hello.node(), message)), length);
    }

    @Override
    void onPartialInput() {
      if (hello.bulk() && System.nanoTime() - toldNanos >= PROGRESS_NANOS) {
        toldNanos = System.nanoTime();
        inbox.add(() -> tell(core -> core.onArriving(hello.node())), 0);
      }
    }

    @Override
    void onEnd() {
      inbox.add(this::retire, 0);
    }

    private void tell(Consumer<NodeLogic> event) {
      if (isHeard) {
        Peers.this.traffic.runner.post(() -> event.accept(logic.get()));
      }
    }

    private void retire() {
      if (isHeard) {
        isHeard = false;
        Peer peer = peer(hello.node());
        peer.inbound.remove(hello.bulk());
        peer.reportDown();
        inbox.traffic.runner.submit(this::end);
      }
    }
  }
}
