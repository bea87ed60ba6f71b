package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage.LoadReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five gateways of 600 workstations, at which a read usually waits 7 ms. */
class SlowGatewaysTest {
  private static final int USUAL_MILLIS = 7;

  private final SlowGateways slow = new SlowGateways();
  private final List<LoadReport> loads =
      new ArrayList<>(Collections.nCopies(5, new LoadReport(600, List.of(), 0, 7_000, false)));
  private long now;

  @Test
  void aNodeThatAloneLimitsUpdatesLosesItsWorkstations() {
    set(0, 20, true);

    assertThat(run(5)).isGreaterThan(500);
  }

  @Test
  void nobodyMovesWhileMostNodesLimitUpdates() {
    set(0, 60, true);
    set(1, USUAL_MILLIS, true);
    set(2, USUAL_MILLIS, true);

    assertThat(run(10)).isZero();
  }

  @Test
  void theLimitThatOutlastsAPauseMovesNobody() {
    set(0, 100, true);
    int moved = run(1);
    set(0, USUAL_MILLIS, true);

    assertThat(moved + run(3)).isZero();
  }

  @Test
  void onceTheClusterHasSpentItsMovesOnlyABacklogIsRelieved() {
    set(0, 20, false);
    assertThat(run(10)).isGreaterThan(500);

    set(1, 20, false);
    run(10);
    assertThat(loads.get(1).sessions()).isEqualTo(600);

    set(1, 40, false);
    assertThat(run(5)).isGreaterThan(500);
  }

  @Test
  void anEmptiedNodeRestsUntilTheOthersNeedIt() {
    set(0, 40, false);
    run(5);
    set(0, USUAL_MILLIS, false);
    run(60);
    assertThat(slow.isSlow(0)).isFalse();
    assertThat(slow.isResting(0, now)).isTrue();

    IntStream.range(1, 4).forEach(node -> set(node, 30, false));
    run(1);

    assertThat(slow.isResting(0, now)).isFalse();
  }

  @Test
  void anEmptiedNodeIsNeededOnceASoundOneIsFull() {
    set(0, 40, false);
    run(5);
    set(0, USUAL_MILLIS, false);
    set(4, 12, true);
    run(10);

    assertThat(slow.isResting(0, now)).isFalse();
  }

  @Test
  void aNodeThatIsWorkingOffItsBacklogKeepsTheRest() {
    set(0, 400, false);
    assertThat(run(2)).isPositive();

    for (int millis = 200; millis >= 50; millis /= 2) {
      set(0, millis, false);
      assertThat(slow.judge(0, loads.getFirst(), false, loads, now)).isZero();
    }
  }

  @Test
  void aRobbedNodeThatIsQuickNowAndThenStaysSlow() {
    set(0, 40, false);
    run(5);

    for (int time = 0; time < 50; time++) {
      set(0, USUAL_MILLIS, false);
      run(3);
      assertThat(slow.isSlow(0)).isTrue();
      set(0, 20, false);
      run(1);
    }
  }

  private void set(int node, int millis, boolean limitsUpdates) {
    int sessions = loads.get(node).sessions();
    loads.set(node, new LoadReport(sessions, List.of(), 0, 1000L * millis, limitsUpdates));
  }

  /** Returns how many sessions were ordered away. They go to the last node. */
  private int run(int seconds) {
    int moved = 0;
    for (int report = 0; report < 2 * seconds; report++) {
      now += LoadReport.PERIOD_MICROS;
      for (int node = 0; node < loads.size(); node++) {
        int leaving = slow.judge(node, loads.get(node), false, loads, now);
        add(node, -leaving);
        add(loads.size() - 1, leaving);
        moved += leaving;
      }
    }
    return moved;
  }

  private void add(int node, int sessions) {
    LoadReport was = loads.get(node);
    loads.set(
        node,
        new LoadReport(
            was.sessions() + sessions, List.of(), 0, was.delayMicros(), was.limitsUpdates()));
  }
}
