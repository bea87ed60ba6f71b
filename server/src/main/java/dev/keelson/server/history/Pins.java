package dev.keelson.server.history;

import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PinHold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that clients have open. Every node knows them all, and stores them in its
 * checkpoints.
 *
 * <p>A pin ends when its client says so, or after a very long silence. A closed connection shows
 * nothing, since a proxy may have closed it. Silence is measured in the log's time, which stands
 * still while the cluster does not serve. Nodes compare the holds that are not being renewed, so
 * one that was away learns of those that began and ended meanwhile.
 */
public final class Pins {
  /** Longer than short reads take, and than a few heartbeats. */
  private static final long LASTING_MICROS = 3_500_000;

  /** The log's time may leap when this node catches up with it. */
  private static final long LONGEST_STEP_MILLIS = 2000;

  /** Pins alone bring on a checkpoint no more often than this. */
  private static final long SAVING_MICROS = 10_000_000;

  /** Past this many in all, further holds are {@link PinHold#widened}. */
  private static final int MAX_LISTED = 200_000;

  /** Past this many, the hold that has been silent for longest ends. */
  private static final int MAX_HOLDS = 100_000;

  private static final int MAX_ENDED = 4096;

  private static final class Pin {
    final long startMicros;
    int holds;
    boolean saved;

    Pin(long startMicros) {
      this.startMicros = startMicros;
    }
  }

  private record Heard(PinHold hold, long atMillis) {}

  private final CoreContext context;
  private final LedgerView feed;
  private final Period reviewing = new Period(1_000_000);

  /** By holder, the most recently changed last. */
  private final SequencedMap<Long, Heard> holds = new LinkedHashMap<>();

  /** Remembered so that older word of them, from a node that was away, is not believed. */
  private final SequencedMap<Long, PinHold> ended = new LinkedHashMap<>();

  private final TreeMap<Long, Pin> pins = new TreeMap<>();
  private long listed;

  /** Every commit from this one on counts as pinned. */
  private long allFrom = Long.MAX_VALUE;

  private long servedMillis;
  private long logMillis;
  private boolean unsaved;
  private long savedMicros;
  private int peerTurn;

  public Pins(CoreContext context, LedgerView feed, List<PinHold> stored) {
    this.context = context;
    this.feed = feed;
    logMillis = feed.ledger().timeMillis();
    savedMicros = context.now() - SAVING_MICROS;
    stored.forEach(this::learn);
    pins.values().forEach(pin -> pin.saved = true);
  }

  public int size() {
    return pins.size();
  }

  public void renew(PeerMessage.Pins wanted) {
    wanted.holds().forEach(this::learn);
    if (wanted.relay()) {
      PeerMessage.Pins relayed = new PeerMessage.Pins(wanted.holds(), false);
      feed.members().forEach(node -> context.send(node, relayed));
    }
  }

  /** Tells a peer that is about to copy a shard or its history, and may have heard of none yet. */
  public void tell(int peer) {
    send(peer, holds.values().stream().map(this::present).toList());
  }

  /** Answers with what it knows better. */
  public void onTold(int peer, PeerMessage.KnownPins told) {
    List<PinHold> later = new ArrayList<>();
    for (PinHold hold : told.holds()) {
      learn(hold);
      if (known(hold.holder()) instanceof PinHold own && own.follows(hold)) {
        later.add(own);
      }
    }
    send(peer, later);
  }

  boolean holds(long snapshot) {
    return pins.containsKey(snapshot);
  }

  /** The lowest pin that is listed at or above a number, or {@link Long#MAX_VALUE}. */
  long named(long from) {
    return Objects.requireNonNullElse(pins.ceilingKey(from), Long.MAX_VALUE);
  }

  /**
   * Gives the lowest commit to keep at or above a number, or {@link Long#MAX_VALUE}.
   *
   * @param lacksRoom whether those must give way whose clients have long been silent
   */
  public LongUnaryOperator toKeep(boolean lacksRoom) {
    if (!lacksRoom) {
      return from -> Math.min(named(from), Math.max(from, allFrom));
    }
    long[] heard =
        holds.values().stream()
            .filter(each -> servedMillis - each.atMillis < deadMillis())
            .flatMapToLong(each -> Arrays.stream(each.hold.snapshots()))
            .sorted()
            .toArray();
    return from -> {
      int found = Arrays.binarySearch(heard, from);
      int at = found < 0 ? -found - 1 : found;
      return Math.min(at < heard.length ? heard[at] : Long.MAX_VALUE, Math.max(from, allFrom));
    };
  }

  long heldMicros(long snapshot) {
    return pins.get(snapshot) instanceof Pin pin ? context.now() - pin.startMicros : 0;
  }

  boolean hasLasted(long snapshot) {
    return heldMicros(snapshot) > LASTING_MICROS;
  }

  /** Whether it was held at this time, or word of it may have been on its way. */
  boolean wasHeldAbout(long snapshot, long micros) {
    return pins.get(snapshot) instanceof Pin pin && pin.startMicros <= micros + LASTING_MICROS;
  }

  public void tick() {
    long millis = feed.ledger().timeMillis();
    servedMillis += Math.clamp(millis - logMillis, 0, LONGEST_STEP_MILLIS);
    logMillis = millis;
    if (reviewing.isDue(context.now()) && !(holds.isEmpty() && allFrom == Long.MAX_VALUE)) {
      review();
    }
  }

  public boolean needsCheckpoint() {
    return unsaved && context.now() - savedMicros >= SAVING_MICROS;
  }

  /** For a checkpoint that starts now. */
  public List<PinHold> cut() {
    unsaved = false;
    savedMicros = context.now();
    pins.values().forEach(pin -> pin.saved = true);
    return Stream.concat(ended.values().stream(), holds.values().stream().map(this::present))
        .toList();
  }

  private void review() {
    List<PinHold> silent = new ArrayList<>();
    allFrom = Long.MAX_VALUE;
    for (PinHold hold : holds.values().stream().map(this::present).toList()) {
      if (hold.silentMillis() > context.host().history().silentPinMillis()) {
        learn(hold.ended());
      } else {
        noteWidening(hold);
        if (hold.silentMillis() > LASTING_MICROS / 1000) {
          silent.add(hold);
        }
      }
    }
    unsaved |=
        pins.entrySet().stream().anyMatch(pin -> !pin.getValue().saved && hasLasted(pin.getKey()));
    List<Integer> members = feed.members();
    if (!members.isEmpty()) {
      peerTurn = (peerTurn + 1) % members.size();
      send(members.get(peerTurn), silent);
    }
  }

  private void learn(PinHold word) {
    long holder = word.holder();
    PinHold before = known(holder);
    if (before != null && !word.follows(before)) {
      return;
    }
    long[] had = before == null ? new long[0] : before.snapshots();
    PinHold hold =
        word.snapshots().length > 1 && listed - had.length + word.snapshots().length > MAX_LISTED
            ? word.widened()
            : word;
    if (!Arrays.equals(had, hold.snapshots())) {
      count(hold.snapshots(), 1);
      count(had, -1);
    }
    holds.remove(holder);
    ended.remove(holder);
    if (hold.isEmpty()) {
      ended.put(holder, hold);
      if (ended.size() > MAX_ENDED) {
        ended.pollFirstEntry();
      }
    } else {
      holds.put(holder, new Heard(hold, servedMillis - hold.silentMillis()));
      noteWidening(hold);
      if (holds.size() > MAX_HOLDS) {
        learn(holds.values().iterator().next().hold.ended());
      }
    }
  }

  private void count(long[] snapshots, int change) {
    listed += (long) change * snapshots.length;
    for (long snapshot : snapshots) {
      Pin pin = pins.computeIfAbsent(snapshot, _ -> new Pin(context.now()));
      pin.holds += change;
      if (pin.holds == 0) {
        pins.remove(snapshot);
        unsaved |= pin.saved;
      }
    }
  }

  private void noteWidening(PinHold hold) {
    if (hold.andLater()) {
      allFrom = Math.min(allFrom, hold.snapshots()[hold.snapshots().length - 1]);
    }
  }

  private @Nullable PinHold known(long holder) {
    return holds.get(holder) instanceof Heard heard ? present(heard) : ended.get(holder);
  }

  private PinHold present(Heard heard) {
    return heard.hold.silentFor(servedMillis - heard.atMillis);
  }

  private long deadMillis() {
    return context.tuning().deadNodeMicros() / 1000;
  }

  private void send(int peer, List<PinHold> known) {
    if (!known.isEmpty() && peer != context.node()) {
      context.send(peer, new PeerMessage.KnownPins(known));
    }
  }
}
