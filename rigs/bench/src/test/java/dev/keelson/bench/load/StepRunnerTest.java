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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StepRunnerTest {
  private static final Ship SHIP = Ship.of(1, 10_000, 64, 1, 512, 0);

  @TempDir Path folder;

  @Test
  void aFarWorkstationThatCommitsWithoutCrossingItsLinkFailsTheRun() throws Exception {
    var findings = new Findings();
    var ledger = new Ledger(Files.createTempFile(folder, "ledger", ""), SHIP);
    var random = new SplittableRandom(1);
    var edits = new Edits(SHIP, 1);
    var blank =
        new Job.Blank(
            new CheckedTransaction(edits, 1, ledger, findings, (_, _) -> {}, random),
            new CheckedWalk(edits, 1, ledger, findings, (_, _) -> {}, random));
    var scripts = new Scripts(SHIP, Fixtures.traffic(Workload.PEAK_A, 1, 0));
    Client client = new FakeStore(SHIP, FakeStore.Flaw.NONE).connect("near", 0);
    var workstation = new Workstation(0, client, 1, Workstation.Role.scripted(scripts::hotWrite));
    var runner =
        new StepRunner(
            Load.open(1, 20).at(System.currentTimeMillis(), 0, 1, false),
            600_000,
            () -> blank,
            findings);

    runner.openLoop(List.of(workstation), 20, 1, true, new SplittableRandom(1));
    runner.finish();

    assertThat(findings.evidence().examples())
        .isNotEmpty()
        .allMatch(example -> example.startsWith("Too soon"));
  }
}
