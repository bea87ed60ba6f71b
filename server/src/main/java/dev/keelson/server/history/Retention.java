package dev.keelson.server.history;

import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drops the parts of a {@link History} that lie before the ledger's horizon and that no pin needs,
 * and says how far the horizon should rise for this node's time and share of the disk.
 *
 * <p>Every store snapshot splits the store's merges, so spans are joined until each holds up to a
 * quarter of what there is, and the oldest is dropped whole. So the room may end at any size of the
 * history, and costs a quarter more than it needs at most. What a span deleted or shrank counts,
 * since its store snapshot holds that. A pinned span is not joined: it costs one store snapshot and
 * usually one file, until an {@link Archive} replaces it.
 *
 * <p>Only a disk that runs out of room drops what the ledger wants, and never a baseline. It gives
 * notice first, so that the horizon rises before the last replica drops a commit. What another
 * replica still has is a loss like any other, which {@link Backfill} makes good once there is room.
 */
final class Retention {
  /** The horizon that a node asks for, which had been reached at least this long ago. */
  record Wish(long horizon, long ageMillis) {
    Wish orHigher(Wish other) {
      return other.horizon > horizon ? other : this;
    }
  }

  /**
   * A closed span or a patch.
   *
   * @param headThrough an earlier commit whose loss frees most of it, or else its last
   * @param bytes of its files
   * @param shrunkBytes what the store holds for it beyond those
   * @param isCharged whether its files count towards the share
   */
  private record Part(
      long closedMillis,
      long lastCommit,
      long headThrough,
      long bytes,
      long shrunkBytes,
      boolean isCharged,
      boolean mayGo) {
    long weightBytes() {
      return bytes + shrunkBytes;
    }

    long chargedBytes() {
      return isCharged ? bytes : 0;
    }
  }

  /** The parts up to one will go for room, once the horizon has passed them or the time is due. */
  private record Notice(Part last, long through, long dueMicros) {}

  /** A commit, and a time on the history's clock by which it had been made. */
  private record Mark(long commit, long millis) {
    static final Mark NONE = new Mark(0, 0);

    Mark orLater(Mark other) {
      return other.commit > commit ? other : this;
    }
  }

  private static final int PARTS = 4;

  /** However short the history, a span may hold this much, if there is room for four of them. */
  private static final long SMALL_PART_BYTES = 4 << 20;

  /** And this much in any case, or a full disk would keep a span for each checkpoint. */
  private static final long LEAST_PART_BYTES = 64 << 10;

  /** A smaller generation is not worth a checkpoint of its own, however little room there is. */
  private static final long LEAST_CUT_BYTES = 1 << 20;

  /** More pinned spans than this are joined like any others. They stay readable. */
  private static final int MAX_PINNED_APART = 16;

  /** Long enough for the pin of a snapshot that is in use to arrive. */
  private static final long YOUNG_MICROS = 5_000_000;

  /** Fetching leaves this fraction of the share free, so that what it brings need not go again. */
  private static final int SLACK_PARTS = 32;

  private static final long MAX_SLACK_BYTES = 256 << 20;

  /** The budget shows what a drop has freed only after this long. */
  private static final long SETTLING_MICROS = 500_000;

  /** Time for a report to reach the leader, and for a higher horizon to come back. */
  private static final long NOTICE_MICROS = 1_500_000;

  /** Room that the node's checkpoints and merges have used within this time is not free. */
  private static final long SWING_MICROS = 60_000_000;

  private final CoreContext context;
  private final History history;
  private final List<Span> spans;

  final HeavySpans heavySpans;
  private final ShrinkageWeigher weigher;
  private final PendingRoom pending = new PendingRoom();
  private final long startMicros;
  private PinnedParts pinned;
  private long nextDropMicros = Long.MIN_VALUE;
  private long unpinMicros = Long.MAX_VALUE;
  private long displacedBytes;
  private boolean hadFreeSpace = true;
  private @Nullable Notice notice;

  /** The horizon that would pass all that has gone for room, until fetching it again begins. */
  private Mark displaced = Mark.NONE;

  /** The last commit of the spans that the disk could not keep at all, until it has room again. */
  private Mark unkept = Mark.NONE;

  /** Of the spare bytes, as they would be without other programs. */
  private final RecentMinimum leastOwnSpare = new RecentMinimum(SWING_MICROS);

  Retention(CoreContext context, History history) {
    this.context = context;
    this.history = history;
    spans = history.spans;
    heavySpans = new HeavySpans(context, history);
    weigher = new ShrinkageWeigher(context, history);
    startMicros = context.now();
    pinned = new PinnedParts(history, new long[0]);
  }

  /**
   * Does what is due.
   *
   * @param areCurrent false while the node may still be applying its log after a start
   */
  void collect(Pins pins, boolean areCurrent) {
    dropReplacedDamage();
    pinned = new PinnedParts(history, pins.all());
    unkept = hasFreeSpace() ? Mark.NONE : unkept;
    lendReserve();
    freeMemory();
    DiskSpace space = context.host().diskSpace();
    unpinIfNeeded(space.state(), pins);
    HistoryStore store = context.host().history();
    HistoryStore.Budget budget = store.budget();
    dropThrough(pins.horizon());
    // An outdated ledger may lack a pin. Only writes that wait for room are more pressing.
    boolean awaitsPins = space.isFull() && context.now() - startMicros <= YOUNG_MICROS;
    if (mustMakeRoom()
        && (areCurrent || space.overdrawn())
        && !awaitsPins
        && neededBytes(space, budget) > 0) {
      makeRoom(neededBytes(space, budget), pins.horizon());
    } else {
      notice = null;
    }
    if (!space.isFull()) {
      leastOwnSpare.add(context.now(), ownSpareBytes());
    }
    sizeSpans(budget);
    store.chargeFrom(oldestCharged());
    store.setClearable(!space.isShort() || !holdsOnly(pins.baselines()));
  }

  /** How much of the history must go, given that it is short of room. */
  private long neededBytes(DiskSpace space, HistoryStore.Budget budget) {
    long bytes = Math.max(1, -budget.spareBytes());
    if (space.isFull() && space.marginBytes() > 0) {
      // It stays full whatever goes. Half a margin lets the node work.
      bytes = Math.min(bytes, space.marginBytes() / 2);
    }
    boolean isClearing = !space.overdrawn() && space.state() != DiskSpace.State.HELD_BY_HISTORY;
    return bytes - (isClearing ? pending.left(history.storedBytes(), context.now()) : 0);
  }

  /** How large the history could become. */
  long roomBytes() {
    return roomBytes(heldBytes(), context.host().history().budget());
  }

  private static long roomBytes(long heldBytes, HistoryStore.Budget budget) {
    return Math.max(0, heldBytes + Math.min(budget.shareBytes() - heldBytes, budget.spareBytes()));
  }

  private long heldBytes() {
    return parts().filter(Part::isCharged).mapToLong(Part::weightBytes).sum();
  }

  private void sizeSpans(HistoryStore.Budget budget) {
    long heldBytes = heldBytes();
    long partOfRoom = roomBytes(heldBytes, budget) / PARTS;
    weigher.tick(partOfRoom);
    cutIfDue(partOfRoom);
    long partBytes =
        Math.max(heldBytes / PARTS, Math.clamp(partOfRoom, LEAST_PART_BYTES, SMALL_PART_BYTES));
    join(Math.min(partBytes, budget.shareBytes() / PARTS), budget.keepMillis());
  }

  /** Ends the open span before it outgrows a part. */
  private void cutIfDue(long partBytes) {
    Span open = spans.getLast();
    long cutBytes = Math.max(LEAST_CUT_BYTES, partBytes / 2);
    if (open.shrunkBytes >= cutBytes
        || (partBytes > 0
            && open.memoryBytes() >= 2 * cutBytes
            && history.nowMillis() - open.openedMillis > YOUNG_MICROS / 1000)) {
      history.requestCheckpoint();
    }
  }

  /**
   * How far the horizon must rise for the history to be within its time, its share and its room.
   */
  Wish wish(long horizon) {
    HistoryStore.Budget budget = context.host().history().budget();
    List<Part> parts =
        parts()
            .filter(part -> part.headThrough > horizon)
            .sorted(
                Comparator.comparingLong(Part::lastCommit).thenComparingLong(Part::closedMillis))
            .toList();
    long fileBytes = parts.stream().mapToLong(Part::chargedBytes).sum();
    // What a drop frees of these shows only afterwards, so they cost one part at a time.
    long snapshotBytes = isSettledAt(horizon) ? budget.snapshotBytes() : 0;
    Wish wish = new Wish(horizon, 0);
    for (Part part : parts) {
      long ageMillis = history.nowMillis() - part.closedMillis;
      if (ageMillis <= YOUNG_MICROS / 1000
          || (ageMillis < budget.keepMillis()
              && fileBytes + snapshotBytes <= budget.shareBytes())) {
        break;
      }
      boolean isTooOld = ageMillis >= budget.keepMillis();
      wish = wish.orHigher(new Wish(isTooOld ? part.lastCommit : part.headThrough, ageMillis));
      fileBytes -= part.chargedBytes();
      snapshotBytes = 0;
    }
    return wish;
  }

  /** Whether the budget no longer counts any span that a horizon has passed. */
  private boolean isSettledAt(long horizon) {
    return context.now() >= nextDropMicros
        && closed().stream()
            .noneMatch(
                span -> heavySpans.headThrough(span) <= horizon && !pinned.spans.contains(span));
  }

  /** The horizon that would pass all that has gone for room, or is about to. */
  long noRoomBefore() {
    return wishForRoom().horizon;
  }

  /** The same, with its age. */
  Wish wishForRoom() {
    Mark last = unkept.orLater(displaced);
    if (notice != null) {
      last = last.orLater(new Mark(notice.through, notice.last.closedMillis));
    }
    return new Wish(last.commit, history.nowMillis() - last.millis);
  }

  /** The room that the node's own work has lately left free. */
  private long steadySpareBytes() {
    return leastOwnSpare.with(ownSpareBytes()) - context.host().history().budget().takenBytes();
  }

  private long ownSpareBytes() {
    HistoryStore.Budget budget = context.host().history().budget();
    long spareBytes = hasFreeSpace() ? budget.spareBytes() : Math.min(-1, budget.spareBytes());
    return spareBytes + budget.takenBytes();
  }

  /** What pins hold, and what is there twice since it is damaged, is outside the share. */
  private Stream<Part> parts() {
    return Stream.concat(
        closed().stream()
            .map(
                span ->
                    new Part(
                        span.closedMillis,
                        span.lastCommit(),
                        heavySpans.headThrough(span),
                        span.saved ? span.fileBytes() : span.memoryBytes(),
                        span.shrunkBytes,
                        span.saved && !pinned.spans.contains(span) && !span.isDamaged(),
                        mayDrop(span))),
        history
            .patches()
            .map(
                patch ->
                    new Part(
                        patch.stretch().closedMillis(),
                        patch.stretch().through(),
                        patch.stretch().through(),
                        patch.files().bytes(),
                        0,
                        !pinned.patches.contains(patch) && !patch.isDamaged(),
                        !pinned.patches.contains(patch))));
  }

  /** Whether there are baselines, and they need all that is left. */
  private boolean holdsOnly(long[] baselines) {
    PinnedParts needed = new PinnedParts(history, baselines);
    return baselines.length > 0
        && needed.spans.containsAll(closed())
        && history.shards().stream()
            .allMatch(
                shard ->
                    needed.patches.containsAll(shard.patches)
                        && needed.archives.containsAll(shard.archives));
  }

  /** Not on a disk that would be full even so, unless the node has no room left to work in. */
  boolean mustMakeRoom() {
    DiskSpace space = context.host().diskSpace();
    return space.isFull() ? space.overdrawn() : !hasFreeSpace();
  }

  boolean hasFreeSpace() {
    return !context.host().diskSpace().isShort()
        && context.host().history().budget().spareBytes() >= 0;
  }

  /**
   * Whether so many more bytes for a want would leave slack. Any history gives way to a pin.
   *
   * @param isLastChance whether a hole may take room that a merge has lately needed
   */
  boolean hasPlentyFor(Want want, long bytes, boolean isLastChance) {
    long spareBytes = context.host().history().budget().spareBytes();
    long forHole = isLastChance ? spareBytes : steadySpareBytes();
    long room = want instanceof Want.Hole ? forHole : spareBytes + unpinnedBytes();
    return hasFreeSpace() && room - bytes >= slackBytes();
  }

  /** The files that a shard's pins are read from. Spans hold other shards too. */
  long pinnedFileBytes(ShardHistory shard) {
    return pinned.spans.stream()
            .filter(span -> span.covers(shard.shard))
            .mapToLong(Span::fileBytes)
            .sum()
        + shard.patches.stream()
            .filter(pinned.patches::contains)
            .mapToLong(patch -> patch.files().bytes())
            .sum()
        + shard.archives.stream().mapToLong(archive -> archive.files.bytes()).sum();
  }

  long unpinnedBytes() {
    return parts().filter(Part::mayGo).mapToLong(Part::bytes).sum();
  }

  /** Whether a span is there only for pins: the horizon has passed it, or its room is needed. */
  boolean isOverdue(Span span, long horizon) {
    return closed().contains(span)
        && context.now() - span.closedMicros > YOUNG_MICROS
        && (span.lastCommit() <= horizon || (!hasFreeSpace() && span.first < oldestCharged()));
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
    displaced = Mark.NONE;
  }

  private void makeRoom(long bytes, long horizon) {
    if (notice == null && context.now() >= nextDropMicros) {
      notice = noticeFor(bytes);
    }
    if (notice instanceof Notice(Part last, long through, long dueMicros)
        && (through <= horizon || context.now() >= dueMicros)) {
      notice = null;
      displaceClosedBy(last.closedMillis);
      if (through > horizon) {
        displaced = displaced.orLater(new Mark(through, last.closedMillis));
        displacedBytes = last.bytes;
      }
    }
  }

  /** For the oldest parts that may go and have so many bytes. Null if none may. */
  private @Nullable Notice noticeFor(long bytes) {
    Part last = null;
    long through = 0;
    for (Part part :
        parts().filter(Part::mayGo).sorted(Comparator.comparingLong(Part::closedMillis)).toList()) {
      if (last != null && bytes <= 0 && part.closedMillis > last.closedMillis) {
        break;
      }
      last = part;
      through = part.bytes > 0 ? Math.max(through, part.lastCommit) : through;
      bytes -= part.weightBytes();
    }
    return last == null ? null : new Notice(last, through, context.now() + NOTICE_MICROS);
  }

  private long oldestCharged() {
    return spans.stream()
        .filter(span -> !pinned.spans.contains(span))
        .findFirst()
        .orElse(spans.getLast())
        .first;
  }

  /**
   * Snapshots go only if that makes room, and once the young spans have had their turn. Those of
   * silent clients go first.
   */
  private void unpinIfNeeded(DiskSpace.State state, Pins pins) {
    switch (state) {
      case ENOUGH, FULL, OVERFULL -> unpinMicros = Long.MAX_VALUE;
      case CLEARING -> {}
      case HELD_BY_HISTORY -> {
        unpinMicros =
            Math.min(unpinMicros, context.now() + YOUNG_MICROS + NOTICE_MICROS + SETTLING_MICROS);
        if (context.now() >= unpinMicros) {
          long[] heard = pins.heard().get();
          boolean onlySilent =
              heard.length < pins.all().length && context.now() < unpinMicros + YOUNG_MICROS;
          pinned = new PinnedParts(history, onlySilent ? heard : pins.baselines());
        }
      }
    }
  }

  /**
   * A full disk saves commits in its reserve, and an overdrawn one only those that are pinned. They
   * go again within seconds, unless pinned. What even the reserve had no room for is saved once
   * there is some.
   */
  private void lendReserve() {
    DiskSpace space = context.host().diskSpace();
    if (hasFreeSpace() && !hadFreeSpace) {
      spans.forEach(span -> span.triedReserve = false);
    }
    hadFreeSpace = hasFreeSpace();
    spans.forEach(span -> span.favoured = !space.overdrawn() || pinned.spans.contains(span));
    for (Span span : closed()) {
      span.onReserve &= space.isShort();
      if (span.onReserve && space.isFull() && mayDrop(span)) {
        dropAfterNotice(span);
      }
    }
  }

  /**
   * A span whose file could not be written loses all but its first commit with its memory, so a pin
   * lets it have more.
   */
  private void freeMemory() {
    Tuning tuning = context.tuning();
    for (Span span : closed()) {
      boolean spared = !span.saved && pinned.spans.contains(span);
      if (span.generation != null
          && (history.memoryBytes() > tuning.historyBytes() * (spared ? 2 : 1)
              || (!spared && context.now() - span.closedMicros > tuning.historyMicros()))) {
        if (span.saved || spared) {
          history.leaveMemory(span);
        } else if (history.memoryBytes() > 2 * tuning.historyBytes()) {
          drop(span);
        } else {
          dropAfterNotice(span);
        }
      }
    }
  }

  /** One that a pin has kept for longer goes at once, since the spans after it have gone. */
  private void dropAfterNotice(Span span) {
    long fromMicros = Math.min(context.now(), span.closedMicros + YOUNG_MICROS);
    span.goesMicros = Math.min(span.goesMicros, fromMicros + NOTICE_MICROS);
    if (span.hasCommits()) {
      unkept = unkept.orLater(new Mark(span.lastCommit(), span.closedMillis));
    }
    if (context.now() >= span.goesMicros || !span.hasCommits()) {
      drop(span);
    }
  }

  private void dropReplacedDamage() {
    if (!history.unsavedPatches.isEmpty()) {
      return;
    }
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

  private void dropThrough(long horizon) {
    for (Span span : closed()) {
      if ((span.lastCommit() <= horizon || heavySpans.isReplaced(span, horizon)) && mayDrop(span)) {
        drop(span);
        awaitBudget();
      }
    }
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : List.copyOf(shard.patches)) {
        if (patch.stretch().through() <= horizon && !pinned.patches.contains(patch)) {
          shard.drop(patch);
          awaitBudget();
        }
      }
      for (Archive archive : List.copyOf(shard.archives)) {
        if (!pinned.archives.contains(archive)) {
          shard.drop(archive);
          awaitBudget();
        }
      }
    }
  }

  private void displaceClosedBy(long millis) {
    for (Span span : closed()) {
      if (span.closedMillis <= millis && mayDrop(span)) {
        history.shards().forEach(shard -> shard.displace(span.through.get(shard.shard)));
        drop(span);
        awaitBudget();
      }
    }
    for (ShardHistory shard : history.shards()) {
      for (Patch patch : List.copyOf(shard.patches)) {
        if (patch.stretch().closedMillis() <= millis && !pinned.patches.contains(patch)) {
          shard.displace(patch.stretch().through());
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

  /** A young span goes only if writes wait for its room, or the node needs its reserve back. */
  private boolean mayDrop(Span span) {
    DiskSpace space = context.host().diskSpace();
    return !pinned.spans.contains(span)
        && (context.now() - span.closedMicros > YOUNG_MICROS
            || (space.overdrawn() && (span.onReserve || !space.isFull())));
  }

  private void join(long partBytes, long keepMillis) {
    List<Span> apart = pinned.spans.stream().limit(MAX_PINNED_APART).toList();
    for (int i = 0; i < spans.size() - 2; ) {
      Span span = spans.get(i);
      Span next = spans.get(i + 1);
      if (span.generation == null
          && next.generation == null
          && span.canAbsorb(next)
          && (notice == null || span.closedMillis > notice.last.closedMillis)
          && !span.isDamaged()
          && !next.isDamaged()
          && !apart.contains(span)
          && !apart.contains(next)
          && span.isWeighed()
          && next.isWeighed()
          && span.weightBytes() + next.weightBytes() <= partBytes
          && next.closedMillis - span.openedMillis <= keepMillis / PARTS) {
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
    pending.add(span.shrunkBytes, history.storedBytes(), context.now());
    spans.remove(span);
    span.release();
  }
}
