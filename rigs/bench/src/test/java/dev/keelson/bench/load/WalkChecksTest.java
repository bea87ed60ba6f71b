package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.load.FakeStore.Flaw;
import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Navigator;
import dev.keelson.bench.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** On a linked ship too, each check fails on a store that has its flaw, and on no other. */
@ParameterizedClass
@CsvSource({"DRIFT, false", "SWARM, false", "DRIFT, true"})
class WalkChecksTest {
  private static final int RUN = 7;

  private final Workload workload;
  private final Ship ship;
  private final Traffic traffic;

  @TempDir Path folder;

  WalkChecksTest(Workload workload, boolean loadedSmall) {
    this.workload = workload;
    ship =
        Ship.of(1, 2000, 64, 2, 512, 0)
            .storedAs(Layout.LINKED, false)
            .withValues(workload == Workload.SWARM, loadedSmall);
    traffic = Fixtures.traffic(workload, 2, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "STALE_FIRST_RUN", "DOUBTS"})
  void aRightStorePassesRunAfterRun(Flaw flaw) throws IOException {
    var store = new FakeStore(ship, flaw);
    for (int run = RUN; run < RUN + 2; run++) {
      Evidence evidence = runAndAudit(store, run);
      assertThat(evidence.examples()).isEmpty();
      assertThat(evidence.writes()).isGreaterThan(1000);
    }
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
    assertThat(evidence.examples()).anyMatch(example -> example.startsWith(violation));
  }

  @Test
  void aListedPartThatIsGoneIsFound() throws IOException {
    expectFound((navigator, head) -> navigator.deletePart(head.parts[5]));
  }

  @Test
  void aLinkToTheWrongAssemblyIsFound() throws IOException {
    expectFound((_, head) -> head.neighbours[Graph.NEXT] = head.neighbours[0]);
  }

  /** Both a transaction and the audit must find the damage that is done to every assembly. */
  private void expectFound(BiConsumer<Navigator, Head> damage) throws IOException {
    var store = new FakeStore(ship, Flaw.NONE);
    var head = new Head();
    store
        .connect("vandal", 0)
        .navigate(
            true,
            navigator -> {
              for (int assembly = ship.plans(); assembly < ship.assemblies(); assembly++) {
                navigator.readHead(navigator.find(assembly), head);
                damage.accept(navigator, head);
                navigator.writeHead(navigator.find(assembly), head);
              }
            });
    assertThat(Audit.check(store, ship, traffic, RUN, Evidence.NONE).examples())
        .first()
        .asString()
        .startsWith("Wrong bytes: the audit");
    assertThat(runAndAudit(store, RUN).examples())
        .first()
        .asString()
        .startsWith("Wrong bytes")
        .doesNotContain("audit");
  }

  private Evidence runAndAudit(FakeStore store, int run) throws IOException {
    var ledger = new Ledger(Files.createTempFile(folder, "ledger", ""), ship);
    var findings = new Findings();
    var random = new SplittableRandom(run);
    var transaction =
        new CheckedWalk(new Edits(ship, 0.25), run, ledger, findings, (_, _) -> {}, random);
    var updates = new Walks(ship, traffic, 1);
    var reads = new Walks(ship, Fixtures.traffic(workload, 2, 0), 1);
    Client client = store.connect("workstation", 0);
    for (int round = 0; round < 400; round++) {
      if (round % 4 == 0 && workload.reviewRate() > 0) {
        updates.reviewer(transaction.walk, round, random);
      } else {
        updates.engineer(transaction.walk, 0, round, random);
      }
      try {
        transaction.execute(client);
      } catch (StoreException e) {
        assertThat(e).hasMessageFindingMatch("reply was lost|Too busy");
      }
      reads.engineer(transaction.walk, 1, round, random);
      transaction.execute(client);
    }
    store.settle();
    return Audit.check(store, ship, traffic, run, findings.evidence());
  }
}
