package dev.keelson.server.shard;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.StageAssembler;
import dev.keelson.server.wire.StagePiece;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.WalRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes on this node that are durable, or about to be, and wait for their decision. */
final class Staging {
  private final CoreContext context;
  private final Int2ObjectLinkedOpenHashMap<Long2ObjectLinkedOpenHashMap<Staged>> byShard =
      new Int2ObjectLinkedOpenHashMap<>();
  private final StageAssembler pieces = new StageAssembler();

  /** The stage keys that have unfinished pieces which are not in the log. */
  private final Set<Long> unlogged = new HashSet<>();

  private long bytes;

  Staging(CoreContext context) {
    this.context = context;
  }

  long bytes() {
    return bytes + pieces.bytes();
  }

  /** Those of a commit's parts that are here whole. */
  long bytesOf(long key) {
    long own = 0;
    for (var waiting : byShard.values()) {
      own += waiting.get(key) instanceof Staged staged ? staged.weight() : 0;
    }
    return own;
  }

  /** Keeps and logs the writes, unless they are here already. */
  void write(Staged staged) {
    if (keep(staged)) {
      context.log(new WalRecord.Stage(staged), staged.weight());
    }
  }

  /**
   * Keeps and logs a piece, unless the one before it is missing. Returns whether it did.
   *
   * @param sparesLog whether the commit's pieces wait in memory until a last piece is accepted
   */
  boolean write(StagePiece piece, boolean sparesLog) {
    long key = piece.staged().key();
    if (!piece.isLast() && (sparesLog || unlogged.contains(key))) {
      unlogged.add(key);
      return pieces.add(piece, this::keep);
    } else if (unlogged.remove(key)) {
      pieces.forEachUnfinished(
          earlier -> {
            if (earlier.staged().key() == key) {
              log(earlier);
            }
          });
    }
    boolean follows = pieces.add(piece, this::keep);
    if (follows) {
      log(piece);
    }
    return follows;
  }

  private void log(StagePiece piece) {
    context.log(new WalRecord.StagedPiece(piece), piece.staged().weight());
  }

  /** All that has come of a commit, whole or in pieces. */
  List<Staged> partsOf(long key) {
    List<Staged> parts = new ArrayList<>();
    byShard.values().stream()
        .flatMap(waiting -> Stream.ofNullable(waiting.get(key)))
        .forEach(parts::add);
    pieces.forEachUnfinished(piece -> parts.add(piece.staged()));
    parts.removeIf(part -> part.key() != key);
    return parts;
  }

  void dropPieces(long key) {
    pieces.drop(key);
    unlogged.remove(key);
  }

  /** Drops a commit's writes on every shard. It must be known never to commit. */
  void drop(long key) {
    byShard.keySet().forEach(shard -> take(shard, key));
  }

  /** Keeps the writes in memory only. Returns whether they are new. */
  boolean keep(Staged staged) {
    boolean added = on(staged.shard()).putIfAbsent(staged.key(), staged) == null;
    bytes += added ? staged.weight() : 0;
    return added;
  }

  boolean has(int shard, long key) {
    return on(shard).containsKey(key);
  }

  @Nullable Staged get(int shard, long key) {
    return byShard.get(shard) instanceof Long2ObjectMap<Staged> waiting ? waiting.get(key) : null;
  }

  @Nullable Staged take(int shard, long key) {
    Staged staged = on(shard).remove(key);
    bytes -= staged == null ? 0 : staged.weight();
    return staged;
  }

  /** Drops what can no longer commit, given the log's time up to which each shard has applied. */
  void expire(IntToLongFunction appliedMillis) {
    byShard.forEach(
        (shard, waiting) -> {
          long millis = appliedMillis.applyAsLong(shard);
          while (!waiting.isEmpty()
              && waiting.get(waiting.firstLongKey()).expiryMillis() < millis) {
            bytes -= waiting.removeFirst().weight();
            context.count(Counter.STAGES_EXPIRED);
          }
        });
  }

  /** Logs everything again, so that the log before a checkpoint can go. */
  void rewrite() {
    byShard
        .values()
        .forEach(
            waiting ->
                waiting.values().forEach(staged -> context.log(new WalRecord.Stage(staged), 0)));
    pieces.forEachUnfinished(piece -> context.log(new WalRecord.StagedPiece(piece), 0));
  }

  private Long2ObjectLinkedOpenHashMap<Staged> on(int shard) {
    return byShard.computeIfAbsent(shard, _ -> new Long2ObjectLinkedOpenHashMap<>());
  }
}
