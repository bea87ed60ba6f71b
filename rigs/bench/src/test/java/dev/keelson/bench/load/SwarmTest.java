package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The traffic of swarm has the shares that define it. */
class SwarmTest {
  private static final int DRAWS = 10_000;
  private static final Ship SHIP =
      Ship.of(1, Ship.objectsFor(1000), 400, 1, 4096, 0)
          .storedAs(Layout.LINKED, false)
          .withValues(true, false);
  private static final Traffic TRAFFIC = Fixtures.traffic(Workload.SWARM, 1000, 1);
  private static final int HOME = SHIP.firstOfZones() + 700;

  private final SplittableRandom random = new SplittableRandom(1);
  private final BusyArea busy = new BusyArea(SHIP, TRAFFIC.swarm());

  @Test
  void aTenthOfTheVisitsGoToTheBusyAreaInRunsOfWholeAssemblies() {
    var walks = new Walks(SHIP, Fixtures.traffic(Workload.SWARM, 1000, 0), 1);
    var walk = new Walk();
    var runs = new IntSummaryStatistics();
    double busyRuns = 0;
    long assemblies = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      walks.engineer(walk, 7, 100, random);
      int start = 0;
      for (Walk.Visit visit : walk.visits.stream().filter(it -> it.mask() == -1L).toList()) {
        assemblies++;
        if (visit.link() == Walk.NO_LINK) {
          start = visit.assembly();
          busyRuns += isBusy(start, 100) ? 1 : 0;
          runs.accept(1);
        }
        assertThat(visit.assembly() - start).isBetween(0, 5);
      }
    }

    assertThat(busyRuns / runs.getCount()).isCloseTo(0.1, within(0.01));
    assertThat(assemblies * Ship.SLOTS / DRAWS).isCloseTo(1100, within(20L));
  }

  @Test
  void aTenthOfTheUpdatesWriteThereAndTheRestAtAHomeThatStays() {
    var walks = new Walks(SHIP, TRAFFIC, 1);
    var walk = new Walk();
    double there = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      walks.engineer(walk, 7, 100, random);
      List<Integer> writable =
          walk.writable.stream().map(visit -> walk.visits.get(visit).assembly()).toList();
      if (writable.stream().allMatch(assembly -> isBusy(assembly, 100))) {
        there++;
      } else {
        assertThat(writable).allMatch(assembly -> assembly >= HOME && assembly < HOME + Ship.HOME);
      }
    }

    assertThat(there / DRAWS).isCloseTo(0.1, within(0.01));
  }

  @Test
  void theBusyAreaJumpsEveryFiveSecondsToAnywhere() {
    IntSummaryStatistics places =
        IntStream.range(0, 500).map(busy::first).distinct().summaryStatistics();

    assertThat(places.getCount()).isEqualTo(100);
    assertThat(places.getMax() - places.getMin()).isGreaterThan(SHIP.zones() * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void burstsKeepTheRateAndBunchEachWorkstationsArrivals(int burst) {
    var arrivals = new Arrivals(0, _ -> 100, 100, burst, random);
    long[] last = new long[100];
    long now = 0;
    double soonAfterAnother = 0;
    for (int draw = 0; draw < 10 * DRAWS; draw++) {
      Arrivals.Arrival arrival = arrivals.next();
      assertThat(arrival.nanos()).isGreaterThanOrEqualTo(now);
      now = arrival.nanos();
      soonAfterAnother += now - last[arrival.workstation()] < 100e6 ? 1 : 0;
      last[arrival.workstation()] = now;
    }

    assertThat(10 * DRAWS / (now / 1e9)).isCloseTo(100, within(3.0));
    assertThat(soonAfterAnother / (10 * DRAWS)).isCloseTo(burst == 1 ? 0.095 : 0.755, within(0.02));
  }

  @Test
  void halfOfEachValueCompressesAsLoadedAndAfterRewrites() throws IOException {
    var edits = new Edits(SHIP, 1);
    var compressed = new ByteArrayOutputStream();
    double bytes = 0;
    try (var out = new DeflaterOutputStream(compressed)) {
      for (long object = 1000; object < 3000; object++) {
        byte[] value = new Graph(SHIP).initialPart(object);
        if (object % 2 == 0) {
          edits.apply(value, object, random);
        }
        out.write(value);
        bytes += value.length;
      }
    }

    assertThat(compressed.size() / bytes).isCloseTo(0.5, within(0.05));
  }

  private boolean isBusy(int assembly, double seconds) {
    return assembly >= busy.first(seconds) && assembly < busy.end(seconds);
  }
}
