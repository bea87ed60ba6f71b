package dev.keelson.peers.valkey;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Parallel;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Against real servers, which VALKEY_BIN must name. */
@EnabledIfEnvironmentVariable(named = "VALKEY_BIN", matches = ".+")
class ValkeyTest {
  private static final Ship SHIP = Ship.of(1, 1000, 40, 1, 40, 0);
  private static final int THREADS = 8;
  private static final int RAISES = 100;

  @TempDir Path folder;

  /** Threads share two workstations, so replies are pipelined, and copies fall far behind. */
  @Test
  void everyRaiseCountsAndEveryReadIsWholeAndFresh() throws Exception {
    var store = new ValkeyStore();
    var spec =
        new ServerSpec(
            3,
            0,
            false,
            null,
            0,
            List.of(),
            0,
            Path.of(System.getenv("VALKEY_BIN")),
            null,
            UnaryOperator.identity());
    try (Servers servers = store.start(folder, spec);
        Driver driver =
            store.open(
                new Endpoint(store.name(), servers.addresses(), folder.toString(), 0, false),
                SHIP)) {
      driver.load(0, SHIP.assemblies());
      List<Client> clients =
          List.of(driver.connect("one", 1 << 20), driver.connect("other", 1 << 20));
      var acknowledged = new AtomicInteger();

      Parallel.run(
          THREADS,
          THREADS,
          thread -> {
            for (int raise = 0; raise < RAISES; raise++) {
              raiseAll(clients.get(thread % 2));
              int least = acknowledged.incrementAndGet();
              assertThat(versions(clients.get(1 - thread % 2)))
                  .singleElement()
                  .matches(it -> it >= least);
            }
          });

      assertThat(versions(driver.connect("audit", 1 << 20))).containsExactly(THREADS * RAISES);
    }
  }

  private static Footprint footprint() {
    var footprint = new Footprint();
    footprint.add(0, 1);
    footprint.add(3, 0xFFF);
    footprint.add(9, 1L << 63);
    return footprint;
  }

  private static void raiseAll(Client client) {
    client.update(
        footprint(),
        writer -> {
          for (long object : footprint().toArray()) {
            byte[] value = new byte[SHIP.objectBytes()];
            writer.read(object, value);
            Part.advance(value, object, 1, 0, 0);
            writer.write(object, value);
          }
        });
  }

  private static Set<Integer> versions(Client client) {
    Set<Integer> versions = new HashSet<>();
    client.read(
        footprint(),
        reader -> {
          for (long object : footprint().toArray()) {
            byte[] value = new byte[SHIP.objectBytes()];
            assertThat(Part.isIntact(value, reader.read(object, value), object)).isTrue();
            versions.add(Part.version(value));
          }
        });
    return versions;
  }
}
