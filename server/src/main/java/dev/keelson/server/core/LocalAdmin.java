package dev.keelson.server.core;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Batch;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What an operator has one node do without a quorum. With no leader, the node cannot tell which of
 * its last entries count. So all of them do.
 */
final class LocalAdmin {
  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final AddressBook addresses;

  /** Names this process, once somebody has asked. */
  private long run;

  /** The database that this node has retired for, if it has. */
  private OptionalLong successor = OptionalLong.empty();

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
    return successor.isPresent();
  }

  Reply describe() {
    Ledger whole = ledgerOfWholeLog();
    return new Reply.OwnLog(
        context.node(),
        raft.leader() == context.node(),
        whole.identity(),
        whole.isRehearsal(),
        whole.source(),
        whole.commitNumber(),
        Stream.of(whole, feed.ledger())
            .flatMap(ledger -> ledger.topology().nodes().stream())
            .map(node -> new Reply.OwnLog.Member(node.id(), node.address()))
            .distinct()
            .toList());
  }

  Reply retire(String admin, Request.Admin.Retire request) {
    Ledger whole = ledgerOfWholeLog();
    if (whole.isRevoked(admin)) {
      return Ledger.refusalOfRevoked(admin);
    } else if (request.database() == 0 || request.database() != whole.identity()) {
      return refusal("belongs to another database");
    } else if (successor.orElse(request.successor()) != request.successor()) {
      return refusal("has just retired for another restore");
    } else if (whole.commitNumber() > request.throughCommit()) {
      return refusal("has commits after " + request.throughCommit());
    } else if (!context.host().retire(request.successor())) {
      return refusal("cannot write that it is retired. Its log says why");
    }
    successor = OptionalLong.of(request.successor());
    return Reply.DONE;
  }

  Reply identify() {
    run = run == 0 ? context.randomId() : run;
    return new Reply.Identity(context.node(), ledgerOfWholeLog().identity(), run);
  }

  Reply introduce(String admin, Request.Admin.Introduce request) {
    if (ledgerOfWholeLog().isRevoked(admin)) {
      return Ledger.refusalOfRevoked(admin);
    } else if (run == 0 || request.run() != run) {
      return refusal("has restarted meanwhile. Run the command again");
    }
    addresses.introduce(request.nodes(), feed.ledger().topology());
    return Reply.DONE;
  }

  Reply vouch(String admin) {
    if (ledgerOfWholeLog().isRevoked(admin)) {
      return Ledger.refusalOfRevoked(admin);
    }
    return raft.vouch() ? Reply.DONE : refusal("has an empty disk, so nobody can vouch for it");
  }

  private Ledger ledgerOfWholeLog() {
    Ledger whole = feed.ledger().copy();
    raft.unapplied()
        .map(Batch.CODEC::decode)
        .forEach(
            batch -> {
              whole.advanceTo(batch.timeMillis());
              batch.commands().forEach(whole::apply);
            });
    return whole;
  }

  private Reply refusal(String why) {
    return new Reply.Refused(Reply.Reason.INVALID, "Node " + context.node() + " " + why);
  }
}
