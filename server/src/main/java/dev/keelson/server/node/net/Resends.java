package dev.keelson.server.node.net;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The share of its packets to other nodes that this node's TCP has had to send again, which only
 * Linux tells. The worst link is left out, since its fault may be at the other end.
 */
final class Resends {
  private record Totals(long writes, long bytes, long resends) {}

  private final EpollTcpInfo info = new EpollTcpInfo();
  private final NeedlessResends needless = new NeedlessResends(Path.of("/proc/net"));
  private Map<Connection, Totals> before = new HashMap<>();

  /** Since the last call. */
  int perMille(List<Connection> connections) {
    Map<Connection, Totals> now = new HashMap<>();
    long packets = 0;
    long resends = 0;
    long worstPackets = 0;
    long worstResends = 0;
    for (Connection connection : connections) {
      if (connection.channel instanceof EpollSocketChannel socket && readInfo(socket)) {
        Totals totals =
            new Totals(connection.writes(), connection.bytesWritten(), info.totalRetrans());
        now.put(connection, totals);
        Totals last = before.getOrDefault(connection, totals);
        long sent =
            totals.writes - last.writes + (totals.bytes - last.bytes) / Math.max(1, info.sndMss());
        long again = totals.resends - last.resends;
        packets += sent;
        resends += again;
        if (again > worstResends) {
          worstPackets = sent;
          worstResends = again;
        }
      }
    }
    before = now;
    resends -= worstResends;
    if (resends == 0) {
      return 0;
    }
    double lost = resends * (1 - needless.share());
    return (int) (1000 * lost / Math.max(packets - worstPackets, resends));
  }

  /** The socket is another thread's, which may close it at any moment. */
  private boolean readInfo(EpollSocketChannel socket) {
    try {
      socket.tcpInfo(info);
      return socket.isActive();
    } catch (ChannelException closed) {
      return false;
    }
  }
}
