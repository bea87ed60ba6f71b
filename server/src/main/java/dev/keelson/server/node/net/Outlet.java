package dev.keelson.server.node.net;

import dev.keelson.server.node.loop.Background;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a socket. While nothing is queued, a modest write goes straight to the kernel
 * through the {@link SocketBuffers}. Netty takes everything else.
 */
final class Outlet {
  /** The most that is written directly. */
  static final int DIRECT_BYTES = SocketBuffers.BYTES;

  private static final int CHUNK_BYTES = 256 << 10;

  private final Channel channel;
  private final @Nullable Socket socket;
  private final @Nullable ChannelHandlerContext tls;
  private final @Nullable SSLEngine engine;
  private final SocketBuffers buffers;
  private final IntConsumer onWritten;

  /** The writes that Netty has. */
  private int queued;

  /** {@code onWritten} hears how many more bytes the kernel has taken, or will never take. */
  Outlet(Channel channel, SocketBuffers buffers, IntConsumer onWritten) {
    this.channel = channel;
    this.buffers = buffers;
    this.onWritten = onWritten;
    socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
    tls = channel.pipeline().context(SslHandler.class);
    engine = tls == null ? null : ((SslHandler) tls.handler()).engine();
  }

  /** Queues the bytes for the next flush. */
  void write(byte[] bytes, int length) {
    for (int done = 0; done < length; done += CHUNK_BYTES) {
      int count = Math.min(CHUNK_BYTES, length - done);
      ByteBuf chunk = channel.alloc().directBuffer(count, count).writeBytes(bytes, done, count);
      queued++;
      Background.whenDone(channel.write(chunk), () -> onDequeued(count));
    }
  }

  void writeAndFlush(byte[] bytes, int length) throws IOException {
    if (socket == null || length == 0 || length > DIRECT_BYTES || !isIdle()) {
      write(bytes, length);
      channel.flush();
      return;
    }
    buffers.plain.bytes.clear().put(bytes, 0, length).flip();
    SocketBuffers.Buffer sent = engine == null ? buffers.plain : seal(engine);
    sent.send(socket);
    ByteBuffer out = sent.bytes;
    if (out.hasRemaining()) {
      ByteBuf rest = channel.alloc().directBuffer(out.remaining()).writeBytes(out);
      queued++;
      Background.whenDone(
          (tls == null ? channel : tls).writeAndFlush(rest), () -> onDequeued(length));
    } else {
      onWritten.accept(length);
    }
  }

  /** TLS may have queued records of its own, and a socket that is between threads must wait. */
  private boolean isIdle() {
    return queued == 0
        && channel.isRegistered()
        && channel.unsafe().outboundBuffer() instanceof ChannelOutboundBuffer waiting
        && waiting.totalPendingWriteBytes() == 0;
  }

  private SocketBuffers.Buffer seal(SSLEngine sealer) throws SSLException {
    ByteBuffer plain = buffers.plain.bytes;
    ByteBuffer sealed = buffers.sealed.bytes.clear();
    while (plain.hasRemaining()) {
      SSLEngineResult result = sealer.wrap(plain, sealed);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("its TLS session has ended");
      }
    }
    sealed.flip();
    return buffers.sealed;
  }

  private void onDequeued(int bytes) {
    queued--;
    onWritten.accept(bytes);
  }
}
