package dev.keelson.server.support;

import dev.keelson.server.host.Host;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The time of day as most of this node's peers have it, so that a leader with a wrong clock still
 * dates commits rightly. Every node hears their times with their pulses and votes, and so knows it
 * as soon as it leads.
 *
 * <p>Only clocks that were heard lately vote. The silent ones might show anything, so several that
 * were heard may be the median. Of those, the one counts that goes on from the time reached. Only
 * more clocks than can be wrong move that time by a step.
 */
public final class ClusterClock {
  /** Clocks that are this close agree. A reading that took longer to arrive says too little. */
  private static final long TOLERANCE_MILLIS = 500;

  /**
   * A clock that moves by more than this has been set. It moves by less when this node's own clock
   * is just outvoted, or just agrees again.
   */
  public static final long STEP_MILLIS = 4 * TOLERANCE_MILLIS;

  /** A smaller leap of the monotonic clock is too small to make right clocks disagree. */
  private static final long LEAP_MILLIS = TOLERANCE_MILLIS / 10;

  /** The time of day gains no more than this part of a pause on the monotonic clock. */
  private static final long DRIFT_DIVISOR = 8;

  /** A clock that has been set is believed once it has stayed so for this long. */
  private static final long SETTLING_MILLIS = 30_000;

  /** No message is taken to have been on its way for longer. */
  private static final long LATEST_MILLIS = 30_000;

  /** A peer's time of day, the carried time at which it arrived, and how late it may have been. */
  private record Reading(long millis, long atMillis, long lateMillis) {
    /** What the peer's clock may show now that is nearest to this node's own. */
    long nearestTo(long ownMillis, long carriedMillis) {
      long least = millis + carriedMillis - atMillis;
      return Math.clamp(ownMillis, least, least + lateMillis);
    }
  }

  private final Host host;

  private final Map<Integer, Reading> readings = new HashMap<>();

  private Set<Integer> peers = Set.of();

  /** A time of day that is known to have come, less the carried time at which it had. */
  private long reachedOffsetMillis;

  /** Whether enough clocks agreed on that time. If not, the present may be any amount later. */
  private boolean isConfirmed;

  /** Whether more clocks were heard at the last tick than can be wrong. */
  private boolean wasInTouch;

  // The last reading that was believed, and the steady time of it.
  private long believedMillis;
  private long believedAtMillis;

  // How long ago that was, as counted up to this reading and its steady time.
  private long waitedMillis;
  private long countedMillis;
  private long countedAtMillis;

  private long steadyMillis;
  private long carriedMillis;
  private long lastMonotonicMillis;
  private long lastWallMillis;

  ClusterClock(Host host) {
    this.host = host;
    lastMonotonicMillis = host.nowMicros() / 1000;
    lastWallMillis = host.wallMillis();
    believe();
  }

  /**
   * Notes a peer's time of day.
   *
   * @param transitMicros the longest that it can have been on its way, or MAX_VALUE if unknown
   */
  public void onReading(int peer, long millis, long transitMicros) {
    if (!peers.contains(peer)) {
      return;
    }
    boolean isQuick = transitMicros <= TOLERANCE_MILLIS * 1000;
    Reading reading = new Reading(millis, carriedMillis(), isQuick ? transitMicros / 1000 : 0);
    // A first reading counts however long it took, unless that alone could put it so far behind.
    long behindMillis = host.wallMillis() - millis;
    boolean mayOnlyBeLate = behindMillis > TOLERANCE_MILLIS && behindMillis <= LATEST_MILLIS;
    boolean counts = isQuick || !(readings.containsKey(peer) || mayOnlyBeLate);
    if (counts && readings.put(peer, reading) == null) {
      believe(); // A new vote may move the time, though no clock has been set.
    }
  }

  /** Notes the last time in the log, which is all that a restarted node knows to have come. */
  public void onLogged(long millis) {
    if (isConfirmed) {
      return;
    }
    long before = millis();
    reachedOffsetMillis = Math.max(reachedOffsetMillis, millis - carriedMillis());
    if (Math.abs(millis() - before) > STEP_MILLIS) {
      believe(); // It has broken a tie the other way.
    }
  }

  /**
   * Time that passes steadily, from an arbitrary origin. It is the monotonic clock's, but a leap of
   * that counts only as far as the time of day bears it out. So neither clock alone can move it.
   */
  public long steadyMillis() {
    readHost();
    return steadyMillis;
  }

  /**
   * What carries other clocks' times on. It is like steady time, except that neither a slow
   * monotonic clock nor a time of day that is set ahead shortens a pause.
   */
  private long carriedMillis() {
    readHost();
    return carriedMillis;
  }

  private void readHost() {
    long monotonic = host.nowMicros() / 1000;
    long wall = host.wallMillis();
    long passed = monotonic - lastMonotonicMillis;
    long wallPassed = wall - lastWallMillis;
    if (passed <= LEAP_MILLIS) {
      steadyMillis += passed;
      carriedMillis += passed;
    } else if (wallPassed > passed + passed / DRIFT_DIVISOR + LEAP_MILLIS) {
      carriedMillis += passed; // Most likely a pause, but a clock that was set bears nothing out.
    } else {
      steadyMillis += Math.clamp(wallPassed + 1, 0, passed);
      carriedMillis += Math.max(0, wallPassed);
    }
    lastMonotonicMillis = monotonic;
    lastWallMillis = wall;
  }

  /** Called several times a second, with the nodes that are its peers now. */
  public void tick(Set<Integer> peers) {
    this.peers = Set.copyOf(peers);
    readings.keySet().retainAll(peers);
    long carried = carriedMillis();
    long[] clocks = heardClocks();
    long time = choose(clocks);
    long agreeing = Arrays.stream(clocks).filter(clock -> agree(clock, time)).count();
    boolean isAgreed = agreeing > Math.max(1, mostWrong());
    boolean goesOn = Math.abs(time - carried - reachedOffsetMillis) <= STEP_MILLIS;
    if (isAgreed || goesOn) {
      reachedOffsetMillis = time - carried;
    }
    isConfirmed = isAgreed || (isConfirmed && goesOn);

    boolean isInTouch = clocks.length > mostWrong();
    boolean regainsTouch = isInTouch && !wasInTouch;
    wasInTouch = isInTouch;
    countWait();
    if (regainsTouch || Math.abs(jumpMillis()) <= STEP_MILLIS || waitedMillis > SETTLING_MILLIS) {
      believe();
    }
  }

  /** This node's own time, which is the most exact, unless it is outvoted. */
  public long millis() {
    readHost();
    long time = choose(heardClocks());
    return agree(time, lastWallMillis) ? lastWallMillis : time;
  }

  /** This node's clock and those heard lately, in order, as of the last {@link #readHost}. */
  private long[] heardClocks() {
    long[] clocks = new long[readings.size() + 1];
    int count = 0;
    clocks[count++] = lastWallMillis;
    for (Reading reading : readings.values()) {
      if (carriedMillis - reading.atMillis <= STEP_MILLIS) {
        clocks[count++] = reading.nearestTo(lastWallMillis, carriedMillis);
      }
    }
    Arrays.sort(clocks, 0, count);
    return Arrays.copyOf(clocks, count);
  }

  private long choose(long[] clocks) {
    long reached = reachedOffsetMillis + carriedMillis;
    int count = clocks.length;
    // The median of all, heard or not, may be any from the first of these to the last.
    int last = Math.clamp(mostWrong(), count / 2, count - 1);
    int first = count - 1 - last;
    long nearest = clocks[first];
    for (int i = first + 1; i <= last; i++) {
      nearest = Math.abs(clocks[i] - reached) < Math.abs(nearest - reached) ? clocks[i] : nearest;
    }
    if (isConfirmed && count <= mostWrong() && !agree(nearest, reached)) {
      return reached; // All that are heard may be wrong.
    }
    if (Math.abs(nearest - reached) <= STEP_MILLIS) {
      return nearest;
    }
    // None goes on from it, as after an outage. Then the middle one, or the next that is not past.
    for (int i = (count - 1) / 2; i <= last; i++) {
      if (clocks[i] > reached) {
        return clocks[i];
      }
    }
    return clocks[count / 2];
  }

  /** How many of its own and its peers' clocks may be wrong: a minority, or one of two. */
  private int mostWrong() {
    return peers.size() == 1 ? 1 : peers.size() / 2;
  }

  private static boolean agree(long millis, long otherMillis) {
    return Math.abs(millis - otherMillis) <= TOLERANCE_MILLIS;
  }

  /**
   * If the clock has just been set forward, the time that it was set from. Later times may yet turn
   * out to be still to come. Otherwise {@link Long#MAX_VALUE}.
   */
  public long doubtfulFromMillis() {
    return jumpMillis() > STEP_MILLIS ? believedMillis : Long.MAX_VALUE;
  }

  private long jumpMillis() {
    return millis() - believedMillis - (steadyMillis() - believedAtMillis);
  }

  /** By the time of day, except where that is set, since steady time may run slow or fast. */
  private void countWait() {
    long passed = millis() - countedMillis;
    long steadyPassed = steadyMillis() - countedAtMillis;
    waitedMillis += Math.abs(passed - steadyPassed) <= TOLERANCE_MILLIS ? passed : steadyPassed;
    countedMillis += passed;
    countedAtMillis += steadyPassed;
  }

  private void believe() {
    believedMillis = millis();
    believedAtMillis = steadyMillis();
    waitedMillis = 0;
    countedMillis = believedMillis;
    countedAtMillis = believedAtMillis;
  }
}
