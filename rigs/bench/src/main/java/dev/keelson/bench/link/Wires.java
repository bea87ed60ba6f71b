package dev.keelson.bench.link;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Wire;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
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
        .handler(new Pipe(front, new Sender(link)))
        .connect(LOOPBACK, port)
        .addListener(
            (ChannelFutureListener)
                back -> {
                  if (back.isSuccess()) {
                    front.pipeline().addLast(new Pipe(back.channel(), new Sender(null)));
                    front.config().setAutoRead(true);
                  } else {
                    var _ = front.close();
                  }
                });
  }

  /** One direction of one connection. */
  private final class Sender implements Pipe.Line {
    private final ByteBuffer greeting = ByteBuffer.allocate(GREETING_BYTES);

    /** Null for a workstation's bytes, and until the caller has said that it is a node. */
    private @Nullable AtomicLong link;

    Sender(@Nullable AtomicLong link) {
      this.link = link;
    }

    @Override
    public long delayNanos() {
      return (long) (shape.roundTripMillis * 500_000);
    }

    @Override
    public long departure(ByteBuf bytes, long now) {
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
  }
}
