package dev.keelson.server.node.web;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.SessionList;
import dev.keelson.protocol.SiteAddress;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.PollAnswer;
import dev.keelson.server.node.health.SiteStatus;
import dev.keelson.server.node.health.StatusPoll;
import dev.keelson.server.node.loop.Background;
import dev.keelson.server.node.net.Network;
import dev.keelson.server.node.net.StatusCall;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Finds the cluster's health, sessions and sites as the commands do, starting from this node. */
public final class ClusterHealth {
  private final Network.Settings node;
  private @Nullable CompletableFuture<Health> latest;
  private @Nullable CompletableFuture<List<SiteStatus>> latestSites;

  public ClusterHealth(Network.Settings node) {
    this.node = node;
  }

  /**
   * Polls the nodes, or joins the poll that is under way. A poll has this node's rights, so none is
   * made for a caller who may not see this node's status.
   *
   * @param own this node's status, as the caller was given it
   */
  synchronized CompletableFuture<Health> poll(NodeStatus own) {
    if (Health.isWithheld(own)) {
      return CompletableFuture.completedFuture(
          Health.unformed(List.of(new PollAnswer.Given(node.advertise(), own))));
    }
    if (latest == null || latest.isDone()) {
      List<String> members = own.members().stream().map(NodeStatus.Member::address).toList();
      latest =
          Background.supply(
              () -> pollFrom(members.isEmpty() ? List.of(node.advertise()) : members));
    }
    return latest;
  }

  /** Asks these nodes, and the others that they name. It waits. */
  public Health pollFrom(List<String> addresses) {
    return Health.of(new StatusPoll(addresses).take(this::ask));
  }

  private PollAnswer ask(String address) {
    try {
      return new PollAnswer.Given(
          address, ask(address, new Request.Admin.Status(), Reply.Status.class).status());
    } catch (IOException | IllegalArgumentException e) {
      return new PollAnswer.None(address, reasonOf(e));
    }
  }

  private <R extends Reply> R ask(String address, Request.Admin.Local request, Class<R> expected)
      throws IOException {
    return StatusCall.ask(node, address, request, expected, StatusPoll.PATIENCE);
  }

  SessionList sessions(List<String> addresses) {
    return SessionList.join(StatusPoll.askAll(addresses.stream(), this::sessionsAt));
  }

  private SessionList sessionsAt(String address) {
    try {
      return ask(address, new Request.Admin.Sessions(), Reply.Sessions.class).own();
    } catch (IOException | IllegalArgumentException e) {
      return SessionList.missing(address, reasonOf(e));
    }
  }

  /** Polls the site nodes, or joins the poll that is under way. */
  synchronized CompletableFuture<List<SiteStatus>> pollSites(List<SiteAddress> sites) {
    if (latestSites == null || latestSites.isDone()) {
      latestSites =
          Background.supply(
              () ->
                  sites.stream()
                      .gather(Gatherers.mapConcurrent(SiteAddress.MAX_SITES, this::statusOf))
                      .toList());
    }
    return latestSites;
  }

  private SiteStatus statusOf(SiteAddress site) {
    try {
      return SiteStatus.of(site, StatusCall.askSite(node, site, SiteStatus.TIMEOUT));
    } catch (IOException | IllegalArgumentException e) {
      return SiteStatus.unreachable(site, reasonOf(e));
    }
  }

  private static String reasonOf(Exception failure) {
    return Objects.requireNonNullElse(failure.getMessage(), "it hung up");
  }
}
