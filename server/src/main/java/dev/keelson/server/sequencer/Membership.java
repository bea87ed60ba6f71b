package dev.keelson.server.sequencer;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Credentials.Subject;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Node;
import dev.keelson.server.wire.Topology.Placement;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Adds, moves, drains and revokes nodes, and refuses a change that would cost a majority. */
final class Membership {
  private final SequencerContext context;
  private final LogLink log;
  private final SpeculativeState speculative;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final ReplicaMoves moves;
  private final HistoryHandover handover;
  private final Ledger ledger;

  Membership(
      SequencerContext context,
      LogLink log,
      SpeculativeState speculative,
      TopologyEditor editor,
      NodeReports nodes,
      ReplicaMoves moves,
      HistoryHandover handover) {
    this.context = context;
    this.log = log;
    this.speculative = speculative;
    this.editor = editor;
    this.nodes = nodes;
    this.moves = moves;
    this.handover = handover;
    this.ledger = speculative.ledger();
  }

  /** A node that is a member already stays at its site. */
  Reply addNode(Admin.AddNode add) {
    return add(add, ledger.topology()::with);
  }

  /** Two operators may choose a number at once, and the second must not move the first's node. */
  Reply addNew(Admin.AddNew add) {
    if (ledger.topology().member(add.node()).orElse(null) instanceof Node member
        && !member.address().equals(add.address())) {
      return new Refused(
          Reason.INVALID,
          "The number %s has just gone to the node at %s. Run the command again"
              .formatted(add.node(), member.address()));
    }
    return add.isMirror()
        ? addMirror(new Admin.AddMirror(add.node(), add.address(), add.zone()))
        : addNode(new Admin.AddNode(add.node(), add.address(), add.zone()));
  }

  Reply addMirror(Admin.AddMirror add) {
    Topology topology = ledger.topology();
    if (!ledger.version().includes(FormatVersion.V0_7)) {
      return new Refused(Reason.INVALID, "A second site needs `keelson upgrade finish` first");
    } else if (topology.node(add.node()).isPresent()) {
      return new Refused(Reason.INVALID, "Node " + add.node() + " belongs to the main site");
    }
    return add(
        new Admin.AddNode(add.node(), add.address(), add.zone()),
        node -> topology.withMirrors(topology.mirrors().with(node)));
  }

  private Reply add(Admin.AddNode add, Function<Node, Topology> with) {
    if (ledger.isRevoked(add.node())) {
      return new Refused(Reason.INVALID, "Node " + add.node() + " is revoked. Use a new number");
    }
    if (ledger.topology().everyNode().stream()
        .anyMatch(node -> node.id() != add.node() && node.address().equals(add.address()))) {
      return new Refused(Reason.INVALID, "Another node has the address " + add.address());
    }
    Node node =
        ledger
            .topology()
            .member(add.node())
            .map(member -> member.at(add.address(), add.zone()).withDraining(false))
            .orElseGet(() -> new Node(add.node(), add.address(), add.zone(), false));
    editor.rearrange(with.apply(node));
    return Reply.DONE;
  }

  Reply moveNodes(List<Admin.Address> addresses) {
    Topology topology = ledger.topology();
    for (Admin.Address to : addresses) {
      if (!(topology.member(to.node()).orElse(null) instanceof Node node)) {
        return new Refused(Reason.INVALID, "The cluster has no node " + to.node());
      }
      topology = topology.with(node.at(to.address(), node.zone()));
    }
    if (topology.everyNode().stream().map(Node::address).distinct().count()
        < topology.everyNode().size()) {
      return new Refused(
          Reason.INVALID, "Two nodes would have one address. Give the new addresses of both");
    }
    editor.rearrange(topology);
    return Reply.DONE;
  }

  Reply drainNode(int id) {
    Topology topology = ledger.topology();
    Node node = topology.member(id).orElse(null);
    if (node == null) {
      return Reply.DONE; // An empty node may leave before the first answer reaches the operator.
    }
    if (!topology.isMirror(id)
        && topology.nodes().stream()
                .filter(
                    other -> other.id() != id && !other.draining() && !ledger.isRevoked(other.id()))
                .count()
            < topology.fewestCopies()) {
      return new Refused(
          Reason.INVALID,
          "Too few nodes would remain for a replication of "
              + topology.fewestCopies()
              + ". Add a node before draining this one");
    }
    editor.rearrange(topology.with(node.withDraining(true)));
    return Reply.DONE;
  }

  /** A node that is already away may always be waited for, since that takes nothing more away. */
  Reply setMaintenance(int id, long millis) {
    Node node = ledger.topology().member(id).orElse(null);
    IntPredicate stays = other -> !ledger.isInMaintenance(other);
    if (node == null || node.draining() || ledger.isRevoked(id)) {
      return new Refused(
          Reason.INVALID, "Node " + id + " is not a member, or is leaving the cluster");
    } else if (millis > 0 && !nodes.isSilent(id)) {
      if (isNeeded(id, stays, (other, _) -> stays.test(other))) {
        return new Refused(
            Reason.INVALID,
            "Without node " + id + " and any others in maintenance, commits would stop");
      } else if (isNeeded(
          id,
          stays.and(log::isInStep),
          (other, shard) -> stays.test(other) && nodes.isSound(other, shard))) {
        return new Refused(
            Reason.UNAVAILABLE,
            "Without node "
                + id
                + " too few nodes are up and have caught up. Start the others first");
      }
    }
    long until = millis == 0 ? 0 : ledger.timeMillis() + millis;
    editor.rearrange(ledger.topology().with(node.withMaintenanceUntil(until)));
    return Reply.DONE;
  }

  /**
   * Revokes a name, unless it is that of a node which a group needs for its majority. A member that
   * is down or behind may have lost its disk, and only a majority could refill that.
   */
  Reply revoke(String name) {
    int node =
        ledger.topology().everyNode().stream()
            .map(Node::id)
            .filter(id -> Subject.ofNode(id).name().equals(name) && !ledger.isRevoked(id))
            .findAny()
            .orElse(0);
    if (name.startsWith(Credentials.KEY_PREFIX) && !ledger.version().includes(FormatVersion.V0_7)) {
      return new Refused(Reason.INVALID, "Revoking one key takes `keelson upgrade finish`");
    } else if (isNeeded(node, _ -> true, (_, _) -> true)) {
      return new Refused(
          Reason.INVALID,
          "Without %s the cluster would lack a majority for ever. Use `replace-node`, which revokes it as it leaves"
              .formatted(name));
    } else if (isNeeded(
        node,
        log::isInStep,
        (other, shard) -> nodes.report(other, shard).anyMatch(ReplicaReport::ready))) {
      return new Refused(
          Reason.UNAVAILABLE,
          "Without %s too few nodes are up and have caught up. Start or replace the others first"
              .formatted(name));
    } else if (node != 0
        && IntStream.range(0, editor.shardCount()).anyMatch(shard -> mayHoldAlone(node, shard))) {
      return new Refused(
          Reason.UNAVAILABLE,
          "%s may alone have some of a shard's history or last writes. Try again once the other replicas have fetched them"
              .formatted(name));
    }
    speculative.log(new Command.Revoke(name));
    return Reply.DONE;
  }

  /**
   * Whether a node may have something of a shard that no other replica has. One that has left it
   * gets the time that any node has to return. Any other is waited for only while it reports.
   */
  private boolean mayHoldAlone(int node, int shard) {
    Placement now = editor.placement(shard);
    if (now.formerReplicas().contains(node)) {
      return !ledger.isDead(node, context.tuning().deadNodeMicros())
          && !(moves.hasCheckpointedChange(shard) && handover.isTakenFrom(node, shard));
    }
    return now.replicas().contains(node)
        && nodes.report(node, shard).anyMatch(ReplicaReport::ready)
        && now.replicas().stream()
            .filter(other -> other != node)
            .flatMap(other -> nodes.report(other, shard))
            .noneMatch(HistoryHandover::hasAllHistory);
  }

  /** Whether the other voters, or the other replicas of a shard, that count are no majority. */
  private boolean isNeeded(
      int node, IntPredicate voterCounts, BiPredicate<Integer, Integer> replicaCounts) {
    return isNeededIn(log.voters(), node, voterCounts)
        || IntStream.range(0, editor.shardCount())
            .anyMatch(
                shard ->
                    isNeededIn(
                        editor.placement(shard).replicas(),
                        node,
                        other -> replicaCounts.test(other, shard)));
  }

  private boolean isNeededIn(List<Integer> group, int node, IntPredicate counts) {
    return group.contains(node)
        && group.stream()
                .filter(other -> other != node && !ledger.isRevoked(other) && counts.test(other))
                .count()
            <= group.size() / 2;
  }

  void dropDrainedNodes() {
    for (Node node : ledger.topology().everyNode()) {
      if (node.draining() && !log.voters().contains(node.id()) && !holdsAnything(node.id())) {
        editor.rearrange(ledger.topology().without(node.id()));
        nodes.forget(node.id());
        if (context.usesTls()) {
          speculative.log(new Command.Revoke(Subject.ofNode(node.id()).name()));
        }
      }
    }
  }

  /** A second site that is drained altogether has nowhere to move its mirrors, and needs none. */
  private boolean holdsAnything(int node) {
    Topology site = ledger.topology().siteOf(node);
    return site.stayingNodes() > 0 && site.shards().stream().anyMatch(shard -> shard.isOn(node));
  }
}
