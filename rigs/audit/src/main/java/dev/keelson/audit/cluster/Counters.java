package dev.keelson.audit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.audit.load.Chance;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.client.Admin;
import dev.keelson.client.KeelsonException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Adds up the servers' counters over their restarts. What a server counted in its last second is
 * lost.
 */
public final class Counters {
  private final Cluster cluster;
  private final Map<String, Long> last = new HashMap<>();
  private final Map<String, Long> totals = new TreeMap<>();

  public Counters(Cluster cluster) {
    this.cluster = cluster;
    Admin admin = Admin.connect(cluster.adminOptions().withTimeout(Duration.ofSeconds(1)));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                cluster.addresses().forEach(address -> poll(admin, address));
                Chance.sleep(1000);
              }
            });
  }

  private void poll(Admin admin, String address) {
    try {
      admin
          .status(address)
          .counters()
          .forEach(counter -> note(address, counter.name(), counter.value()));
    } catch (KeelsonException e) {
      // It is down, and is asked again.
    }
  }

  /** Asks the site node, and returns how many workstations it serves. */
  public int pollSite() throws IOException {
    String printed = cluster.output("status", "--json");
    JsonNode site =
        new ObjectMapper().readTree(printed.substring(printed.indexOf('{'))).path("sites").path(0);
    for (String name : List.of("fetches", "local_fetches")) {
      note(Cluster.SITE, "site_" + name, site.path(name).asLong());
    }
    return site.path("workstations").asInt();
  }

  private synchronized void note(String server, String name, long value) {
    long before = Objects.requireNonNullElse(last.put(server + name, value), 0L);
    totals.merge(name, value >= before ? value - before : value, Long::sum);
  }

  public synchronized void record() {
    totals.forEach((name, total) -> cluster.tape.add(new Count(name, total)));
  }
}
