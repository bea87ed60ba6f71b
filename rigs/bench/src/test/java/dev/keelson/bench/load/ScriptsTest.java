package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.bench.ship.Ship;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The transactions drawn are those that docs/benchmarks.md describes. */
class ScriptsTest {
  private static final Ship SHIP = Ship.of(1, Ship.objectsFor(200), 400, 1, 4096, 0);
  private static final int HOME = SHIP.firstOfZones() + 700;

  @Test
  void peakAReadsMostlyAtHome() {
    List<Script> scripts = draw(Workload.PEAK_A);
    double visits = mean(scripts, script -> visits(script, 1, SHIP.assemblies()));
    assertThat(mean(scripts, script -> script.reads.objects())).isCloseTo(1100, within(20.0));
    assertThat(1100 / visits).isCloseTo(32, within(1.5));
    assertThat(mean(scripts, script -> visits(script, HOME, HOME + 200)) / visits)
        .isCloseTo(0.9, within(0.005));
    assertThat(mean(scripts, script -> visits(script, 0, 1))).isCloseTo(0.2, within(0.02));
    assertThat(mean(scripts, script -> visits(script, HOME + 200, SHIP.assemblies())))
        .isCloseTo(0.02, within(0.005));
    // Zipf's first of 1,000 has 12.9% at an exponent of 0.99.
    assertThat(mean(scripts, script -> visits(script, 1, 2)) / (0.1 * visits))
        .isCloseTo(0.129, within(0.01));
    assertThat(mean(scripts, script -> Math.min(1, script.writeCount)))
        .isCloseTo(0.05, within(0.01));
    assertThat(scripts).allMatch(script -> script.writeCount == 0 || script.writeCount >= 5);
  }

  @Test
  void peakBWritesAFewOfTheHomeObjectsRead() {
    List<Script> scripts = draw(Workload.PEAK_B);
    assertThat(mean(scripts, script -> script.writeCount))
        .isCloseTo(0.95 * 5 + 0.05 * 27.5, within(0.3));
    for (Script script : scripts.subList(0, 500)) {
      long[] read = script.reads.toArray();
      for (int i = 0; i < script.writeCount; i++) {
        assertThat(script.writes[i]).isEqualTo(read[script.writePositions[i]]);
        assertThat(Ship.assemblyOf(script.writes[i])).isBetween(HOME, HOME + 199);
      }
    }
  }

  @Test
  void aSpiralReadsThePlanAndTwoThousandAndWritesFifty() {
    assertThat(draw(Workload.SPIRAL))
        .allMatch(
            script ->
                script.reads.assembly(0) == 0
                    && script.reads.objects() > 2000
                    && script.writeCount == 50);
  }

  private static List<Script> draw(Workload workload) {
    var scripts = new Scripts(SHIP, Fixtures.traffic(workload, 200, workload.updateShare()));
    var random = new SplittableRandom(1);
    List<Script> drawn = Stream.generate(Script::new).limit(10_000).toList();
    drawn.forEach(script -> scripts.engineer(script, 7, random));
    return drawn;
  }

  private static double visits(Script script, int from, int to) {
    return (double)
        IntStream.range(0, script.reads.visits())
            .map(script.reads::assembly)
            .filter(assembly -> assembly >= from && assembly < to)
            .count();
  }

  private static double mean(List<Script> scripts, ToDoubleFunction<Script> value) {
    return scripts.stream().mapToDouble(value).average().orElseThrow();
  }
}
