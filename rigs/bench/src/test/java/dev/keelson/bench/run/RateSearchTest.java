package dev.keelson.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.load.Workload;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static final double CEILING = 10_000;

  @Test
  void findsTheKnee() throws Exception {
    Measurement found = search(7000, 7000, Double.MAX_VALUE);
    assertThat(found.withinLimits()).isTrue();
    assertThat(found.step().trial()).isFalse();
    assertThat(found.step().rate()).isBetween(6600.0, 7000.0);
  }

  @Test
  void passesTheClosedLoopsRate() throws Exception {
    assertThat(search(30_000, 30_000, Double.MAX_VALUE).step().rate())
        .isBetween(28_500.0, 30_000.0);
  }

  @Test
  void retreatsFromARateThatOnlyShortTrialsHold() throws Exception {
    assertThat(search(7000, 5500, Double.MAX_VALUE).step().rate()).isBetween(4600.0, 5500.0);
  }

  @Test
  void stopsWhenAllWorkstationsWork() throws Exception {
    assertThat(search(7000, 7000, 2600).step().rate()).isEqualTo(2600);
  }

  @Test
  void fallsBackToSaturation() throws Exception {
    Measurement found = search(0, 0, Double.MAX_VALUE);
    assertThat(found.withinLimits()).isFalse();
    assertThat(found.committedPerSecond()).isEqualTo(CEILING);
  }

  private static Measurement search(double trialKnee, double runKnee, double highest)
      throws Exception {
    return RateSearch.find(
        (load, trial) -> {
          var latency = new Histogram(2);
          latency.recordValue(load.rate() <= (trial ? trialKnee : runKnee) ? 1000 : 20_000);
          long committed = (long) (load.rate() == 0 ? CEILING : load.rate());
          return new Measurement(
              Workload.PEAK_A,
              load.at(0, 0, 1, trial),
              new Result(
                  Map.of(Count.COMMITTED, committed),
                  Map.of(Kind.READ, latency),
                  Map.of(),
                  List.of(),
                  List.of(),
                  Evidence.NONE),
              new ServerUse(
                  List.of(), List.of(), List.of(), Map.of(), Map.of(), LinkUse.unmeasured()),
              false);
        },
        Load.closed(10, 10),
        rate -> Load.open(10, rate),
        highest);
  }
}
