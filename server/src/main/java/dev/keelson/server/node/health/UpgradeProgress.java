package dev.keelson.server.node.health;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far an upgrade has got.
 *
 * @param clusterVersion the release whose formats the cluster uses, or empty if none has formed
 * @param oldestClient the oldest release that may connect, or empty if any may
 * @param advice in plain words, the next step of an upgrade that is under way, or empty
 * @param clients the sessions at the nodes that answered, oldest release first
 */
public record UpgradeProgress(
    String clusterVersion, String oldestClient, String advice, List<NodeStatus.Clients> clients) {
  /** Whether the cluster uses that version's formats, or later ones. */
  public boolean includes(FormatVersion version) {
    return !clusterVersion.isEmpty()
        && !ReleaseNumber.parse(clusterVersion).isBefore(ReleaseNumber.parse(version.release()));
  }

  static final UpgradeProgress UNKNOWN = new UpgradeProgress("", "", "", List.of());

  /** From the newest view, and the own word of each node that answered. */
  static UpgradeProgress of(NodeStatus view, List<NodeStatus> nodes) {
    Map<String, List<String>> names = new TreeMap<>(Comparator.comparing(ReleaseNumber::parse));
    for (NodeStatus node : nodes) {
      for (NodeStatus.Clients clients : node.releases().clients()) {
        names.computeIfAbsent(clients.release(), _ -> new ArrayList<>()).addAll(clients.names());
      }
    }
    return new UpgradeProgress(
        view.releases().clusterVersion(),
        view.releases().oldestClient(),
        advice(view, nodes),
        names.entrySet().stream()
            .map(
                of -> new NodeStatus.Clients(of.getKey(), of.getValue().stream().sorted().toList()))
            .toList());
  }

  private static String advice(NodeStatus view, List<NodeStatus> nodes) {
    NodeStatus.Releases newest =
        nodes.stream()
            .map(NodeStatus::releases)
            .max(Comparator.comparing(releases -> ReleaseNumber.parse(releases.node())))
            .orElse(view.releases());
    List<Integer> older =
        nodes.stream()
            .filter(node -> !node.releases().node().equals(newest.node()))
            .map(NodeStatus::node)
            .sorted()
            .toList();
    if (!older.isEmpty()) {
      return "An upgrade is under way: restart %s with %s."
          .formatted(Health.some("node", older), newest.node());
    }
    return newest.newestVersion().equals(view.releases().clusterVersion())
        ? ""
        : "The upgrade to %s is unfinished, so nodes can still go back. Run `keelson upgrade finish` once all run it."
            .formatted(newest.node());
  }
}
