package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.wire.PeerMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the two send-only connections to another node. It is dialed when there is something to
 * send, and what is sent meanwhile waits for that one attempt.
 */
final class PeerLane {
  /** Makes one attempt, which ends in {@link #onConnected} or {@link #onFailed}. */
  interface Dialer {
    void dial(PeerLane lane);
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerLane.class);
  private static final long REDIAL_NANOS = 100_000_000;

  final int node;
  final boolean bulk;
  private final Traffic traffic;
  private final Dialer dialer;
  private final Runnable onDown;

  /** Frames in the newest version, for the connection that is being made. */
  private final Output waiting = new Output();

  private Codec<PeerMessage> codec = PeerMessage.CODEC;
  private @Nullable Connection connection;

  /** The kinds of message that have been logged as too new for this connection. */
  private final Set<Class<?>> unsendable = new HashSet<>();

  private boolean dialing;
  private int failures;
  private long lastDialNanos = System.nanoTime() - REDIAL_NANOS;

  PeerLane(int node, boolean bulk, Traffic traffic, Dialer dialer, Runnable onDown) {
    this.node = node;
    this.bulk = bulk;
    this.traffic = traffic;
    this.dialer = dialer;
    this.onDown = onDown;
  }

  long backlogBytes() {
    return connection == null ? waiting.size() : connection.backlogBytes();
  }

  /** Returns false if the message was dropped because the other node is too far behind. */
  boolean send(PeerMessage message) {
    if (backlogBytes()
        >= (bulk ? NetworkLimits.PEER_BULK_BACKLOG_BYTES : NetworkLimits.PEER_BACKLOG_BYTES)) {
      return false;
    }
    if (connection != null) {
      sendOn(connection, message);
    } else {
      PeerMessage.CODEC.writeFrame(message, waiting);
      dialSoon();
    }
    return true;
  }

  Connection onConnected(Channel channel, Codec<PeerMessage> agreed) {
    Connection opened = new Outbound(channel);
    codec = agreed;
    unsendable.clear();
    if (agreed.equals(PeerMessage.CODEC)) {
      opened.send(waiting);
    } else {
      new Frames(
              new byte[0],
              (bytes, length) -> sendOn(opened, PeerMessage.CODEC.decode(bytes, 0, length)))
          .read(Unpooled.wrappedBuffer(waiting.array(), 0, waiting.size()));
    }
    endAttempt();
    connection = opened;
    return opened;
  }

  Optional<Connection> connection() {
    return Optional.ofNullable(connection);
  }

  int failures() {
    return failures;
  }

  void onFailed() {
    failures++;
    endAttempt();
    onDown.run();
  }

  void disconnect() {
    if (connection != null) {
      connection.end();
    }
  }

  /** A message that the other node is too old for is lost, as any may be, but not silently. */
  private void sendOn(Connection open, PeerMessage message) {
    try {
      open.send(codec, message);
    } catch (NotInVersionException e) {
      if (unsendable.add(message.getClass())) {
        LOG.error("Node {} runs too old a release for a message: {}", node, e.getMessage());
      }
    }
  }

  private void dialSoon() {
    if (!dialing) {
      dialing = true;
      long delay = Math.max(0, lastDialNanos + REDIAL_NANOS - System.nanoTime());
      lastDialNanos = System.nanoTime() + delay;
      traffic.runner.schedule(() -> dialer.dial(this), delay);
    }
  }

  private void endAttempt() {
    dialing = false;
    waiting.clear();
  }

  private final class Outbound extends Connection {
    Outbound(Channel channel) {
      super(channel, PeerLane.this.traffic);
    }

    @Override
    public void onFrame(byte[] bytes, int length) {
      throw new MalformedException("node " + node + " wrote to a one-way connection");
    }

    @Override
    void onEnd() {
      connection = null;
      onDown.run();
    }
  }
}
