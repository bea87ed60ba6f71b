package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the voters, one change at a time. */
final class VoterPlanner {
  private final SequencerContext context;
  private final LogLink log;
  private final Ledger ledger;
  private final NodeReports nodes;

  VoterPlanner(SequencerContext context, LogLink log, Ledger ledger, NodeReports nodes) {
    this.context = context;
    this.log = log;
    this.ledger = ledger;
    this.nodes = nodes;
  }

  /** Adds a voter before it removes one, so that a change never lowers what the group survives. */
  List<Integer> nextVoters() {
    List<Integer> voters = log.voters();
    for (int voter : voters) {
      // It can never vote again, and a restart of all nodes would wait for it.
      if (ledger.isRevoked(voter) && voter != context.node()) {
        return voters.stream().filter(node -> node != voter).toList();
      }
    }
    List<Integer> sound = voters.stream().filter(node -> !nodes.isLost(node)).toList();
    int wanted = ReplicaLayout.votersFor(ledger.topology(), nodes::isLost);
    ReplicaLayout layout =
        new ReplicaLayout(ledger.topology(), node -> log.isInStep(node) && !ledger.isRevoked(node));
    int recruit = layout.bestBeside(sound, voters);
    // A switch-over does not wait for a node of the new site that is down.
    boolean endsSwitchOver =
        recruit == 0
            && 2 * sound.size() > wanted
            && voters.stream().anyMatch(ledger.topology()::isMirror);
    if (endsSwitchOver
        || (voters.size() > wanted && sound.size() >= Math.min(wanted, voters.size() - 1))) {
      int surplus =
          voters.stream()
              .max(
                  Comparator.comparing(ledger.topology()::isMirror)
                      .thenComparing(nodes::isLost)
                      .thenComparing(node -> !log.isInStep(node))
                      .thenComparingLong(node -> Math.max(1, layout.zoneMates(node, voters)))
                      .thenComparing(node -> node != context.node()))
              .orElseThrow();
      List<Integer> staying = voters.stream().filter(node -> node != surplus).toList();
      if (surplus != context.node()) {
        return staying;
      } else if (staying.stream().filter(log::isInStep).count() > voters.size() / 2) {
        log.abdicate();
      } else {
        // They need this node's vote, which goes only to one that has been sent its whole log.
        log.handOver();
      }
    } else if (recruit != 0 && (sound.size() < wanted || layout.spreads(recruit, sound))) {
      return Stream.concat(voters.stream(), Stream.of(recruit)).toList();
    }
    return voters;
  }
}
