package dev.keelson.server.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * A greeted connection, on its agent's thread. All that a step sends on it is gathered, and leaves
 * in one system call.
 */
abstract class Connection extends ChannelInboundHandlerAdapter implements Frames.Sink {
  private static final int FIRST_CHUNK_BYTES = 1 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  final Channel channel;
  final Traffic traffic;
  private final Frames frames;

  /** The buffer being filled. Earlier ones of this step wait in the channel. */
  private @Nullable ByteBuf chunk;

  private int unflushedBytes;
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
    unflushedBytes = 0;
    writes++;
    writeChunk(chunk);
    channel.flush();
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
      if (!ended) {
        gotInput = true;
        receivedBytes += input.readableBytes();
        traffic.bytesReceived += input.readableBytes();
        frames.read(input);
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
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (!ended && (!gotInput || frames.isInFrame())) {
      onPartialInput();
    }
    gotInput = false;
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
        writeChunk(chunk);
      }
      int size = Math.clamp(wanted + 3L * unflushedBytes, FIRST_CHUNK_BYTES, MAX_CHUNK_BYTES);
      chunk = channel.alloc().directBuffer(size, size);
    }
    return chunk;
  }

  private void writeChunk(ByteBuf full) {
    int bytes = full.readableBytes();
    chunk = null;
    traffic.bytesSent += bytes;
    bytesWritten += bytes;
    channel.write(full).addListener(_ -> onWritten(bytes));
  }

  /** A write that waited for the socket may end on the thread that its agent has since left. */
  private void onWritten(int bytes) {
    if (traffic.runner.isOwner()) {
      changeBacklog(-bytes);
    } else {
      traffic.runner.submit(() -> changeBacklog(-bytes));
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
