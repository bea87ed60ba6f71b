package dev.keelson.server.history;

import dev.keelson.server.history.Want.Hole;
import dev.keelson.server.history.Want.Pinned;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.host.DiskSpace;
import dev.keelson.server.support.CoreContext;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares what this node has with what the ledger wants kept, and fetches the difference: all of
 * it after a rebuild or a move, and a gap after an absence. It first makes an {@link Archive} for
 * the baselines, then goes backwards from what the node has to the horizon, and then makes one for
 * the snapshots before that. What has a damaged file counts as lacking.
 *
 * <p>The replica serves and counts meanwhile. But the cluster is not called healthy, and a move
 * does not end, until each want is filled and saved, all peers have said that they lack it too, or
 * the disk has no room for it. Lack of room excuses no baseline.
 */
final class Backfill {
  /** Each is of another shard, and has one call under way. */
  static final int MAX_FETCHES = 4;

  /** What no peer has, or there is no room for, is asked about again after this long. */
  private static final long RECHECK_MICROS = 30_000_000;

  /** A move waits this long for a disk that may be full only for a moment. */
  private static final long MOMENT_MICROS = 15_000_000;

  /**
   * Pins before the horizon may hold this many files and archives, before one archive replaces all.
   */
  private static final int MAX_PINNED_PARTS = 4;

  /** An archive is written anew once later bases have added this many files to it. */
  private static final int MAX_ADDED_FILES = 16;

  /**
   * Where one shard's history stands.
   *
   * @param lacks whether it is known to lack something that a peer has
   * @param mayLack the same, or it has yet to hear that from a peer
   * @param awaitsRoom whether it ran out of room for something only a moment ago, or has just got
   *     it back
   * @param lacksRoomForPin whether a baseline or a live client's snapshot does not fit
   * @param lacksBaseline whether it lacks one, for whatever reason
   * @param unasked absent peers that may have something which all others lack
   * @param lostBefore it will not get the commits before this one: no peer has them, or they have
   *     not fitted for as long as a dead node is waited for. Otherwise 0
   */
  record Standing(
      boolean lacks,
      boolean mayLack,
      boolean awaitsRoom,
      boolean lacksRoomForPin,
      boolean lacksBaseline,
      List<Integer> unasked,
      long lostBefore) {
    static final Standing COMPLETE = new Standing(false, false, false, false, false, List.of(), 0);
  }

  /** What is known of a want. */
  private enum State {
    /** A peer has it, or none has been asked yet. */
    NEEDED,
    /** No peer that answered has it, but some did not answer. */
    UNCONFIRMED,
    /** A peer has it, but the disk has no room. */
    NO_ROOM,
    /** No peer has it. */
    GONE;

    boolean isOpen() {
      return this == NEEDED || this == UNCONFIRMED;
    }
  }

  /**
   * How the last fetch of a want ended.
   *
   * @param sinceMicros since when it has been in that state
   * @param bytes how much it had fetched when it ran out of room
   * @param withdrawn whether a peer offered what it could not give. Another offer is not believed.
   * @param unasked peers that were gone. What it says holds only while they are.
   */
  private record Attempt(
      State state,
      long sinceMicros,
      long retryMicros,
      long bytes,
      boolean withdrawn,
      List<Integer> unasked) {}

  private static final Attempt UNTRIED =
      new Attempt(State.NEEDED, 0, Long.MIN_VALUE, 0, false, List.of());

  private final Fetch.Setting setting;
  private final CoreContext context;
  private final History history;
  private final Retention retention;

  /** By shard, the number up to which it can be read, or -1 if it is not ready. */
  private final IntToLongFunction applied;

  private final Map<Want, Attempt> attempts = new HashMap<>();
  private final Map<ShardHistory, Fetch> fetches = new LinkedHashMap<>();
  private final SuspectShards suspects;
  private final LastingPins lasting = new LastingPins();
  private long fetchedVersions;
  private boolean holesWait;

  /** What was fetched, oldest first. It is safe once a checkpoint that began after it is stored. */
  private final List<Want> unsaved = new ArrayList<>();

  Backfill(Fetch.Setting setting, IntToLongFunction applied) {
    this.setting = setting;
    this.applied = applied;
    context = setting.context();
    history = setting.history();
    retention = setting.retention();
    suspects = new SuspectShards(history);
  }

  /** While holes wait, only pins are fetched. */
  void tick(boolean holesWait) {
    this.holesWait = holesWait;
    List.copyOf(fetches.values()).forEach(Fetch::tick);
    Pins pins = setting.pins().get();
    lasting.update(context.now(), pins.all());
    Collection<ShardHistory> shards =
        context.host().diskSpace().isFull() ? history.shards() : suspects();
    List<Want> wants = shards.stream().flatMap(shard -> wants(shard, pins).stream()).toList();
    attempts.keySet().retainAll(new HashSet<>(wants));
    start(wants);
  }

  /** The others are {@link Standing#COMPLETE}. */
  Set<ShardHistory> suspects() {
    Pins pins = setting.pins().get();
    return suspects.get(
        pins,
        shard ->
            applied.applyAsLong(shard.shard) >= pins.horizon()
                && history.spans.getLast().covers(shard.shard)
                && shard.soundRanges(history.spans).contains(applied.applyAsLong(shard.shard))
                && wants(shard, pins).isEmpty());
  }

  Standing standingOf(int shard) {
    Pins pins = setting.pins().get();
    boolean lacks = false;
    boolean mayLack = false;
    boolean awaitsRoom = false;
    boolean lacksRoomForPin = false;
    boolean lacksBaseline = false;
    Set<Integer> unasked = new TreeSet<>();
    long lostBefore = 0;
    for (Want want : lacking(history.shard(shard), pins)) {
      State state = stateOf(want);
      lacks |= state == State.NEEDED;
      mayLack |= state.isOpen();
      lacksBaseline |=
          want instanceof Pinned pinned && pinned.numbers().longStream().anyMatch(pins::isBaseline);
      if (state == State.GONE) {
        unasked.addAll(attempt(want).unasked);
      }
      awaitsRoom |=
          state == State.NO_ROOM && context.now() - attempt(want).sinceMicros < MOMENT_MICROS;
      if (want instanceof Hole hole && isLost(hole)) {
        lostBefore = Math.max(lostBefore, hole.shard().heldFrom(history.spans, hole.number()));
      } else if (want instanceof Pinned pinned && state == State.NO_ROOM) {
        long[] heard = pins.heard().get();
        mayLack |= pinned.numbers().longStream().anyMatch(pins::isBaseline);
        lacksRoomForPin |=
            pinned.numbers().longStream().anyMatch(pin -> Arrays.binarySearch(heard, pin) >= 0);
      }
    }
    return new Standing(
        lacks,
        mayLack,
        awaitsRoom,
        lacksRoomForPin,
        lacksBaseline,
        List.copyOf(unasked),
        lostBefore);
  }

  /** Whether there is nothing more to fetch for a shard, by the rule that ends a move. */
  boolean hasFinished(ShardHistory shard) {
    long newest = applied.applyAsLong(shard.shard);
    if (newest < 0 || !shard.ranges(history.spans).contains(newest)) {
      return false;
    }
    Standing standing = standingOf(shard.shard);
    return !standing.mayLack && !standing.awaitsRoom;
  }

  boolean isFetching() {
    return !fetches.isEmpty();
  }

  /** The pinned commits of which no peer that answers has some shard that this node lacks. */
  LongStream unobtainablePins() {
    return attempts.keySet().stream()
        .filter(
            want ->
                stateOf(want) == State.GONE
                    || (stateOf(want) == State.UNCONFIRMED
                        && context.now() - attempt(want).sinceMicros > MOMENT_MICROS))
        .flatMapToLong(
            want ->
                want instanceof Pinned(_, LongList numbers, boolean isCompaction)
                        && numbers.size() == 1
                        && !isCompaction
                    ? numbers.longStream()
                    : LongStream.empty());
  }

  /** The shards of which a fetch has failed, in order. Only these can have lost something. */
  IntStream troubledShards() {
    return attempts.keySet().stream()
        .map(Want::shard)
        .filter(history::has)
        .mapToInt(shard -> shard.shard)
        .sorted()
        .distinct();
  }

  /** The end of the disk's newest hole up to a number that a peer may be able to fill, or 0. */
  long mayLackThrough(int shard, long through) {
    ShardHistory past = history.shard(shard);
    List<Want> holes = holes(past, past.ranges(history.spans), through, setting.pins().get());
    return Stream.concat(holes.stream().filter(this::mayExist), unsaved.stream())
        .mapToLong(want -> want instanceof Hole hole && hole.shard() == past ? hole.number() : 0)
        .reduce(0, Math::max);
  }

  boolean hasUnsavedFetches() {
    return !unsaved.isEmpty();
  }

  boolean hasUnsavedFetches(ShardHistory shard) {
    return unsaved.stream().anyMatch(want -> want.shard() == shard);
  }

  long fetchedVersions() {
    return fetchedVersions + fetches.values().stream().mapToLong(Fetch::versions).sum();
  }

  boolean needsCheckpoint() {
    return hasUnsavedFetches() && fetches.isEmpty();
  }

  /** What to do once a checkpoint that starts now is stored. */
  Runnable afterCheckpoint() {
    int covered = unsaved.size();
    return () -> unsaved.subList(0, covered).clear();
  }

  private boolean isLost(Hole hole) {
    return switch (stateOf(hole)) {
      case GONE -> !attempt(hole).withdrawn && !mayExist(hole);
      case NO_ROOM -> context.now() - attempt(hole).sinceMicros > context.tuning().deadNodeMicros();
      case UNCONFIRMED -> hole.number() <= hole.shard().forgotten;
      case NEEDED -> false;
    };
  }

  /** Whether it could still be fetched, if only from a node that is absent and may return. */
  private boolean mayExist(Want want) {
    return stateOf(want).isOpen()
        || (stateOf(want) == State.GONE
            && !attempt(want).unasked.stream().allMatch(setting.peers()::isGoneForGood));
  }

  private State stateOf(Want want) {
    Attempt last = attempt(want);
    boolean arriving =
        fetches.get(want.shard()) instanceof Fetch fetch
            && fetch.want().equals(want)
            && fetch.wasOffered();
    return ((arriving && !last.withdrawn) || hasFreeSpaceAgain(want)) ? State.NEEDED : last.state;
  }

  private long retryMicros(Want want) {
    return hasFreeSpaceAgain(want) ? attempt(want).sinceMicros : attempt(want).retryMicros;
  }

  private boolean hasFreeSpaceAgain(Want want) {
    return attempt(want).state == State.NO_ROOM && setting.hasPlentyFor(want, neededBytes(want));
  }

  /** More than did not fit the last time, or a disk that is too small would fetch for ever. */
  private long neededBytes(Want want) {
    return Math.max(attempt(want).bytes, want instanceof Hole ? retention.displacedBytes() : 0)
        + retention.slackBytes();
  }

  private Attempt attempt(Want want) {
    if (attempts.get(want) instanceof Attempt last
        && (last.unasked.isEmpty()
            || setting.peers().unawaited(want.shard().shard).containsAll(last.unasked))) {
      return last;
    }
    // What has just gone for lack of room is known not to fit.
    return want instanceof Hole && !want.displacesOlder()
        ? new Attempt(State.NO_ROOM, context.now(), Long.MIN_VALUE, 0, false, List.of())
        : UNTRIED;
  }

  private List<Want> wants(ShardHistory shard, Pins pins) {
    List<Want> wants = lacking(shard, pins);
    wants.addAll(retention.heavySpans.tailsToCopy(shard, pins.horizon()));
    if (!hasPins(shard, pins) || shard.archives.stream().anyMatch(archive -> !archive.saved)) {
      return wants;
    }
    long[] old =
        Arrays.stream(pins.all())
            .filter(
                pin ->
                    pin < pins.horizon()
                        || shard.archiveOf(pin) != null
                        || isInTheWay(shard, pin, pins))
            .filter(readable(shard))
            .toArray();
    if (old.length > 0 && isWorthCompacting(shard, old, pins)) {
      wants.add(new Pinned(shard, LongList.of(old), true));
    }
    for (Archive archive : shard.archives) {
      if (!archive.isRebased
          && !archive.files.isDamaged()
          && isInOverdueSpan(shard, archive.base, pins)) {
        wants.add(new Want.NewerBase(shard, archive));
      }
    }
    return wants;
  }

  /** Whether a baseline holds a whole span, and so data that it does not show, on a full disk. */
  private boolean isInTheWay(ShardHistory shard, long pin, Pins pins) {
    return context.host().diskSpace().state() == DiskSpace.State.FULL
        && pins.isBaseline(pin)
        && shard.archiveOf(pin) == null
        && (isInOverdueSpan(shard, pin, pins) || !shard.patchesFrom(pin).isEmpty());
  }

  private boolean isInOverdueSpan(ShardHistory shard, long number, Pins pins) {
    List<ShardHistory.Patch> chain = history.patchesToDisk(shard.shard, number);
    int index =
        history.indexOf(
            shard.shard, chain.isEmpty() ? number : chain.getLast().stretch().through());
    return index >= 0 && retention.isOverdue(history.spans.get(index), pins.horizon());
  }

  /**
   * The baselines, then the holes, newest first, and then the snapshots that filling those would
   * not reach.
   */
  private List<Want> lacking(ShardHistory shard, Pins pins) {
    long newest = applied.applyAsLong(shard.shard);
    List<Want> holes = holes(shard, shard.soundRanges(history.spans), newest, pins);
    if (!hasPins(shard, pins)) {
      return holes;
    }
    long reach = Math.max(fetchesBackTo(pins), newestHole(holes, State.GONE));
    long blocked = Math.max(newestHole(holes, State.NO_ROOM), newestHole(holes, State.UNCONFIRMED));
    long[] missing =
        Arrays.stream(pins.all())
            .filter(pin -> pin <= newest)
            .filter(
                pin -> pin < reach || pins.isBaseline(pin) || (pin < blocked && lasting.has(pin)))
            .filter(readable(shard).negate())
            .toArray();
    List<Want> wants = new ArrayList<>();
    addPinned(shard, LongList.of(Arrays.stream(missing).filter(pins::isBaseline).toArray()), wants);
    wants.addAll(holes);
    addPinned(
        shard,
        LongList.of(Arrays.stream(missing).filter(pin -> !pins.isBaseline(pin)).toArray()),
        wants);
    return wants;
  }

  /** If no peer that answers has all of these pins, each half is asked for by itself. */
  private void addPinned(ShardHistory shard, LongList numbers, List<Want> wants) {
    if (numbers.isEmpty()) {
      return;
    }
    Pinned all = new Pinned(shard, numbers, false);
    wants.add(all);
    State state = attempt(all).state;
    if (numbers.size() > 1 && (state == State.GONE || state == State.UNCONFIRMED)) {
      addPinned(shard, numbers.subList(0, numbers.size() / 2), wants);
      addPinned(shard, numbers.subList(numbers.size() / 2, numbers.size()), wants);
    }
  }

  private long newestHole(List<Want> holes, State state) {
    return holes.stream()
        .filter(hole -> stateOf(hole) == state)
        .mapToLong(hole -> ((Hole) hole).number())
        .max()
        .orElse(0);
  }

  private boolean hasPins(ShardHistory shard, Pins pins) {
    return pins.all().length > 0
        && shard.shard != CommitLog.SHARD
        && applied.applyAsLong(shard.shard) >= 0;
  }

  /** Tells whether the node has a commit of this shard in sound files. */
  private LongPredicate readable(ShardHistory shard) {
    Ranges sound = shard.soundRanges(history.spans);
    List<Archive> usable =
        shard.archives.stream()
            .filter(
                archive ->
                    !archive.files.isDamaged()
                        && (archive.base == Archive.NO_BASE || sound.contains(archive.base)))
            .toList();
    return number ->
        shard.archiveOf(number) instanceof Archive archive
            ? usable.contains(archive)
            : sound.contains(number);
  }

  private boolean isWorthCompacting(ShardHistory shard, long[] old, Pins pins) {
    PinnedParts held = new PinnedParts(history, List.of(shard), old);
    Stream<FileSet> beforeHorizon =
        Stream.concat(
            held.spans.stream()
                .filter(span -> span.saved && span.lastCommit() <= pins.horizon())
                .map(span -> span.files),
            held.patches.stream()
                .filter(patch -> patch.stretch().through() <= pins.horizon())
                .map(ShardHistory.Patch::files));
    return held.archives.size()
                + beforeHorizon.mapToInt(set -> Math.max(1, set.files().size())).sum()
            > MAX_PINNED_PARTS
        || held.archives.stream()
            .anyMatch(archive -> archive.isOutdatedBy(pins) || archive.addedFiles > MAX_ADDED_FILES)
        || Arrays.stream(old).anyMatch(pin -> isInTheWay(shard, pin, pins));
  }

  private List<Want> holes(ShardHistory shard, Ranges ranges, long newest, Pins pins) {
    List<Want> holes = new ArrayList<>(0);
    for (long number = newest;
        ranges.atOrBelow(number) instanceof Ranges.Range range
            && range.from() > fetchesBackTo(pins);
        number = range.from() - 1) {
      holes.add(new Hole(shard, range.from()));
    }
    return holes;
  }

  /**
   * A node without a share of the disk has the horizon raised within seconds, and fetches only for
   * pins.
   */
  private long fetchesBackTo(Pins pins) {
    return context.host().history().budget().shareBytes() == 0 ? Long.MAX_VALUE : pins.horizon();
  }

  /** Those that have waited longest first, so that one which keeps failing holds up no other. */
  private void start(List<Want> wants) {
    for (Want want :
        wants.stream()
            .sorted(Comparator.comparing(Want::isCompaction).thenComparingLong(this::retryMicros))
            .toList()) {
      if (fetches.size() < (want.isCompaction() ? 1 : MAX_FETCHES)
          && retryMicros(want) <= context.now()
          && !fetches.containsKey(want.shard())
          && !(holesWait && want instanceof Hole)
          && !isFutile(want)
          && hasBase(want)) {
        Fetch fetch = Fetch.of(setting, want, neededBytes(want), end -> onEnd(want, end));
        fetches.put(want.shard(), fetch);
        fetch.tick();
      }
    }
  }

  /** A snapshot that did not fit will not while the disk is full, whatever the peers say. */
  private boolean isFutile(Want want) {
    return want instanceof Pinned(_, LongList numbers, boolean isCompaction)
        && !isCompaction
        && attempt(want).state == State.NO_ROOM
        && context.host().diskSpace().isFull()
        && numbers.longStream().noneMatch(setting.pins().get()::isBaseline);
  }

  /** What is fetched is read on top of a checkpoint. If there is none yet, this asks for one. */
  private boolean hasBase(Want want) {
    return switch (want) {
      case Hole(ShardHistory shard, long number) ->
          !shard.patchesFrom(number).isEmpty() || history.requestOnDisk(shard.shard, number);
      case Pinned(ShardHistory shard, LongList numbers, _) -> {
        boolean isThere = history.checkpointed(shard.shard) >= numbers.getLong(numbers.size() - 1);
        if (!isThere) {
          history.requestCheckpoint();
        }
        yield isThere;
      }
      case Want.Tail(ShardHistory shard, Span span) ->
          history.requestOnDisk(shard.shard, span.through.get(shard.shard));
      case Want.NewerBase(ShardHistory shard, Archive archive) ->
          history.checkpointed(shard.shard) > archive.base;
    };
  }

  private void onEnd(Want want, Fetch.End end) {
    Attempt last = attempt(want);
    State before = stateOf(want);
    Fetch fetch = Objects.requireNonNull(fetches.remove(want.shard()));
    fetchedVersions += fetch.versions();
    if (end == Fetch.End.FILLED) {
      attempts.remove(want);
      if (!want.isCompaction()) {
        unsaved.add(want);
        retention.onFetched();
      }
      tick(holesWait);
      if (want.isCompaction() && fetches.isEmpty()) {
        history.requestCheckpoint();
      }
      return;
    }
    State state =
        switch (end) {
          case FILLED, GONE -> State.GONE;
          case WITHDRAWN -> last.withdrawn ? State.GONE : State.NEEDED;
          case NO_ROOM -> State.NO_ROOM;
          case FAILED -> State.NEEDED;
          case UNANSWERED -> before == State.NEEDED ? State.UNCONFIRMED : before;
        };
    // Silence adds nothing to what peers have said.
    boolean stands = end == Fetch.End.UNANSWERED && state == State.GONE;
    attempts.put(
        want,
        new Attempt(
            state,
            state == last.state ? last.sinceMicros : context.now(),
            context.now() + (state.isOpen() ? Fetch.RETRY_MICROS : RECHECK_MICROS),
            state == State.NO_ROOM ? Math.max(last.bytes, fetch.bytes()) : 0,
            stands ? last.withdrawn : end == Fetch.End.WITHDRAWN,
            stands ? last.unasked : fetch.unasked()));
  }
}
