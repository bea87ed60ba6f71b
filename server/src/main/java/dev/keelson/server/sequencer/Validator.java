package dev.keelson.server.sequencer;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.ClientOutcomes;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.Decide;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says whether a transaction may take the next place in the order. */
final class Validator {
  private Validator() {}

  /** Why this name may not act for that incarnation, or null if it may. */
  static @Nullable Refused checkOwner(Ledger ledger, long client, String name) {
    String owner = ledger.clients().nameOf(client);
    if (owner == null) {
      return new Refused(Reason.UNKNOWN_CLIENT, "The cluster has forgotten this client");
    }
    return owner.equals(name) ? null : ClientOutcomes.NOT_THE_OWNER;
  }

  /** Why the transaction cannot commit at the end of the log, or null if it can. */
  static @Nullable Reply objection(Decide request, SpeculativeState speculative) {
    Ledger ledger = speculative.ledger();
    Command.Commit commit = request.commit();
    Reply objection = ledger.checkUnrevoked(request.name());
    if (objection == null) {
      objection = checkOwner(ledger, commit.id().client(), request.name());
    }
    if (objection == null) {
      objection = ledger.clients().outcome(commit.id());
    }
    if (objection == null) {
      objection = ledger.checkStillAllowed(commit);
    }
    if (objection == null) {
      objection = ledger.clients().checkRoomFor(commit.id());
    }
    if (objection == null) {
      objection = checkStaging(request, ledger);
    }
    if (objection == null) {
      objection = ledger.checkGrowth(commit.written(), commit.deleted());
    }
    if (objection == null) {
      objection = checkOwnLocks(request, ledger);
    }
    if (objection == null) {
      objection = ClaimRules.checkCommit(ledger, commit, request.reads());
    }
    if (objection == null) {
      objection = checkUnlocked(ledger, request.lockingClient(), commit.written());
    }
    if (objection == null) {
      objection = checkUnlocked(ledger, request.lockingClient(), commit.deleted());
    }
    if (objection == null) {
      objection = ClaimRules.checkUnclaimed(ledger, commit.id().client(), commit.wholes());
    }
    if (objection == null) {
      objection = checkUnlocked(ledger, request.lockingClient(), commit.wholes());
    }
    return objection != null ? objection : checkReads(request, speculative);
  }

  /** The refusal that names another client's lock on one of these objects, or null. */
  static @Nullable Refused checkUnlocked(Ledger ledger, long client, long[] ids) {
    if (ledger.locks().isEmpty()) {
      return null;
    }
    for (long id : ids) {
      if (ledger.locks().holderAgainst(client, id) instanceof String holder) {
        return locked(id, holder);
      }
    }
    return null;
  }

  static Refused locked(long id, String holder) {
    return new Refused(Reason.LOCKED, "Object " + id + " is locked by " + holder);
  }

  private static @Nullable Refused checkStaging(Decide request, Ledger ledger) {
    if (ledger.timeMillis() > request.expiryMillis()) {
      return new Refused(Reason.UNAVAILABLE, "The staged writes expired before they were ordered");
    } else if (!request.unstaged().isEmpty()) {
      return null;
    }
    // Versions only rise, so an equal sum means that none has changed.
    long placements = 0;
    for (int shard : Decision.shardsOf(request.commit())) {
      placements += ledger.topology().shards().get(shard).version();
    }
    return placements == request.placements()
        ? null
        : new Refused(
            Reason.UNAVAILABLE, "A replica moved or restarted while the writes were staged");
  }

  private static @Nullable Refused checkOwnLocks(Decide request, Ledger ledger) {
    // A forgotten incarnation holds no locks, so naming one gains nothing.
    Refused refusal =
        request.lockingClient() == request.commit().id().client()
            ? null
            : checkOwner(ledger, request.lockingClient(), request.name());
    if (refusal != null && refusal.reason() == Reason.DENIED) {
      return refusal;
    }
    for (long lock : request.locks()) {
      if (!ledger.locks().stands(request.lockingClient(), lock)) {
        return new Refused(Reason.LOCK_LOST, "A lock that this transaction relied on has expired");
      }
    }
    return null;
  }

  private static @Nullable Reply checkReads(Decide request, SpeculativeState speculative) {
    long after = request.checkedThrough();
    ObjectSet reads = Request.DeferredRead.removeAll(request.deferredReads(), request.reads());
    List<Version> newer = speculative.changes().conflicts(reads, request.blind(), after);
    if (newer.isEmpty() && after < speculative.changes().completeAfter()) {
      return new Refused(Reason.TOO_OLD, "The sequencer cannot check that far back");
    }
    return newer.isEmpty() ? null : new Reply.Conflict(newer);
  }
}
