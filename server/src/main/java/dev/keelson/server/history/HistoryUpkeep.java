package dev.keelson.server.history;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.history.ShardHistory.Mending;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.HistoryReport;
import dev.keelson.server.wire.PinHold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes a node's {@link History} match the ledger's horizon and pins, answers questions about it,
 * and tells the leader how it stands.
 */
public final class HistoryUpkeep {
  /**
   * What a move must know of one shard's history.
   *
   * @param isFetching whether the node may still need a peer for it
   * @param mayWantMore whether it ran out of room only a moment ago, or has yet to hear whether a
   *     node has more of the commit log
   * @param lacksBaseline whether it lacks one, for whatever reason
   * @param unasked absent peers that may have something which all others lack
   */
  public record Progress(
      boolean isFetching, boolean mayWantMore, boolean lacksBaseline, List<Integer> unasked) {}

  private final CoreContext context;
  private final LedgerView feed;
  private final History history;
  private final IntToLongFunction applied;
  private final Retention retention;
  private final FileMerger merger;
  private final HistoryScrubber scrubber;
  private final Backfill backfill;
  private final HistoryReads reads;

  /** The pins that release 0.4.0 stored here. */
  private final List<PinHold> inherited;

  /** The serial of the newest baseline in the ledger of the last checkpoint begun, and stored. */
  private long cutBaseline;

  private long storedBaseline;
  private boolean hasSeenPresent;

  /**
   * @param applied by shard, the number up to which its replica is ready, or -1
   * @param served the same, for a replica that may have failed
   */
  public HistoryUpkeep(
      CoreContext context,
      Feed feed,
      History history,
      List<PinHold> inherited,
      HistorySources peers,
      IntToLongFunction applied,
      IntToLongFunction served) {
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.inherited = inherited;
    this.applied = applied;
    retention = new Retention(context, history);
    merger = new FileMerger(context, history);
    scrubber = new HistoryScrubber(context, history);
    backfill =
        new Backfill(
            new Fetch.Setting(context, feed, history, retention, this::pins, peers), applied);
    reads = new HistoryReads(context, feed, history, served);
  }

  /**
   * Does what is due.
   *
   * @param isCurrent whether the node has applied everything that was committed when it started
   * @param isCatchingUp whether replicas are fetching their objects, which goes before old versions
   */
  public void tick(boolean isCurrent, boolean isCatchingUp) {
    hasSeenPresent = isCurrent;
    retention.collect(pins(), isCurrent);
    merger.tick();
    scrubber.tick();
    if (isCurrent) {
      backfill.tick(isCatchingUp);
      reviewMending();
    }
  }

  /**
   * Whether this disk has a shard's history and baselines, and the commit log. What no peer has, or
   * what the disk has had no room for, is excused, but no baseline that a peer has.
   */
  public boolean isMended(int shard) {
    return history.shard(shard).mending == Mending.DONE
        && history.shard(CommitLog.SHARD).mending == Mending.DONE;
  }

  /** How large this node's history could become. */
  public long roomBytes() {
    return retention.roomBytes();
  }

  private void reviewMending() {
    boolean isMirror = feed.ledger().topology().isMirror(context.node());
    for (ShardHistory shard : history.shards()) {
      if (shard.mending == Mending.NEEDED && backfill.hasFinished(shard)) {
        shard.mending = Mending.FETCHED;
      }
      if (shard.mending == Mending.FETCHED && isMirror && !backfill.isFetching()) {
        history.requestCheckpoint();
      }
    }
  }

  private void advanceMending(Mending from, Mending to) {
    history.shards().stream()
        .filter(shard -> shard.mending == from)
        .forEach(shard -> shard.mending = to);
  }

  public void onRead(int from, PeerMessage.Read read, PeerMessage.Past query) {
    reads.onRead(from, read, query);
  }

  public boolean needsCheckpoint() {
    return backfill.needsCheckpoint()
        || history.needsCheckpoint()
        || (kept().lastSerial() > cutBaseline
            && kept().unconfirmed().stream().anyMatch(baseline -> baseline.serial() > cutBaseline));
  }

  /** What to do once a checkpoint that starts now is stored. */
  public Runnable afterCheckpoint() {
    Runnable fetchesSaved = backfill.afterCheckpoint();
    long serial = kept().lastSerial();
    cutBaseline = serial;
    advanceMending(Mending.FETCHED, Mending.SAVING);
    return () -> {
      fetchesSaved.run();
      advanceMending(Mending.SAVING, Mending.DONE);
      storedBaseline = serial;
    };
  }

  /** The pins of an earlier release, until the ledger has taken them over. */
  public List<PinHold> inheritedPins() {
    return kept().hasHorizon() ? List.of() : inherited;
  }

  /** Gives each shard's, for one report. */
  public IntFunction<Progress> progress() {
    Backfill.Standing log = backfill.standingOf(CommitLog.SHARD);
    Set<ShardHistory> suspects = backfill.suspects();
    return shard -> {
      Backfill.Standing own =
          suspects.contains(history.shard(shard))
              ? backfill.standingOf(shard)
              : Backfill.Standing.COMPLETE;
      return new Progress(
          backfill.hasUnsavedFetches() || own.mayLack() || log.lacks(),
          own.awaitsRoom() || log.awaitsRoom() || log.mayLack(),
          own.lacksBaseline(),
          own.unasked());
    };
  }

  /** The end of the disk's newest hole up to a number that a peer may be able to fill, or 0. */
  public long mayLackThrough(int shard, long through) {
    return backfill.mayLackThrough(shard, through);
  }

  /** Roughly what a shard's pins may cost: their files, and the store's replaced versions. */
  public long pinnedBytes(int shard) {
    if (kept().baselines().isEmpty() && kept().holds().isEmpty()) {
      return 0;
    }
    return retention.pinnedFileBytes(history.shard(shard)) + context.host().replacedBytes(shard);
  }

  /** Whether the other nodes have history that this one should have too. */
  public boolean lacksHistory() {
    return backfill.hasUnsavedFetches() || standings().anyMatch(Backfill.Standing::lacks);
  }

  /** Whether a baseline or an open snapshot has too few copies, since this node has no room. */
  public boolean lacksRoomForPin() {
    return backfill
        .troubledShards()
        .anyMatch(shard -> backfill.standingOf(shard).lacksRoomForPin());
  }

  /** The same, while the shard lacks a baseline. That may last for ever. */
  public boolean lacksRoomForBaseline() {
    return !kept().baselines().isEmpty()
        && backfill
            .troubledShards()
            .mapToObj(backfill::standingOf)
            .anyMatch(standing -> standing.lacksRoomForPin() && standing.lacksBaseline());
  }

  /**
   * The commits of the baselines that this node lacks, and that no node which answers can supply.
   */
  public LongStream unobtainableBaselines() {
    return backfill.unobtainablePins().filter(pins()::isBaseline).sorted().distinct();
  }

  public HistoryReport report() {
    Retention.Wish wish = retention.wish(kept().horizon());
    List<HistoryReport.Loss> losses =
        backfill
            .troubledShards()
            .mapToObj(
                shard -> new HistoryReport.Loss(shard, backfill.standingOf(shard).lostBefore()))
            .filter(loss -> loss.before() > 0)
            .toList();
    List<HistoryReport.Saved> saved =
        kept().unconfirmed().stream()
            .filter(baseline -> baseline.serial() <= storedBaseline)
            .map(
                baseline ->
                    new HistoryReport.Saved(baseline.serial(), shardsThatSaved(baseline.commit())))
            .toList();
    boolean knowsItsStart =
        kept().hasHorizon()
            || (hasSeenPresent
                && history.shards().stream()
                    .allMatch(shard -> applied.applyAsLong(shard.shard) >= 0)
                && standings().noneMatch(Backfill.Standing::mayLack));
    Retention.Wish latest =
        losses.stream()
            .map(loss -> new Retention.Wish(loss.before(), ageOf(loss)))
            .reduce(wish.orHigher(retention.wishForRoom()), Retention.Wish::orHigher);
    return new HistoryReport(
        feed.identity(),
        hasSeenPresent ? wish.horizon() : 0,
        hasSeenPresent ? latest.ageMillis() : 0,
        losses,
        saved,
        knowsItsStart,
        inheritedPins(),
        hasSeenPresent ? retention.noRoomBefore() : 0);
  }

  /** How long ago the first commit that follows a loss had been made, at least. */
  private long ageOf(HistoryReport.Loss loss) {
    long now = history.nowMillis();
    return now
        - history
            .shard(loss.shard())
            .pieces(history.spans)
            .filter(piece -> piece.from() <= piece.through() && loss.before() <= piece.through())
            .mapToLong(
                piece ->
                    loss.before() <= piece.from()
                        ? Math.min(piece.openedMillis(), piece.closedMillis())
                        : piece.closedMillis())
            .reduce(now, Math::min);
  }

  public List<NodeStatus.Measure> gauges() {
    return List.of(
        Gauge.HISTORY_BYTES.of(history.memoryBytes()),
        Gauge.HISTORY_DISK_BYTES.of(
            history.fileBytes() + context.host().history().budget().snapshotBytes()),
        Gauge.HISTORY_SECONDS.of((history.nowMillis() - history.sinceMillis()) / 1000),
        Gauge.HISTORY_OLDEST_COMMIT.of(kept().horizon()),
        Gauge.HISTORY_REACH_SECONDS.of(
            (feed.ledger().timeMillis() - kept().reachedMillis()) / 1000),
        Gauge.HISTORY_VERSIONS_FETCHED.of(backfill.fetchedVersions()),
        Gauge.HISTORY_FETCHING.of(
            standings().filter(each -> backfill.hasUnsavedFetches() || each.mayLack()).count()),
        Gauge.PINNED_SNAPSHOTS.of(withInherited(kept().snapshotCommits()).length),
        Gauge.BASELINES.of(kept().baselines().size()));
  }

  /** The shards that this disk has at a commit. It asks for a checkpoint if that would add one. */
  private List<Integer> shardsThatSaved(long commit) {
    List<Integer> shards = new ArrayList<>();
    for (ShardHistory past : history.shards()) {
      if (past.shard != CommitLog.SHARD && applied.applyAsLong(past.shard) >= commit) {
        if (history.onDisk(past.shard, commit) instanceof History.ReadView view) {
          view.close();
          if (!backfill.hasUnsavedFetches(past)) {
            shards.add(past.shard);
          }
        } else {
          history.requestOnDisk(past.shard, commit);
        }
      }
    }
    return shards;
  }

  private Stream<Backfill.Standing> standings() {
    return backfill.suspects().stream().map(past -> backfill.standingOf(past.shard));
  }

  private KeptHistory kept() {
    return feed.ledger().history();
  }

  private Pins pins() {
    Pins logged = Pins.of(feed.ledger(), context.tuning());
    return inheritedPins().isEmpty()
        ? logged
        : new Pins(
            logged.horizon(),
            withInherited(logged.all()),
            () -> withInherited(logged.heard().get()),
            logged.baselines());
  }

  private long[] withInherited(long[] commits) {
    return LongStream.concat(
            Arrays.stream(commits),
            inheritedPins().stream().flatMapToLong(hold -> Arrays.stream(hold.snapshots())))
        .sorted()
        .distinct()
        .toArray();
  }
}
