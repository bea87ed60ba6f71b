package dev.keelson.server.node.net;

import dev.keelson.server.node.loop.Background;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first message of a caller's TLS handshake, and sends all but nodes to other threads for
 * the rest. A handshake takes milliseconds, so a node would otherwise wait for seconds behind
 * thousands of workstations, none of which can be served until the nodes are connected.
 *
 * <p>The server name by which a node is known here proves nothing, and only chooses the thread.
 */
final class HandshakeTriage extends AbstractSniHandler<Boolean> {
  private static final int MAX_HELLO_BYTES = 64 << 10;

  /** The greeting has a deadline. */
  private static final long NO_TIMEOUT = 0;

  private final Tls tls;
  private final EventLoopGroup clientThreads;

  HandshakeTriage(Tls tls, EventLoopGroup clientThreads) {
    super(MAX_HELLO_BYTES, NO_TIMEOUT);
    this.tls = tls;
    this.clientThreads = clientThreads;
  }

  @Override
  protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String serverName) {
    // Its listener runs on the thread that completes it, which by then has the channel.
    Promise<Boolean> placed = ImmediateEventExecutor.INSTANCE.newPromise();
    if (Tls.PEER_SERVER_NAME.equals(serverName)) {
      return placed.setSuccess(true);
    }
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    Background.whenDone(
        channel.deregister(),
        () -> {
          Future<?> moved = clientThreads.register(channel);
          Background.whenDone(moved, () -> placed.trySuccess(moved.isSuccess()));
        });
    return placed;
  }

  @Override
  protected void onLookupComplete(
      ChannelHandlerContext context, @Nullable String serverName, Future<Boolean> placed) {
    Channel channel = context.channel();
    if (placed.getNow() && channel.isActive()) {
      channel.config().setAutoRead(true);
      context.pipeline().replace(this, null, tls.handler(channel, false));
    }
  }
}
