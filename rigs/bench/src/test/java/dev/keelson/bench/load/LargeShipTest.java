package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Ship;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ship that is larger than its workstations need has their homes all over it. */
class LargeShipTest {
  private static final int WORKSTATIONS = 3000;
  private static final Ship HUGE = Ship.of(1, 3_500_000_000L, 400, 1, 4096, 0);

  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(longs = {19_270_400, 25_000_000, 3_500_000_000L})
  void eachHalfOfAHomeIsSharedWithANeighbourWhateverTheSize(long objects) {
    Ship ship = Ship.of(1, objects, 400, 1, 4096, 0);
    var homes = new Homes(ship, WORKSTATIONS, 0);
    List<Integer> home =
        IntStream.range(0, Ship.HOME).mapToObj(i -> homes.assembly(homes.start(7) + i)).toList();

    assertThat(
            IntStream.range(5, 10)
                .mapToObj(
                    other ->
                        home.stream().filter(it -> homes.contains(homes.start(other), it)).count()))
        .containsExactly(0L, 100L, 200L, 100L, 0L);
    assertThat(homes.contains(homes.start(7), home.getLast() + 1)).isFalse();
    assertThat(homes.assembly(homes.start(WORKSTATIONS - 1) + Ship.HOME - 1))
        .isBetween(ship.assemblies() / 100 * 99, ship.assemblies() - 1);
  }

  @Test
  void homesOverlapMoreInAShipThatIsTooSmall() {
    Ship ship = Ship.of(1, Ship.objectsFor(200), 400, 1, 4096, 0);
    var homes = new Homes(ship, WORKSTATIONS, 0);

    assertThat(homes.start(WORKSTATIONS - 1) + Ship.HOME).isLessThanOrEqualTo(homes.places());
    assertThat(homes.distance()).isLessThan(7);
  }

  @ParameterizedTest
  @EnumSource(names = {"PEAK_B", "DRIFT", "CROWD", "SWARM", "AGED"})
  void theAuditOfAHugeShipReadsAllThatCanBeWrittenAndLittleElse(Workload workload) {
    Ship ship = HUGE.storedAs(workload.layout(), false);
    Traffic traffic = Fixtures.traffic(workload, WORKSTATIONS, 1);
    int[] audited = Audit.writable(ship, traffic, 3600).toArray();
    var scripts = new Scripts(ship, traffic);
    var walks = new Walks(ship, traffic, 1);
    var script = new Script();
    var walk = new Walk();
    IntStream.Builder written = IntStream.builder();
    for (int second = 0; second <= 3600; second++) {
      if (!workload.isLinked()) {
        scripts.engineer(script, random.nextInt(WORKSTATIONS), random);
        Arrays.stream(script.writes, 0, script.writeCount)
            .mapToInt(Ship::assemblyOf)
            .forEach(written);
        continue;
      } else if (second % 2 == 0 && workload.reviewRate() > 0) {
        walks.reviewer(walk, second, random);
      } else {
        walks.engineer(walk, random.nextInt(WORKSTATIONS), second, random);
      }
      Stream.concat(walk.writable.stream(), walk.edited.stream())
          .forEach(visit -> written.add(walk.visits.get(visit).assembly()));
    }

    assertThat(written.build().boxed())
        .hasSizeGreaterThan(3600)
        .allMatch(it -> Arrays.binarySearch(audited, it) >= 0);
    assertThat(audited.length).isLessThan(400_000);
  }

  @Test
  void eachAuditSamplesOtherAssembliesFromEveryThousandthOfAHugeShip() {
    int[] first = Audit.sample(HUGE, 1).sorted().toArray();

    assertThat(IntStream.of(first).mapToLong(it -> 1000L * it / HUGE.assemblies()).distinct())
        .hasSize(1000);
    assertThat(Audit.sample(HUGE, 2).filter(it -> Arrays.binarySearch(first, it) >= 0).count())
        .isLessThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, ''",
    "STALE_READS, Stale read",
    "TORN_FIRST_RUN, Part of a commit",
    "LOSES_A_COMMIT, Lost update"
  })
  void theChecksHoldOnHomesInHalves(FakeStore.Flaw flaw, String violation) throws IOException {
    Ship ship = Ship.of(1, 130_000, 40, 1, 40, 0).withValues(false, true);
    Traffic traffic = Fixtures.traffic(Workload.PEAK_A, 2, 0.5);
    var store = new FakeStore(ship, flaw);
    var findings = new Findings();
    var ledger = new Ledger(Files.createTempFile(folder, "ledger", ""), ship);
    var transaction =
        new CheckedTransaction(new Edits(ship, 1), 1, ledger, findings, (_, _) -> {}, random);
    var scripts = new Scripts(ship, traffic);
    for (int round = 0; round < 200; round++) {
      scripts.engineer(transaction.script, round % 2, random);
      transaction.execute(store.connect("workstation", 0));
    }
    store.settle();

    Evidence evidence =
        Audit.check(
            store, ship, Audit.writable(ship, traffic, 0).toArray(), 1, findings.evidence());

    assertThat(evidence.examples().stream().findFirst().orElse("").split(":", -1)[0])
        .isEqualTo(violation);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.8, 1, 1.2})
  void zipfKeepsItsShapeBeyondItsTable(double exponent) {
    var zipf = new Zipf(1_000_000, exponent);
    int[] drawn = IntStream.generate(() -> zipf.draw(random)).limit(100_000).toArray();
    double all = weightBelow(1_000_000, exponent);

    for (int rank : new int[] {1, 4096, 20_000, 300_000, 1_000_000}) {
      assertThat(IntStream.of(drawn).filter(it -> it < rank).count() / 1e5)
          .isCloseTo(weightBelow(rank, exponent) / all, within(0.005));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000, 30_030})
  void aTourStopsEverywhereOnce(int count) {
    assertThat(LongStream.range(0, count).mapToInt(new Tour(count, 1)::stop).sorted().toArray())
        .isEqualTo(IntStream.range(0, count).toArray());
  }

  private static double weightBelow(int rank, double exponent) {
    return IntStream.rangeClosed(1, rank).mapToDouble(k -> Math.pow(k, -exponent)).sum();
  }
}
