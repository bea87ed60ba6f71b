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

  /** A clock that has been set is believed once it has stayed so for this long. */
  private static final long SETTLING_MILLIS = 30_000;

  /** No message is taken to have been on its way for longer. */
  private static final long LATEST_MILLIS = 30_000;

  /** A peer's time of day, the steady time at which it arrived, and how late it may have been. */
  private record Reading(long millis, long atMillis, long lateMillis) {
    /** What the peer's clock may show now that is nearest to this node's own. */
    long nearestTo(long ownMillis, long steadyMillis) {
      long least = millis + steadyMillis - atMillis;
      return Math.clamp(ownMillis, least, least + lateMillis);
    }
  }

  private final Host host;

  private final Map<Integer, Reading> readings = new HashMap<>();

  private Set<Integer> peers = Set.of();

  /** A time of day that is known to have come, less the steady time at which it had. */
  private long reachedOffsetMillis;

  /** Whether most readings were fresh at the last tick. */
  private boolean wasInTouch;

  /** Whether they outvoted this node's own clock when most were last fresh. */
  private boolean wasOutvoted;

  // The last reading that was believed, and the steady time of it.
  private long believedMillis;
  private long believedAtMillis;

  // How long ago that was, as counted up to this reading and its steady time.
  private long waitedMillis;
  private long countedMillis;
  private long countedAtMillis;

  private long steadyMillis;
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
    Reading reading = new Reading(millis, steadyMillis(), isQuick ? transitMicros / 1000 : 0);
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
    long before = millis();
    reachedOffsetMillis = Math.max(reachedOffsetMillis, millis - steadyMillis());
    if (Math.abs(millis() - before) > STEP_MILLIS) {
      believe(); // It has broken a tie the other way.
    }
  }

  /**
   * Time that passes steadily, from an arbitrary origin. It is the monotonic clock's, but a leap of
   * that counts only as far as the time of day bears it out. So neither clock alone can move it.
   */
  public long steadyMillis() {
    long monotonic = host.nowMicros() / 1000;
    long wall = host.wallMillis();
    long passed = monotonic - lastMonotonicMillis;
    steadyMillis +=
        passed <= LEAP_MILLIS ? passed : Math.clamp(wall - lastWallMillis + 1, 0, passed);
    lastMonotonicMillis = monotonic;
    lastWallMillis = wall;
    return steadyMillis;
  }

  /** Called several times a second, with the nodes that are its peers now. */
  public void tick(Set<Integer> peers) {
    this.peers = Set.copyOf(peers);
    readings.keySet().retainAll(peers);
    boolean regainsTouch = !wasInTouch && isInTouch();
    wasInTouch = isInTouch();
    if (wasInTouch) {
      wasOutvoted = Math.abs(millis() - host.wallMillis()) > TOLERANCE_MILLIS;
      if (2 * readings.size() >= peers.size()) {
        reachedOffsetMillis = millis() - steadyMillis();
      }
    }
    countWait();
    if (regainsTouch || Math.abs(jumpMillis()) <= STEP_MILLIS || waitedMillis > SETTLING_MILLIS) {
      believe();
    }
  }

  /** This node's own time, which is the most exact, unless it is outvoted. Then the median. */
  public long millis() {
    long own = host.wallMillis();
    if (!wasOutvoted && !isInTouch()) {
      return own;
    }
    long steady = steadyMillis();
    long[] times = new long[readings.size() + 1];
    int count = 0;
    for (Reading reading : readings.values()) {
      times[count++] = reading.nearestTo(own, steady);
    }
    times[count] = own;
    Arrays.sort(times);
    long median = breakTie(times[count / 2], times[(count + 1) / 2], reachedOffsetMillis + steady);
    return Math.abs(median - own) <= TOLERANCE_MILLIS ? own : median;
  }

  /**
   * Of the middle two of an even number of clocks, the one that goes on from the time that has been
   * reached. That is the nearer, unless it would set the time back.
   */
  private static long breakTie(long earlier, long later, long reached) {
    return reached - earlier > Math.min(STEP_MILLIS, later - reached) ? later : earlier;
  }

  /**
   * If the clock has just been set forward, the time that it was set from. Later times may yet turn
   * out to be still to come. Otherwise {@link Long#MAX_VALUE}.
   */
  public long doubtfulFromMillis() {
    return jumpMillis() > STEP_MILLIS ? believedMillis : Long.MAX_VALUE;
  }

  /**
   * A silent peer's last reading still breaks a tie. But old readings alone outvote only a clock
   * that fresh ones had outvoted.
   */
  private boolean isInTouch() {
    long since = steadyMillis() - STEP_MILLIS;
    int fresh = 1;
    for (Reading reading : readings.values()) {
      fresh += reading.atMillis >= since ? 1 : 0;
    }
    return 2 * fresh > readings.size() + 1;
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
