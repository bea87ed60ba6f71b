package dev.keelson.server.node.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The receiving side of a socket, straight from the kernel into the {@link SocketBuffers}. */
final class Inlet {
  /** Then the other sockets have their turn. */
  private static final int MAX_READS_IN_A_ROW = 8;

  private final Socket socket;
  private final @Nullable SSLEngine engine;
  private final SocketBuffers buffers;

  private Inlet(Socket socket, @Nullable SSLEngine engine, SocketBuffers buffers) {
    this.socket = socket;
    this.engine = engine;
    this.buffers = buffers;
  }

  /**
   * Null if only Netty can read this channel. BoringSSL keeps a part of a record itself, so either
   * may read next. With the JDK's TLS that part would be in Netty's handler.
   */
  static @Nullable Inlet of(Channel channel, SocketBuffers buffers) {
    SSLEngine engine =
        channel.pipeline().get(SslHandler.class) instanceof SslHandler tls ? tls.engine() : null;
    return channel instanceof UnixChannel unix
            && unix.fd() instanceof Socket socket
            && (engine == null || engine instanceof ReferenceCountedOpenSslEngine)
        ? new Inlet(socket, engine, buffers)
        : null;
  }

  /**
   * Passes on the plain text that has arrived, which is valid during the call only. Returns false
   * at the end of the stream.
   */
  boolean read(Consumer<ByteBuffer> reader) throws IOException {
    ByteBuffer received = buffers.received.bytes;
    for (int reads = 0; reads < MAX_READS_IN_A_ROW && socket.isOpen(); reads++) {
      if (!buffers.received.receive(socket)) {
        return false;
      } else if (engine != null) {
        open(engine, received, reader);
      } else if (received.hasRemaining()) {
        reader.accept(received);
      }
      if (received.limit() < SocketBuffers.BYTES) {
        break;
      }
    }
    return true;
  }

  /** The engine stops early only when it has filled the buffer, and may then hold more. */
  private void open(SSLEngine opener, ByteBuffer sealed, Consumer<ByteBuffer> reader)
      throws IOException {
    for (boolean more = sealed.hasRemaining(); more && socket.isOpen(); ) {
      ByteBuffer opened = buffers.opened.clear();
      SSLEngineResult result = opener.unwrap(sealed, opened);
      more = sealed.hasRemaining() || !opened.hasRemaining();
      if (result.bytesProduced() > 0) {
        reader.accept(opened.flip());
      }
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        throw new EOFException();
      } else if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        // It has a fatal alert to send, and would throw only after that. Its answer to a request
        // for new keys waits for the next write, and does not come here.
        throw new SSLException("a TLS record is damaged, or over 32 in a row have renewed keys");
      } else if (more && result.bytesProduced() + result.bytesConsumed() == 0) {
        throw new SSLException("its TLS session takes no more input");
      }
    }
  }
}
