package dev.keelson.server.ledger;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.StoredCodec;
import java.util.Arrays;

/** The bytes of a {@link Feed.Image} in a snapshot of the log. */
public final class FeedCodec {
  // Formats 4 and 5 had marks of their own, and format 3 had none.
  private static final byte[] MARK_4 = {(byte) 0x80, 0};
  private static final byte[] MARK_5 = {(byte) 0x80, (byte) 0x80, 0};

  private static final StoredCodec<Feed.Image> CODEC =
      StoredCodec.of(Feed.Image.class, FormatVersion.V0_1);

  FeedCodec() {}

  /** In the version that its ledger is at. */
  public byte[] encode(Feed.Image image) {
    return CODEC.encode(image, image.ledger().version(), new Output());
  }

  public Feed.Image decode(byte[] state) {
    if (startsWith(state, MARK_5)) {
      return decodeAfter(MARK_5, FormatVersion.V0_4, state);
    } else if (startsWith(state, MARK_4)) {
      return decodeAfter(MARK_4, FormatVersion.V0_2, state);
    }
    return CODEC.decode(state);
  }

  private static Feed.Image decodeAfter(byte[] mark, FormatVersion version, byte[] state) {
    return CODEC.at(version).decodeOwn(state, mark.length, state.length - mark.length);
  }

  private static boolean startsWith(byte[] state, byte[] mark) {
    return Arrays.equals(state, 0, Math.min(state.length, mark.length), mark, 0, mark.length);
  }
}
