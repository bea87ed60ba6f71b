package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.NotInVersionException;
import dev.keelson.protocol.Output;
import dev.keelson.server.wire.PeerMessage;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection with another node, whichever of the two has dialed it. */
final class PeerConnection extends Connection {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final long PROGRESS_NANOS = 100_000_000;

  /** Names the process at the other end. */
  final long run;

  private final PeerLane lane;
  private final Codec<PeerMessage> codec;

  /** The kinds of message that have been logged as too new for this connection. */
  private final Set<Class<?>> unsendable = new HashSet<>();

  private long toldNanos = System.nanoTime() - PROGRESS_NANOS;

  PeerConnection(Channel channel, PeerLane lane, long run, Codec<PeerMessage> codec) {
    super(channel, lane.traffic);
    this.lane = lane;
    this.run = run;
    this.codec = codec;
    Transport.sendInBursts(channel);
  }

  /** A message that the other node is too old for is lost, as any may be, but not silently. */
  void send(PeerMessage message) {
    try {
      send(codec, message);
    } catch (NotInVersionException e) {
      if (unsendable.add(message.getClass())) {
        LOG.error("Node {} runs too old a release for a message: {}", lane.node, e.getMessage());
      }
    }
  }

  /** Sends frames that were encoded in the newest version. */
  void sendNewest(Output frames) {
    if (codec.equals(PeerMessage.CODEC)) {
      send(frames);
    } else {
      new Frames(new byte[0], (bytes, length) -> send(PeerMessage.CODEC.decode(bytes, 0, length)))
          .read(ByteBuffer.wrap(frames.array(), 0, frames.size()));
    }
  }

  @Override
  public void onFrame(byte[] bytes, int length) {
    if (!hasEnded()) {
      lane.onMessage(this, codec.decode(bytes, 0, length), length);
    }
  }

  @Override
  void onPartialInput() {
    lane.onHeard();
    if (lane.bulk && !isInTinyFrame() && System.nanoTime() - toldNanos >= PROGRESS_NANOS) {
      toldNanos = System.nanoTime();
      lane.inbox.onArriving(lane.node);
    }
  }

  @Override
  void onEnd() {
    lane.onEnded(this);
  }
}
