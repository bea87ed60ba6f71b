package dev.keelson.server.ledger;

import dev.keelson.protocol.Reply.Baselines.Entry;
import dev.keelson.server.limits.PinLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PinHold;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What every replica keeps of the past: each commit from the <em>horizon</em> on, and the commits
 * that snapshots and baselines <em>pin</em>. The horizon only rises, and a commit before it is
 * never newly pinned. So what a node may drop by any state of the ledger, no later state wants.
 */
public final class KeptHistory {
  /** A client's snapshots, and when it last named them, on the log's clock. */
  public record Held(PinHold hold, long heardMillis) {}

  /** All of it as an immutable value. */
  public record Image(
      boolean hasHorizon,
      long horizon,
      long reachedMillis,
      List<Held> holds,
      List<Held> ended,
      List<Entry> baselines,
      long lastSerial) {
    public static final Image NONE = new Image(false, 0, 0, List.of(), List.of(), List.of(), 0);
    public static final Image NEW = new Image(true, 0, 0, List.of(), List.of(), List.of(), 0);
  }

  /** By holder, the longest silent first. */
  private final SequencedMap<Long, Held> holds = new LinkedHashMap<>();

  /** Remembered so that older word of them, which was held up on its way, is not believed. */
  private final SequencedMap<Long, Held> ended = new LinkedHashMap<>();

  /** By name, oldest first. */
  private final SequencedMap<String, Entry> baselines = new LinkedHashMap<>();

  private boolean hasHorizon;
  private long horizon;
  private long reachedMillis;
  private long lastSerial;
  private long listed;

  // Worked out when they are first needed after a change.
  private long @Nullable [] pins;
  private long @Nullable [] baselineCommits;
  private @Nullable List<Entry> unconfirmed;

  KeptHistory(Image image) {
    hasHorizon = image.hasHorizon;
    horizon = image.horizon;
    reachedMillis = image.reachedMillis;
    lastSerial = image.lastSerial;
    image.holds.forEach(this::put);
    image.ended.forEach(this::put);
    image.baselines.forEach(baseline -> baselines.put(baseline.name(), baseline));
  }

  /**
   * False after an upgrade from 0.4.0 or earlier, until a leader has found where the history
   * begins.
   */
  public boolean hasHorizon() {
    return hasHorizon;
  }

  public long horizon() {
    return horizon;
  }

  /** A time on the log's clock by which the horizon's commit had been made. */
  public long reachedMillis() {
    return reachedMillis;
  }

  public boolean keeps(long commit) {
    return commit >= horizon || isPinned(commit);
  }

  boolean isPinned(long commit) {
    return Arrays.binarySearch(pins(), commit) >= 0;
  }

  /** The commits of all snapshots and baselines, in ascending order. Do not change the array. */
  public long[] pins() {
    if (pins == null) {
      pins = pinsHeardSince(Long.MIN_VALUE);
    }
    return pins;
  }

  /** The same, without the snapshots of clients that have been silent since before this time. */
  public long[] pinsHeardSince(long millis) {
    return ascending(
        LongStream.concat(snapshotsHeardSince(millis), Arrays.stream(baselineCommits())));
  }

  public long[] snapshotCommits() {
    return ascending(snapshotsHeardSince(Long.MIN_VALUE));
  }

  /** In ascending order. Do not change the array. */
  public long[] baselineCommits() {
    if (baselineCommits == null) {
      baselineCommits = ascending(baselines.values().stream().mapToLong(Entry::commit));
    }
    return baselineCommits;
  }

  /** Those with open snapshots, the longest silent first. */
  public Collection<Held> holds() {
    return Collections.unmodifiableCollection(holds.values());
  }

  /** The last word of a holder, even if that closed all its snapshots. */
  public @Nullable Held heldBy(long holder) {
    return holds.get(holder) instanceof Held held ? held : ended.get(holder);
  }

  /** How many snapshots the holds list together. */
  public long listed() {
    return listed;
  }

  /** Oldest first. */
  public Collection<Entry> baselines() {
    return Collections.unmodifiableCollection(baselines.values());
  }

  public @Nullable Entry baseline(String name) {
    return baselines.get(name);
  }

  /** The baselines that a majority is not yet known to have saved. */
  public List<Entry> unconfirmed() {
    if (unconfirmed == null) {
      unconfirmed = baselines.values().stream().filter(each -> !each.confirmed()).toList();
    }
    return unconfirmed;
  }

  /** The highest serial number that any baseline has had. */
  public long lastSerial() {
    return lastSerial;
  }

  /**
   * Whether every baseline that it ever had is still there, and came from a restore. Serials count
   * from 1, and only a restore gives negative ranks.
   */
  boolean hasJustRestoredBaselines() {
    return baselines.values().stream().filter(each -> each.rank() < 0).count() == lastSerial;
  }

  void apply(Command.OfHistory command, long nowMillis) {
    switch (command) {
      case Command.Horizon(long commit, long millis) -> {
        hasHorizon = true;
        raise(commit, millis);
      }
      case Command.Pin(PinHold hold) -> put(new Held(hold, nowMillis - hold.silentMillis()));
      case Command.KeepBaseline(Entry baseline) -> {
        baselines.put(baseline.name(), baseline);
        lastSerial = Math.max(lastSerial, baseline.serial());
        onBaselinesChanged();
      }
      case Command.DropBaseline(String name) -> {
        baselines.remove(name);
        onBaselinesChanged();
      }
    }
  }

  void raise(long commit, long millis) {
    if (commit > horizon) {
      horizon = commit;
      reachedMillis = millis;
    }
  }

  Image image() {
    return new Image(
        hasHorizon,
        horizon,
        reachedMillis,
        List.copyOf(holds.values()),
        List.copyOf(ended.values()),
        List.copyOf(baselines.values()),
        lastSerial);
  }

  private void put(Held held) {
    long holder = held.hold.holder();
    long[] had =
        holds.remove(holder) instanceof Held before ? before.hold.snapshots() : new long[0];
    ended.remove(holder);
    listed += held.hold.snapshots().length - had.length;
    if (!Arrays.equals(had, held.hold.snapshots())) {
      pins = null;
    }
    (held.hold.isEmpty() ? ended : holds).put(holder, held);
    if (ended.size() > PinLimits.MAX_ENDED_HOLDS) {
      ended.pollFirstEntry();
    } else if (holds.size() > PinLimits.MAX_HOLDS) {
      put(new Held(holds.values().iterator().next().hold.ended(), held.heardMillis));
    }
  }

  private void onBaselinesChanged() {
    pins = null;
    baselineCommits = null;
    unconfirmed = null;
  }

  private LongStream snapshotsHeardSince(long millis) {
    return holds.values().stream()
        .filter(held -> held.heardMillis >= millis)
        .flatMapToLong(held -> Arrays.stream(held.hold.snapshots()));
  }

  private static long[] ascending(LongStream commits) {
    return commits.sorted().distinct().toArray();
  }
}
