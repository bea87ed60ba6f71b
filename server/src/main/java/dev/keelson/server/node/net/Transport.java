package dev.keelson.server.node.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Sockets on epoll where there is epoll, and on NIO elsewhere. */
public final class Transport {
  private static final boolean EPOLL = Epoll.isAvailable();

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** The one that Linux always has, and lets any user choose. */
  private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);

  private Transport() {}

  public static IoHandlerFactory handlers() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static ChannelFactory<ServerChannel> listeners() {
    return EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
  }

  static ChannelFactory<Channel> sockets() {
    return EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;
  }

  /** NIO frees a closed socket's descriptor only once each selector that had it has run again. */
  static boolean holdsDescriptor(Channel closed) {
    return closed instanceof NioSocketChannel nio && nio.unsafe().ch().isRegistered();
  }

  /**
   * Has TCP send each burst at once, where the system would pace it. BBR spreads a step's messages
   * over the time until the next step, and shrinks its window to four packets every ten seconds.
   */
  static void sendInBursts(Channel channel) {
    if (EPOLL) {
      channel.setOption(
          new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, RENO.length),
          ByteBuffer.allocateDirect(RENO.length).put(RENO).flip());
    }
  }
}
