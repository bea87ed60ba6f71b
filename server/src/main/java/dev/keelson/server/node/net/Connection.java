package dev.keelson.server.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * A greeted connection, on the logic's thread. All that a step sends on it is gathered, and leaves
 * in one system call.
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
  private static final int FIRST_CHUNK_BYTES = 1 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  final Channel channel;
  final Traffic traffic;
  private final Frames frames;

  /** The buffer being filled. Earlier ones of this step wait in the channel. */
  private @Nullable ByteBuf chunk;

  private int unflushedBytes;
  private long backlogBytes;
  private boolean ended;

  Connection(Channel channel, Traffic traffic) {
    this.channel = channel;
    this.traffic = traffic;
    frames = new Frames(traffic.scratch, this::onFrame);
  }

  /** Like the other callbacks, it may run inside the poll or a send, so it only posts events. */
  abstract void onFrame(byte[] bytes, int length);

  /** Called once, when the connection breaks or is ended. */
  abstract void onEnd();

  /** Input has been consumed. The length is that of a frame which has only partly come, or 0. */
  void onInput(int bytes, int unfinishedLength) {}

  void onBacklogChange(long bytes) {}

  /** One side's certificate is no longer valid, so the connection must end. */
  void onExpired(String why) {
    drop(why);
  }

  /** The memory that holds a frame which has only partly come. */
  final int bufferedBytes() {
    return frames.bufferedBytes();
  }

  /** Bytes that were sent, and that the kernel has not taken yet. */
  final long backlogBytes() {
    return backlogBytes;
  }

  final boolean hasEnded() {
    return ended;
  }

  final void send(byte[] bytes, int length) {
    if (ended) {
      return;
    } else if (unflushedBytes == 0) {
      traffic.flushLater(this);
    }
    for (int done = 0; done < length; ) {
      ByteBuf target = chunkWithRoom(length - done);
      int count = Math.min(length - done, target.writableBytes());
      target.writeBytes(bytes, done, count);
      done += count;
      unflushedBytes += count;
    }
    changeBacklog(length);
  }

  final void flush() {
    if (chunk == null) {
      return;
    }
    int bytes = unflushedBytes;
    ByteBuf last = chunk;
    chunk = null;
    unflushedBytes = 0;
    traffic.bytesSent += bytes;
    channel.writeAndFlush(last).addListener(_ -> changeBacklog(-bytes));
  }

  /** Closes the connection for the other side's fault. */
  final void drop(String why) {
    traffic.complaints.close(channel, why);
    end();
  }

  /** Closes the connection, and forgets what has not been sent. */
  final void end() {
    if (ended) {
      return;
    }
    changeBacklog(-backlogBytes);
    ended = true;
    if (chunk != null) {
      chunk.release();
      chunk = null;
    }
    Complaints.abort(channel);
    onEnd();
  }

  final void read(ByteBuf input) {
    try {
      int bytes = input.readableBytes();
      if (!ended) {
        traffic.bytesReceived += bytes;
        frames.read(input);
      }
      if (!ended) {
        onInput(bytes, frames.unfinishedLength());
      }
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
  public final void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  private void fail(Throwable cause) {
    traffic.complaints.close(channel, cause);
    end();
  }

  private ByteBuf chunkWithRoom(int wanted) {
    if (chunk == null || !chunk.isWritable()) {
      if (chunk != null) {
        var _ = channel.write(chunk, channel.voidPromise());
      }
      int size = Math.clamp(wanted + 3L * unflushedBytes, FIRST_CHUNK_BYTES, MAX_CHUNK_BYTES);
      chunk = null; // The allocation may fail.
      chunk = channel.alloc().directBuffer(size, size);
    }
    return chunk;
  }

  private void changeBacklog(long bytes) {
    if (!ended) {
      backlogBytes += bytes;
      onBacklogChange(bytes);
    }
  }
}
