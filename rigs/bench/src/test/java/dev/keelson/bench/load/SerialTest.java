package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.run.Load;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.run.Slice;
import dev.keelson.bench.ship.Ship;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SerialTest {
  @ParameterizedTest
  @CsvSource({"DRIFT, 40000, 30", "PEAK_A, 39000, 30", "DRIFT, 9000, 10", "SWARM, 150000, 50"})
  void theBusiestOfferThirtyASecondIfTheTotalAllows(Workload workload, int rate, double busiest) {
    Traffic traffic = Fixtures.serial(workload, 3000);
    Step step = Load.open(3000, rate).at(0, 0, 1, false);

    IntSummaryStatistics weights =
        IntStream.range(0, 3000).map(number -> traffic.weight(number, step)).summaryStatistics();

    assertThat((double) rate * weights.getMax() / weights.getSum()).isCloseTo(busiest, within(0.1));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 4", "2, 3", "18, 2"})
  void twoWritersShareThePlansChangesEvenly(int slices, int processes) {
    Ship ship = Ship.of(1, Ship.objectsFor(3000), 400, 1, 4096, 0);
    Traffic traffic = Fixtures.serial(Workload.DRIFT, 3000);

    List<Assignment> writing =
        IntStream.range(0, slices)
            .mapToObj(index -> new Roster(1, ship, traffic, new Slice(index, slices), 0))
            .flatMap(roster -> roster.assign(processes, new Caches(0, true, 0, Set.of())).stream())
            .filter(one -> one.hotWriters() > 0)
            .toList();

    assertThat(writing.stream().mapToInt(Assignment::hotWriters).sum()).isEqualTo(2);
    assertThat(writing).allMatch(one -> one.hotRate() == 25 * one.hotWriters());
  }
}
