package dev.keelson.server.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the pieces of one snapshot at a time, as they come from a leader or from the log. */
public final class SnapshotAssembler {
  private final List<SnapshotPiece> pieces = new ArrayList<>();

  /**
   * Takes a piece, and returns the snapshot if it is the last. A first piece discards an unfinished
   * snapshot, and any other is ignored unless it is the next.
   */
  public @Nullable LogSnapshot add(SnapshotPiece piece) {
    if (piece.offset() == 0) {
      pieces.clear();
    } else if (piece.offset() != received(piece.index())) {
      return null;
    }
    pieces.add(piece);
    if (piece.end() < piece.length()) {
      return null;
    }
    byte[] state = new byte[piece.end()];
    for (SnapshotPiece part : pieces) {
      System.arraycopy(part.bytes(), 0, state, part.offset(), part.bytes().length);
    }
    pieces.clear();
    return new LogSnapshot(piece.index(), piece.term(), piece.voters(), state);
  }

  /** How many bytes it holds of the snapshot at this index. */
  public int received(long index) {
    return !pieces.isEmpty() && pieces.getLast().index() == index ? pieces.getLast().end() : 0;
  }
}
