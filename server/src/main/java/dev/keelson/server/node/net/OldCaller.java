package dev.keelson.server.node.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.protocol.Output;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.loop.Background;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;

/**
 * Turns away a caller of release 0.4.0, in the one frame whose text it shows: a client's exception
 * has that of a refusal, and a node's log that of a client's hello. The caller then hangs up.
 */
final class OldCaller extends ChannelInboundHandlerAdapter {
  static final String MAGIC = "KEELSON\6";

  /** Where the tag of its hello is. */
  private static final int TAG_OFFSET = MAGIC.length() + Integer.BYTES;

  private static final byte CLIENT_TAG = 1;

  /** An answer to call 0, with no changes, that is {@code Refused} as {@code DENIED}. */
  private static final byte[] DENIAL = {0, 0, 14, 8};

  private final ConnectionFaults connectionFaults;
  private final Duration patience;
  private long receivedBytes;

  OldCaller(ConnectionFaults connectionFaults, Duration patience) {
    this.connectionFaults = connectionFaults;
    this.patience = patience;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Greeting.send(context.channel(), MAGIC.getBytes(ISO_8859_1));
    Runnable hangUp = () -> ConnectionFaults.abort(context.channel());
    var deadline = Background.schedule(context.executor(), patience, hangUp);
    Background.whenDone(context.channel().closeFuture(), () -> deadline.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    long tagAt = TAG_OFFSET - receivedBytes;
    receivedBytes += bytes.readableBytes();
    if (tagAt >= 0 && tagAt < bytes.readableBytes()) {
      boolean isClient = bytes.getByte(bytes.readerIndex() + (int) tagAt) == CLIENT_TAG;
      connectionFaults.note(
          context.channel(),
          "it is a %s of Keelson 0.4.0, and has been told to upgrade"
              .formatted(isClient ? "client" : "node"));
      Greeting.send(
          context.channel(),
          isClient
              ? frame(DENIAL, "Upgrade this program's Keelson library")
              : frame(new byte[] {CLIENT_TAG}, "Stop this node, and start it with that release"));
    }
    bytes.release();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connectionFaults.close(context.channel(), cause);
  }

  private static byte[] frame(byte[] head, String advice) {
    byte[] text =
        "%s7 or later: it runs Keelson %s, which cannot work with 0.4.0. %s"
            .formatted(Wire.OTHER_VERSION, ReleaseNumber.CURRENT, advice)
            .getBytes(ISO_8859_1);
    Output out = new Output();
    out.reserveInt();
    out.append(head, 0, head.length);
    out.writeBytes(text, 0, text.length);
    out.setInt(0, out.size() - Integer.BYTES);
    return out.toArray();
  }
}
