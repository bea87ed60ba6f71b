package dev.keelson.bench.floor;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's connections, over Netty with or without TLS. */
@SuppressWarnings("EnumOrdinal") // Nothing is stored.
final class Wire {
  interface Receiver {
    void onFrame(Link from, Frame type, long call, int number, ByteBuf payload);
  }

  static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;
  private static final ByteBuf NOISE = noise();

  /** How long one process waits for another. */
  private static final long TIMEOUT_NANOS = 300_000_000_000L;

  private static final long RETRY_NANOS = 50_000_000;

  private final boolean tls;
  private final Receiver receiver;
  private final List<Link> unflushed = new ArrayList<>();
  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(Thread.currentThread(), EpollIoHandler.newFactory());

  /** The connections carry only noise, so the servers are not checked. */
  private final SslContext clientTls =
      SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE).build();

  Wire(boolean tls, Receiver receiver) throws IOException {
    this.tls = tls;
    this.receiver = receiver;
  }

  @SuppressWarnings("deprecation") // Its successor needs another library.
  void listen(String address) throws IOException {
    SslContext context;
    try {
      var own = new SelfSignedCertificate("floor", "EC", 256);
      context = SslContextBuilder.forServer(own.key(), own.cert()).build();
    } catch (CertificateException e) {
      throw new IOException(e);
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(initializer(channel -> new Link(channel, context)))
            .bind(parse(address));
    if (!succeeds(bound)) {
      throw new IOException("Cannot listen on " + address, bound.cause());
    }
  }

  /**
   * Connects to a server, and tries again until it answers. It may not be listening yet, and a
   * proxy in front of it accepts all the same.
   *
   * @param self this server's index, or -1 for a workstation
   */
  Link connect(String address, int self) {
    long began = System.nanoTime();
    while (System.nanoTime() - began < TIMEOUT_NANOS) {
      List<Link> made = new ArrayList<>();
      if (succeeds(
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .handler(initializer(channel -> made.add(new Link(channel, clientTls))))
              .connect(parse(address)))) {
        Link link = made.getFirst();
        link.send(Frame.HELLO, 0, self, 0);
        await("an answer from " + address, () -> link.isAnswered || !link.isOpen());
        if (link.isAnswered) {
          return link;
        }
      }
      poll(RETRY_NANOS);
    }
    throw new IllegalStateException("No server of the floor listens at " + address);
  }

  /** Sends and receives until the condition holds. */
  void await(String what, BooleanSupplier condition) {
    long began = System.nanoTime();
    for (flush(); !condition.getAsBoolean(); flush()) {
      if (System.nanoTime() - began > TIMEOUT_NANOS) {
        throw new IllegalStateException("The floor timed out waiting for " + what);
      }
      poll(RETRY_NANOS);
    }
  }

  /** Handles what has arrived, after waiting at most so long for something. */
  void poll(long nanos) {
    var _ = nanos <= 0 ? loop.runNow() : loop.run(nanos);
  }

  /** Ends a poll, from any thread. */
  void wake() {
    loop.execute(() -> {});
  }

  /** A sender that is not connected to anything, for a node's messages to itself. */
  Link nowhere() {
    return new Link(new EpollSocketChannel(), clientTls);
  }

  /** One write for each connection, those to other nodes first. */
  void flush() {
    for (boolean peers : new boolean[] {true, false}) {
      for (Link link : unflushed) {
        if ((link.node >= 0) == peers && link.out != null) {
          var _ = link.channel.writeAndFlush(link.out, link.channel.voidPromise());
          link.out = null;
        }
      }
    }
    unflushed.clear();
  }

  private static ByteBuf noise() {
    byte[] bytes = new byte[1 << 20];
    new Random(1).nextBytes(bytes);
    return BUFFERS.directBuffer(bytes.length).writeBytes(bytes);
  }

  private boolean succeeds(ChannelFuture future) {
    while (!future.isDone()) {
      poll(1_000_000);
    }
    return future.isSuccess();
  }

  private static InetSocketAddress parse(String address) {
    URI parsed = URI.create("//" + address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> task) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        task.accept(channel);
      }
    };
  }

  final class Link extends SimpleChannelInboundHandler<ByteBuf> {
    /** The server at the other end, or -1 for a workstation. */
    int node = -1;

    private final Channel channel;
    private @Nullable ByteBuf out;
    private @Nullable ByteBuf partial;
    private boolean isAnswered;

    private Link(Channel channel, SslContext context) {
      this.channel = channel;
      if (tls) {
        channel.pipeline().addLast(context.newHandler(BUFFERS));
      }
      channel.config().setAllocator(BUFFERS);
      channel.pipeline().addLast(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        context.fireExceptionCaught(cause);
      }
    }

    boolean isOpen() {
      return channel.isOpen();
    }

    /** Begins a frame. The caller writes its payload. */
    ByteBuf begin(Frame type, long call, int number, int length) {
      if (out == null) {
        out = BUFFERS.directBuffer(node >= 0 ? 64 << 10 : Frame.HEADER_BYTES + length);
        unflushed.add(this);
      }
      return out.writeInt(length).writeByte(type.ordinal()).writeLong(call).writeInt(number);
    }

    void send(Frame type, long call, int number, int length) {
      begin(type, call, number, length).writeBytes(NOISE, 0, length);
    }

    void send(Frame type, long call, int number, ByteBuf payload) {
      int length = payload.readableBytes();
      begin(type, call, number, length).writeBytes(payload, payload.readerIndex(), length);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf arrived) {
      isAnswered = true;
      ByteBuf in = partial == null ? arrived : partial.writeBytes(arrived);
      while (in.readableBytes() >= Frame.HEADER_BYTES
          && in.readableBytes() >= Frame.HEADER_BYTES + in.getInt(in.readerIndex())) {
        int length = in.readInt();
        receiver.onFrame(
            this, Frame.ALL.get(in.readByte()), in.readLong(), in.readInt(), in.readSlice(length));
      }
      ByteBuf rest = in.isReadable() ? BUFFERS.directBuffer(128 << 10).writeBytes(in) : null;
      if (partial != null) {
        partial.release();
      }
      partial = rest;
    }
  }
}
