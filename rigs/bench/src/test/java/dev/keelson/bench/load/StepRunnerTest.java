package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.run.Load;
import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StepRunnerTest {
  private static final Ship SHIP = Ship.of(1, 10_000, 64, 1, 512, 0);

  @TempDir Path folder;

  private final Findings findings = new Findings();

  @Test
  void aFarWorkstationThatCommitsWithoutCrossingItsLinkFailsTheRun() throws Exception {
    run(Load.open(1, 20), 1, 600_000);

    assertThat(findings.evidence().examples())
        .isNotEmpty()
        .allMatch(example -> example.startsWith("Too soon"));
  }

  @Test
  void anOverloadRaisesTheRateForItsStretchAlone() throws Exception {
    Result result = run(Load.open(1, 100).with(new Overload(1000, 1)), 3, 0);

    assertThat(result.timeline())
        .map(second -> Math.round(Math.log10((double) second.get(Kind.READ).getTotalCount())))
        .containsExactly(2L, 3L, 2L);
  }

  @Test
  void aWorkstationIsBehindIfItsWorkOutlastsTheStepInAllItsLanes() {
    var workstation =
        new Workstation(
            0, new FakeStore(SHIP, FakeStore.Flaw.NONE).connect("near", 0), 2, Job.Blank::scripted);

    IntStream.range(0, 3).forEach(_ -> workstation.onDue());
    workstation.onServed(70);
    assertThat(workstation.needsLongerThan(100)).isTrue();
    IntStream.range(0, 2).forEach(_ -> workstation.onDue());
    workstation.onServed(100);
    assertThat(workstation.needsLongerThan(100)).isFalse();
  }

  private Result run(Load load, int seconds, double linkRoundTripMillis) throws Exception {
    var ledger = new Ledger(Files.createTempFile(folder, "ledger", ""), SHIP);
    var random = new SplittableRandom(1);
    var edits = new Edits(SHIP, 1);
    var blank =
        new Job.Blank(
            new CheckedTransaction(edits, 1, ledger, findings, (_, _) -> {}, random),
            new CheckedWalk(edits, 1, ledger, findings, (_, _) -> {}, random));
    var scripts = new Scripts(SHIP, Fixtures.traffic(Workload.PEAK_A, 1, 0));
    Client client = new FakeStore(SHIP, FakeStore.Flaw.NONE).connect("near", 0);
    var workstation =
        new Workstation(
            0,
            client,
            1,
            Workstation.Role.scripted((script, _) -> scripts.engineer(script, 0, random)));
    var runner =
        new StepRunner(
            load.at(System.currentTimeMillis(), 0, seconds, false),
            linkRoundTripMillis,
            () -> blank,
            findings);
    runner.openLoop(
        List.of(workstation),
        load.rate(),
        load.overload().rate(),
        1,
        true,
        new SplittableRandom(1));
    runner.finish();
    return runner.tally.result(findings.evidence());
  }
}
