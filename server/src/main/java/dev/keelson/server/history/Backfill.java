package dev.keelson.server.history;

import dev.keelson.server.history.ShardHistory.Patch;
import dev.keelson.server.history.files.Ranges;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what this node lacks of the history, and has it fetched from peers, one {@link Fetch} at a
 * time: all of it after a rebuild or a move, and a gap after an absence. It goes backwards from
 * what the node has. A pinned snapshot that this does not reach is copied. What has a damaged file
 * counts as lacking.
 *
 * <p>The replica serves and counts meanwhile. But the cluster is not called healthy, and a move
 * does not end, until each want is filled and saved, all peers have said that they lack it too, or
 * the disk has no room for it.
 */
public final class Backfill {
  /** What no peer has, or there is no room for, is asked about again after this long. */
  private static final long RECHECK_MICROS = 30_000_000;

  /** A move waits this long for a disk that may be full only for a moment. */
  private static final long MOMENT_MICROS = 15_000_000;

  /** A snapshot that is closed sooner than this costs no copy. */
  private static final long SHORT_READ_MICROS = 300_000;

  /** Something that a shard's history lacks. */
  sealed interface Want {
    ShardHistory shard();

    long number();

    /** Whether older history gives way to it where room is short. */
    default boolean displacesOlder() {
      return this instanceof Hole && number() > shard().displaced;
    }
  }

  /** The commits that lead up to a number, where the history breaks off. */
  record Hole(ShardHistory shard, long number) implements Want {}

  /** The shard as a pinned snapshot shows it. */
  record Pinned(ShardHistory shard, long number) implements Want {
    /** The copy that a new one rests on. Any between the two are replaced. */
    @Nullable Patch base(Pins pins) {
      return shard.copies.headMap(number, false).descendingMap().values().stream()
          .filter(copy -> pins.holds(copy.stretch().from()))
          .findFirst()
          .orElse(null);
    }

    /** Whether it has a copy, and neither that nor one which it would replace is damaged. */
    boolean isCopied(Pins pins) {
      if (shard.copyAt(number) == null) {
        return false;
      }
      long from = base(pins) instanceof Patch base ? base.stretch().from() + 1 : 0;
      return shard.copies.subMap(from, true, number, true).values().stream()
          .noneMatch(Patch::isDamaged);
    }
  }

  /** What is known of a want. */
  enum State {
    /** A peer has it, or none has been asked yet. */
    NEEDED,
    /** No peer that answered has it, but some did not answer. */
    UNCONFIRMED,
    /** A peer has it, but the disk has no room. */
    NO_ROOM,
    /** No peer has it, or it is older than this node may keep. */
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

  private final CoreContext context;
  private final History history;
  private final Retention retention;
  private final Pins pins;
  private final HistorySources peers;

  /** By shard, the number up to which it can be read, or -1 if it is not ready. */
  private final IntToLongFunction applied;

  private final Map<Want, Attempt> attempts = new HashMap<>();

  /** When each shard was last seen unready, or asking for a hole that might be filled. */
  private final Map<ShardHistory, Long> caughtUpMicros = new HashMap<>();

  private @Nullable Fetch fetch;
  private long fetchedVersions;

  /** What was fetched, oldest first. It is safe once a checkpoint that began after it is stored. */
  private final List<Want> unsaved = new ArrayList<>();

  public Backfill(
      CoreContext context,
      History history,
      Retention retention,
      Pins pins,
      HistorySources peers,
      IntToLongFunction applied) {
    this.context = context;
    this.history = history;
    this.retention = retention;
    this.pins = pins;
    this.peers = peers;
    this.applied = applied;
  }

  public void tick() {
    caughtUpMicros.keySet().retainAll(history.shards());
    for (ShardHistory shard : history.shards()) {
      if (applied.applyAsLong(shard.shard) < 0) {
        caughtUpMicros.put(shard, context.now());
      }
    }
    if (fetch != null) {
      fetch.tick();
      return;
    }
    List<Want> wants = history.shards().stream().flatMap(shard -> wants(shard).stream()).toList();
    attempts.keySet().retainAll(new HashSet<>(wants));
    // The one that has waited longest, so that a want which keeps failing holds up no other.
    Want next = null;
    long dueMicros = context.now();
    for (Want want : wants) {
      if (retryMicros(want) < dueMicros && canStart(want)) {
        next = want;
        dueMicros = retryMicros(want);
      }
    }
    if (next != null) {
      start(next);
    }
  }

  /** Whether it is known to lack part of a shard's history, or of the commit log. */
  public boolean lacks(int shard) {
    return hasWant(shard, want -> stateOf(want) == State.NEEDED);
  }

  /** Whether it lacks part of it, or has yet to hear that from a peer. */
  public boolean mayLack(int shard) {
    return hasWant(shard, want -> stateOf(want).isOpen());
  }

  /** Whether it ran out of room for part of it only a moment ago. */
  public boolean awaitsRoom(int shard) {
    return hasWant(
        shard,
        want ->
            stateOf(want) == State.NO_ROOM
                && context.now() - attempt(want).sinceMicros < MOMENT_MICROS);
  }

  /** Whether a peer may have versions after one number and up to another that its disk lacks. */
  public boolean mayLackBetween(int shard, long after, long through) {
    ShardHistory past = history.shard(shard);
    return Stream.concat(
            holes(past, past.ranges(history.spans), through).stream()
                .filter(hole -> stateOf(hole).isOpen()),
            unsaved.stream())
        .anyMatch(want -> want instanceof Hole && want.shard() == past && want.number() > after);
  }

  /** Not for one that would give way, whose process may have ended and can never close it. */
  public boolean lacksRoomForPin() {
    LongUnaryOperator kept = pins.toKeep(true);
    return attempts.keySet().stream()
        .filter(want -> want instanceof Pinned && kept.applyAsLong(want.number()) == want.number())
        .anyMatch(want -> counts(want) && stateOf(want) == State.NO_ROOM);
  }

  /**
   * A young pin holds things up only if it was held while the shard caught up. So a steady run of
   * short reads keeps no move unfinished, and no cluster degraded.
   */
  private boolean counts(Want want) {
    return want instanceof Hole
        || pins.hasLasted(want.number())
        || (caughtUpMicros.get(want.shard()) instanceof Long micros
            && pins.wasHeldAbout(want.number(), micros));
  }

  public boolean hasUnsavedFetches() {
    return !unsaved.isEmpty();
  }

  public long fetchedVersions() {
    return fetchedVersions + (fetch == null ? 0 : fetch.versions());
  }

  public boolean needsCheckpoint() {
    return hasUnsavedFetches() && fetch == null;
  }

  /** What to do once a checkpoint that starts now is stored. */
  public Runnable afterCheckpoint() {
    int covered = unsaved.size();
    return () -> unsaved.subList(0, covered).clear();
  }

  private boolean hasWant(int shard, Predicate<Want> test) {
    return wants(history.shard(shard)).stream().anyMatch(want -> counts(want) && test.test(want));
  }

  private State stateOf(Want want) {
    Attempt last = attempt(want);
    boolean arriving = fetch != null && fetch.want().equals(want) && fetch.wasOffered();
    return ((arriving && !last.withdrawn) || hasRoomAgain(want)) ? State.NEEDED : last.state;
  }

  private long retryMicros(Want want) {
    return hasRoomAgain(want) ? attempt(want).sinceMicros : attempt(want).retryMicros;
  }

  private boolean hasRoomAgain(Want want) {
    return attempt(want).state == State.NO_ROOM && retention.hasPlentyFor(neededBytes(want));
  }

  /** More than did not fit the last time, or a disk that is too small would fetch for ever. */
  private long neededBytes(Want want) {
    return Math.max(attempt(want).bytes, want instanceof Hole ? retention.displacedBytes() : 0)
        + retention.slackBytes();
  }

  private Attempt attempt(Want want) {
    Attempt last = attempts.getOrDefault(want, UNTRIED);
    return last.unasked.isEmpty() || peers.unawaited(want.shard().shard).containsAll(last.unasked)
        ? last
        : UNTRIED;
  }

  /** The holes, newest first, and then the pins. */
  private List<Want> wants(ShardHistory shard) {
    long newest = applied.applyAsLong(shard.shard);
    Ranges ranges = shard.soundRanges(history.spans);
    List<Want> wants = holes(shard, ranges, newest);
    long pin = shard.shard == CommitLog.SHARD ? Long.MAX_VALUE : pins.named(0);
    while (pin <= newest) {
      if (ranges.atOrBelow(pin) instanceof Ranges.Range range && pin <= range.through()) {
        pin = Math.min(range.through(), newest);
      } else if (!new Pinned(shard, pin).isCopied(pins)) {
        wants.add(new Pinned(shard, pin));
      }
      pin = pins.named(pin + 1);
    }
    return wants;
  }

  private List<Want> holes(ShardHistory shard, Ranges ranges, long newest) {
    List<Want> holes = new ArrayList<>(0);
    for (long number = newest;
        ranges.atOrBelow(number) instanceof Ranges.Range range && range.from() > shard.forgotten;
        number = range.from() - 1) {
      holes.add(new Hole(shard, range.from()));
    }
    return holes;
  }

  /**
   * A patch is read on top of a checkpoint, so a hole waits for one. A pin waits for the shard's
   * holes, since filling them may reach it at less cost.
   */
  private boolean canStart(Want want) {
    return switch (want) {
      case Hole(ShardHistory shard, long number) ->
          !shard.patchesFrom(number).isEmpty() || history.requestOnDisk(shard.shard, number);
      case Pinned(ShardHistory shard, long number) ->
          pins.heldMicros(number) >= SHORT_READ_MICROS
              && holes(shard, shard.soundRanges(history.spans), applied.applyAsLong(shard.shard))
                  .stream()
                  .noneMatch(hole -> hole.number() > number && attempt(hole).equals(UNTRIED));
    };
  }

  private void start(Want want) {
    fetch =
        new Fetch(
            context,
            history,
            retention,
            pins,
            peers,
            want,
            neededBytes(want),
            end -> onEnd(want, end));
    fetch.tick();
  }

  private void onEnd(Want want, Fetch.End end) {
    Attempt last = attempt(want);
    State before = stateOf(want);
    long bytes = Math.max(last.bytes, Objects.requireNonNull(fetch).bytes());
    List<Integer> unasked = fetch.unasked();
    fetchedVersions = fetchedVersions();
    fetch = null;
    // Asking again for what was gone is no catching up, and must not start the wait for pins anew.
    if (want instanceof Hole && last.state != State.GONE && last.state != State.NO_ROOM) {
      caughtUpMicros.put(want.shard(), context.now());
    }
    if (end == Fetch.End.NO_ROOM && want instanceof Hole) {
      want.shard().displaced = Math.max(want.shard().displaced, want.number());
    }
    State state =
        switch (end) {
          case FILLED, GONE -> State.GONE;
          case WITHDRAWN -> last.withdrawn ? State.GONE : State.NEEDED;
          case NO_ROOM -> State.NO_ROOM;
          case FAILED -> State.NEEDED;
          case UNANSWERED -> before == State.NEEDED ? State.UNCONFIRMED : before;
        };
    if (end == Fetch.End.FILLED) {
      unsaved.add(want);
      attempts.remove(want);
      retention.onFetched();
    } else {
      attempts.put(
          want,
          new Attempt(
              state,
              state == last.state ? last.sinceMicros : context.now(),
              context.now() + (state.isOpen() ? Fetch.RETRY_MICROS : RECHECK_MICROS),
              state == State.NO_ROOM ? bytes : 0,
              end == Fetch.End.WITHDRAWN,
              unasked));
    }
    tick();
  }
}
