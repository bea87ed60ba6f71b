package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.commands.status.StatusCommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.health.Survey;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.health.Health;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "vouch",
    description = "Let a majority go on without the nodes that are away.",
    footer =
        "%nYou declare that each of these nodes runs on the disk that it last ran on: not wiped,"
            + " replaced or rolled back. If that is untrue, acknowledged commits can be lost.")
public final class VouchCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(
      arity = "1..*",
      paramLabel = "NODE",
      description = "The numbers of the nodes whose disks are intact.")
  Set<Integer> nodes;

  @Override
  public Integer call() {
    ClientOptions cluster = connection.clientOptions();
    Health before = progress().await(cluster, Duration.ZERO, _ -> true);
    if (before.nodes().isEmpty()) {
      throw new CommandException(before.summary());
    } else if (before.settled()) {
      out().println("The cluster is healthy. Nothing needs vouching for.");
      return 0;
    }
    Map<Integer, String> running = running(before, cluster);
    for (int node : nodes) {
      if (!running.containsKey(node)) {
        throw new CommandException("Node " + node + " is no running member. Nothing was done.");
      }
    }
    requireMajority(before, running.keySet());
    try (Admin admin = Admin.connect(cluster)) {
      for (int node : nodes) {
        admin.vouch(Objects.requireNonNull(running.get(node)));
        out().println("Vouched for node " + node + ".");
      }
    }
    if (before.nodes().stream().anyMatch(one -> !one.up() && running.containsKey(one.node()))) {
      out().println("Some nodes have new addresses. Now run `keelson move-nodes` with those.");
      return 0;
    }
    Health after =
        progress()
            .await(cluster, cluster.timeout(), now -> now.state() != Health.State.UNAVAILABLE);
    StatusCommand.print(after, out());
    if (after.state() != Health.State.UNAVAILABLE) {
      return 0;
    }
    out()
        .println(
            "If all of a shard's replicas go on fetching or copying, they lack writes that only"
                + " the missing disks had. Bring such a disk back, or stop the nodes and run"
                + " `keelson salvage` on their folders, or restore a backup.");
    return StatusCommand.exitCode(after);
  }

  /** By member, where it answers: at its own address, or else at one that the command was given. */
  private static Map<Integer, String> running(Health health, ClientOptions cluster) {
    Map<Integer, String> running = new HashMap<>();
    health.nodes().stream()
        .filter(Health.Member::up)
        .forEach(member -> running.put(member.node(), member.address()));
    try (Admin admin = Admin.connect(Survey.impatient(cluster))) {
      for (String address : cluster.addresses()) {
        try {
          NodeStatus status = admin.status(address);
          if (status.identity() == HexFormat.fromHexDigitsToLong(health.database())
              && health.node(status.node()).isPresent()) {
            running.putIfAbsent(status.node(), address);
          }
        } catch (KeelsonException silent) {
          // No member runs there.
        }
      }
    }
    return running;
  }

  private static void requireMajority(Health health, Set<Integer> running) {
    List<Health.Member> voters = health.nodes().stream().filter(Health.Member::voter).toList();
    long up = voters.stream().filter(voter -> running.contains(voter.node())).count();
    if (2 * up <= voters.size()) {
      throw new CommandException(
          "Only %d of %d voters run, which is no majority. Start more, or see `keelson salvage`."
              .formatted(up, voters.size()));
    }
  }
}
