package dev.keelson.server.wire;

import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Joins pieces, from the network or the log, into staged writes. None comes out with a gap. */
public final class StageAssembler {
  /** By stage key and then by shard, the pieces so far. */
  private final Map<Long, Map<Integer, List<StagePiece>>> unfinished = new LinkedHashMap<>();

  private long bytes;

  /** About how much memory the unfinished ones take. */
  public long bytes() {
    return bytes;
  }

  /** Returns false if the piece is dropped, because the one before it is missing. */
  public boolean add(StagePiece piece, Consumer<Staged> onWhole) {
    long key = piece.staged().key();
    int shard = piece.staged().shard();
    if (piece.offset() == 0) {
      drop(key, shard);
      unfinished.computeIfAbsent(key, _ -> new LinkedHashMap<>()).put(shard, new ArrayList<>());
    }
    List<StagePiece> pieces = unfinished.getOrDefault(key, Map.of()).get(shard);
    if (pieces == null || (piece.offset() > 0 && !follows(piece, pieces.getLast()))) {
      return false;
    }
    pieces.add(piece);
    bytes += piece.staged().weight();
    if (piece.isLast()) {
      List<Write> writes = new ArrayList<>(piece.total());
      pieces.forEach(each -> writes.addAll(each.staged().writes()));
      drop(key, shard);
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
    List.copyOf(unfinished.getOrDefault(key, Map.of()).keySet()).forEach(shard -> drop(key, shard));
  }

  public void forEachUnfinished(Consumer<StagePiece> action) {
    unfinished.values().forEach(shards -> shards.values().forEach(each -> each.forEach(action)));
  }

  private void drop(long key, int shard) {
    if (unfinished.get(key) instanceof Map<Integer, List<StagePiece>> shards
        && shards.remove(shard) instanceof List<StagePiece> pieces) {
      pieces.forEach(piece -> bytes -= piece.staged().weight());
      if (shards.isEmpty()) {
        unfinished.remove(key);
      }
    }
  }

  private static boolean follows(StagePiece piece, StagePiece last) {
    return piece.offset() == last.offset() + last.staged().writes().size();
  }
}
