package dev.keelson.server.wire;

import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of a bulk commit's writes to one shard. Pieces are sent and logged one by one, so that small
 * commits get in between.
 *
 * @param offset how many of the shard's writes come before these
 * @param total how many writes the shard has in all
 */
public record StagePiece(Staged staged, int offset, int total) {
  /** A piece ends with the write that takes it past this. */
  private static final int BYTES = 256 << 10;

  public static List<StagePiece> cut(Staged whole) {
    List<Write> writes = whole.writes();
    List<StagePiece> pieces = new ArrayList<>();
    for (int from = 0, to = 0; from < writes.size(); from = to) {
      for (long bytes = 0; to < writes.size() && bytes < BYTES; to++) {
        bytes += Staged.weightOf(writes.subList(to, to + 1));
      }
      pieces.add(new StagePiece(withWrites(whole, writes.subList(from, to)), from, writes.size()));
    }
    return pieces;
  }

  public boolean isLast() {
    return offset + staged.writes().size() == total;
  }

  static Staged withWrites(Staged like, List<Write> writes) {
    return new Staged(like.key(), like.shard(), like.expiryMillis(), writes);
  }
}
