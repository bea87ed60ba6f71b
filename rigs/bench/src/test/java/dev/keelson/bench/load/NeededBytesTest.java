package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The needed bytes, which are reckoned from versions, agree with a comparison of whole values. */
class NeededBytesTest {
  @TempDir Path folder;

  /** The last value that the workstation had under each id. */
  private final Map<Long, byte[]> had = new HashMap<>();

  private long compared;

  @ParameterizedTest
  @CsvSource({
    "PEAK_A, 1, false",
    "PEAK_A, 1, true",
    "SWARM, 0.25, false",
    "SWARM, 0.25, true",
    "DRIFT, 0, true",
    "DRIFT, 1, true"
  })
  void theyAreWhatWasNeverHeldAndWhatChanged(Workload workload, double rewriteShare, boolean warm)
      throws IOException {
    Ship ship = Ship.of(1, 10_000, 400, 1, 4096, 0).storedAs(workload.layout(), false);
    var edits = new Edits(ship, rewriteShare);
    var store = new FakeStore(ship, FakeStore.Flaw.NONE);
    Client colleague = store.connect("colleague", 0);
    // The ship has been written before, and the workstation's cache starts from there.
    work(workload, edits, 1, colleague, _ -> {}, colleague);
    var holdings = new Holdings(edits, ship.assemblies());
    if (warm) {
      IntStream.range(0, ship.assemblies()).forEach(holdings::warmed);
      had.putAll(store.objects());
    }
    var needed = new LongAdder();

    work(
        workload,
        edits,
        2,
        store.connect("observed", new Comparison()),
        job -> needed.add(job.bytesNeeded(holdings)),
        colleague);

    assertThat(compared).isGreaterThan(50_000);
    assertThat(needed.sum()).isCloseTo(compared, withinPercentage(rewriteShare == 0 ? 15 : 5));
  }

  private void work(
      Workload workload,
      Edits edits,
      int run,
      Client own,
      Consumer<Job> committed,
      Client colleague)
      throws IOException {
    Ship ship = edits.ship();
    Traffic traffic = Fixtures.traffic(workload, 2, 0.8);
    var ledger = new Ledger(Files.createTempFile(folder, "ledger", ""), ship);
    var findings = new Findings();
    var random = new SplittableRandom(run);
    var scripts = new Scripts(ship, traffic);
    var walks = new Walks(ship, traffic, 1);
    var scripted = new CheckedTransaction(edits, run, ledger, findings, (_, _) -> {}, random);
    var walking = new CheckedWalk(edits, run, ledger, findings, (_, _) -> {}, random);
    for (int round = 0; round < (run == 1 ? 20 : 600); round++) {
      scripts.hotWrite(scripted.script, random);
      scripted.execute(colleague);
      if (workload.isLinked()) {
        walks.engineer(walking.walk, 0, 0, random);
      } else {
        scripts.engineer(scripted.script, 0, random);
      }
      Job job = workload.isLinked() ? walking : scripted;
      job.execute(round % 3 == 0 ? own : colleague);
      if (round % 3 == 0) {
        committed.accept(job);
      }
    }
    assertThat(findings.evidence().examples()).isEmpty();
  }

  private final class Comparison implements FakeStore.Observer {
    @Override
    public void read(long id, byte[] value) {
      byte[] old = had.put(id, value);
      if (old == null) {
        compared += value.length;
      } else if (!Arrays.equals(old, value)) {
        // A head's lists shift when a part is deleted, which takes no bytes to tell.
        boolean shifted = old.length != value.length || isHead(id, value);
        compared +=
            IntStream.range(0, shifted ? 40 : value.length).filter(i -> old[i] != value[i]).count();
        compared += Math.max(0, value.length - old.length);
      }
    }

    @Override
    public void wrote(long id, byte[] value) {
      had.put(id, value);
    }

    private static boolean isHead(long id, byte[] value) {
      return Ship.slotOf(id) == 0 && value.length > 400 && value.length <= Head.MAX_BYTES;
    }
  }
}
