package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.loop.AgentRunner;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What the connections of one agent share: buffers, totals, and the list to flush. */
final class Traffic {
  final AgentRunner runner;
  final Complaints complaints;
  final byte[] scratch = new byte[64 << 10];

  // Other threads may read these, for metrics.
  long bytesSent;
  long bytesReceived;
  long sends;

  private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
  private final Output frame = new Output();
  private @Nullable Object encoded;

  Traffic(AgentRunner runner, Complaints complaints) {
    this.runner = runner;
    this.complaints = complaints;
  }

  /** A message's frame, valid until the next call. One sent to several in a row is encoded once. */
  @SuppressWarnings("ReferenceEquality")
  <T> Output encode(Codec<T> codec, T message) {
    if (message != encoded) {
      frame.clear();
      codec.writeFrame(message, frame);
      encoded = message;
    }
    return frame;
  }

  void flushLater(Connection connection) {
    unflushed.add(connection);
  }

  void flush() {
    for (Connection connection : unflushed) {
      connection.flush();
    }
    sends += unflushed.size();
    unflushed.clear();
    frame.clear();
    encoded = null;
  }
}
