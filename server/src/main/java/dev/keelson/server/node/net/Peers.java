package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Hello;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.wire.PeerMessage;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links with some of the other nodes. All their work is done by one runner of their own. */
final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  /** A thread that has not got round to its work for this long is stalled. */
  private static final long STALLED_NANOS = 500_000_000;

  final Traffic traffic;

  private final int self;
  private final PeerInbox inbox;
  private final Acceptor acceptor;

  /** Other threads read it, for metrics. */
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();

  private final AtomicLong waitingMessages = new AtomicLong();
  private final AtomicLong droppedMessages = new AtomicLong();

  private volatile Set<Integer> members = Set.of();

  // When the core last named the members, and when this runner was last reading.
  private volatile long namedNanos = System.nanoTime();
  private volatile long readNanos = System.nanoTime();

  Peers(int self, Traffic traffic, PeerInbox inbox, Acceptor acceptor) {
    this.self = self;
    this.inbox = inbox;
    this.traffic = traffic;
    this.acceptor = acceptor;
    traffic.runner.every(LinkWatch.TICK, this::tick);
  }

  /** Of one thing for each group of peers, that of this node's group. */
  static <T> T of(int node, List<T> byGroup) {
    return byGroup.get(Math.floorMod(node, byGroup.size()));
  }

  /** Has the messages sent, unless the runner is too far behind. Any thread may call this. */
  void submit(List<PeerOutbox.Letter> letters) {
    if (waitingMessages.get() > NetworkLimits.PEER_UNENCODED_MESSAGES) {
      droppedMessages.addAndGet(letters.size());
      return;
    }
    waitingMessages.addAndGet(letters.size());
    traffic.runner.submit(
        () -> {
          waitingMessages.addAndGet(-letters.size());
          letters.forEach(this::send);
        });
  }

  /** Any thread may call this. */
  void locate(int node, String address) {
    traffic.runner.submit(
        () -> {
          Peer peer = peer(node);
          peer.located = true;
          peer.moveTo(address);
        });
  }

  /**
   * Takes a caller that says it is a node, and answers it if it may be. Any thread may call this.
   */
  Greeting.Arrival expect(
      Channel channel, Hello.Peer hello, Codec<PeerMessage> codec, Runnable answer) {
    return new Greeting.Arrival(
        traffic.runner, () -> peer(hello.node()).admit(channel, hello, codec, answer));
  }

  /** Says with which nodes both lanes are to be kept working. The core repeats it often. */
  void watch(Set<Integer> nodes) {
    members = nodes;
    namedNanos = System.nanoTime();
  }

  // Any thread may ask for the following, and find them a moment out of date.

  /** Whether these nodes' messages are being read and answered. */
  boolean isResponsive() {
    long now = System.nanoTime();
    return now - namedNanos < STALLED_NANOS && now - readNanos < STALLED_NANOS;
  }

  boolean isBulkWorking(int node) {
    return peers.get(node) instanceof Peer peer && peer.isBulkWorking && peer.bulk.isOpen();
  }

  long droppedMessages() {
    return droppedMessages.get();
  }

  /** The connections on which this node sends its small messages. */
  Stream<Connection> controlConnections() {
    return peers.values().stream().flatMap(peer -> peer.control.route().stream());
  }

  long backlogBytes() {
    return peers.values().stream()
        .mapToLong(peer -> peer.control.backlogBytes() + peer.bulk.backlogBytes())
        .sum();
  }

  private void tick() {
    boolean isReading = !inbox.isBackedUp();
    if (isReading) {
      readNanos = System.nanoTime();
    }
    peers.values().forEach(peer -> peer.tick(isReading));
  }

  private void send(PeerOutbox.Letter letter) {
    Peer peer = peer(letter.node());
    if (peer.address == null || !peer.lane(letter.message().bulk()).send(letter.message())) {
      droppedMessages.incrementAndGet();
    }
  }

  private Peer peer(int node) {
    Peer peer = peers.get(node);
    return peer != null ? peer : peers.computeIfAbsent(node, Peer::new);
  }

  private final class Peer {
    final int node;
    final PeerLane control;
    final PeerLane bulk;
    final LinkWatch watch;
    volatile boolean isBulkWorking;

    @Nullable String address;

    /** Whether the logic gave the address, which then overrides the node's own word. */
    boolean located;

    /** The run of the process that last answered at the address. */
    long run;

    /** Whether the last dial failed. Only a change is logged. */
    boolean unreachable;

    Peer(int node) {
      this.node = node;
      control = new PeerLane(self, node, false, traffic, inbox, this::dial, this::isForLogic);
      bulk = new PeerLane(self, node, true, traffic, inbox, this::dial, this::isForLogic);
      watch = new LinkWatch(control, bulk, this::probe);
    }

    boolean isForLogic(PeerMessage message) {
      return watch.passes(message);
    }

    Future<LinkWatch.Probe> probe() {
      return acceptor.probe(node, Objects.requireNonNull(address), control.failures());
    }

    PeerLane lane(boolean isBulk) {
      return isBulk ? bulk : control;
    }

    /** The bulk lane is opened before it is needed, so that an operator learns if it cannot be. */
    void tick(boolean isReading) {
      boolean isMember = members.contains(node);
      control.tick(false);
      bulk.tick(isMember && control.isOpen());
      if (isReading) {
        watch.tick(isMember);
      }
      isBulkWorking = watch.isBulkWorking();
    }

    void moveTo(String newAddress) {
      if (!newAddress.equals(address)) {
        address = newAddress;
        control.hangUp();
        bulk.hangUp();
      }
    }

    /**
     * The node is the process that answers at its address. A restarted one gets in once the links
     * to its last run have broken.
     */
    Connection admit(Channel channel, Hello.Peer hello, Codec<PeerMessage> codec, Runnable answer) {
      PeerLane lane = lane(hello.bulk());
      PeerConnection link = new PeerConnection(channel, lane, hello.run(), codec);
      if (located
          && hello.run() != run
          && (control.route().isPresent() || bulk.route().isPresent())) {
        link.drop(
            "it calls as node %d of %s, but may be a copy: another process has answered as that node at %s"
                .formatted(node, hello.address(), address));
        return link;
      }
      if (!located) {
        moveTo(hello.address());
      }
      lane.onAccepted(link);
      // Only now, so that of two connections the one that carries messages is the later.
      answer.run();
      return link;
    }

    void dial(PeerLane lane, long attempt) {
      Acceptor.Connected onConnected =
          (channel, answer, codec) -> {
            PeerConnection link = new PeerConnection(channel, lane, answer.run(), codec);
            if (!lane.awaits(attempt)) {
              link.end();
              return link;
            }
            run = answer.run();
            control.keepOnly(run);
            bulk.keepOnly(run);
            if (unreachable) {
              LOG.info("Node {} can be reached", node);
            }
            unreachable = false;

            lane.onDialed(link);
            return link;
          };
      Consumer<String> onClosed =
          why -> {
            if (!lane.awaits(attempt)) {
              return;
            }
            if (!unreachable) {
              LOG.info(
                  "Node {} cannot be reached at {}{}: {}",
                  node,
                  address,
                  lane.bulk ? " for large messages" : "",
                  why);
            }
            unreachable = true;
            lane.onFailed();
          };
      acceptor.dial(lane, Objects.requireNonNull(address), onConnected, onClosed);
    }
  }
}
