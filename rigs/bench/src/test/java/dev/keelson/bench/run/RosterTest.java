package dev.keelson.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.FarOffice;
import dev.keelson.bench.load.Fixtures;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.ship.Ship;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RosterTest {
  @Test
  void aShareOfEachSliceIsFarInProcessesWithoutThePlansWriters() {
    Ship ship = Ship.of(1, Ship.objectsFor(200), 400, 1, 4096, 0);
    Traffic traffic = Fixtures.traffic(Workload.DRIFT, 200, 1, new FarOffice(0.25, 80));

    List<Assignment> all =
        new Roster(1, ship, traffic, new Slice(0, 2), 0)
            .assign(1, new Caches(0, true, 0, Set.of()));

    assertThat(all).extracting(Assignment::far).containsExactly(false, true);
    assertThat(all.getFirst().workstations()).isEqualTo(IntStream.range(0, 75).boxed().toList());
    assertThat(all.getLast().workstations()).isEqualTo(IntStream.range(75, 100).boxed().toList());
    assertThat(all.getLast().hotWriters() + all.getLast().reviewers()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"PEAK_A, 1, 4, 0", "PEAK_A, 1000, 3, 0", "STORM, 7, 5000, 0", "SILENT, 3, 1, 300"})
  void everyWorkstationRunsOnceAndThePlanKeepsItsRate(
      Workload workload, int slices, int processes, int frozen) {
    Ship ship = Ship.of(1, Ship.objectsFor(3000), 400, 1, 4096, 0);
    Traffic traffic = Fixtures.traffic(workload, 3000, 1);
    List<Assignment> all =
        IntStream.range(0, slices)
            .mapToObj(index -> new Roster(1, ship, traffic, new Slice(index, slices), frozen))
            .flatMap(roster -> roster.assign(processes, new Caches(0, true, 0, Set.of())).stream())
            .toList();
    assertThat(all.stream().flatMap(one -> one.workstations().stream()).sorted())
        .isEqualTo(IntStream.range(0, 3000).boxed().toList());
    assertThat(all.stream().mapToDouble(Assignment::hotRate).sum()).isCloseTo(50, within(1e-6));
    assertThat(
            all.stream()
                .filter(one -> one.freezeMillis() > 0)
                .mapToInt(one -> one.workstations().size())
                .sum())
        .isEqualTo(frozen);
  }
}
