package dev.keelson.server.node.net;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.node.loop.Background;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;

/**
 * Keeps accepted connections within what the process has, so that the store can always open a file,
 * and so that nodes and operators can always get in. It handles the listening socket.
 *
 * <p>Workstations get seven eighths of the limit, less what nodes have, and more are refused. Other
 * clients may go on to fifteen sixteenths, and connections that have not said hello to the limit.
 * There the oldest gives way to a newcomer. A role would not tell an operator from a workstation,
 * since a program may have an admin's certificate, and without TLS all do.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  /** What a connection has shown itself to be so far. */
  enum Use {
    UNGREETED,
    NODE,
    /** A client without a session, such as one that asks for the status. */
    VISITOR,
    OPERATOR,
    WORKSTATION
  }

  /** Several times what an idle connection takes. */
  private static final int HEAP_BYTES_EACH = 32 << 10;

  /** An idle node has about 70 files open, and its store opens 40 more. */
  private static final int LEAST_FILES = 256;

  private static final int MOST_KEPT_FILES = 4096;

  private static final Duration FIRST_RECHECK = Duration.ofMillis(1);
  private static final Duration LONG_RECHECK = Duration.ofMillis(64);

  private final long files;
  private final int limit;
  private final ConnectionFaults connectionFaults;

  /** The oldest first. One that has been told to give way is in none. */
  private final Map<Use, SequencedSet<Channel>> byUse = new EnumMap<>(Use.class);

  private int open;

  ConnectionLimit(long files, long heapBytes, ConnectionFaults connectionFaults) {
    this.files = files;
    this.connectionFaults = connectionFaults;
    // For the store, the log, the jars and the connections that this node dials.
    long keptFiles = Math.min(files / 2, Math.min(LEAST_FILES / 2 + files / 4, MOST_KEPT_FILES));
    limit =
        Math.clamp(
            Math.min(files - keptFiles, heapBytes / HEAP_BYTES_EACH),
            2,
            NetworkLimits.MAX_CONNECTIONS);
  }

  static long filesOfThisProcess() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** With too few files, connections would take those that the store needs. */
  void checkFiles() throws IOException {
    if (files < LEAST_FILES) {
      throw new IOException(
          "it may open only %d files, and needs %d at least. Raise `ulimit -n`"
              .formatted(files, LEAST_FILES));
    }
  }

  synchronized int maxWorkstations() {
    return limit - Math.ceilDiv(limit, 8) - all(Use.NODE).size();
  }

  /** The connection has said hello, as a node or a visitor. */
  synchronized void onGreeted(Channel channel, Use use) {
    if (!all(Use.UNGREETED).remove(channel)) {
      return;
    }
    int greeted =
        byUse.values().stream().mapToInt(SequencedSet::size).sum() - all(Use.UNGREETED).size();
    if (greeted >= limit - Math.ceilDiv(limit, 16)) {
      // From the larger group, so that a leak of one kind spares the other.
      boolean hasMoreOperators = all(Use.OPERATOR).size() > all(Use.VISITOR).size();
      closeOldest(hasMoreOperators ? Use.OPERATOR : Use.VISITOR, "it is no workstation's session");
    }
    all(use).add(channel);
  }

  /** A visitor opens a session, as an operator or a workstation. Returns whether there is room. */
  synchronized boolean admitsSession(Channel channel, Use use) {
    if (all(Use.VISITOR).contains(channel)) {
      if (use == Use.WORKSTATION && all(use).size() >= maxWorkstations()) {
        return false;
      }
      all(Use.VISITOR).remove(channel);
      all(use).add(channel);
    }
    return true;
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel listener = context.channel();
    Channel channel = (Channel) accepted;
    if (++open >= limit) {
      listener.config().setAutoRead(false);
      closeOldest(Use.UNGREETED, "it has not said hello");
    }
    all(Use.UNGREETED).add(channel);
    context.fireChannelRead(channel);
    Background.whenDone(channel.closeFuture(), () -> onClosed(listener, channel));
  }

  private void closeOldest(Use use, String why) {
    if (!all(use).isEmpty()) {
      connectionFaults.close(
          all(use).removeFirst(), "there is room for " + limit + " connections, and " + why);
    }
  }

  private synchronized void onClosed(Channel listener, Channel channel) {
    byUse.values().forEach(channels -> channels.remove(channel));
    release(listener, channel, FIRST_RECHECK);
  }

  /** A closed connection counts for as long as it holds a descriptor. */
  private synchronized void release(Channel listener, Channel channel, Duration pause) {
    if (Transport.holdsDescriptor(channel)) {
      Duration next = pause.compareTo(LONG_RECHECK) < 0 ? pause.multipliedBy(2) : pause;
      try {
        var _ =
            Background.schedule(
                listener.eventLoop(), pause, () -> release(listener, channel, next));
      } catch (RejectedExecutionException stopped) {
        // The node has stopped, and accepts no more.
      }
    } else if (open-- == limit && listener.isOpen()) {
      listener.config().setAutoRead(true);
    }
  }

  private SequencedSet<Channel> all(Use use) {
    return byUse.computeIfAbsent(use, _ -> new LinkedHashSet<>());
  }
}
