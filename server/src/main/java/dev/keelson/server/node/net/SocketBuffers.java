package dev.keelson.server.node.net;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The buffers through which all of an agent's sockets are read and written. They stay in the
 * processor's cache, where a pool, promise or queue of each socket's own would not.
 */
final class SocketBuffers {
  /** The most plain text that goes through them at once. */
  static final int BYTES = 128 << 10;

  /** An engine wants room for a whole record, however little it is given. */
  private static final int RECORD_BYTES = 32 << 10;

  /** One buffer, with its address, which the system call would otherwise ask the JVM for. */
  static final class Buffer {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(BYTES + RECORD_BYTES);
    private final long address = MemorySegment.ofBuffer(bytes).address();

    /** Replaces the contents with what has arrived. Returns false at the end of the stream. */
    boolean receive(Socket socket) throws IOException {
      int count = socket.recvAddress(address, 0, BYTES);
      bytes.clear().limit(Math.max(0, count));
      return count >= 0;
    }

    /** Sends as much of what remains as the kernel takes. */
    void send(Socket socket) throws IOException {
      bytes.position(
          bytes.position() + socket.sendAddress(address, bytes.position(), bytes.limit()));
    }
  }

  // Input has its own, since a call may be answered while the next ones are still in them.
  final Buffer received = new Buffer();
  final ByteBuffer opened = ByteBuffer.allocateDirect(BYTES);
  final Buffer plain = new Buffer();
  final Buffer sealed = new Buffer();
}
