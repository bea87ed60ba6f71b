package dev.keelson.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.SiteAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * What {@code status} shows of a site node. None counts against the cluster's health, since its
 * workstations can do without it.
 *
 * @param state {@code up}, {@code cut off} from the cluster, or {@code unreachable} from here
 * @param report its own words, or for one that is unreachable, only why
 */
record SiteStatus(String name, String address, String state, Reply.SiteReport report) {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Asks all the site nodes that the first of these nodes to answer knows. */
  static List<SiteStatus> survey(ClientOptions cluster, List<String> nodes) {
    if (nodes.isEmpty()) {
      return List.of();
    }
    try (AdminClient admin = AdminClient.connect(cluster.withTimeout(PATIENCE))) {
      for (String node : nodes) {
        try {
          return admin.sites(node).stream()
              .gather(Gatherers.mapConcurrent(SiteAddress.MAX_SITES, site -> of(admin, site)))
              .toList();
        } catch (KeelsonException e) {
          // The next node knows them too.
        }
      }
      return List.of();
    }
  }

  static SiteStatus of(AdminClient admin, SiteAddress site) {
    try {
      Reply.SiteReport report = admin.reportOf(site);
      return new SiteStatus(
          site.name(), site.address(), report.trouble().isEmpty() ? "up" : "cut off", report);
    } catch (KeelsonException e) {
      var why = new Reply.SiteReport(String.valueOf(e.getMessage()), 0, 0, 0, 0, 0, 0, 0);
      return new SiteStatus(site.name(), site.address(), "unreachable", why);
    }
  }

  static void print(List<SiteStatus> sites, PrintWriter out) {
    if (sites.isEmpty()) {
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SITE", "ADDRESS", "ROUND TRIP", "WORKSTATIONS", "ON DISK", "LOCAL", "STATE"));
    sites.forEach(site -> rows.add(site.row()));
    out.println();
    TextTable.print(rows, out);
  }

  /** A JSON object, with these as its {@code sites}. */
  static String addTo(String json, List<SiteStatus> sites) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    ObjectNode whole = (ObjectNode) mapper.readTree(json);
    ArrayNode list = whole.putArray("sites");
    for (SiteStatus site : sites) {
      list.addObject()
          .put("name", site.name)
          .put("address", site.address)
          .put("state", site.state)
          .setAll(mapper.<ObjectNode>valueToTree(site.report));
    }
    return whole.toString();
  }

  boolean isUp() {
    return report.trouble().isEmpty();
  }

  private List<String> row() {
    if (!isUp()) {
      return List.of(name, address, "-", "-", "-", "-", state + ": " + report.trouble());
    }
    return List.of(
        name,
        address,
        report.roundTripMicros() == 0 ? "-" : report.roundTripMicros() / 1000 + " ms",
        String.valueOf(report.workstations()),
        Units.bytes(report.diskBytes()),
        report.fetches() == 0 ? "-" : 100 * report.localFetches() / report.fetches() + "%",
        state);
  }
}
