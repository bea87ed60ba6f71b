package dev.keelson.server.wire;

import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Joins pieces, from the network or the log, into staged writes. None comes out with a gap. */
public final class StageAssembler {
  /** By stage key, the pieces so far. A commit's shards come one after another. */
  private final Map<Long, List<StagePiece>> unfinished = new LinkedHashMap<>();

  private long bytes;

  /** About how much memory the unfinished ones take. */
  public long bytes() {
    return bytes;
  }

  /** Returns false if the piece is dropped, because the one before it is missing. */
  public boolean add(StagePiece piece, Consumer<Staged> onWhole) {
    long key = piece.staged().key();
    if (piece.offset() == 0) {
      drop(key);
      unfinished.put(key, new ArrayList<>());
    }
    List<StagePiece> pieces = unfinished.get(key);
    if (pieces == null || (piece.offset() > 0 && !follows(piece, pieces.getLast()))) {
      return false;
    }
    pieces.add(piece);
    bytes += piece.staged().weight();
    if (piece.isLast()) {
      List<Write> writes = new ArrayList<>(piece.total());
      pieces.forEach(each -> writes.addAll(each.staged().writes()));
      drop(key);
      onWhole.accept(StagePiece.withWrites(piece.staged(), writes));
    }
    return true;
  }

  /** Takes a record of the log, and passes on the staged writes that it is or completes. */
  public void replay(WalRecord record, Consumer<Staged> onWhole) {
    if (record instanceof WalRecord.Stage(Staged staged)) {
      onWhole.accept(staged);
    } else if (record instanceof WalRecord.StagedPiece(StagePiece piece)) {
      add(piece, onWhole);
    }
  }

  public void drop(long key) {
    if (unfinished.remove(key) instanceof List<StagePiece> pieces) {
      pieces.forEach(piece -> bytes -= piece.staged().weight());
    }
  }

  public void forEachUnfinished(Consumer<StagePiece> action) {
    unfinished.values().forEach(pieces -> pieces.forEach(action));
  }

  private static boolean follows(StagePiece piece, StagePiece last) {
    return piece.staged().shard() == last.staged().shard()
        && piece.offset() == last.offset() + last.staged().writes().size();
  }
}
