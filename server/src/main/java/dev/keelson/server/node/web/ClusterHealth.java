package dev.keelson.server.node.web;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.health.Answer;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.StatusPoll;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.net.StatusCall;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the cluster's health as {@code keelson status} does, starting from this node. */
public final class ClusterHealth {
  private final Network.Settings node;
  private @Nullable CompletableFuture<Health> latest;

  public ClusterHealth(Network.Settings node) {
    this.node = node;
  }

  /** Polls the nodes, or joins the poll that is under way. */
  synchronized CompletableFuture<Health> poll(NodeStatus own) {
    if (latest == null || latest.isDone()) {
      List<String> members = own.members().stream().map(NodeStatus.Member::address).toList();
      StatusPoll poll = new StatusPoll(members.isEmpty() ? List.of(node.advertise()) : members);
      latest =
          CompletableFuture.supplyAsync(
              () -> Health.of(poll.take(this::ask)), Thread::startVirtualThread);
    }
    return latest;
  }

  private Answer ask(String address) {
    try {
      return new Answer.Given(address, StatusCall.ask(node, address, StatusPoll.PATIENCE));
    } catch (IOException | IllegalArgumentException e) {
      return new Answer.None(address, e.getMessage() == null ? "it hung up" : e.getMessage());
    }
  }
}
