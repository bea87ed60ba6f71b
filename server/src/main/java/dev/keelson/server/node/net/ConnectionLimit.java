package dev.keelson.server.node.net;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.node.loop.Background;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps accepted connections within what the process has, so that the store can always open a file.
 * It handles the listening socket. At the limit it stops accepting, and closes the oldest
 * connection that has not said hello. Clients get only part of the limit, so there is such a one,
 * and nodes can always get in.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {

  /** Several times what an idle connection takes. */
  private static final int HEAP_BYTES_EACH = 32 << 10;

  /** An idle node has about 70 files open, and its store opens 40 more. */
  private static final int LEAST_FILES = 256;

  private final long files;
  private final int limit;
  private final ConnectionFaults connectionFaults;
  private final SequencedSet<Channel> ungreeted = new LinkedHashSet<>();
  private int open;

  ConnectionLimit(long heapBytes, ConnectionFaults connectionFaults) {
    this.connectionFaults = connectionFaults;
    files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                && unix.getMaxFileDescriptorCount() > 0
            ? unix.getMaxFileDescriptorCount()
            : Integer.MAX_VALUE;
    // For the store, the log, the jars and the connections that this node dials.
    long keptFiles = Math.min(files / 2, Math.clamp(files / 4, 512, 4096));
    limit =
        Math.clamp(
            Math.min(files - keptFiles, heapBytes / HEAP_BYTES_EACH),
            2,
            NetworkLimits.MAX_CONNECTIONS);
  }

  /** With too few files, connections would take those that the store needs. */
  void checkFiles() throws IOException {
    if (files < LEAST_FILES) {
      throw new IOException(
          "it may open only %d files, and needs %d at least. Raise `ulimit -n`"
              .formatted(files, LEAST_FILES));
    }
  }

  int maxClients() {
    return limit - Math.ceilDiv(limit, 8);
  }

  /** The connection is a client's or a node's, and no longer gives way to newer ones. */
  synchronized void onGreeted(Channel channel) {
    ungreeted.remove(channel);
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel listener = context.channel();
    Channel channel = (Channel) accepted;
    if (++open >= limit) {
      listener.config().setAutoRead(false);
      if (!ungreeted.isEmpty()) {
        Channel oldest = ungreeted.removeFirst();
        connectionFaults.close(
            oldest, "there are " + limit + " connections, and it has not said hello");
      }
    }
    ungreeted.add(channel);
    context.fireChannelRead(channel);
    Background.whenDone(channel.closeFuture(), () -> onClosed(listener, channel));
  }

  private synchronized void onClosed(Channel listener, Channel channel) {
    ungreeted.remove(channel);
    if (open-- == limit && listener.isOpen()) {
      listener.config().setAutoRead(true);
    }
  }
}
