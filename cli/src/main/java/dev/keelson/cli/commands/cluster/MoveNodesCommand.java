package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.FolderOption;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply.Identity;
import dev.keelson.protocol.Request.Admin.Address;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * A node is the process that answers at its address, so a new address could make a copy the node.
 * That is why only an operator gives one, and only if no other process answers at the old.
 */
@Command(
    name = "move-nodes",
    description = "Tell the cluster that some or all of its nodes have new addresses.",
    footer =
        """

        First change `listen` and `advertise` in their settings, and start them. After a full
        stop, all voters must be up, or a majority vouched for. For a node that was down, run
        the command again with all addresses.

        It changes nothing if one of the nodes still answers at its old address. It cannot see
        one that is stopped or out of reach, so if you copied the data folders, wipe the
        originals.

        In a cluster of one node, change only `listen` first, and keep `advertise` at the old
        address until this command has run.""")
public final class MoveNodesCommand extends Subcommand {
  @Mixin ConnectionOptions connection;
  @Mixin FolderOption folder;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST:PORT",
      converter = NodeLocation.Converter.class,
      description = "The new addresses, in any order.")
  List<NodeLocation> locations;

  @Override
  public Integer call() throws IOException {
    if (locations.stream().anyMatch(location -> !location.zone().isEmpty())) {
      throw misuse("A node keeps its zone. To change that, use add-node afterwards");
    }
    ClientOptions options =
        connection.clientOptionsFor(locations.stream().map(NodeLocation::address).toList());
    List<Address> moved;
    try (AdminClient nodes = AdminClient.connect(Survey.impatient(options));
        AdminClient cluster = AdminClient.connect(options)) {
      Map<String, Identity> found = new LinkedHashMap<>();
      locations.forEach(
          location -> found.put(location.address(), nodes.identify(location.address())));
      moved = addressesOf(found);
      found.putAll(unmoved(found, nodes));
      List<Address> all = addressesOf(found);
      found.forEach((address, node) -> nodes.introduce(address, node.run(), all));
      try {
        cluster.moveNodes(moved);
      } catch (UnavailableException e) {
        NodeStatus first = nodes.status(moved.getFirst().address());
        throw new CommandException(
            "The nodes formed no quorum in time. Node %d %s. Then run this again."
                .formatted(
                    first.node(),
                    first.waiting().isEmpty()
                        ? "gave no answer"
                        : String.join(", and ", first.waiting())));
      }
      for (Address node : moved) {
        out().printf("Node %d is at %s.%n", node.node(), node.address());
        updateSettings(node, Objects.requireNonNull(found.get(node.address())).database());
      }
    }
    out()
        .println(
            "Each node's `advertise` must say the same. Give the workstations the new addresses.");
    return 0;
  }

  /** Refuses what are not different nodes of one database. */
  private static List<Address> addressesOf(Map<String, Identity> found) {
    Map<Integer, String> byNode = new TreeMap<>();
    found.forEach(
        (address, node) -> {
          String other = byNode.put(node.node(), address);
          if (other != null) {
            throw new CommandException(
                "Node %d answers at both %s and %s. Nothing was changed."
                    .formatted(node.node(), other, address));
          }
        });
    if (found.values().stream().map(Identity::database).filter(id -> id != 0).distinct().count()
        != 1) {
      throw new CommandException("Those are not nodes of one database. Nothing was changed.");
    }
    return byNode.entrySet().stream()
        .map(node -> new Address(node.getKey(), node.getValue()))
        .toList();
  }

  /** Asks at every address that the logs have, and returns the other members that answer. */
  private static Map<String, Identity> unmoved(Map<String, Identity> moved, AdminClient nodes) {
    Set<String> known = new TreeSet<>();
    Map<Integer, Identity> byNode = new HashMap<>();
    moved.forEach(
        (address, node) -> {
          byNode.put(node.node(), node);
          nodes
              .describe(address, () -> {})
              .members()
              .forEach(member -> known.add(member.address()));
        });
    Map<String, Identity> others = new TreeMap<>();
    for (var answer :
        StatusPoll.askAll(
            known.stream(), address -> Map.entry(address, identify(nodes, address)))) {
      Identity there = answer.getValue().orElse(null);
      if (there == null
          || moved.values().stream().noneMatch(node -> node.database() == there.database())) {
        continue;
      }
      Identity namesake = byNode.putIfAbsent(there.node(), there);
      if (namesake == null) {
        others.put(answer.getKey(), there);
      } else if (namesake.run() != there.run()) {
        throw new CommandException(
            "Another process still runs as node %d at %s, so one of the two is a copy. Nothing was changed."
                .formatted(there.node(), answer.getKey()));
      }
    }
    return others;
  }

  private static Optional<Identity> identify(AdminClient nodes, String address) {
    try {
      return Optional.of(nodes.identify(address));
    } catch (KeelsonException e) {
      return Optional.empty();
    }
  }

  /** Commands take the nodes' addresses from the copies of their settings in the folder. */
  private void updateSettings(Address node, long database) throws IOException {
    ClusterFolder copies = folder.get();
    if (!copies.isFor(database) || !copies.nodes().contains(node.node())) {
      return;
    }
    NodeConfig old = copies.config(node.node());
    NodeLocation location = new NodeLocation(node.address(), "");
    if (!location.isAt(old.advertise())) {
      boolean isUsual = old.listen().equals(new NodeLocation(old.advertise(), "").listen());
      copies.readdress(node.node(), isUsual ? location.listen() : old.listen(), location.address());
      out().printf("Updated %s.%n", copies.configFile(node.node()));
    }
  }
}
