package dev.keelson.server.sequencer;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Raises the cluster version once every node runs this node's release. A node that goes back in the
 * instant before that is logged halts when it reads the entry, and needs the new release again.
 */
final class Upgrades {
  /** Nodes report four times a second. An older report may be from an earlier process. */
  private static final long FRESH_MICROS = 2_000_000;

  /** For this long, a node that has not reported is taken to be restarting. */
  private static final long RESTART_MICROS = 5_000_000;

  private final AgentContext context;
  private final SpeculativeState speculative;
  private final long startMicros;

  /** By node, its last report since its link was last down. */
  private final Map<Integer, PeerMessage.Running> reports = new HashMap<>();

  private final Map<Integer, Long> heardMicros = new HashMap<>();

  Upgrades(AgentContext context, SpeculativeState speculative) {
    this.context = context;
    this.speculative = speculative;
    this.startMicros = context.now();
  }

  void onRunning(int node, PeerMessage.Running report) {
    if (report.identity() == speculative.ledger().identity()) {
      reports.put(node, report);
      heardMicros.put(node, context.now());
    }
  }

  void onLinkDown(int node) {
    reports.remove(node);
  }

  Reply finish() {
    Ledger ledger = speculative.ledger();
    Map<Integer, ReleaseNumber> releases = new TreeMap<>();
    boolean alike = true;
    for (Topology.Node node : ledger.topology().everyNode()) {
      PeerMessage.Running report = reports.get(node.id());
      long silentMicros = context.now() - heardMicros.getOrDefault(node.id(), startMicros);
      if (ledger.isRevoked(node.id())) {
        continue;
      } else if (report == null || silentMicros > FRESH_MICROS) {
        return new Refused(
            silentMicros < RESTART_MICROS ? Reason.UNAVAILABLE : Reason.INVALID,
            "Node %d does not answer, so its release is unknown. Start, replace or drain it"
                .formatted(node.id()));
      }
      releases.put(node.id(), report.release());
      alike &= report.equals(PeerMessage.Running.ofThisBuild(ledger.identity()));
    }
    if (!alike) {
      return new Refused(Reason.INVALID, describeOlder(releases));
    } else if (!ledger.version().includes(FormatVersion.NEWEST)) {
      speculative.logAlone(new Command.Upgrade(FormatVersion.NEWEST.folderFormat()));
    }
    return Reply.DONE;
  }

  Reply setOldestClient(ReleaseNumber release) {
    speculative.log(new Command.OldestClient(release));
    return Reply.DONE;
  }

  private static String describeOlder(Map<Integer, ReleaseNumber> releases) {
    ReleaseNumber newest = releases.values().stream().max(ReleaseNumber::compareTo).orElseThrow();
    return releases.entrySet().stream()
        .filter(node -> node.getValue().isBefore(newest))
        .findFirst()
        .map(
            node ->
                "Node %d still runs %s. Restart every node with %s first"
                    .formatted(node.getKey(), node.getValue(), newest))
        .orElse("The nodes run different builds of " + newest + ". Give them all the same");
  }
}
