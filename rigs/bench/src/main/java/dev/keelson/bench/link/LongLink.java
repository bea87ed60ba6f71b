package dev.keelson.bench.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5Message;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * The link between a distant office and the head office, as a SOCKS5 proxy on loopback. A process
 * is put behind it as a whole, so every connection that it opens crosses the link, whichever node
 * it is referred to. TLS passes through unchanged. The link delays and counts, and has no cap.
 */
public final class LongLink implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int THREADS = 4;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(THREADS, EpollIoHandler.newFactory());
  private final LongAdder carried = new LongAdder();
  private final InetSocketAddress address;
  private volatile long oneWayNanos;

  private final Pipe.Line line =
      new Pipe.Line() {
        @Override
        public long departure(ByteBuf bytes, long now) {
          carried.add(bytes.readableBytes());
          return now;
        }

        @Override
        public long arrival(long departure) {
          return departure + oneWayNanos;
        }
      };

  private final LongAdder received = new LongAdder();

  /** The port of the office's own site node, or 0. */
  private volatile int sitePort;

  /** A line within the office, which only counts. */
  private record ShortLine(LongAdder count) implements Pipe.Line {
    @Override
    public long departure(ByteBuf bytes, long now) {
      count.add(bytes.readableBytes());
      return now;
    }

    @Override
    public long arrival(long departure) {
      return departure;
    }
  }

  /** Opens the link, with no delay as yet. */
  public LongLink() {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    caller
                        .pipeline()
                        .addLast(
                            Socks5ServerEncoder.DEFAULT,
                            new Socks5InitialRequestDecoder(),
                            new Handshake());
                  }
                })
            .bind(LOOPBACK, 0)
            .syncUninterruptibly()
            .channel();
    address = (InetSocketAddress) listener.localAddress();
  }

  public InetSocketAddress address() {
    return address;
  }

  /** Puts a JVM's {@link java.net.Socket}s behind the link, those to loopback included. */
  public List<String> jvmOptions() {
    return List.of(
        "-DsocksProxyHost=" + LOOPBACK,
        "-DsocksProxyPort=" + address.getPort(),
        "-DsocksNonProxyHosts=");
  }

  public void setRoundTrip(double millis) {
    oneWayNanos = (long) (millis * 500_000);
  }

  /** Connections to this port stay within the office. */
  public void setSitePort(int port) {
    sitePort = port;
  }

  /** The bytes that the site node has sent its workstations so far. */
  public long siteBytes() {
    return received.sum();
  }

  /** The bytes that have crossed so far, in both directions. */
  public long bytes() {
    return carried.sum();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Learns where a caller wants to go, and joins it to that. */
  private final class Handshake extends SimpleChannelInboundHandler<Socks5Message> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Socks5Message message) {
      if (message.decoderResult().isFailure()) {
        var _ = context.close();
      } else if (message instanceof Socks5CommandRequest request) {
        // TCP's own handshake takes a round trip.
        var _ =
            context
                .executor()
                .schedule(
                    () -> connect(context.channel(), request),
                    2 * oneWayNanos,
                    TimeUnit.NANOSECONDS);
      } else {
        context
            .pipeline()
            .replace(
                Socks5InitialRequestDecoder.class, "command", new Socks5CommandRequestDecoder());
        var _ = context.writeAndFlush(new DefaultSocks5InitialResponse(Socks5AuthMethod.NO_AUTH));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private void connect(Channel caller, Socks5CommandRequest request) {
      boolean isLocal = request.dstPort() == sitePort && request.dstAddr().equals(LOOPBACK);
      Pipe.Line up = isLocal ? new ShortLine(new LongAdder()) : line;
      new Bootstrap()
          .group(caller.eventLoop())
          .channel(EpollSocketChannel.class)
          .handler(new Pipe(caller, isLocal ? new ShortLine(received) : line))
          .connect(request.dstAddr(), request.dstPort())
          .addListener(
              (ChannelFutureListener)
                  callee -> join(caller, callee.channel(), callee.isSuccess(), up));
    }

    private void join(Channel caller, Channel callee, boolean reached, Pipe.Line up) {
      var status = reached ? Socks5CommandStatus.SUCCESS : Socks5CommandStatus.CONNECTION_REFUSED;
      var answered =
          caller.writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4));
      if (reached && caller.isActive()) {
        caller.pipeline().replace(this, "pipe", new Pipe(callee, up));
        caller.pipeline().remove(Socks5CommandRequestDecoder.class);
      } else {
        answered.addListener(ChannelFutureListener.CLOSE);
        var _ = callee.close();
      }
    }
  }
}
