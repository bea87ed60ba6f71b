package dev.keelson.server.ledger;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Output;
import dev.keelson.server.wire.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a {@link Feed.Image} in a snapshot of the log. A node's disk may still hold those
 * that data folder format 3 wrote, which have no mark and no claims.
 */
public final class FeedCodec {
  /** Zero as an overlong varint. Format 3 began with a varint, and wrote none overlong. */
  private static final byte[] MARK = {(byte) 0x80, 0};

  private static final Codec<Feed.Image> CODEC = Codec.of(Feed.Image.class);
  private static final Codec<Format3> FORMAT_3 = Codec.of(Format3.class);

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
              Claims.Image.NONE,
              0,
              List.of()),
          unsettled);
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
    return Arrays.equals(state, 0, Math.min(state.length, MARK.length), MARK, 0, MARK.length)
        ? CODEC.decode(state, MARK.length, state.length - MARK.length)
        : FORMAT_3.decode(state).upgraded();
  }
}
