package dev.keelson.server.ledger;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a {@link Feed.Image} in a snapshot of the log. A node's disk may still hold those
 * that data folder formats 3 and 4 wrote.
 */
public final class FeedCodec {
  // Zero as overlong varints. Format 3 has no mark: it began with a varint, and wrote none
  // overlong.
  private static final byte[] MARK = {(byte) 0x80, (byte) 0x80, 0};
  private static final byte[] MARK_4 = {(byte) 0x80, 0};

  private static final Codec<Feed.Image> CODEC = Codec.of(Feed.Image.class);
  private static final Codec<Format3> FORMAT_3 = Codec.of(Format3.class);
  private static final Codec<Format4> FORMAT_4 = Codec.of(Format4.class);

  /** The image as format 4 stored it. */
  public record Format4(
      long identity,
      long timeMillis,
      long commitNumber,
      List<Ledger.Epoch> epochs,
      Topology topology,
      List<Ledger.ShardNotes> shards,
      List<Clients.Image> clients,
      List<Locks.Image> locks,
      List<String> revoked,
      Claims.Image claims,
      long restoredAt,
      List<Command.Defer> deferred,
      List<Feed.Unsettled> unsettled) {
    private Feed.Image upgraded() {
      return new Feed.Image(
          new Ledger.Image(
              identity,
              timeMillis,
              commitNumber,
              epochs,
              topology,
              shards,
              clients,
              locks,
              revoked,
              claims,
              restoredAt,
              deferred,
              Times.Image.NONE,
              List.of()),
          unsettled,
          0);
    }
  }

  /** The image as format 3 stored it. */
  public record Format3(
      long identity,
      long timeMillis,
      long commitNumber,
      List<Ledger.Epoch> epochs,
      Topology topology,
      List<Ledger.ShardNotes> shards,
      List<Clients.Image> clients,
      List<Locks.Image> locks,
      List<String> revoked,
      List<Feed.Unsettled> unsettled) {
    private Feed.Image upgraded() {
      return new Format4(
              identity,
              timeMillis,
              commitNumber,
              epochs,
              topology,
              shards,
              clients,
              locks,
              revoked,
              Claims.Image.NONE,
              0,
              List.of(),
              unsettled)
          .upgraded();
    }
  }

  FeedCodec() {}

  public byte[] encode(Feed.Image image) {
    Output out = new Output();
    for (byte part : MARK) {
      out.writeByte(part);
    }
    CODEC.write(image, out);
    return out.toArray();
  }

  public Feed.Image decode(byte[] state) {
    if (startsWith(state, MARK)) {
      return CODEC.decodeOwn(state, MARK.length, state.length - MARK.length);
    } else if (startsWith(state, MARK_4)) {
      return FORMAT_4.decodeOwn(state, MARK_4.length, state.length - MARK_4.length).upgraded();
    }
    return FORMAT_3.decodeOwn(state, 0, state.length).upgraded();
  }

  private static boolean startsWith(byte[] state, byte[] mark) {
    return Arrays.equals(state, 0, Math.min(state.length, mark.length), mark, 0, mark.length);
  }
}
