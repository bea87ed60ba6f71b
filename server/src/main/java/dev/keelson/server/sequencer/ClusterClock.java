package dev.keelson.server.sequencer;

import static dev.keelson.server.limits.ClockLimits.AGREEMENT_MILLIS;
import static dev.keelson.server.limits.ClockLimits.ASK_MICROS;
import static dev.keelson.server.limits.ClockLimits.FRESH_MICROS;
import static dev.keelson.server.limits.ClockLimits.LEAP_MILLIS;
import static dev.keelson.server.limits.ClockLimits.LONGEST_WAIT_MICROS;
import static dev.keelson.server.limits.ClockLimits.STRAGGLER_MICROS;

import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.AskTime;
import dev.keelson.server.wire.PeerMessage.TellTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The time of day for one leader's commits. There is one only while most of all the nodes' clocks,
 * heard just now, agree within a second. No time is carried through a silence or a restart.
 *
 * <p>The leader asks every node several times a second. When it has just lost touch with the time,
 * commits {@linkplain #isAwaited wait} briefly for the answers, so that none is undated needlessly.
 */
public final class ClusterClock {
  /**
   * What is known of a peer's clock.
   *
   * @param heardMicros when its last answer arrived
   * @param heardSinceMicros when the first arrived of those that have followed without a silence
   */
  private record Reading(ClockOffset offset, long heardMicros, long heardSinceMicros) {
    boolean isFresh(long now) {
      return now - heardMicros <= FRESH_MICROS;
    }

    /**
     * An answer that waited out a pause says little, and a better one follows. On a link that stays
     * slow none will, so there it counts once the peer has been answering for as long.
     */
    boolean counts(long now) {
      long answeringMillis = (heardMicros - heardSinceMicros) / 1000;
      return isFresh(now) && offset.widthMillis() <= AGREEMENT_MILLIS / 2 + answeringMillis;
    }
  }

  private final SequencerContext context;
  private final Period asking = new Period(ASK_MICROS);

  /** By peer. Each was asked for in this {@link #round}, and its key is in {@link #nodes}. */
  private final Map<Integer, Reading> readings = new HashMap<>();

  /** Every node of the cluster, whether it runs or not. */
  private List<Integer> nodes = List.of();

  private List<Integer> voters = List.of();

  /** Whether {@link #nodes} held those that earlier leaders added, at the last tick. */
  private boolean knewAllNodes;

  /** A random name for the time since this node's own clock was last set. */
  private long round;

  // This node's monotonic clock and time of day, as last read.
  private long nowMicros;
  private long wallMillis;

  /** The agreed time less {@link #wallMillis}, as of {@link #countedMicros}. */
  private OptionalLong agreedOffsetMillis = OptionalLong.empty();

  /** When the clocks were last compared, on the monotonic clock. */
  private long countedMicros;

  /** Commits wait until then, unless a time is agreed. It is set only as a time is lost. */
  private long waitUntilMicros;

  ClusterClock(SequencerContext context) {
    this.context = context;
    round = context.randomId();
    nowMicros = context.now();
    wallMillis = context.wallMillis();
    beginWait();
  }

  /** Every node answers, whatever its state. */
  public static TellTime answer(CoreContext context, AskTime ask) {
    return new TellTime(ask.round(), ask.askedMillis(), context.host().wallMillis());
  }

  /**
   * Called at each tick of the core, and before the first commit.
   *
   * @param areAllNodes whether the ledger has applied the earlier leaders' entries
   */
  void tick(List<Integer> nodes, List<Integer> voters, boolean areAllNodes) {
    this.voters = voters;
    if (!nodes.equals(this.nodes)) {
      if (!knewAllNodes) {
        beginWait();
      }
      this.nodes = nodes;
      readings.keySet().retainAll(nodes);
      askAll();
    }
    knewAllNodes = areAllNodes;
    readOwnClocks();
    count();
    if (asking.isDue(nowMicros)) {
      askAll();
    }
  }

  void onAnswer(int from, TellTime answer) {
    readOwnClocks();
    if (answer.round() != round || !nodes.contains(from)) {
      return;
    }
    // The peer read its clock at some moment between the question and now.
    long askedMillis = Math.min(answer.askedMillis(), wallMillis);
    ClockOffset offset =
        new ClockOffset(answer.millis() - wallMillis, answer.millis() - askedMillis);
    Reading last = readings.get(from);
    readings.put(
        from,
        new Reading(
            last == null ? offset : offset.narrowedBy(last.offset),
            nowMicros,
            last != null && last.isFresh(nowMicros) ? last.heardSinceMicros : nowMicros));
    if (agreedOffsetMillis.isEmpty()) {
      count(); // Otherwise the next tick is soon enough.
    }
  }

  /** Whether commits should wait, since there is no time now but there may be one in a moment. */
  boolean isAwaited() {
    readOwnClocks();
    return agreedOffsetMillis.isEmpty() && nowMicros < waitUntilMicros;
  }

  /** The time since 1970, if most clocks agree on it. */
  OptionalLong millis() {
    readOwnClocks();
    return agreedOffsetMillis.isPresent()
        ? OptionalLong.of(wallMillis + agreedOffsetMillis.getAsLong())
        : OptionalLong.empty();
  }

  /** Readings are relative to this node's time of day, so they are void once that is set. */
  private void readOwnClocks() {
    long differenceMillis = wallMillis - nowMicros / 1000;
    long lastMicros = nowMicros;
    nowMicros = context.now();
    wallMillis = context.wallMillis();
    if (Math.abs(wallMillis - nowMicros / 1000 - differenceMillis) > LEAP_MILLIS) {
      if (waitUntilMicros > lastMicros) {
        // Either clock may have leapt, so the time since the last reading is not taken as waited.
        waitUntilMicros += nowMicros - lastMicros;
      }
      round = context.randomId();
      readings.clear();
      count();
      askAll();
    } else if (nowMicros - countedMicros > ASK_MICROS) {
      count();
    }
  }

  private void beginWait() {
    waitUntilMicros = context.now() + LONGEST_WAIT_MICROS;
  }

  private void askAll() {
    AskTime ask = new AskTime(round, wallMillis);
    nodes.stream().filter(node -> node != context.node()).forEach(node -> context.send(node, ask));
  }

  private void count() {
    List<ClockOffset> heard = new ArrayList<>();
    int heardVoters = 0;
    for (int node : nodes) {
      Reading reading = readings.get(node);
      if (node == context.node() || (reading != null && reading.counts(nowMicros))) {
        heard.add(reading == null ? ClockOffset.NONE : reading.offset);
        heardVoters += voters.contains(node) ? 1 : 0;
      }
    }
    boolean wasAgreed = agreedOffsetMillis.isPresent();
    int clocks = nodes.size();
    agreedOffsetMillis = ClockOffset.agreedBy(clocks / 2 + 1, heard);
    countedMicros = nowMicros;
    if (heard.size() == clocks && agreedOffsetMillis.isEmpty()) {
      waitUntilMicros = Long.MIN_VALUE;
      return;
    } else if (wasAgreed && heard.size() <= clocks / 2) {
      beginWait(); // Not if the clocks only disagree, which they may do again and again.
    }
    // Until then waiting costs little, since nothing commits without most voters. An agreement
    // leaves the stragglers the rest of their time, since it may not last until they answer.
    if (agreedOffsetMillis.isPresent() || heardVoters > voters.size() / 2) {
      waitUntilMicros = Math.min(waitUntilMicros, nowMicros + STRAGGLER_MICROS);
    }
  }
}
