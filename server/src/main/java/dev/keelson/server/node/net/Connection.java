package dev.keelson.server.node.net;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import dev.keelson.server.node.loop.AgentRunner;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A greeted connection, on its agent's thread. All that a step sends on it is gathered, and leaves
 * in one system call. Every read, send, flush and completed write checks the thread, and halts the
 * node if it is another.
 */
abstract class Connection extends ChannelInboundHandlerAdapter
    implements Frames.Sink, AgentRunner.SocketReader {
  final Channel channel;
  final Traffic traffic;
  private final Frames frames;
  private final @Nullable Inlet inlet;
  private final Outlet outlet;
  private final boolean isEncrypted;

  /** The frames of this step that the outlet has not been given yet. */
  private @Nullable Output gathered;

  private long backlogBytes;
  private long writes;
  private long bytesWritten;
  private long receivedBytes;

  /** Whether the socket's current burst of reads has yielded any plain text. */
  private boolean gotInput;

  private boolean ended;

  Connection(Channel channel, Traffic traffic) {
    this.channel = channel;
    this.traffic = traffic;
    frames = new Frames(traffic.scratch, this);
    inlet = Inlet.of(channel, traffic.buffers);
    isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    outlet = new Outlet(channel, traffic.buffers, bytes -> changeBacklog(-bytes));
  }

  /** Like the other callbacks, it may run inside the poll or a send, so it only posts events. */
  @Override
  public abstract void onFrame(byte[] bytes, int length);

  /** Called once, when the connection breaks or is ended. */
  abstract void onEnd();

  /** Bytes have come that complete no frame, or not even a TLS record. */
  void onPartialInput() {}

  void onBacklogChange(long bytes) {}

  /** One side's certificate is no longer valid, so the connection must end. */
  void onExpired(String why) {
    drop(why);
  }

  final boolean isInTinyFrame() {
    return frames.isInTinyFrame();
  }

  final long receivedBytes() {
    return receivedBytes;
  }

  /** Bytes that were sent, and that the kernel has not taken yet. */
  final long backlogBytes() {
    return backlogBytes;
  }

  /** How often it has been flushed. */
  final long writes() {
    return writes;
  }

  final long bytesWritten() {
    return bytesWritten;
  }

  final boolean hasEnded() {
    return ended;
  }

  final <T> void send(Codec<T> codec, T message) {
    if (!ended) {
      Output out = gathered();
      int before = out.size();
      traffic.encode(codec, message, out);
      onGathered(out, out.size() - before);
    }
  }

  /** Sends frames that are encoded already. */
  final void send(Output frames) {
    if (!ended && frames.size() > 0) {
      Output out = gathered();
      out.append(frames.array(), 0, frames.size());
      onGathered(out, frames.size());
    }
  }

  final void flush() {
    traffic.runner.checkOwner();
    if (gathered instanceof Output out) {
      gathered = null;
      writes++;
      try {
        outlet.writeAndFlush(out.array(), out.size());
      } catch (IOException e) {
        fail(e);
      }
      traffic.giveBack(out);
    }
  }

  /** Closes the connection for the other side's fault. */
  final void drop(String why) {
    traffic.connectionFaults.close(channel, why);
    end();
  }

  /** Closes the connection, and forgets what has not been sent. */
  final void end() {
    if (ended) {
      return;
    }
    changeBacklog(-backlogBytes);
    ended = true;
    gathered = null;
    ConnectionFaults.abort(channel);
    onEnd();
  }

  @Override
  public final boolean readSocket() {
    try {
      if (inlet == null || !inlet.read(this::read)) {
        return false;
      }
      onInputPaused();
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
    return true;
  }

  final void read(ByteBuf input) {
    try {
      read(input.nioBuffer());
    } catch (RuntimeException e) {
      fail(e);
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    read((ByteBuf) message);
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    onInputPaused();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  private void read(ByteBuffer input) {
    traffic.runner.checkOwner();
    if (!ended) {
      gotInput = true;
      receivedBytes += input.remaining();
      traffic.bytesReceived += input.remaining();
      frames.read(input);
    }
  }

  private void onInputPaused() {
    if (!ended && ((!gotInput && isEncrypted) || frames.isInFrame())) {
      onPartialInput();
    }
    gotInput = false;
  }

  private void fail(Throwable cause) {
    traffic.connectionFaults.close(channel, cause);
    end();
  }

  private Output gathered() {
    gathered = gathered == null ? traffic.borrowUntilFlush(this) : gathered;
    return gathered;
  }

  private void onGathered(Output out, int bytes) {
    traffic.bytesSent += bytes;
    bytesWritten += bytes;
    changeBacklog(bytes);
    if (out.size() > Outlet.DIRECT_BYTES) {
      outlet.write(out.array(), out.size());
      traffic.clear(out);
    }
  }

  private void changeBacklog(long bytes) {
    traffic.runner.checkOwner();
    if (!ended) {
      backlogBytes += bytes;
      onBacklogChange(bytes);
    }
  }
}
