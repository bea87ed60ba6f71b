package dev.keelson.server.node.net;

import dev.keelson.protocol.Hello;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.loop.AgentRunner;
import dev.keelson.server.node.loop.Background;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The start of a connection, at either end: the preamble and the hello, under a deadline. It runs
 * on an acceptor thread, as the TLS handshake does, so that strangers and crowds cannot stall the
 * logic. It ends by handing the connection to an agent.
 */
abstract class Greeting extends ChannelInboundHandlerAdapter {
  private static final int MAX_HELLO_BYTES = 2048;

  /** The agent that takes a connection, and what makes the connection on that agent's thread. */
  record Arrival(AgentRunner agent, Supplier<Connection> connection) {}

  private final ConnectionFaults connectionFaults;
  private final Duration patience;
  private final ByteBuf received = Unpooled.buffer(64);
  private @Nullable Future<?> deadline;
  private @Nullable Offer theirs;
  private boolean heardMagic;
  private boolean heardHello;

  Greeting(ConnectionFaults connectionFaults, Duration patience) {
    this.connectionFaults = connectionFaults;
    this.patience = patience;
  }

  /** The other side's first bytes are here. Returns false if they were given to another handler. */
  abstract boolean onMagic(ChannelHandlerContext context, ByteBuf received) throws IOException;

  /** Throws to refuse the other side. Returns null if the hellos are all that is to be said. */
  abstract @Nullable Arrival onHello(Channel channel, Offer theirs, Hello hello) throws IOException;

  static void send(Channel channel, byte[] bytes) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
  }

  static void send(Channel channel, Hello hello) {
    Output frame = new Output();
    Wire.HELLO.writeFrame(hello, frame);
    send(channel, frame.toArray());
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Runnable giveUp = () -> connectionFaults.close(context.channel(), "no hello came in time");
    deadline = Background.schedule(context.executor(), patience, giveUp);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    Objects.requireNonNull(deadline).cancel(false);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf bytes = (ByteBuf) message;
    received.writeBytes(bytes);
    bytes.release();
    if (!context.channel().isOpen()) {
      return;
    }
    if (!heardMagic && received.readableBytes() >= Wire.MAGIC_BYTES) {
      if (!onMagic(context, received)) {
        return;
      }
      Wire.checkMagic(ByteBufUtil.getBytes(received, 0, Wire.MAGIC_BYTES));
      heardMagic = true;
    }
    if (theirs == null && received.readableBytes() >= Wire.PREAMBLE_BYTES) {
      theirs = Offer.of(ByteBufUtil.getBytes(received.readSlice(Wire.PREAMBLE_BYTES)));
    }
    if (theirs != null && !heardHello && received.readableBytes() >= Integer.BYTES) {
      readHello(context.channel(), theirs);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      connectionFaults.close(context.channel(), handshake.cause());
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connectionFaults.close(context.channel(), cause);
  }

  private void readHello(Channel channel, Offer offer) throws IOException {
    int length = received.getInt(received.readerIndex());
    if (length < 0 || length > MAX_HELLO_BYTES) {
      throw new MalformedException("a hello cannot be " + length + " bytes long");
    } else if (received.readableBytes() < Integer.BYTES + length) {
      return;
    }
    byte[] frame = ByteBufUtil.getBytes(received.skipBytes(Integer.BYTES).readSlice(length));
    Arrival arrival = onHello(channel, offer, Wire.HELLO.decode(frame));
    heardHello = true;
    if (arrival == null) {
      channel.config().setAutoRead(false);
      Background.whenDone(
          channel.writeAndFlush(Unpooled.EMPTY_BUFFER),
          () -> {
            var _ = channel.close();
          });
      return;
    }
    Objects.requireNonNull(deadline).cancel(false);
    channel.config().setAutoRead(false);
    arrival.agent.adopt(channel, () -> arrive(channel, arrival));
  }

  /** On the agent's thread. What came behind the hello is the connection's first input. */
  private void arrive(Channel channel, Arrival arrival) {
    if (channel.isActive()) {
      Connection opened = arrival.connection.get();
      channel.pipeline().replace(this, null, opened);
      channel.config().setAutoRead(true);
      Tls.onExpiry(channel, why -> arrival.agent.submit(() -> opened.onExpired(why)));
      arrival.agent.readWith(channel, opened);
      opened.read(received);
    }
  }
}
