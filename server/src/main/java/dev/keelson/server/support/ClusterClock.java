package dev.keelson.server.support;

import static dev.keelson.server.limits.ClockLimits.TOLERANCE_MILLIS;
import static dev.keelson.server.limits.ClockLimits.agree;

import dev.keelson.server.host.Host;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The time of day as most nodes have it, so that a leader with a wrong clock still dates commits
 * rightly. Every node hears their times with their pulses and votes, and so knows it as soon as it
 * leads.
 *
 * <p>Only clocks that were heard lately vote. The silent ones might show anything, so several that
 * were heard may be the median. Of those, the one counts that goes on from the time reached. Only
 * more clocks than can be wrong move that time by a step.
 *
 * <p>Between readings a node has only its time of day and its monotonic clock. If those differ on
 * how much time has passed, it cannot tell which is right, and is {@link #isUnsure unsure}.
 */
public final class ClusterClock {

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

  /**
   * A peer's time of day, how late it may have been, and when it arrived in carried and in
   * monotonic time.
   */
  private record Reading(long millis, long lateMillis, long atMillis, long monotonicMillis) {
    /** The same, with the age that the monotonic clock gives it. */
    Reading byMonotonic(long nowMillis, long carriedMillis) {
      long ageMillis = nowMillis - monotonicMillis;
      return new Reading(millis, lateMillis, carriedMillis - ageMillis, monotonicMillis);
    }

    /** What the peer's clock may show now that is nearest to this time. */
    long nearestTo(long timeMillis, long carriedMillis) {
      long least = millis + carriedMillis - atMillis;
      return Math.clamp(timeMillis, least, least + lateMillis);
    }
  }

  private final Host host;

  private final Map<Integer, Reading> readings = new HashMap<>();

  /** For each peer whose readings are slow, the carried time at which the first of them came. */
  private final Map<Integer, Long> slowSinceMillis = new HashMap<>();

  private Set<Integer> peers = Set.of();

  // When this node's two clocks last differed: the carried time, what that left out of the
  // monotonic clock's, and the peers whose word on it is still awaited.
  private long differedAtMillis;
  private long leftOutMillis;
  private final Set<Integer> awaited = new HashSet<>();

  /** A time of day that is known to have come, less the carried time at which it had. */
  private long reachedOffsetMillis;

  /** Whether enough clocks agreed on that time. If not, the present may be any amount later. */
  private boolean isConfirmed;

  /** The time by what the last run noted, less the carried time. Null once a time is confirmed. */
  private @Nullable Long recalledOffsetMillis;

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
    long recalled = host.recallTime();
    recalledOffsetMillis = recalled == 0 ? null : recalled;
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
    long transitMillis = transitMicros / 1000;
    if (isUnsure() && transitMillis <= carriedMillis - differedAtMillis) {
      awaited.remove(peer);
      settleBy(millis, transitMillis);
    }
    boolean isUsual = isUsual(peer, transitMillis);
    Reading reading =
        new Reading(millis, isUsual ? transitMillis : 0, carriedMillis, lastMonotonicMillis);
    // A first reading counts however long it took, unless that alone could put it so far behind.
    long behindMillis = host.wallMillis() - millis;
    boolean mayOnlyBeLate = behindMillis > TOLERANCE_MILLIS && behindMillis <= LATEST_MILLIS;
    boolean counts = isUsual || !(readings.containsKey(peer) || mayOnlyBeLate);
    if (counts && readings.put(peer, reading) == null) {
      believe(); // A new vote may move the time, though no clock has been set.
    }
    onCarried(carriedOnMillis());
  }

  /**
   * The time that enough clocks last agreed on, in this run or the one before, carried on to now.
   * Or 0, if there is none.
   */
  public long carriedOnMillis() {
    if (isConfirmed) {
      return reachedOffsetMillis + carriedMillis();
    }
    return recalledOffsetMillis == null ? 0 : recalledOffsetMillis + carriedMillis();
  }

  /** Notes a node's {@link #carriedOnMillis}. It counts as reached if some clock bears it out. */
  public void onCarried(long millis) {
    if (!isConfirmed
        && millis != 0
        && Arrays.stream(heardClocks())
            .anyMatch(clock -> Math.abs(clock - millis) <= STEP_MILLIS)) {
      onLogged(millis);
    }
  }

  /**
   * Whether a reading took no longer than the link explains. One that waited out a pause says too
   * little, and a better one follows. On a link that stays slow none will.
   */
  private boolean isUsual(int peer, long transitMillis) {
    if (transitMillis <= TOLERANCE_MILLIS) {
      slowSinceMillis.remove(peer);
      return true;
    } else if (transitMillis > LATEST_MILLIS) {
      return false;
    }
    long slowForMillis = carriedMillis - slowSinceMillis.computeIfAbsent(peer, _ -> carriedMillis);
    return transitMillis <= TOLERANCE_MILLIS + slowForMillis;
  }

  /**
   * Whether nothing may be dated now, since this node's two clocks have just differed. That lasts
   * until a peer bears the monotonic clock out, all have been heard anew, or the rest are silent.
   */
  public boolean isUnsure() {
    readHost();
    return !awaited.isEmpty() && carriedMillis - differedAtMillis <= STEP_MILLIS;
  }

  /** Ends the doubt if a peer's new time agrees with the monotonic clock. */
  private void settleBy(long millis, long lateMillis) {
    LongPredicate bearsOut = time -> agree(Math.clamp(time, millis, millis + lateMillis), time);
    long reached = reachedOffsetMillis + carriedMillis;
    if (!bearsOut.test(reached + leftOutMillis)) {
      return;
    }
    awaited.clear();
    if (!bearsOut.test(reached)) {
      carriedMillis += leftOutMillis;
      steadyMillis += Math.max(0, leftOutMillis);
      readings.replaceAll((_, reading) -> reading.byMonotonic(lastMonotonicMillis, carriedMillis));
    }
  }

  /** Notes the last time in the log, which a restarted node knows to have come. */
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
    long carriedBefore = carriedMillis;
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
    if (!agree(passed, wallPassed)) {
      differedAtMillis = carriedMillis;
      leftOutMillis = passed - (carriedMillis - carriedBefore);
      awaited.addAll(peers);
    }
  }

  /** Called several times a second, with all the other nodes. */
  public void tick(Set<Integer> peers) {
    this.peers = Set.copyOf(peers);
    readings.keySet().retainAll(peers);
    slowSinceMillis.keySet().retainAll(peers);
    awaited.retainAll(peers);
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
    if (isAgreed) {
      recalledOffsetMillis = null;
    }
    if (isConfirmed) {
      host.noteTime(time);
    }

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
        clocks[count++] = voteOf(reading);
      }
    }
    Arrays.sort(clocks, 0, count);
    return Arrays.copyOf(clocks, count);
  }

  /**
   * A reading's range bears out this node's own clock as far as it can, unless that is outvoted.
   */
  private long voteOf(Reading reading) {
    long reached = reachedOffsetMillis + carriedMillis;
    long nearest = reading.nearestTo(reached, carriedMillis);
    return isConfirmed && !agree(lastWallMillis, reached) && agree(nearest, reached)
        ? nearest
        : reading.nearestTo(lastWallMillis, carriedMillis);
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
