package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What the connections on the logic's thread share: buffers, totals, and the list to flush. */
final class Traffic {
  final Loop loop;
  final Complaints complaints;
  final byte[] scratch = new byte[64 << 10];
  long bytesSent;
  long bytesReceived;
  long sends;

  private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
  private final Output frame = new Output();
  private @Nullable Object encoded;

  Traffic(Loop loop, Complaints complaints) {
    this.loop = loop;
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

  /** Nodes go first, since many clients wait for what one of them is sent. */
  void flushLater(Connection connection) {
    if (connection instanceof ClientConnection) {
      unflushed.addLast(connection);
    } else {
      unflushed.addFirst(connection);
    }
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
