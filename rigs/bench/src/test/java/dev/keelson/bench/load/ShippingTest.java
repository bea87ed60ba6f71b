package dev.keelson.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.run.Json;
import dev.keelson.bench.run.Load;
import dev.keelson.bench.run.Measurement;
import dev.keelson.bench.run.Report;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.run.ServerUse;
import dev.keelson.bench.run.Slice;
import dev.keelson.bench.ship.Head;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.protocol.Ids;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Linked ships lie on pages as their layouts say, and what is shipped of them is counted. */
class ShippingTest {
  private static final Ship SHIP = Ship.of(1, 12_800, 400, 1, 512, 0);

  @ParameterizedTest
  @CsvSource({"LINKED, false, 1, 1", "LINKED, true, 1, 1", "SCATTERED, false, 45, 63"})
  void anAssemblyIsWaitedForOnlyOnce(
      Layout layout, boolean typed, long fewestPages, long mostPages) {
    Ship ship = SHIP.storedAs(layout, typed);
    try (TestDatabase database = TestDatabase.start()) {
      var endpoint = new Endpoint(KeelsonStore.NAME, database.addresses(), null, 0, true);
      Driver driver = new KeelsonStore().open(endpoint, ship);
      driver.load(0, ship.assemblies());
      try (Client client = driver.connect("workstation", 64 << 20)) {
        Head head = readAssembly(client);
        assertThat(Arrays.stream(head.parts, 0, head.partCount).map(Ids::page).distinct().count())
            .isBetween(fewestPages, mostPages);
        long waits = client.stats().fetchWaits();
        assertThat(waits).isBetween(1L, 2L);
        readAssembly(client);
        assertThat(client.stats().fetchWaits()).isEqualTo(waits);
      }
    }
  }

  @Test
  void theReportDividesWhatWasShipped() throws IOException {
    Map<Count, Long> counts =
        Map.of(
            Count.COMMITTED,
            10L,
            Count.FETCH_WAITS,
            25L,
            Count.BYTES_SHIPPED,
            600L,
            Count.BYTES_READ,
            1200L,
            Count.BYTES_UNCACHED,
            200L,
            Count.BYTES_NEEDED,
            150L);
    var result = new Result(counts, Map.of(), Map.of(), List.of(), List.of(), Evidence.NONE);
    var servers =
        new ServerUse(List.of(), List.of(), List.of(), Map.of(), Map.of(), LinkUse.unmeasured());
    var run =
        new Measurement(
            Workload.DRIFT, Load.open(1, 10).at(0, 0, 1, false), result, servers, false);
    var roster = new Roster(1, SHIP, Fixtures.traffic(Workload.DRIFT, 1, 0), Slice.WHOLE, 0);
    var report =
        new Report("keelson", roster, new Caches(0, false, 0, Set.of()), 1, run, Evidence.NONE);
    JsonNode json = Json.read(report.json(), JsonNode.class);
    assertThat(json.get("fetch_waits_per_tx").asDouble()).isEqualTo(2.5);
    assertThat(json.get("shipped_per_byte_read").asDouble()).isEqualTo(0.5);
    assertThat(json.get("shipped_per_uncached_byte").asDouble()).isEqualTo(3);
    assertThat(json.get("shipped_per_needed_byte").asDouble()).isEqualTo(4);
  }

  private static Head readAssembly(Client client) {
    var head = new Head();
    client.navigate(
        false,
        navigator -> {
          navigator.readHead(navigator.find(100), head);
          navigator.willRead(head.parts, head.partCount);
          for (int part = 0; part < head.partCount; part++) {
            assertThat(navigator.readPart(head.parts[part], new byte[0])).isPositive();
          }
        });
    return head;
  }
}
