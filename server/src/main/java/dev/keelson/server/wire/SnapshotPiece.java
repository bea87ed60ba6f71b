package dev.keelson.server.wire;

import java.util.Arrays;
import java.util.List;

/**
 * Part of a {@link LogSnapshot}. The state grows with the load, so it is sent and logged in pieces.
 *
 * @param length that of the whole state
 * @param offset where these bytes start in the state
 */
public record SnapshotPiece(
    long index, long term, List<Integer> voters, int length, int offset, byte[] bytes) {
  private static final int MAX_BYTES = 256 << 10;

  /** The piece of a snapshot that starts at this offset. */
  public static SnapshotPiece of(LogSnapshot snapshot, int offset) {
    byte[] state = snapshot.state();
    int end = offset + Math.min(MAX_BYTES, state.length - offset);
    return new SnapshotPiece(
        snapshot.index(),
        snapshot.term(),
        snapshot.voters(),
        state.length,
        offset,
        Arrays.copyOfRange(state, offset, end));
  }

  /** The offset of the next piece. */
  public int end() {
    return offset + bytes.length;
  }
}
