package dev.keelson.bench.load;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.run.Load;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The traffic of drift, crowd and aged has the shares that define them. */
class WalksTest {
  private static final int DRAWS = 3000;
  private static final Ship SHIP =
      Ship.of(1, Ship.objectsFor(200), 400, 1, 4096, 0).storedAs(Layout.LINKED, false);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Walk walk = new Walk();
  private final Walks drift = new Walks(SHIP, Fixtures.traffic(Workload.DRIFT, 200, 1), 1);

  @Test
  void aTransactionWalksItsHomeByLinksAndAFifthOfUpdatesAddOrDelete() {
    Set<Integer> underReview = underReview(0);
    double visits = 0;
    int reviewed = 0;
    int linked = 0;
    int restructuring = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      drift.engineer(walk, 7, 0, random);
      assertThat(walk.visits.stream().mapToInt(visit -> Long.bitCount(visit.mask() | 1)).sum())
          .isBetween(200, 2100);
      restructuring += walk.addsOrDeletes ? 1 : 0;
      for (Walk.Visit visit : walk.visits) {
        visits++;
        linked += visit.link() == Walk.NO_LINK ? 0 : 1;
        reviewed += visit.link() == Walk.NO_LINK && underReview.contains(visit.assembly()) ? 1 : 0;
      }
    }
    assertThat(reviewed / visits).isCloseTo(0.1, within(0.01));
    // 81% of the visits are at home, and all but a transaction's first follow a link.
    assertThat((linked + DRAWS) / visits).isCloseTo(0.81, within(0.01));
    assertThat((double) restructuring / DRAWS).isCloseTo(0.2, within(0.02));
  }

  @Test
  void twoThirdsOfAnAgedShipsVisitsGoShipWide() {
    var aged = new Walks(SHIP, Fixtures.traffic(Workload.AGED, 200, 0), 1);
    double visits = 0;
    int atHome = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      aged.engineer(walk, 7, 0, random);
      visits += walk.visits.size();
      atHome += walk.writable.size();
    }
    assertThat(atHome / visits).isCloseTo((1 - 2.0 / 3 - 0.1) * 0.9, within(0.01));
  }

  @Test
  void aCrowdReadsItsZoneOneTimeInTwentyAndRaisesCountersAtTheirRate() {
    var crowd = new Walks(SHIP, Fixtures.traffic(Workload.CROWD, 200, 1), 1);
    int zone = SHIP.firstColdPage() - 108;
    double readers = 0;
    int raises = 0;
    for (int draw = 0; draw < DRAWS; draw++) {
      crowd.engineer(walk, 7, 10.0 * draw / DRAWS, random);
      readers +=
          walk.visits.stream().anyMatch(it -> it.assembly() >= zone && it.assembly() < zone + 100)
              ? 1
              : 0;
      raises += walk.kind == Kind.COUNTER ? 1 : 0;
    }
    assertThat(readers / DRAWS).isCloseTo(0.05, within(0.01));
    assertThat(raises).isCloseTo(600, within(60));
    assertThat(crowd.favourites(7)).contains(zone, zone + 99);
  }

  @Test
  void aHomeSlidesByOnePercentASecond() {
    var home = new IntSummaryStatistics();
    for (int draw = 0; draw < DRAWS; draw++) {
      drift.engineer(walk, 7, 30, random);
      walk.writable.forEach(visit -> home.accept(walk.visits.get(visit).assembly()));
    }
    assertThat(home.getMin()).isEqualTo(SHIP.firstOfZones() + 700 + 60);
    assertThat(home.getMax()).isEqualTo(home.getMin() + Ship.HOME - 1);
  }

  @Test
  void tenOfThreeHundredUnderReviewAreReplacedEachSecond() {
    Set<Integer> later = underReview(41);
    assertThat(later).hasSize(300);
    later.removeAll(underReview(40));
    assertThat(later).hasSize(10);
  }

  @Test
  void theBusiestTenthOfferAThird() {
    Traffic traffic = Fixtures.traffic(Workload.DRIFT, 200, 0);
    Step step = Load.open(200, 2600).at(0, 0, 1, false);
    int[] weights =
        IntStream.range(0, 200).map(number -> traffic.weight(number, step)).sorted().toArray();
    assertThat(3 * Arrays.stream(weights, 180, 200).sum()).isEqualTo(Arrays.stream(weights).sum());
  }

  @Test
  void sizesAreSkewedAroundTheirMean() {
    var graph = new Graph(SHIP);
    int[] sizes =
        LongStream.range(0, 20_000).mapToInt(at -> graph.initialPart(at).length).sorted().toArray();
    assertThat(Arrays.stream(sizes).average().orElseThrow()).isCloseTo(400, within(10.0));
    assertThat(sizes[sizes.length / 2]).isBetween(280, 300);
  }

  private Set<Integer> underReview(double seconds) {
    return IntStream.range(0, Walks.UNDER_REVIEW)
        .mapToObj(rank -> drift.underReview(rank, seconds))
        .collect(toSet());
  }
}
