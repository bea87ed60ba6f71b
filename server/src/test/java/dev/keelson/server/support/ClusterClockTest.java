package dev.keelson.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which clock counts, and how long one that was set forward is doubted. */
class ClusterClockTest {
  private static final long HOUR = 3_600_000;
  private static final long TICK_MILLIS = 100;

  private final ManualHost host = new ManualHost();
  private ClusterClock clock = new ClusterClock(host);

  @ParameterizedTest
  @ValueSource(longs = {-10, 0, 10})
  void theDoubtLastsThirtySecondsHoweverTheMonotonicClockDrifts(long driftPercent) {
    run(5, driftPercent);
    long before = clock.millis();
    host.wallAheadMillis += HOUR;
    run(29, driftPercent);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(before);
    run(2, driftPercent);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void furtherStepsDoNotCountAsTimeWaited() {
    run(5, 0);
    long before = clock.millis();
    for (long step : new long[] {HOUR, 2 * HOUR, -HOUR}) {
      host.wallAheadMillis += step;
      run(9, 0);
      assertThat(clock.doubtfulFromMillis()).isEqualTo(before);
    }
    run(4, 0);
    assertThat(clock.doubtfulFromMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aRestartedNodeThatHearsTwoWrongClocksOfFiveFirstDoesNotKeepTheirTime() {
    clock.onLogged(trueMillis() - 10_000);
    hear(4, HOUR, HOUR);
    hear(4, HOUR, HOUR, 0);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR, 1500, -1500})
  void aClockThatIsSetBesideTwoDeadNodesOfFourLoses(long error) {
    hear(3, 0, 0, 0);
    hear(3, 0);
    host.wallAheadMillis = error;
    hear(3, 0);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void twoClocksOfFourThatAreMendedCountThoughTheOthersDiedWrong() {
    host.wallAheadMillis = HOUR;
    hear(3, HOUR, HOUR, HOUR);
    host.wallAheadMillis = 0;
    hear(3, 0);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void afterAnOutageTwoClocksOfFiveOutvoteASlowOne() {
    clock.onLogged(trueMillis() - HOUR);
    hear(4, -HOUR / 2, 0);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void afterAnOutageTheNotedTimeDecidesBetweenTwoClocks() {
    hear(2, 0, 0);
    restartAfter(HOUR, 0);
    host.wallAheadMillis = -HOUR / 2;
    hear(2, 0);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void afterAnOutageTheNotedTimeOutvotesTwoFastClocksOfFive() {
    hear(4, 0, 0, 0, 0);
    restartAfter(HOUR, 0);
    hear(4, HOUR, HOUR);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void theTimeIsStillNotedOnceAClockIsSetBesideADeadNode() {
    hear(2, 0, 0);
    hear(2, 0);
    host.wallAheadMillis = -5000;
    hear(2, 0);
    assertThat(host.notedMillis).isEqualTo(trueMillis());
  }

  @Test
  void aNotedTimeThatNoClockBearsOutDecidesNothing() {
    hear(2, 0, 0);
    restartAfter(HOUR, 10_000);
    hear(2, HOUR);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  /** The host carries the noted time through the outage, with this error. */
  private void restartAfter(long outageMillis, long error) {
    long logged = trueMillis();
    host.now += outageMillis * 1000;
    host.notedMillis += outageMillis + error;
    clock = new ClusterClock(host);
    clock.onLogged(logged);
  }

  @Test
  void aLogThatFastClocksDatedDoesNotMisleadANodeThatHasSeenThemMended() {
    hear(2, 0, 0);
    hear(2);
    clock.onLogged(trueMillis() + HOUR);
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aClockThatIsSetWhileNoPeerIsHeardLoses(long error) {
    hear(2, 0, 0);
    hear(2);
    host.wallAheadMillis = error;
    assertThat(clock.millis()).isEqualTo(trueMillis());
  }

  @Test
  void aSlowMonotonicClockDoesNotOutvoteARightClockAfterAPause() {
    hear(2, 0, 0);
    host.now += 27_000_000;
    host.wallAheadMillis += 3000;
    assertThat(clock.millis()).isEqualTo(host.wallMillis());
  }

  @Test
  void aClockThatIsSetAheadBearsOutNoLeapOfTheMonotonicClock() {
    long before = clock.steadyMillis();
    host.now += HOUR * 1000;
    host.wallAheadMillis += 24 * HOUR;
    assertThat(clock.steadyMillis()).isEqualTo(before);
  }

  /** For three seconds it hears only the first of its peers, whose clocks have these errors. */
  private void hear(int peers, long... errors) {
    for (long millis = 0; millis < 3000; millis += TICK_MILLIS) {
      host.now += TICK_MILLIS * 1000;
      clock.tick(IntStream.range(0, peers).boxed().collect(Collectors.toSet()));
      for (int peer = 0; peer < errors.length; peer++) {
        clock.onReading(peer, trueMillis() + errors[peer], 0);
      }
    }
  }

  private long trueMillis() {
    return host.wallMillis() - host.wallAheadMillis;
  }

  /** The time of day passes truly, while the monotonic clock gains this much on it. */
  private void run(int seconds, long driftPercent) {
    long gainMillis = TICK_MILLIS * driftPercent / 100;
    for (long millis = 0; millis < seconds * 1000L; millis += TICK_MILLIS) {
      host.now += (TICK_MILLIS + gainMillis) * 1000;
      host.wallAheadMillis -= gainMillis;
      clock.tick(Set.of());
    }
  }
}
