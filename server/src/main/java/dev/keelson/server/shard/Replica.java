package dev.keelson.server.shard;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Pieces;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.flow.Credits;
import dev.keelson.server.history.History;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Command.Growth;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Exactly;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.ShardsImage;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard on one node. It applies the shard's decisions in order, never skipping one: writes that
 * it was not sent, it gets from a peer.
 *
 * <pre>
 * start --> CATCHING_UP --> READY            nothing was missing
 *           CATCHING_UP --> SAVING --> READY what came from peers is checkpointed first
 * READY --> CATCHING_UP                      it lacks writes that were staged at the other site
 * any   --> COPYING --> CATCHING_UP          the decisions that it needs are no longer kept
 * </pre>
 *
 * <p>A copy needs no pinned snapshot and no second pass. The replica jumps to the shard's floor and
 * follows the feed from there, and between decisions it copies the next range of objects as of the
 * very number that it has applied. Before it jumps, it applies what it can of the shard's replay
 * window, since no other replica may have those versions. It asks for no missed write that the copy
 * has yet to reach.
 *
 * <p>A replica stays whole on a full disk, since its shard stops growing. If it lacks writes that
 * do not fit even so, it has <em>failed</em>, and counts only for deletions. Once the floor has
 * passed it, it is COPYING, and takes only deletions until there is room for the rest.
 */
final class Replica {
  /** A stage and its decision travel apart, so the stage may only be a little late. */
  private static final long PATIENCE_MICROS = 20_000;

  /** Bulk writes may also be behind a window of others. */
  private static final long BULK_PATIENCE_MICROS = 500_000;

  private static final int REPAIR_IDS = 2048;
  private static final long WHOLE = -1;
  private static final long NONE = Long.MAX_VALUE;
  private static final long ALL = Long.MAX_VALUE;

  enum State {
    COPYING,
    CATCHING_UP,
    SAVING,
    READY
  }

  private static final class Pending {
    final Decision decision;
    final long arrivedMicros;

    /** The versions from peers so far, in the order of {@link Decision#idsOn}; else null. */
    @Nullable List<Version> repaired;

    int repairsNeeded;

    /** Its writes once they are found, and how many of them are in the history. */
    @Nullable Staged staged;

    int added;

    Pending(Decision decision, long arrivedMicros) {
      this.decision = decision;
      this.arrivedMicros = arrivedMicros;
    }

    long weight() {
      return (long) decision.commit().kibibytes() << 10;
    }

    boolean isRepaired() {
      return repaired != null && repaired.size() == repairsNeeded;
    }

    boolean isBulk() {
      return Staged.isBulk(weight());
    }
  }

  private final int shard;
  private final CoreContext context;
  private final Feed feed;
  private final History history;
  private final Staging staging;
  private final ShardReader peers;
  private final BooleanSupplier mayFetch;
  private final StageCredits credits;
  private final Credits.Account repairRoom;

  private final ArrayDeque<Pending> queue = new ArrayDeque<>();
  private long queuedIds;
  private long queuedBytes;
  private State state = State.CATCHING_UP;

  /** While copying, the number up to which the replica was whole. */
  private long copySince;

  private long copyFromId;

  /** While the queue holds the replay window in place of the feed, the window's end. */
  private long replayThrough = NONE;

  /** The lowest id that the copy has passed over for lack of room, and must return to. */
  private long skippedFromId = NONE;

  /** Whether the copy has reached the shard's end once, and so lacks no deletion. */
  private boolean hasAllDeletions;

  /** The end of the last gap that a repair left. */
  private long readableFrom;

  private long catchUpTo = Long.MAX_VALUE;
  private long checkpointed;

  /** Whether the node has seen the present, and so knows that its disk holds this history. */
  private boolean isCurrent;

  private boolean borrowed;
  private boolean repairing;

  /** The newest version that came from a peer. Only a checkpoint makes such a one durable. */
  private long borrowedThrough;

  /** The memory for the repair of the first decision, while that makes progress. */
  private Credits.@Nullable Claim room;

  private boolean copyingRange;
  private long retryMicros = Long.MIN_VALUE;
  private long answeredMicros = Long.MIN_VALUE;

  /** Rises when the queue is rebuilt, which voids the calls in flight. */
  private int restarts;

  /** Rises whenever it must catch up anew, which a checkpoint under way does not cover. */
  private int relapses;

  Replica(
      ShardsImage.ReplicaImage image,
      CoreContext context,
      Feed feed,
      History history,
      Staging staging,
      ShardReader peers,
      BooleanSupplier mayFetch,
      StageCredits credits,
      Credits.Account repairRoom) {
    this.credits = credits;
    this.repairRoom = repairRoom;
    this.shard = image.shard();
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.staging = staging;
    this.peers = peers;
    this.mayFetch = mayFetch;

    this.copySince = image.wholeThrough() == image.applied() ? WHOLE : image.wholeThrough();
    this.readableFrom = image.readableFrom();
    this.checkpointed = image.wholeThrough();
    history.startShard(shard, image.applied(), readableFrom);
    resumeAfter(image.applied());
  }

  int shard() {
    return shard;
  }

  State state() {
    return state;
  }

  boolean isReady() {
    return state == State.READY;
  }

  /** Whether it has nothing to do until its next decision, a gap in the feed or a new placement. */
  boolean isIdle() {
    return isReady()
        && queue.isEmpty()
        && replayThrough == NONE
        && !needsCheckpoint()
        && isWholeAt(applied());
  }

  /** Whether it, or a move of its shard, waits until what it has applied is stored. */
  boolean needsCheckpoint() {
    Topology topology = feed.ledger().topology();
    long changedAt = topology.siteOf(context.node()).shards().get(shard).changedAt();
    return state == State.SAVING
        || (checkpointed < borrowedThrough && topology.isMirror(context.node()) && isUpToDate())
        || (isReady() && checkpointed < changedAt && applied() >= changedAt);
  }

  /** Whether this node's disk alone gives the shard as of the last decision. */
  boolean isSelfContained() {
    return checkpointed >= borrowedThrough && isUpToDate();
  }

  private boolean isUpToDate() {
    return state != State.COPYING
        && replayThrough == NONE
        && applied() >= readableFrom
        && isWholeAt(applied())
        && (queue.isEmpty() || applied() >= feed.ledger().shard(shard).floor())
        && queue.stream().allMatch(this::isStaged);
  }

  /** Whether it has a decision to apply, and needs no peer for that. */
  boolean hasNextWrites() {
    return queue.peek() instanceof Pending first && isStaged(first);
  }

  private boolean isStaged(Pending pending) {
    return staging.has(shard, pending.decision.commit().stageKey());
  }

  /** Whether it lacks writes that its disk has no room for. */
  boolean hasFailed() {
    return state == State.COPYING
        ? context.host().diskIsFull()
        : queue.peek() instanceof Pending first && !fitsDisk(first) && lacksValues(first);
  }

  /** Whether it counts towards its shard's majority. */
  boolean counts() {
    return isReady() && !hasFailed();
  }

  /** One that has failed still counts for deletions, since those are what it waits for. */
  boolean countsForDeletions() {
    return isReady() || (isCurrent && hasFailed());
  }

  /**
   * How far it can be read, or -1. One that has failed may be the last with some of the past, so it
   * serves what it had when it was last whole.
   */
  long servedThrough() {
    return isReady() ? applied() : isFailedCopy() ? copySince : -1;
  }

  /** Whether it can get this number's history only from peers, and has no room to. */
  boolean hasFailedBefore(long number) {
    return isFailedCopy() && number > copySince;
  }

  /**
   * The staged writes of a decision that it has yet to apply, in order of id, or none. It may have
   * counted towards their majority before it failed.
   */
  List<Write> unappliedWrites(long number) {
    for (Pending pending : queue) {
      if (pending.decision.number() == number
          && staging.get(shard, pending.decision.commit().stageKey()) instanceof Staged staged) {
        return staged.writes();
      }
    }
    return List.of();
  }

  /** Whether it has applied every write that a snapshot at this number could read. */
  boolean isWholeAt(long number) {
    return history.isWholeAt(shard, number);
  }

  /** The number up to which a checkpoint holds the whole shard. */
  long checkpointed() {
    return checkpointed;
  }

  int backlog() {
    return queue.size();
  }

  long backlogIds() {
    return queuedIds;
  }

  long backlogBytes() {
    return queuedBytes;
  }

  long applied() {
    return appliedOr(feed.ledger().commitNumber());
  }

  long appliedMillis() {
    return queue.isEmpty() ? feed.ledger().timeMillis() : queue.getFirst().decision.timeMillis();
  }

  /** Whether it has fallen behind the feed by more than a moment. */
  boolean isLagging() {
    return !queue.isEmpty() && context.now() > queue.getFirst().arrivedMicros + PATIENCE_MICROS;
  }

  /** Whether it does not count yet, and peers have given it something since a time. */
  boolean isGainingSince(long micros) {
    return !isReady() && answeredMicros > micros;
  }

  boolean isCopyingRange() {
    return copyingRange;
  }

  void onDecision(Decision decision) {
    for (Staged part : decision.loggedParts()) {
      if (part.shard() == shard) {
        staging.keep(part); // The log has it on disk, and a checkpoint logs it again if need be.
      }
    }
    if (decision.number() > replayThrough) {
      return;
    }
    history.generation().expect(decision.commit().written());
    queue.add(new Pending(decision, context.now()));
    queuedIds += decision.size();
    queuedBytes += queue.getLast().weight();
    if (state != State.COPYING && isOfOtherSite(decision) && !isStaged(queue.getLast())) {
      state = State.CATCHING_UP;
      catchUpTo = Long.MAX_VALUE;
      relapses++;
    }
  }

  /** No quorum of this site's replicas need have such a commit's writes (I1). */
  private boolean isOfOtherSite(Decision decision) {
    Ledger ledger = feed.ledger();
    return ledger.topology().isMirror(context.node())
        || (!ledger.takeOvers().isEmpty()
            && decision.number() <= ledger.takeOvers().getLast().lastKept());
  }

  void onGap(long lastNumber) {
    finishDecision();
    resumeAfter(appliedOr(lastNumber));
  }

  /**
   * Gives up on a backlog that has grown past the bounds or has no room on the disk, if the others
   * have settled part of it.
   *
   * @param nodeIds the ids in the backlogs of all this node's replicas
   */
  void boundBacklog(long nodeIds) {
    long remembered = context.tuning().rememberedChanges();
    boolean isTooLong = queue.size() > remembered / 8 || nodeIds > remembered * 4;
    boolean lacksRoom = state != State.COPYING && hasFailed();
    if (applied() >= feed.ledger().shard(shard).floor()) {
      return;
    } else if (replayThrough == NONE && (isTooLong || lacksRoom)) {
      finishDecision();
      resumeAfter(applied());
    } else if (lacksRoom) {
      copyWhatIsMissed();
    }
  }

  /**
   * For a replica that does not count, and whose repairs keep newer writes waiting in memory. It
   * applies those, and copies the rest. The floor shows that a majority has what it passes over.
   */
  void copyInsteadOfRepairing() {
    Ledger.ShardNotes notes = feed.ledger().shard(shard);
    if (state == State.CATCHING_UP
        && replayThrough == NONE
        && !notes.hasReplayWindow()
        && applied() < notes.floor()
        && !mayBeTheOnlyCopy()) {
      copyWhatIsMissed();
    }
  }

  /** It goes on with the decisions in its queue, and applies the writes that it holds. */
  private void copyWhatIsMissed() {
    finishDecision();
    copySince = copySince == WHOLE ? applied() : copySince;
    beginCopy(applied());
  }

  /** The floor says nothing of a second site, whose nodes must keep the writes that they hold. */
  private boolean mayBeTheOnlyCopy() {
    return feed.ledger().topology().hasMirrors()
        && (queue.isEmpty() || !lacksValues(queue.getFirst()));
  }

  /** Voids the calls in flight, and gives up its history. */
  void drop() {
    finishDecision();
    history.dropShard(shard);
    releaseRoom();
    restarts++;
  }

  /**
   * Applies decisions until about this many bytes are added, and returns how many were. A bulk
   * decision may be left half done. It does not count as applied, so no read sees its versions.
   */
  long apply(long mostBytes) {
    long bytes = 0;
    while (bytes < mostBytes && !copyingRange && !queue.isEmpty()) {
      Pending next = queue.getFirst();
      if (next.staged == null) {
        next.staged = staging.get(shard, next.decision.commit().stageKey());
      }
      if (next.staged != null) {
        bytes += addWrites(next, next.staged, next.isBulk() ? mostBytes - bytes : ALL);
        if (next.added < next.staged.writes().size()) {
          break;
        }
        staging.take(shard, next.staged.key());
      } else if (next.repaired != null && next.isRepaired() && mayRepair(next)) {
        next.repaired.forEach(this::addBorrowed);
        context.count(Counter.VERSIONS_APPLIED, next.repairsNeeded);
        bytes += next.weight();
      } else if (!fitsDisk(next) && (state == State.COPYING || !lacksValues(next))) {
        applyDeletions(next.decision);
        skippedFromId = onShard(next.decision.commit().written()).reduce(skippedFromId, Math::min);
        bytes += (long) Pieces.WRITE_BYTES * next.decision.size();
      } else if (isOverdue(next) && isAheadOfCopy(next)) {
        applyDeletions(next.decision);
        bytes += (long) Pieces.WRITE_BYTES * next.decision.size();
      } else {
        repair(next);
        break;
      }
      removeFirst();
    }
    if (replayThrough != NONE && queue.isEmpty()) {
      followFeedAfter(replayThrough);
    }
    return bytes;
  }

  private void removeFirst() {
    releaseRoom();
    queuedBytes -= queue.getFirst().weight();
    queuedIds -= queue.removeFirst().decision.size();
  }

  boolean isHalfway() {
    return !queue.isEmpty() && queue.getFirst().added > 0;
  }

  /** Completes a decision that is half applied. A checkpoint must hold all of one or none. */
  void finishDecision() {
    if (queue.peek() instanceof Pending first && first.staged != null && first.added > 0) {
      addWrites(first, first.staged, ALL);
      staging.take(shard, first.staged.key());
      removeFirst();
    }
  }

  /** For a stale copy, which the last checkpoint lists as abandoned (I9). */
  void saveBeforeCounting() {
    borrowed = true;
  }

  /** Moves towards READY. The node must have seen the present since it started. */
  void catchUp() {
    isCurrent = true;
    if (state == State.CATCHING_UP) {
      catchUpTo = Math.min(catchUpTo, feed.ledger().commitNumber());
      if (applied() >= Math.max(catchUpTo, readableFrom)) {
        state = borrowed ? State.SAVING : State.READY;
        history.onReplicaReady();
      }
    }
  }

  /** Asks for the next range of a copy, if this is a moment for it. */
  void copyNextRange() {
    if (state != State.COPYING || copyingRange || !queue.isEmpty() || context.now() < retryMicros) {
      return;
    }
    if (context.host().diskIsFull() ? !hasAllDeletions : mayFetch.getAsBoolean()) {
      copyingRange = true;
      ask(new RangeAt(applied(), copyFromId, copySince), 0, this::onRange);
    }
  }

  ShardsImage.ReplicaImage image() {
    return new ShardsImage.ReplicaImage(
        shard, applied(), state == State.COPYING ? copySince : applied(), readableFrom);
  }

  /** The same without what is only in memory. A replica that is opened from it copies that. */
  ShardsImage.ReplicaImage storedImage() {
    return new ShardsImage.ReplicaImage(shard, applied(), checkpointed, readableFrom);
  }

  /** What to do once a checkpoint that starts now is stored. */
  Runnable afterCheckpoint() {
    long whole = image().wholeThrough();
    int restartsThen = state == State.SAVING ? restarts : -1;
    int relapsesThen = relapses;
    return () -> {
      checkpointed = whole;
      if (restarts == restartsThen && relapses == relapsesThen) {
        state = State.READY;
        history.onReplicaReady();
      }
    };
  }

  /** Given a bound, it also stops where it would have to wait for memory. Returns the bytes. */
  private long addWrites(Pending pending, Staged staged, long mostBytes) {
    long bytes = 0;
    int first = pending.added;
    for (; pending.added < staged.writes().size() && bytes < mostBytes; pending.added++) {
      Write write = staged.writes().get(pending.added);
      if (mostBytes != ALL && !history.generation().isReadyFor(write.value().length)) {
        break;
      }
      history.add(
          write.id(), pending.decision.number(), write.kind() == Write.Kind.DELETE, write.value());
      bytes += Pieces.WRITE_BYTES + write.value().length;
    }
    context.count(Counter.VERSIONS_APPLIED, pending.added - first);
    return bytes;
  }

  private long appliedOr(long fed) {
    return queue.isEmpty() ? Math.min(fed, replayThrough) : queue.getFirst().decision.number() - 1;
  }

  private void resumeAfter(long applied) {
    Ledger.ShardNotes notes = feed.ledger().shard(shard);
    long windowEnd = Math.min(notes.replayThrough(), notes.floor());
    if (applied < windowEnd) {
      state = State.CATCHING_UP;
      long after = jump(applied, notes.replayAfter());
      replayThrough = windowEnd;
      feed.replay(shard, after, windowEnd, this::onDecision);
    } else {
      followFeedAfter(applied);
    }
  }

  private void followFeedAfter(long applied) {
    long after = jump(applied, feed.ledger().shard(shard).floor());
    replayThrough = NONE;
    feed.replay(shard, after, this::onDecision);
  }

  /** Returns the number to go on from. What it passes over to reach the kept ones, it copies. */
  private long jump(long applied, long keptAfter) {
    if (applied < keptAfter && copySince == WHOLE) {
      copySince = applied;
    }
    if (copySince != WHOLE) {
      beginCopy(Math.max(applied, keptAfter));
    } else if (state == State.SAVING) {
      state = State.CATCHING_UP;
    }
    clearQueue();
    return Math.max(applied, keptAfter);
  }

  private void beginCopy(long applied) {
    state = State.COPYING;
    history.onCopying(shard, copySince, applied);
    copyFromId = Ids.firstOf(shard);
    skippedFromId = NONE;
    hasAllDeletions = false;
    catchUpTo = Long.MAX_VALUE;
  }

  private void clearQueue() {
    restarts++;
    repairing = false;
    releaseRoom();
    copyingRange = false;
    catchUpTo = Long.MAX_VALUE;
    queue.clear();
    queuedIds = 0;
    queuedBytes = 0;
  }

  private void onRange(ReadResult result) {
    copyingRange = false;
    if (result.status() != Status.OK) {
      return;
    }
    for (Version version : result.versions()) {
      if (version.kind() != Version.Kind.DELETED) {
        if (context.host().diskIsFull()) {
          skippedFromId = Math.min(skippedFromId, version.id());
          continue;
        } else if (!mayFetch.getAsBoolean()) {
          copyFromId = version.id();
          return;
        }
      }
      addBorrowed(version);
      context.count(Counter.VERSIONS_COPIED);
    }
    copyFromId = result.nextId();
    if (copyFromId == 0 && skippedFromId != NONE) {
      hasAllDeletions = true;
      copyFromId = skippedFromId;
      skippedFromId = NONE;
    } else if (copyFromId == 0) {
      history.onCopied(shard);
      copySince = WHOLE;
      borrowed = true;
      state = State.CATCHING_UP;
    }
  }

  /** A decision names what it deletes. Any values that it wrote are left to the copy. */
  private void applyDeletions(Decision decision) {
    onShard(decision.commit().deleted())
        .forEach(id -> history.add(id, decision.number(), true, new byte[0]));
  }

  private LongStream onShard(long[] ids) {
    return Arrays.stream(ids).filter(id -> Ids.shard(id) == shard);
  }

  private boolean lacksValues(Pending pending) {
    return !staging.has(shard, pending.decision.commit().stageKey())
        && onShard(pending.decision.commit().written()).findAny().isPresent();
  }

  private boolean mayRepair(Pending pending) {
    boolean isNeeded = feed.ledger().shard(shard).growth() == Growth.STRANDED;
    return mayFetch.getAsBoolean() && (fitsDisk(pending) || (isNeeded && fitsReserve(pending)));
  }

  /** A small backlog may go into the reserve, since the shard stops growing before it is larger. */
  private boolean fitsDisk(Pending pending) {
    DiskSpace space = context.host().diskSpace();
    boolean stopsGrowth =
        space.state() != DiskSpace.State.OVERFULL || feed.ledger().shard(shard).noGrowth();
    return space.couldHold(pending.weight())
        || (stopsGrowth && queuedBytes <= space.marginBytes() && fitsReserve(pending));
  }

  /** A decision is applied whole, and is stored both as history and as data. */
  private boolean fitsReserve(Pending pending) {
    return state != State.COPYING
        && 2 * pending.weight() <= context.host().diskSpace().workingBytes();
  }

  private boolean isFailedCopy() {
    return state == State.COPYING && context.host().diskIsFull() && isCurrent;
  }

  /** Whether its writes are no longer expected from their gateway. */
  private boolean isOverdue(Pending pending) {
    long patience = pending.isBulk() ? BULK_PATIENCE_MICROS : PATIENCE_MICROS;
    return context.now() >= pending.arrivedMicros + patience
        && !credits.isLeased(pending.decision.commit().stageKey());
  }

  /** Whether the copy will bring all that it wrote, or later versions. */
  private boolean isAheadOfCopy(Pending pending) {
    return state == State.COPYING
        && onShard(pending.decision.commit().written()).allMatch(id -> id >= copyFromId);
  }

  private void repair(Pending first) {
    if (repairing || context.now() < retryMicros || !isOverdue(first)) {
      return;
    } else if (!mayRepair(first)) {
      releaseRoom();
      return;
    } else if (first.isRepaired()) {
      return; // The disk is measured on another thread, and has only just been found to have room.
    }
    // An answer may also bring later decisions' writes, but not many: it ends after a megabyte.
    long bytes = 0;
    Iterator<Pending> later = queue.iterator();
    for (int looked = 0; later.hasNext() && looked < REPAIR_IDS; looked++) {
      bytes += later.next().weight();
    }
    bytes = Math.min(bytes, Math.max(first.weight(), Limits.OBJECT_BYTES));
    if (Limits.isBulk(bytes)) {
      room = room == null ? repairRoom.await(bytes, () -> context.wakeBy(context.now())) : room;
      if (!room.isHeld()) {
        return;
      }
    }
    askForRepair(bytes);
  }

  private void releaseRoom() {
    if (room != null) {
      room.release();
      room = null;
    }
  }

  private void askForRepair(long likelyBytes) {
    LongArrayList ids = new LongArrayList();
    LongArrayList numbers = new LongArrayList();
    List<List<Version>> destinations = new ArrayList<>();
    Iterator<Pending> waiting = queue.iterator();
    for (int looked = 0;
        waiting.hasNext() && ids.size() < REPAIR_IDS && looked < REPAIR_IDS;
        looked++) {
      Pending pending = waiting.next();
      if (!staging.has(shard, pending.decision.commit().stageKey())) {
        long[] written = pending.decision.idsOn(shard);
        List<Version> repaired = Objects.requireNonNullElseGet(pending.repaired, ArrayList::new);
        pending.repaired = repaired;
        pending.repairsNeeded = written.length;
        for (int i = repaired.size(); i < written.length && ids.size() < REPAIR_IDS; i++) {
          ids.add(written[i]);
          numbers.add(pending.decision.number());
          destinations.add(repaired);
        }
      }
    }
    repairing = true;
    ask(
        new Exactly(ids.toLongArray(), numbers.toLongArray()),
        likelyBytes,
        result -> {
          repairing = false;
          if (result.status() != Status.OK) {
            releaseRoom(); // A shard that is dead must not hold up the others.
            if (replayThrough != NONE) {
              copyWhatIsMissed(); // Peers may be waiting for its later writes.
            }
          }
          for (int i = 0; i < result.versions().size(); i++) {
            Version version = result.versions().get(i);
            check(
                version.id() == ids.getLong(i) && version.number() >= numbers.getLong(i),
                "a peer answers with the version asked for");
            destinations.get(i).add(version);
          }
          context.count(Counter.VERSIONS_REPAIRED, result.versions().size());
        });
  }

  private void ask(PeerMessage.Query query, long likelyBytes, Consumer<ReadResult> then) {
    int restartsThen = restarts;
    peers.readFromOthers(
        shard,
        query,
        likelyBytes,
        result -> {
          if (restarts == restartsThen) {
            retryMicros =
                result.status() == Status.OK ? Long.MIN_VALUE : context.now() + PATIENCE_MICROS;
            answeredMicros = result.status() == Status.OK ? context.now() : answeredMicros;
            then.accept(result);
          }
        });
  }

  private void addBorrowed(Version version) {
    borrowedThrough = Math.max(borrowedThrough, version.number());
    borrowed = true;
    if (version.kind() == Version.Kind.WITHHELD) {
      readableFrom = Math.max(readableFrom, version.number());
      history.addGap(shard, applied() + 1, version.number());
    } else {
      history.add(
          version.id(), version.number(), version.kind() == Version.Kind.DELETED, version.bytes());
    }
  }
}
