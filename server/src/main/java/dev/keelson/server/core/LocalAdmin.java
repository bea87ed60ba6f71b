package dev.keelson.server.core;

import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.RevocationSources;
import dev.keelson.server.host.RevocationSources.Source;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.RestoreSource;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What an operator has one node do without a quorum. With no leader, the node cannot tell which of
 * its last entries count. So all of them do. {@link AdminVetting} has said who may.
 */
final class LocalAdmin {
  private static final String CANNOT_WRITE = "cannot write that it is retired. Its log says why";

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final AddressBook addresses;

  /** Names this process, once somebody has asked. */
  private long run;

  /** The database that this node is suspended or has retired for, if any. */
  private OptionalLong successor = OptionalLong.empty();

  /** The runs of {@code promote} that have suspended this process since it was last resumed. */
  private final Set<Long> suspendedBy = new HashSet<>();

  private boolean retired;
  private boolean toldRevoked;

  LocalAdmin(CoreContext context, Raft raft, Feed feed, AddressBook addresses) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.addresses = addresses;
  }

  /**
   * From then on the log must not grow. An acknowledged commit is in most voters' logs, so it is
   * either made without the retired nodes, or one of them saw it and refused to retire.
   */
  boolean isRetired() {
    return retired;
  }

  /** Whether it must propose nothing. Once all nodes are suspended, nothing new is decided. */
  boolean isSuspended() {
    return successor.isPresent();
  }

  /**
   * A revoked node hears of no later revocation, so it shows nothing to anybody. It has no leader,
   * and may never learn that the entry which revokes it counts.
   */
  Reply unlessRevoked(Supplier<Reply> answer) {
    var revocation = new Command.Revoke(ownName());
    boolean isRevoked =
        feed.ledger().isRevoked(context.node())
            || isRevokedByPeers()
            || (raft.leader() == 0
                && raft.unapplied()
                    .map(Batch.CODEC::decode)
                    .anyMatch(batch -> batch.commands().contains(revocation)));
    // Not DENIED, which a client takes to be about its own name.
    return isRevoked
        ? new Reply.Refused(Reply.Reason.UNAVAILABLE, "Node " + context.node() + " is revoked")
        : answer.get();
  }

  /**
   * Only a rolled-back site would elect a node that its mirror has seen revoked. Any other peer's
   * word may be that of a restore which is then given up.
   */
  void onRevokedByPeer(String peer, long era) {
    Ledger whole = ledgerOfWholeLog();
    if (whole.isRevoked(peer)) {
      return;
    }
    raft.onLeftOutOf(era);
    toldRevoked = true;
    if (whole.topology().mirrorNodes().stream().anyMatch(node -> nameOf(node.id()).equals(peer))) {
      raft.neverLead();
    }
  }

  void tick() {
    toldRevoked = isRevokedByPeers();
  }

  /** A node that has had a leader since is not revoked, whatever a peer has said. */
  private boolean isRevokedByPeers() {
    return toldRevoked && raft.leader() == 0;
  }

  private String ownName() {
    return nameOf(context.node());
  }

  private static String nameOf(int node) {
    return Credentials.Subject.ofNode(node).name();
  }

  /** A second site that is silent may have taken over, and have drained this node since. */
  RevocationSources revocationSources(boolean missesSecondSite) {
    boolean hasLeader = raft.leader() != 0;
    Ledger ledger = hasLeader ? feed.ledger() : ledgerOfWholeLog();
    List<String> peers =
        (hasLeader ? ledger.topology().mirrorNodes() : ledger.topology().everyNode())
            .stream()
                .filter(node -> node.id() != context.node())
                .map(Topology.Node::address)
                .toList();
    return new RevocationSources(
        hasLeader && !missesSecondSite
            ? Source.NONE
            : new Source(List.of(ledger.identity()), peers),
        ledger.isRehearsal()
            ? new Source(
                RestoreSource.replacedIn(ledger.source()),
                RestoreSource.addressesIn(ledger.source()))
            : Source.NONE);
  }

  Reply describeRights() {
    Ledger whole = ledgerOfWholeLog();
    return new Reply.OwnRights(whole.areas(), whole.restoredAreas(), whole.widestAreas());
  }

  Reply describe() {
    Ledger whole = ledgerOfWholeLog();
    return new Reply.OwnLog(
        context.node(),
        raft.leader() == context.node(),
        whole.identity(),
        whole.isRehearsal(),
        whole.source(),
        lastCommitOf(whole),
        Stream.of(whole, feed.ledger())
            .flatMap(ledger -> ledger.topology().everyNode().stream())
            .map(node -> new Reply.OwnLog.Member(node.id(), node.address()))
            .distinct()
            .toList(),
        new Reply.OwnLog.Details(
            whole.describeEpochs(),
            List.copyOf(whole.history().baselines()),
            Stream.concat(
                    whole.revoked().stream(), Stream.of(ownName()).filter(_ -> isRevokedByPeers()))
                .distinct()
                .toList(),
            whole.nextPages()));
  }

  Reply suspend(Request.Admin.Suspend request) {
    Ledger whole = ledgerOfWholeLog();
    if (request.database() == 0 || request.database() != whole.identity()) {
      return refusal("belongs to another database");
    } else if (successor.orElse(request.successor()) != request.successor()) {
      return refusal(
          "is retiring for another restore. If that promotion was given up, restart the node");
    } else if (successor.isEmpty() && !context.host().prepareToRetire(request.successor())) {
      return refusal(CANNOT_WRITE);
    }
    successor = OptionalLong.of(request.successor());
    suspendedBy.add(request.run());
    return Reply.DONE;
  }

  Reply resume(long abandoned) {
    if (!retired && successor.equals(OptionalLong.of(abandoned))) {
      successor = OptionalLong.empty();
      suspendedBy.clear();
    }
    return Reply.DONE;
  }

  Reply retire(Request.Admin.Retire request) {
    Ledger whole = ledgerOfWholeLog();
    if (request.run() == 0
        && RestoreSource.replacedIn(whole.source()).contains(request.successor())) {
      // The gateway refuses this too, but only once the promotion has been applied.
      return refusal("belongs to a database that has replaced the caller's");
    } else if (lastCommitOf(whole) > request.throughCommit()) {
      return refusal("has commits after " + request.throughCommit());
    } else if (request.run() != 0 && !suspendedBy.contains(request.run())) {
      return refusal("was resumed or restarted after it was checked");
    } else if (suspend(
            new Request.Admin.Suspend(request.database(), request.successor(), request.run()))
        instanceof Reply.Refused refusal) {
      return refusal;
    }
    retired = retired || context.host().retire();
    return retired ? Reply.DONE : refusal(CANNOT_WRITE);
  }

  /** A deferred commit is certain to get a number. */
  private static long lastCommitOf(Ledger ledger) {
    return ledger.commitNumber() + ledger.deferred().size();
  }

  Reply identify() {
    run = run == 0 ? context.randomId() : run;
    return new Reply.Identity(context.node(), ledgerOfWholeLog().identity(), run);
  }

  Reply introduce(Request.Admin.Introduce request) {
    if (run == 0 || request.run() != run) {
      return refusal("has restarted meanwhile. Run the command again");
    }
    addresses.introduce(request.nodes(), feed.ledger().topology());
    return Reply.DONE;
  }

  Reply vouch() {
    return raft.vouch() ? Reply.DONE : refusal("has an empty disk, so nobody can vouch for it");
  }

  private Ledger ledgerOfWholeLog() {
    return feed.ledgerAfter(raft.unapplied());
  }

  private Reply refusal(String why) {
    return new Reply.Refused(Reply.Reason.INVALID, "Node " + context.node() + " " + why);
  }
}
