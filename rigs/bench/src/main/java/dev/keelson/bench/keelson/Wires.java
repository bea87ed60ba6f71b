package dev.keelson.bench.keelson;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Wire;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes a local cluster's links long and narrow: a loopback proxy in front of each node delays both
 * directions, and caps what each node sends. It runs on the workstations' cores.
 */
public final class Wires implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int THREADS = 4;

  /** A connection whose bytes wait this long for their sender's link lets the others take turns. */
  private static final long TURN_NANOS = 1_000_000;

  /** Enough for a preamble and a node's hello. */
  private static final int GREETING_BYTES = 512;

  /**
   * How long and how narrow.
   *
   * @param nodeMbit 0 for no cap
   */
  public record Shape(double roundTripMillis, double nodeMbit) {}

  private final Shape shape;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(THREADS, EpollIoHandler.newFactory());

  /** For each node, when all that it has sent will have left. */
  private final List<AtomicLong> freeNanos = new CopyOnWriteArrayList<>();

  public Wires(Shape shape) {
    this.shape = shape;
  }

  /** Opens the proxy of the next node, counting from 1, and returns its address. */
  public String proxy(String listenAddress) {
    int port = URI.create("//" + listenAddress).getPort();
    AtomicLong link = new AtomicLong(System.nanoTime());
    freeNanos.add(link);
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel front) {
                    join(front, port, link);
                  }
                })
            .bind(LOOPBACK, 0)
            .syncUninterruptibly()
            .channel();
    return LOOPBACK.getHostAddress()
        + ":"
        + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void join(Channel front, int port, AtomicLong link) {
    new Bootstrap()
        .group(front.eventLoop())
        .channel(EpollSocketChannel.class)
        .handler(new Pipe(front, link))
        .connect(LOOPBACK, port)
        .addListener(
            (ChannelFutureListener)
                back -> {
                  if (back.isSuccess()) {
                    front.pipeline().addLast(new Pipe(back.channel(), null));
                    front.config().setAutoRead(true);
                  } else {
                    var _ = front.close();
                  }
                });
  }

  /** One direction of one connection. */
  private final class Pipe extends ChannelInboundHandlerAdapter {
    private final Channel sink;
    private final ArrayDeque<ByteBuf> onTheWay = new ArrayDeque<>();
    private final ByteBuffer greeting = ByteBuffer.allocate(GREETING_BYTES);

    /** Null for a workstation's bytes, and until the caller has said that it is a node. */
    private @Nullable AtomicLong link;

    private long arrivalNanos = System.nanoTime();
    private int holds;

    Pipe(Channel sink, @Nullable AtomicLong link) {
      this.sink = sink;
      this.link = link;
    }

    @Override
    public void channelRead(ChannelHandlerContext source, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      long now = System.nanoTime();
      long departure = departure(bytes, now);
      if (departure - now > TURN_NANOS) {
        hold(source, 1);
        at(departure, () -> hold(source, -1));
      }
      arrivalNanos = departure + (long) (shape.roundTripMillis * 500_000);
      onTheWay.add(bytes);
      at(arrivalNanos, () -> deliver(source));
    }

    @Override
    public void channelInactive(ChannelHandlerContext source) {
      at(
          arrivalNanos + TURN_NANOS,
          () -> {
            var _ = sink.close();
          });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext source, Throwable cause) {
      var _ = source.close();
    }

    private long departure(ByteBuf bytes, long now) {
      if (shape.nodeMbit == 0) {
        return now;
      } else if (link == null && greeting.hasRemaining()) {
        greeting.put(
            bytes.nioBuffer(
                bytes.readerIndex(), Math.min(bytes.readableBytes(), greeting.remaining())));
        link = callersLink();
      }
      long nanos = (long) (bytes.readableBytes() * 8000.0 / shape.nodeMbit);
      return link == null ? now : link.updateAndGet(free -> Math.max(free, now) + nanos);
    }

    private @Nullable AtomicLong callersLink() {
      int start = Wire.PREAMBLE_BYTES + Integer.BYTES;
      int length = greeting.getInt(Wire.PREAMBLE_BYTES);
      try {
        return length > 0
                && length <= greeting.position() - start
                && Wire.HELLO.decode(greeting.array(), start, length) instanceof Hello.Peer peer
            ? freeNanos.get(peer.node() - 1)
            : null;
      } catch (MalformedException notKeelson) {
        return null;
      }
    }

    private void deliver(ChannelHandlerContext source) {
      var written = sink.writeAndFlush(onTheWay.remove());
      if (!written.isDone()) {
        hold(source, 1);
        written.addListener(_ -> hold(source, -1));
      }
    }

    private void hold(ChannelHandlerContext source, int more) {
      holds += more;
      source.channel().config().setAutoRead(holds == 0);
    }

    private void at(long nanos, Runnable task) {
      var _ = sink.eventLoop().schedule(task, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }
}
