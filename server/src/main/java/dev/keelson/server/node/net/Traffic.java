package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.loop.AgentRunner;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** What the connections of one agent share: buffers, totals, and the list to flush. */
final class Traffic {
  private static final int MAX_SPARE = 64;

  final AgentRunner runner;
  final ConnectionFaults connectionFaults;
  final byte[] scratch = new byte[64 << 10];
  final SocketBuffers buffers = new SocketBuffers();

  // Other threads may read these, for metrics.
  long bytesSent;
  long bytesReceived;
  long sends;

  private final ArrayDeque<Connection> unflushed = new ArrayDeque<>();
  private final ArrayDeque<Output> spare = new ArrayDeque<>();

  // The last message that was encoded, and where its frame lies.
  private @Nullable Object encoded;
  private @Nullable Codec<?> encodedBy;
  private @Nullable Output encodedIn;
  private int encodedAt;
  private int encodedBytes;

  Traffic(AgentRunner runner, ConnectionFaults connectionFaults) {
    this.runner = runner;
    this.connectionFaults = connectionFaults;
    runner.onFlush(this::flush);
  }

  /** Adds a message's frame. One that is sent to several in a row is encoded once. */
  @SuppressWarnings("ReferenceEquality")
  <T> void encode(Codec<T> codec, T message, Output out) {
    if (message == encoded && codec == encodedBy && encodedIn != null) {
      out.append(encodedIn.array(), encodedAt, encodedBytes);
    } else {
      int start = out.size();
      codec.writeFrame(message, out);
      encoded = message;
      encodedBy = codec;
      encodedAt = start;
      encodedIn = out;
      encodedBytes = out.size() - encodedAt;
    }
  }

  /** An empty buffer for a connection, which will be flushed after this step. */
  Output borrowUntilFlush(Connection connection) {
    unflushed.add(connection);
    return spare.isEmpty() ? new Output() : spare.pop();
  }

  void clear(Output out) {
    out.clear();
    encoded = null;
    encodedIn = null;
  }

  void giveBack(Output out) {
    clear(out);
    if (spare.size() < MAX_SPARE && out.array().length <= 2 * Outlet.DIRECT_BYTES) {
      spare.push(out);
    }
  }

  private void flush() {
    sends += unflushed.size();
    while (unflushed.poll() instanceof Connection connection) {
      connection.flush();
    }
  }
}
