package dev.keelson.server.wire;

import dev.keelson.protocol.Pieces;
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
  /**
   * As the expiry of writes that are cut, it leaves them unfinished until their {@link #seal}. So
   * their life starts when they have been sent, however long that took.
   */
  public static final long UNSEALED = 0;

  /** The empty piece that finishes writes which were sent {@link #UNSEALED}. */
  public static StagePiece seal(Staged whole, long expiryMillis) {
    int total = whole.writes().size();
    return new StagePiece(
        new Staged(whole.key(), whole.shard(), expiryMillis, List.of()), total, total);
  }

  public static List<StagePiece> cut(Staged whole) {
    List<StagePiece> pieces = new ArrayList<>();
    int offset = 0;
    for (List<Write> writes : Pieces.of(whole.writes())) {
      pieces.add(new StagePiece(withWrites(whole, writes), offset, whole.writes().size()));
      offset += writes.size();
    }
    return pieces;
  }

  public boolean isLast() {
    return staged.expiryMillis() != UNSEALED && offset + staged.writes().size() == total;
  }

  static Staged withWrites(Staged like, List<Write> writes) {
    return new Staged(like.key(), like.shard(), like.expiryMillis(), writes);
  }
}
