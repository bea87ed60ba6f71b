package dev.keelson.bench.hops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class TraceTest {
  private static final long MS = 1_000_000;

  @Test
  void thePhasesAddUpToTheLatencyAndAnEarlierRunIsLost() {
    var trace = new Trace(0, 10 * MS, true);
    trace.enterBody(11 * MS);
    trace.waited(Phase.MISS, 13 * MS, 20 * MS, 21 * MS);
    trace.leaveBody(22 * MS);
    trace.waited(Phase.LOST_COMMIT, 22 * MS, 30 * MS, 30 * MS);
    trace.enterBody(30 * MS);
    trace.leaveBody(55 * MS);
    trace.waited(Phase.COMMIT, 56 * MS, 55 * MS, 57 * MS); // Its answer came before the wait.
    trace.end(58 * MS, 20 * MS);

    Profile.Average only = profileOf(trace).between(0, 100);

    assertThat(only.totalMillis()).isEqualTo(58 - 20);
    assertThat(only.millis(Phase.LANE)).isEqualTo(10);
    assertThat(only.millis(Phase.LOST_BODY)).isEqualTo(3);
    assertThat(only.millis(Phase.MISS)).isEqualTo(7);
    assertThat(only.millis(Phase.BODY)).isEqualTo(5);
    assertThat(only.millis(Phase.LIBRARY)).isEqualTo(3);
    assertThat(only.millis(Phase.COMMIT)).isZero();
    assertThat(only.millis(Phase.WAKING)).isEqualTo(2);
    assertThat(only.times(Phase.LOST_BODY)).isEqualTo(1);
  }

  @Test
  void theSlowestAreFoundAcrossProcesses() {
    Profile all = profileOf(waiting(Phase.RESERVATION, 1000));
    for (int i = 0; i < 99; i++) {
      all = all.plus(profileOf(waiting(Phase.READ_INDEX, 10)));
    }

    assertThat(all.between(99, 100).millis(Phase.RESERVATION)).isEqualTo(1000);
    assertThat(all.between(99, 100).millis(Phase.READ_INDEX)).isZero();
    assertThat(all.between(45, 55).totalMillis()).isCloseTo(10, within(1e-9));
    assertThat(all.between(0, 100).totalMillis()).isCloseTo(19.9, within(1e-9));
  }

  private static Trace waiting(Phase phase, long millis) {
    var trace = new Trace(0, 0, false);
    trace.waited(phase, 0, millis * MS, millis * MS);
    return trace;
  }

  private static Profile profileOf(Trace trace) {
    var recorder = new Profile.Recorder();
    recorder.add(trace);
    return recorder.profile();
  }
}
