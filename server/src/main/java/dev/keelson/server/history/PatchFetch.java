package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.wire.PeerMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one {@link Patch}, which reaches back to the start of a peer's span at most. The peer
 * reads its shard's part of a few files at a time, in order. The versions from before the patch
 * come last, and once.
 *
 * <p>A node that has had to copy its shard offers no stretch from before the copy's end, yet it may
 * be the last with some version. So what nobody offers is put together version by version.
 */
final class PatchFetch extends Fetch {
  private final long through;

  /** The commits whose versions are in the files. */
  private @Nullable Stretch done;

  PatchFetch(Setting setting, Want.Hole hole, long neededBytes, Consumer<End> then) {
    super(setting, hole, neededBytes, then);
    through = hole.number();
  }

  PatchFetch(Setting setting, Want.Tail tail, long neededBytes, Consumer<End> then) {
    super(setting, tail, neededBytes, then);
    through = tail.span().through.get(shard.shard);
  }

  @Override
  void begin() {
    askForStretch(through);
  }

  @Override
  boolean isWanted(Pins pins) {
    return through > pins.horizon();
  }

  private void askForStretch(long end) {
    ask(
        new PeerMessage.StretchTo(end),
        result -> onStretch(end, Stretch.in(result).shiftedBy(setting.history().nowMillis())),
        () -> onTooOld(end));
  }

  private void onStretch(long end, Stretch offered) {
    long least = holeStart();
    long from = Math.max(offered.from(), least);
    if (from >= end) {
      onTooOld(offered.from());
      return;
    }
    long closedMillis = done != null ? done.closedMillis() : closedBy(offered.closedMillis());
    long openedMillis = offered.part(from, end).openedMillis();
    copy(
        (id, number) -> new PeerMessage.VersionsIn(from, end, id, number),
        () -> {
          Stretch all = new Stretch(from, through, openedMillis, closedMillis);
          done = all;
          // Only the start of a span has a time.
          if (from > least && openedMillis == Long.MAX_VALUE) {
            askForStretch(from);
          } else {
            close(all);
          }
        },
        () -> onTooOld(from));
  }

  /** A patch is read on top of what follows it, so it must not be dropped later than that. */
  private long closedBy(long millis) {
    return shard
        .pieces(setting.history().spans)
        .filter(piece -> piece.from() <= through && through <= piece.through())
        .mapToLong(Stretch::closedMillis)
        .reduce(Math.min(millis, setting.history().nowMillis()), Math::min);
  }

  /** The horizon, or the end of what the node has before the hole. */
  private long holeStart() {
    long from = setting.pins().get().horizon();
    if (want() instanceof Want.Tail(_, Span span)) {
      return Math.max(from, span.from.get(shard.shard));
    } else if (shard.soundRanges(setting.history().spans).atOrBelow(through - 1)
        instanceof Ranges.Range own) {
      from = Math.max(from, own.through());
    }
    for (Patch older : shard.soundPatches()) {
      from = older.stretch().through() < through ? Math.max(from, older.stretch().through()) : from;
    }
    return from;
  }

  private void onTooOld(long from) {
    if (want() instanceof Want.Tail) {
      abandonAsGone(); // Part of a tail would not let its span go.
    } else if (done != null) {
      close(done);
    } else if (wasOffered() || shard.shard == CommitLog.SHARD || !isWanted(setting.pins().get())) {
      giveUp(from);
    } else {
      pieceTogether();
    }
  }

  private void pieceTogether() {
    DecidedWrites writes = new DecidedWrites(setting.feed(), shard.shard, holeStart(), through);
    Stretch all = new Stretch(writes.from(), through, Long.MAX_VALUE, closedBy(Long.MAX_VALUE));
    Runnable onTooOld = () -> abandon(isPassed(all.from()) ? End.FAILED : End.GONE);
    if (all.from() < through) {
      collect(writes, () -> close(all, onTooOld), onTooOld);
    } else {
      giveUp(through);
    }
  }

  /** That peers lack what the horizon has passed says nothing about the rest. */
  private boolean isPassed(long from) {
    return from < setting.pins().get().horizon();
  }

  private void giveUp(long from) {
    if (isPassed(from)) {
      abandon(End.FAILED);
    } else {
      abandonAsGone();
    }
  }

  private void close(Stretch stretch) {
    close(stretch, () -> giveUp(stretch.from()));
  }

  private void close(Stretch stretch, Runnable onTooOld) {
    Runnable finish =
        () ->
            finish(
                files -> setting.history().addPatch(shard, new Patch(stretch, new FileSet(files))));
    if (shard.shard == CommitLog.SHARD) {
      finish.run(); // A commit's record replaces nothing.
    } else {
      copy(
          (id, number) ->
              new PeerMessage.Replaced(new long[] {stretch.from()}, through, id, number),
          finish,
          onTooOld);
    }
  }
}
