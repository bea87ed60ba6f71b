package dev.keelson.cli.console;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.health.SiteStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Asks the site nodes for their state, and prints it for {@code status}. */
public final class SiteSurvey {
  private SiteSurvey() {}

  /** Asks all the site nodes that the first of these nodes to answer knows. */
  public static List<SiteStatus> take(ClientOptions cluster, List<String> nodes) {
    if (nodes.isEmpty()) {
      return List.of();
    }
    try (AdminClient admin = AdminClient.connect(cluster.withTimeout(SiteStatus.TIMEOUT))) {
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

  public static SiteStatus of(AdminClient admin, SiteAddress site) {
    try {
      return SiteStatus.of(site, admin.reportOf(site));
    } catch (KeelsonException e) {
      return SiteStatus.unreachable(site, String.valueOf(e.getMessage()));
    }
  }

  public static void print(List<SiteStatus> sites, PrintWriter out) {
    if (sites.isEmpty()) {
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SITE", "ADDRESS", "ROUND TRIP", "WORKSTATIONS", "ON DISK", "LOCAL", "STATE"));
    sites.forEach(site -> rows.add(row(site)));
    out.println();
    TextTable.print(rows, out);
  }

  /** A JSON object, with these as its {@code sites}. */
  public static String addTo(String json, List<SiteStatus> sites) throws IOException {
    ObjectNode whole = (ObjectNode) new ObjectMapper().readTree(json);
    return whole.set("sites", SiteStatus.toJson(sites)).toString();
  }

  private static List<String> row(SiteStatus site) {
    Reply.SiteReport report = site.report();
    if (!site.isUp()) {
      return List.of(
          site.name(), site.address(), "-", "-", "-", "-", site.state() + ": " + report.trouble());
    }
    return List.of(
        site.name(),
        site.address(),
        report.roundTripMicros() == 0 ? "-" : report.roundTripMicros() / 1000 + " ms",
        String.valueOf(report.workstations()),
        Units.bytes(report.diskBytes()),
        report.fetches() == 0 ? "-" : 100 * report.localFetches() / report.fetches() + "%",
        site.state());
  }
}
