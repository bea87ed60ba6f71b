package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.load.FakeStore.Flaw;
import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each check fails on a store that has its flaw, and none fails on a store that is right. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ChecksTest {
  private static final int RUN = 7;

  private static final Traffic TRAFFIC = Fixtures.traffic(Workload.PEAK_A, 2, 0.5);

  private final Ship ship;

  @TempDir Path folder;

  ChecksTest(boolean loadedSmall) {
    ship = Ship.of(1, 10_000, 64, 2, 512, 0).withValues(false, loadedSmall);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "STALE_FIRST_RUN", "DOUBTS"})
  void aRightStorePasses(Flaw flaw) throws IOException {
    Evidence evidence = runAndAudit(new FakeStore(ship, flaw), RUN);
    assertThat(evidence.examples()).isEmpty();
    assertThat(evidence.writes()).isGreaterThan(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_READS, Stale read",
    "TORN_FIRST_RUN, Part of a commit",
    "DAMAGED_BYTES, Wrong bytes",
    "WRONG_OBJECT, Wrong bytes",
    "LOSES_A_COMMIT, Lost update",
    "APPLIES_REFUSED, Unacknowledged write"
  })
  void aFlawIsNamed(Flaw flaw, String violation) throws IOException {
    Evidence evidence = runAndAudit(new FakeStore(ship, flaw), RUN);
    assertThat(evidence.examples()).first().asString().startsWith(violation);
  }

  @Test
  void anEarlierRunOnTheSameShipDoesNotCount() throws IOException {
    var store = new FakeStore(ship, Flaw.NONE);
    runAndAudit(store, RUN);
    assertThat(runAndAudit(store, RUN + 1).examples()).isEmpty();
  }

  @Test
  void aLostWriteIsNotMadeUpForByAnother() throws IOException {
    var store = new FakeStore(ship, Flaw.NONE);
    Evidence told = runAndAudit(store, RUN);
    long moved = told.weight() - Part.weight(0) + Part.weight(Ship.SLOTS);
    var other = new Evidence(told.writes(), moved, 0, 0, 0, List.of());
    assertThat(Audit.check(store, ship, TRAFFIC, RUN, other).examples())
        .singleElement()
        .asString()
        .startsWith("Lost update");
  }

  /** Writers and readers have a mapping of the ledger each, as different processes do. */
  private Evidence runAndAudit(FakeStore store, int run) throws IOException {
    Path file = Files.createTempFile(folder, "ledger", "");
    var findings = new Findings();
    var random = new SplittableRandom(run);
    var writer =
        new CheckedTransaction(
            new Edits(ship, 1), run, new Ledger(file, ship), findings, (_, _) -> {}, random);
    var reader =
        new CheckedTransaction(
            new Edits(ship, 1), run, new Ledger(file, ship), findings, (_, _) -> {}, random);
    var updates = new Scripts(ship, Fixtures.traffic(Workload.PEAK_A, 2, 1));
    var reads = new Scripts(ship, Fixtures.traffic(Workload.PEAK_A, 2, 0));
    Client client = store.connect("workstation", 0);
    for (int round = 0; round < 100; round++) {
      if (round % 4 == 0) {
        updates.hotWrite(writer.script, random);
      } else {
        updates.engineer(writer.script, 0, random);
      }
      try {
        writer.execute(client);
      } catch (StoreException e) {
        assertThat(e).hasMessageFindingMatch("reply was lost|Too busy");
      }
      reads.engineer(reader.script, 1, random);
      reader.execute(client);
    }
    store.settle();
    return Audit.check(store, ship, TRAFFIC, run, findings.evidence());
  }
}
