package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link History} within its time, its share of the disk and its memory.
 *
 * <p>Every store snapshot splits the store's merges, so spans are joined until each holds up to a
 * quarter of what may be kept, and the oldest is dropped whole. A pinned span is neither joined nor
 * dropped: it costs one store snapshot and usually one file, however much is written later.
 *
 * <p>Only what goes for its age or for the share is forgotten. What goes for lack of room is
 * fetched again, and what is damaged stays until it has been. What pins hold is outside the share.
 */
public final class Retention {
  private static final int PARTS = 4;

  /** More pinned spans than this are joined like any others. They stay readable. */
  private static final int MAX_PINNED_APART = 16;

  /** Long enough for the pin of a snapshot that is in use to arrive. */
  private static final long YOUNG_MICROS = 5_000_000;

  /** After a start, gateways may first have to find this node again. */
  private static final long STARTING_MICROS = 10_000_000;

  /** Fetching leaves this fraction of the share free, so that what it brings need not go again. */
  private static final int SLACK_PARTS = 32;

  private static final long MAX_SLACK_BYTES = 256 << 20;

  /** The budget shows what a drop has freed only after this long. */
  private static final long SETTLING_MICROS = 500_000;

  private final CoreContext context;
  private final History history;
  private final List<Span> spans;
  private long startedMicros;
  private PinnedParts pinned;
  private long nextDropMicros = Long.MIN_VALUE;
  private long unpinMicros = Long.MAX_VALUE;
  private long displacedBytes;

  public Retention(CoreContext context, History history) {
    this.context = context;
    this.history = history;
    spans = history.spans;
    startedMicros = context.now();
    pinned = new PinnedParts(history, PinnedParts.NO_PINS);
  }

  /** No client could have named its pins to this node yet. */
  public void awaitPins() {
    startedMicros = context.now();
  }

  /**
   * Does what is due.
   *
   * @param nextPin see {@link PinnedParts#NO_PINS}
   */
  public void collect(LongUnaryOperator nextPin) {
    dropReplacedDamage();
    pinned = new PinnedParts(history, nextPin);
    lendReserveToPins();
    freeMemory();
    unpinIfNeeded(context.host().diskSpace().state());
    HistoryStore.Budget budget = context.host().history().budget();
    boolean knowsPins = context.now() - startedMicros > STARTING_MICROS;
    // The last checkpoint may lack a pin. Only writes that wait for room are more pressing.
    boolean makesRoom = mustMakeRoom() && (knowsPins || context.host().diskSpace().overdrawn());
    if (knowsPins || makesRoom) {
      dropUnpinnedCopies();
    }
    if (knowsPins) {
      forgetClosedBy(history.nowMillis() - budget.keepMillis());
      keepWithinShare(budget);
    }
    if (makesRoom && context.now() >= nextDropMicros) {
      makeRoom(-budget.spareBytes());
    }
    join(budget);
    context.host().history().chargeFrom(oldestCharged());
  }

  /** Not on a disk that would be full even so, unless the node has no room left to work in. */
  public boolean mustMakeRoom() {
    DiskSpace space = context.host().diskSpace();
    return space.isFull() ? space.overdrawn() : !hasRoom();
  }

  /**
   * Whether history from peers that ends at this time may be kept. A full share is no reason to
   * refuse it: the oldest part then goes, whichever shard that is of.
   */
  boolean wants(long closedMillis) {
    HistoryStore.Budget budget = context.host().history().budget();
    return budget.shareBytes() > 0 && closedMillis > history.nowMillis() - budget.keepMillis();
  }

  boolean hasRoom() {
    return !context.host().diskSpace().isShort()
        && context.host().history().budget().spareBytes() >= 0;
  }

  /** Whether so many more bytes would leave slack. */
  boolean hasPlentyFor(long bytes) {
    HistoryStore.Budget budget = context.host().history().budget();
    return hasRoom() && budget.spareBytes() - bytes >= slackBytes();
  }

  long slackBytes() {
    return Math.min(MAX_SLACK_BYTES, context.host().history().budget().shareBytes() / SLACK_PARTS);
  }

  /** The size of the part that last went for lack of room, which is the first to come back. */
  long displacedBytes() {
    return displacedBytes;
  }

  void onFetched() {
    displacedBytes = 0;
  }

  private void keepWithinShare(HistoryStore.Budget budget) {
    while (chargedBytes() + (context.now() >= nextDropMicros ? budget.snapshotBytes() : 0)
            > budget.shareBytes()
        && oldestClosing() instanceof Long millis) {
      forgetClosedBy(millis);
    }
  }

  private void makeRoom(long bytes) {
    long goal = history.fileBytes() - Math.max(1, bytes);
    while (history.fileBytes() > goal && oldestClosing() instanceof Long millis) {
      long before = history.fileBytes();
      dropClosedBy(
          millis, (shard, through) -> shard.displaced = Math.max(shard.displaced, through));
      displacedBytes = before - history.fileBytes();
    }
  }

  private long chargedBytes() {
    return spans.stream().filter(this::isCharged).mapToLong(Span::fileBytes).sum()
        + history
            .patches()
            .filter(patch -> !pinned.patches.contains(patch) && !patch.isDamaged())
            .mapToLong(Patch::bytes)
            .sum();
  }

  private boolean isCharged(Span span) {
    return !pinned.spans.contains(span) && !span.isDamaged();
  }

  private long oldestCharged() {
    return spans.stream()
        .filter(span -> !pinned.spans.contains(span))
        .findFirst()
        .orElse(spans.getLast())
        .first;
  }

  /** Pinned history goes only if that makes room, and once the young spans have had their turn. */
  private void unpinIfNeeded(DiskSpace.State state) {
    switch (state) {
      case ENOUGH, FULL -> unpinMicros = Long.MAX_VALUE;
      case CLEARING -> {}
      case HELD_BY_HISTORY -> {
        unpinMicros = Math.min(unpinMicros, context.now() + YOUNG_MICROS + SETTLING_MICROS);
        if (context.now() >= unpinMicros) {
          pinned = new PinnedParts(history, PinnedParts.NO_PINS);
        }
      }
    }
  }

  /** A full disk refuses files, but not one that a pin needs. That goes again with its pin. */
  private void lendReserveToPins() {
    DiskSpace space = context.host().diskSpace();
    spans.forEach(span -> span.favoured = pinned.spans.contains(span) && !space.overdrawn());
    for (Span span : closed()) {
      span.onReserve &= space.isShort();
      if (span.onReserve && mayDrop(span)) {
        drop(span);
      }
    }
  }

  /** A span whose file could not be written ends with its memory, so a pin lets it have more. */
  private void freeMemory() {
    Tuning tuning = context.tuning();
    for (Span span : closed()) {
      boolean spared = !span.saved && pinned.spans.contains(span);
      if (span.generation != null
          && (history.memoryBytes() > tuning.historyBytes() * (spared ? 2 : 1)
              || (!spared && context.now() - span.closedMicros > tuning.historyMicros()))) {
        span.generation = null;
        if (!span.saved) {
          drop(span);
        }
      }
    }
  }

  private void dropReplacedDamage() {
    for (Span span : closed()) {
      if (span.isDamaged()
          && history.shards().stream()
              .allMatch(
                  shard ->
                      !span.covers(shard.shard) || isReplaced(shard, span.stretch(shard.shard)))) {
        drop(span);
      }
    }
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : List.copyOf(shard.patches)) {
        if (patch.isDamaged() && isReplaced(shard, patch.stretch())) {
          shard.drop(patch);
        }
      }
    }
  }

  private boolean isReplaced(ShardHistory shard, Stretch damaged) {
    return shard.soundRanges(spans).covers(damaged.from(), damaged.through());
  }

  /** A copy rests on those below it. */
  private void dropUnpinnedCopies() {
    for (ShardHistory shard : history.shards()) {
      while (shard.copies.lastEntry() instanceof Map.Entry<Long, Patch> last
          && !pinned.patches.contains(last.getValue())) {
        shard.dropCopies(last.getKey(), last.getKey());
        awaitBudget();
      }
    }
  }

  /** When the oldest part that may go was closed. */
  private @Nullable Long oldestClosing() {
    return Stream.concat(
            closed().stream().filter(this::mayDrop).map(span -> span.closedMillis),
            history
                .patches()
                .filter(patch -> !pinned.patches.contains(patch))
                .map(patch -> patch.stretch().closedMillis()))
        .min(Long::compare)
        .orElse(null);
  }

  private void forgetClosedBy(long millis) {
    dropClosedBy(millis, ShardHistory::forget);
  }

  /** Tells through which number each shard loses a part. */
  private void dropClosedBy(long millis, ObjLongConsumer<ShardHistory> onLost) {
    for (Span span : closed()) {
      if (span.closedMillis <= millis && mayDrop(span)) {
        history.shards().forEach(shard -> onLost.accept(shard, span.through.get(shard.shard)));
        drop(span);
        awaitBudget();
      }
    }
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : List.copyOf(shard.patches)) {
        if (patch.stretch().closedMillis() <= millis && !pinned.patches.contains(patch)) {
          onLost.accept(shard, patch.stretch().through());
          shard.drop(patch);
          awaitBudget();
        }
      }
    }
  }

  /** What has just gone may have made all the room that is needed. */
  private void awaitBudget() {
    nextDropMicros = context.now() + SETTLING_MICROS;
  }

  private boolean mayDrop(Span span) {
    return !pinned.spans.contains(span)
        && (context.now() - span.closedMicros > YOUNG_MICROS
            || context.host().diskSpace().overdrawn());
  }

  private void join(HistoryStore.Budget budget) {
    List<Span> apart = pinned.spans.stream().limit(MAX_PINNED_APART).toList();
    for (int i = 0; i < spans.size() - 2; ) {
      Span span = spans.get(i);
      Span next = spans.get(i + 1);
      if (span.generation == null
          && next.generation == null
          && span.canAbsorb(next)
          && !span.isDamaged()
          && !next.isDamaged()
          && !apart.contains(span)
          && !apart.contains(next)
          && span.fileBytes() + next.fileBytes() <= budget.shareBytes() / PARTS
          && next.closedMillis - span.openedMillis <= budget.keepMillis() / PARTS) {
        span.absorb(spans.remove(i + 1));
      } else {
        i++;
      }
    }
  }

  /** The spans that the present does not rest on. */
  private List<Span> closed() {
    return new ArrayList<>(
        spans.subList(0, spans.size() - (spans.getLast().hasStoreSnapshot() ? 1 : 2)));
  }

  private void drop(Span span) {
    spans.remove(span);
    span.release();
  }
}
