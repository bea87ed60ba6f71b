package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The queries and the audit of the workload {@code tool} pass on a right ship, and on no other. */
class ToolChecksTest {
  private static final Ship SHIP = Ship.of(1, 2000, 64, 1, 512, 0).storedAs(Layout.INDEXED, true);
  private static final int ASSEMBLY = SHIP.firstOfZones();

  @AutoClose final TestDatabase database = TestDatabase.start();

  @Test
  void aPartTooManyInAnAnswerOrAnIndexIsFound() {
    Driver driver =
        new KeelsonStore()
            .open(new Endpoint(KeelsonStore.NAME, database.addresses(), null, 0, true), SHIP);
    driver.load(0, SHIP.assemblies());
    var head = new Head();
    List<String> violations = new ArrayList<>();
    try (Client client = driver.connect("workstation", 64 << 20)) {
      assertThat(allQueriesAgree(client, head)).isTrue();
      client.navigate(
          true,
          navigator ->
              navigator.createPart(
                  navigator.find(ASSEMBLY), ASSEMBLY, head.vacantSlot(), new byte[64]));
      driver.auditIndexes(violations::add);
      assertThat(violations).isEmpty();
      assertThat(allQueriesAgree(client, head)).isFalse();
    }
    database
        .connect()
        .write(
            tx -> {
              Upkeep.bypass(tx);
              tx.delete(head.parts[1]);
            });
    driver.auditIndexes(violations::add);
    assertThat(String.join("\n", violations)).contains("which has no such key", "Wrong total");
  }

  private static boolean allQueriesAgree(Client client, Head head) {
    var agree = new AtomicBoolean();
    client.navigate(
        false,
        navigator ->
            agree.set(
                navigator.readHead(navigator.find(ASSEMBLY), head)
                    && LongStream.range(0, 20)
                        .allMatch(choice -> navigator.queryAgrees(ASSEMBLY, head, choice))));
    return agree.get();
  }
}
