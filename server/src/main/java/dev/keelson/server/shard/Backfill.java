package dev.keelson.server.shard;

import dev.keelson.server.shard.past.Ranges;
import dev.keelson.server.support.CoreContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what this node lacks of the history, and has it fetched from peers, one {@link Fetch} at a
 * time: all of it after a rebuild or a move, and a gap after an absence. It goes backwards from
 * what the node has. A pinned snapshot that this does not reach is copied whole.
 *
 * <p>The replica serves and counts meanwhile. But the cluster is not called healthy, and a move
 * does not end, until each want is filled and saved, or all peers have said that they lack it too.
 */
final class Backfill {
  /** What no peer has, or there is no room for, is asked for again after this long. */
  private static final long RECHECK_MICROS = 30_000_000;

  /** Something that a shard's history lacks. */
  sealed interface Want {
    ShardHistory shard();

    long number();
  }

  /** The commits that lead up to a number, where the history breaks off. */
  record Hole(ShardHistory shard, long number) implements Want {}

  /** The shard as a pinned snapshot shows it. */
  record Pinned(ShardHistory shard, long number) implements Want {}

  /** What is known of a want. */
  enum State {
    /** A peer has it, or none has been asked yet. */
    NEEDED,
    /** No peer that answered has it, but some did not answer. */
    UNCONFIRMED,
    /** No peer has it, or it is older than this node may keep. */
    GONE
  }

  /**
   * How the last fetch of a want ended.
   *
   * @param filledDisk whether it did not fit. The next try then holds up nothing, or a small disk
   *     would keep the cluster degraded, and its moves unfinished, for good.
   */
  private record Attempt(State state, long retryMicros, boolean filledDisk) {
    Attempt(State state, long retryMicros) {
      this(state, retryMicros, false);
    }
  }

  private static final Attempt UNTRIED = new Attempt(State.NEEDED, Long.MIN_VALUE);

  private final CoreContext context;
  private final History history;
  private final Retention retention;
  private final Pins pins;
  private final ShardReader peers;

  /** By shard, the number up to which it can be read, or -1 if it is not ready. */
  private final IntToLongFunction applied;

  private final Map<Want, Attempt> attempts = new HashMap<>();

  /** When each shard was last seen unready, or asking for a hole that might be filled. */
  private final Map<ShardHistory, Long> caughtUpMicros = new HashMap<>();

  private @Nullable Fetch fetch;
  private long fetchedVersions;

  // What was fetched is safe once a checkpoint that began after it is stored.
  private long fetches;
  private long savedFetches;

  Backfill(
      CoreContext context,
      History history,
      Retention retention,
      Pins pins,
      ShardReader peers,
      IntToLongFunction applied) {
    this.context = context;
    this.history = history;
    this.retention = retention;
    this.pins = pins;
    this.peers = peers;
    this.applied = applied;
  }

  void tick() {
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
      if (attempt(want).retryMicros < dueMicros && canStart(want)) {
        next = want;
        dueMicros = attempt(want).retryMicros;
      }
    }
    if (next != null) {
      start(next);
    }
  }

  /** Whether it is known to lack part of a shard's history, or of the commit log. */
  boolean lacks(int shard) {
    return hasWant(shard, state -> state == State.NEEDED);
  }

  /** Whether it lacks part of it, or has yet to hear that from a peer or a pin's holder. */
  boolean mayLack(int shard) {
    return hasWant(shard, state -> state != State.GONE) || awaitsPin(history.shard(shard));
  }

  /**
   * Whether a pin that it cannot serve is too young to say if it is worth a copy. Only those that
   * were held while it caught up count, so a steady run of short reads ends the wait all the same.
   */
  private boolean awaitsPin(ShardHistory shard) {
    return caughtUpMicros.get(shard) instanceof Long micros
        && pins.undecidedSince(micros).anyMatch(pin -> lacksPin(shard, pin));
  }

  private boolean lacksPin(ShardHistory shard, long pin) {
    return shard.shard != CommitLog.SHARD
        && pin >= 0
        && pin <= applied.applyAsLong(shard.shard)
        && !shard.ranges(history.spans).covers(pin, pin)
        && shard.copyAt(pin) == null;
  }

  boolean hasUnsavedFetches() {
    return fetches > savedFetches;
  }

  long fetchedVersions() {
    return fetchedVersions + (fetch == null ? 0 : fetch.versions());
  }

  boolean needsCheckpoint() {
    return hasUnsavedFetches() && fetch == null;
  }

  /** What to do once a checkpoint that starts now is stored. */
  Runnable afterCheckpoint() {
    long fetchesThen = fetches;
    return () -> savedFetches = fetchesThen;
  }

  private boolean hasWant(int shard, Predicate<State> test) {
    return wants(history.shard(shard)).stream().anyMatch(want -> test.test(stateOf(want)));
  }

  private State stateOf(Want want) {
    return fetch != null
            && fetch.want().equals(want)
            && fetch.wasOffered()
            && !attempt(want).filledDisk
        ? State.NEEDED
        : attempt(want).state;
  }

  private Attempt attempt(Want want) {
    return attempts.getOrDefault(want, UNTRIED);
  }

  /** The holes, newest first, and then the pins. */
  private List<Want> wants(ShardHistory shard) {
    List<Want> wants = new ArrayList<>(0);
    long newest = applied.applyAsLong(shard.shard);
    Ranges ranges = shard.ranges(history.spans);
    for (long number = newest;
        ranges.atOrBelow(number) instanceof Ranges.Range range && range.from() > shard.forgotten;
        number = range.from() - 1) {
      wants.add(new Hole(shard, range.from()));
    }
    for (long pin : pins.lasting()) {
      if (lacksPin(shard, pin)) {
        wants.add(new Pinned(shard, pin));
      }
    }
    return wants;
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
          wants(shard).stream()
              .noneMatch(
                  other ->
                      other instanceof Hole
                          && other.number() > number
                          && attempt(other).equals(UNTRIED));
    };
  }

  private void start(Want want) {
    fetch = new Fetch(context, history, retention, pins, peers, want, end -> onEnd(want, end));
    fetch.tick();
  }

  private void onEnd(Want want, Fetch.End end) {
    State before = stateOf(want);
    fetchedVersions = fetchedVersions();
    fetch = null;
    // Asking again for what was gone is no catching up, and must not start the wait for pins anew.
    if (want instanceof Hole && attempt(want).state != State.GONE) {
      caughtUpMicros.put(want.shard(), context.now());
    }
    long soon = context.now() + Fetch.RETRY_MICROS;
    switch (end) {
      case FILLED -> {
        fetches++;
        attempts.remove(want);
      }
      case GONE -> attempts.put(want, new Attempt(State.GONE, context.now() + RECHECK_MICROS));
      case NO_ROOM ->
          attempts.put(want, new Attempt(State.GONE, context.now() + RECHECK_MICROS, true));
      case FAILED -> attempts.put(want, new Attempt(State.NEEDED, soon));
      case UNANSWERED ->
          attempts.put(
              want,
              before == State.GONE
                  ? new Attempt(State.GONE, context.now() + RECHECK_MICROS)
                  : new Attempt(State.UNCONFIRMED, soon));
    }
    tick();
  }
}
