package dev.keelson.server.shard;

import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.shard.ShardHistory.Patch;
import dev.keelson.server.shard.past.HistoryFile;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Keeps a {@link History} within its time, its share of the disk and its memory.
 *
 * <p>Every store snapshot splits the store's merges, so spans are joined until each holds up to a
 * quarter of what may be kept, and the oldest is dropped whole. A pinned span is neither joined nor
 * dropped: it costs one store snapshot and usually one file, however much is written later.
 */
final class Retention {
  private static final int PARTS = 4;

  /** More pinned spans than this are joined like any others. They stay readable. */
  private static final int MAX_PINNED_APART = 16;

  /** Long enough for the pin of a snapshot that is in use to arrive. */
  private static final long YOUNG_MICROS = 5_000_000;

  /** After a start, gateways may first have to find this node again. */
  private static final long STARTING_MICROS = 10_000_000;

  /** The budget shows what a drop has freed only after this long. */
  private static final long SETTLING_MICROS = 500_000;

  private final CoreContext context;
  private final History history;
  private final List<Span> spans;
  private final long startedMicros;
  private final Set<Span> pinned = new LinkedHashSet<>();
  private final Set<Patch> pinnedPatches = Collections.newSetFromMap(new IdentityHashMap<>());
  private long nextDropMicros = Long.MIN_VALUE;
  private long unpinMicros = Long.MAX_VALUE;

  Retention(CoreContext context, History history) {
    this.context = context;
    this.history = history;
    spans = history.spans;
    startedMicros = context.now();
  }

  /** Does what is due. The pins are snapshots in use, the most important first. */
  void collect(List<Long> pins) {
    dropDamaged();
    findPinned(pins);
    freeMemory();
    HistoryStore.Budget budget = context.host().history().budget();
    DiskSpace space = context.host().diskSpace();
    unpinIfNeeded(space.state());
    if (space.isShort() || context.now() - startedMicros > STARTING_MICROS) {
      dropUnpinnedCopies();
    }
    if (space.isShort()) {
      dropClosedBy(Long.MAX_VALUE);
    } else if (context.now() - startedMicros > STARTING_MICROS || budget.spareBytes() < 0) {
      dropClosedBy(history.nowMillis() - budget.keepMillis());
      while (((context.now() >= nextDropMicros && isOver(budget))
              || history.fileBytes() > budget.shareBytes())
          && closingTimes().findAny().isPresent()) {
        nextDropMicros = context.now() + SETTLING_MICROS;
        dropClosedBy(closingTimes().min().orElseThrow());
      }
    }
    join(budget);
  }

  /**
   * Whether history from peers that ends at this time may be kept. A full share is no reason to
   * refuse it: the oldest part then goes, whichever shard that is of.
   */
  boolean wants(long closedMillis) {
    HistoryStore.Budget budget = context.host().history().budget();
    return hasRoom(false)
        && budget.shareBytes() > 0
        && closedMillis > history.nowMillis() - budget.keepMillis();
  }

  boolean hasRoom(boolean forPin) {
    return !context.host().diskSpace().isShort()
        && (forPin || context.host().history().budget().spareBytes() >= 0);
  }

  private boolean isOver(HistoryStore.Budget budget) {
    return budget.spareBytes() < 0
        || history.fileBytes() + budget.snapshotBytes() > budget.shareBytes();
  }

  /** Pinned history goes only if that makes room, and once the young spans have had their turn. */
  private void unpinIfNeeded(DiskSpace.State state) {
    switch (state) {
      case ENOUGH, FULL -> unpinMicros = Long.MAX_VALUE;
      case CLEARING -> {}
      case HELD_BY_HISTORY -> {
        unpinMicros = Math.min(unpinMicros, context.now() + YOUNG_MICROS + SETTLING_MICROS);
        if (context.now() >= unpinMicros) {
          pinned.clear();
          pinnedPatches.clear();
        }
      }
    }
  }

  private void findPinned(List<Long> pins) {
    pinned.clear();
    pinnedPatches.clear();
    for (long pin : pins) {
      for (ShardHistory shard : history.shards()) {
        if (shard.copyAt(pin) instanceof Patch copy) {
          pinnedPatches.add(copy);
        } else if (shard.shard != CommitLog.SHARD) {
          List<Patch> patches = shard.patchesFrom(pin);
          pinnedPatches.addAll(patches);
          int index =
              patches.isEmpty()
                  ? history.indexOf(shard.shard, pin)
                  : history.indexOnDisk(shard.shard, patches.getLast().stretch().through());
          if (index >= 0) {
            pinned.add(spans.get(index));
          }
        }
      }
    }
  }

  /** A span whose file could not be written ends with its memory, so a pin lets it have more. */
  private void freeMemory() {
    Tuning tuning = context.tuning();
    for (Span span : closed()) {
      boolean spared = !span.saved && pinned.contains(span);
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

  private void dropDamaged() {
    closed().stream().filter(Span::isDamaged).forEach(this::drop);
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : shard.patchesAndCopies()) {
        if (patch.files().stream().anyMatch(HistoryFile::isDamaged)) {
          shard.drop(patch);
        }
      }
    }
  }

  private void dropUnpinnedCopies() {
    for (ShardHistory shard : history.shards()) {
      for (Patch copy : List.copyOf(shard.copies)) {
        if (!pinnedPatches.contains(copy)) {
          shard.drop(copy);
        }
      }
    }
  }

  private LongStream closingTimes() {
    return LongStream.concat(
        closed().stream().filter(this::mayDrop).mapToLong(span -> span.closedMillis),
        history
            .patches()
            .filter(patch -> !pinnedPatches.contains(patch))
            .mapToLong(patch -> patch.stretch().closedMillis()));
  }

  private void dropClosedBy(long millis) {
    for (Span span : closed()) {
      if (span.closedMillis <= millis && mayDrop(span)) {
        history.shards().forEach(shard -> shard.forget(span.through.get(shard.shard)));
        drop(span);
      }
    }
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : List.copyOf(shard.patches)) {
        if (patch.stretch().closedMillis() <= millis && !pinnedPatches.contains(patch)) {
          shard.forget(patch.stretch().through());
          shard.drop(patch);
        }
      }
    }
  }

  private boolean mayDrop(Span span) {
    return !pinned.contains(span)
        && (span.generation == null
            || context.now() - span.closedMicros > YOUNG_MICROS
            || context.host().diskSpace().overdrawn());
  }

  private void join(HistoryStore.Budget budget) {
    List<Span> apart = pinned.stream().limit(MAX_PINNED_APART).toList();
    for (int i = 0; i < spans.size() - 2; ) {
      Span span = spans.get(i);
      Span next = spans.get(i + 1);
      if (span.generation == null
          && next.generation == null
          && span.canAbsorb(next)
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
