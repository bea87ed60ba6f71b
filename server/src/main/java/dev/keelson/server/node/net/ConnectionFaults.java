package dev.keelson.server.node.net;

import dev.keelson.protocol.MalformedException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts connections that were closed for a fault, and logs at most one a second. */
final class ConnectionFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionFaults.class);
  private static final long QUIET_NANOS = 1_000_000_000;
  private static final int MAX_CHARS = 300;

  private final int node;
  private final AtomicLong count = new AtomicLong();
  private final AtomicLong lastNanos = new AtomicLong(System.nanoTime() - QUIET_NANOS);

  ConnectionFaults(int node) {
    this.node = node;
  }

  long count() {
    return count.get();
  }

  /** Closes a connection. Any thread may call this. */
  void close(Channel channel, String why) {
    if (channel.isOpen()) {
      note(channel, why);
      abort(channel);
    }
  }

  /** Counts and logs a connection that the caller is about to close. */
  void note(Channel channel, String why) {
    count.incrementAndGet();
    long now = System.nanoTime();
    long last = lastNanos.get();
    if (now - last >= QUIET_NANOS && lastNanos.compareAndSet(last, now)) {
      String printable = why.substring(0, Math.min(why.length(), MAX_CHARS));
      LOG.warn(
          "Node {} closed its connection with {}: {}",
          node,
          channel.remoteAddress(),
          printable.replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** Closes a connection whose handler threw. One that merely broke is nobody's fault. */
  void close(Channel channel, Throwable thrown) {
    Throwable cause =
        thrown instanceof DecoderException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof NotSslRecordException) {
      close(channel, "the other side does not use TLS"); // The message would dump its bytes.
    } else if (cause instanceof MalformedException || cause instanceof SSLException) {
      close(channel, String.valueOf(cause.getMessage()));
    } else if (cause instanceof IOException) {
      abort(channel);
    } else {
      close(channel, cause.toString());
    }
  }

  /** Closes at once, where TLS would first wait for its farewell to be sent. */
  static void abort(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }
}
