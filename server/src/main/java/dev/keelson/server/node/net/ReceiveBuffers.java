package dev.keelson.server.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * Lends all the sockets of a thread the same buffer. It stays in the processor's cache, and takes
 * in one read whatever a client has sent. A handler may keep it, as TLS does with half a record,
 * and reads meanwhile get buffers of their own.
 */
final class ReceiveBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int SHARED_BYTES = 128 << 10;
  private static final int OWN_BYTES = 20 << 10;
  private static final int MAX_READS_IN_A_ROW = 8;

  private static final ThreadLocal<ByteBuf> SHARED =
      ThreadLocal.withInitial(
          () -> Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(SHARED_BYTES)));

  ReceiveBuffers() {
    super(MAX_READS_IN_A_ROW);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf shared = SHARED.get();
        return shared.refCnt() == 1 ? shared.clear().retain() : super.allocate(allocator);
      }

      @Override
      public int guess() {
        return OWN_BYTES;
      }
    };
  }
}
