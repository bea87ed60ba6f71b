package dev.keelson.server.sequencer;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.server.ledger.Claims;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Claim;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import dev.keelson.server.wire.Principal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides calls about claims, and says which commits and locks a claim keeps out. */
final class ClaimRules {
  // Every agent's ledger holds all claims, so these bound a node's memory. No name can use it up.

  private static final int LISTED_AT_ONCE = 1_000;

  private ClaimRules() {}

  /** Carries out a call at the end of the log, in an entry that is open. */
  static Reply carryOut(SpeculativeState speculative, Principal who, ClaimCall call) {
    Ledger ledger = speculative.ledger();
    Owner caller = ledger.claimant(new Owner(who.name(), who.group()));
    Claims claims = ledger.claims();
    return switch (call) {
      case ClaimCall.Change change -> change(speculative, caller, change);
      case ClaimCall.Break(long number) -> {
        if (claims.numbered(number) instanceof Claim claim && claim.stands()) {
          speculative.log(new Command.BreakClaim(number, caller.name()));
        }
        yield listing(ledger, caller, Stream.ofNullable(claims.numbered(number)), ObjectSet.EMPTY);
      }
      case ClaimCall.After(long number, boolean ownOnly) -> {
        List<Claim> some = new ArrayList<>();
        for (Claim claim : claims.after(number, ownOnly ? caller : null)) {
          some.add(claim);
          if (some.size() == LISTED_AT_ONCE) {
            break;
          }
        }
        yield listing(ledger, caller, some.stream(), ObjectSet.EMPTY);
      }
      case ClaimCall.Broken(ObjectSet among) ->
          listing(
              ledger,
              caller,
              claims.brokenOf(caller).stream()
                  .filter(claim -> among == null || claim.objects().intersects(among))
                  .limit(1),
              ObjectSet.EMPTY);
      case ClaimCall.On(long id) ->
          listing(ledger, caller, Stream.ofNullable(claims.on(id)), ObjectSet.EMPTY);
      case ClaimCall.Show(long number) ->
          claims.numbered(number) instanceof Claim claim
              ? listing(ledger, caller, Stream.of(claim), claim.objects())
              : listing(ledger, caller, Stream.empty(), ObjectSet.EMPTY);
    };
  }

  /** Why claims forbid this commit, or null. */
  static @Nullable Refused checkCommit(Ledger ledger, Command.Commit commit, ObjectSet reads) {
    if (ledger.claims().count() == 0) {
      return null;
    }
    long client = commit.id().client();
    Collection<Claim> brokenClaims = ledger.claims().brokenOf(ledger.claimantOf(client));
    ObjectSet written = brokenClaims.isEmpty() ? ObjectSet.EMPTY : ObjectSet.of(commit.written());
    for (Claim broken : brokenClaims) {
      if (broken.objects().intersects(reads) || broken.objects().intersects(written)) {
        return new Refused(
            Reason.LOCKED,
            "This transaction relies on your claim \"%s\", which %s has broken. Release that claim, or take it again."
                .formatted(broken.name(), broken.brokenBy()));
      }
    }
    Refused refusal = checkUnclaimed(ledger, client, commit.written());
    return refusal != null ? refusal : checkUnclaimed(ledger, client, commit.deleted());
  }

  /** The refusal that names another holder's claim on one of these objects, or null. */
  static @Nullable Refused checkUnclaimed(Ledger ledger, long client, long[] ids) {
    for (long id : ids) {
      if (ledger.claims().on(id) instanceof Claim claim
          && !claim.owner().equals(ledger.claimantOf(client))) {
        return claim.refusalFor(id);
      }
    }
    return null;
  }

  private static Reply change(SpeculativeState speculative, Owner caller, ClaimCall.Change change) {
    Ledger ledger = speculative.ledger();
    if (Validator.checkOwner(ledger, change.id().client(), caller.name())
        instanceof Refused refusal) {
      return refusal;
    } else if (ledger.clients().outcome(change.id()) != null) {
      return new Reply.Fenced();
    } else if (ledger.clients().checkRoomFor(change.id()) instanceof Refused full) {
      return full;
    }
    // The id is spent even by a refusal, or a delayed copy could succeed after all.
    speculative.log(new Command.Fence(change.id()));
    Claim old = ledger.claims().named(caller, change.name());
    if (change instanceof ClaimCall.Take take) {
      return take(speculative, caller, take, old);
    } else if (old != null) {
      speculative.log(new Command.ReleaseClaim(old.number()));
    }
    return Reply.DONE;
  }

  private static Reply take(
      SpeculativeState speculative, Owner caller, ClaimCall.Take take, @Nullable Claim old) {
    Ledger ledger = speculative.ledger();
    // A broken claim's number is not used again, so a delayed break cannot hit the new one.
    long number = old != null && old.stands() ? old.number() : ledger.claims().nextNumber();
    Claim claim =
        new Claim(
            number,
            caller.name(),
            take.name(),
            ledger.timeMillis() + take.lifeMillis(),
            take.objects(),
            null,
            caller.group());
    Refused refusal = checkQuota(ledger.claims(), claim, old);
    if (refusal == null) {
      refusal = checkFree(ledger, claim);
    }
    if (refusal != null) {
      return refusal;
    }
    speculative.log(new Command.TakeClaim(claim));
    return listing(ledger, caller, Stream.of(claim), ObjectSet.EMPTY);
  }

  private static @Nullable Refused checkQuota(Claims claims, Claim claim, @Nullable Claim old) {
    int added = old == null ? 1 : 0;
    int pages = claim.objects().pageCount() - (old == null ? 0 : old.objects().pageCount());
    if (claims.countOf(claim.owner()) + added > SequencerLimits.MAX_CLAIMS_PER_NAME
        || claims.pagesOf(claim.owner()) + pages > SequencerLimits.MAX_CLAIMED_PAGES_PER_NAME) {
      return limit(
          claim.holder(),
          SequencerLimits.MAX_CLAIMS_PER_NAME,
          SequencerLimits.MAX_CLAIMED_PAGES_PER_NAME);
    } else if (claims.countBeside(claim.owner()) + added > SequencerLimits.MAX_CLAIMS
        || claims.pagesBeside(claim.owner()) + pages > SequencerLimits.MAX_CLAIMED_PAGES) {
      return limit(
          claim.owner().isInGroup() ? "All groups together" : "The cluster",
          SequencerLimits.MAX_CLAIMS,
          SequencerLimits.MAX_CLAIMED_PAGES);
    }
    return null;
  }

  private static @Nullable Refused checkFree(Ledger ledger, Claim claim) {
    for (long id : claim.objects().toArray()) {
      if (Ids.page(id) == Ids.ROOT_PAGE || !ledger.isInUse(Ids.page(id))) {
        return new Refused(Reason.INVALID, "Object " + id + " is not in this database");
      } else if (ledger.claims().on(id) instanceof Claim other
          && other.number() != claim.number()) {
        return other.refusalFor(id);
      } else if (ledger.locks().holderAgainst(0, id) instanceof String holder
          && !ledger.claimantOf(ledger.locks().clientOn(id)).equals(claim.owner())) {
        return Validator.locked(id, holder);
      }
    }
    return null;
  }

  private static Reply listing(
      Ledger ledger, Owner caller, Stream<Claim> claims, ObjectSet objects) {
    return new Reply.Claims(
        claims.map(claim -> summary(claim, caller, ledger.timeMillis())).toList(), objects);
  }

  /** The name and size of another's claim may tell a group of other ships. */
  private static Reply.ClaimSummary summary(Claim claim, Owner caller, long timeMillis) {
    boolean isShown = !caller.isInGroup() || claim.owner().equals(caller);
    return new Reply.ClaimSummary(
        claim.number(),
        claim.holder(),
        isShown ? claim.name() : "",
        isShown ? claim.objects().size() : 0,
        claim.expiryMillis() - timeMillis,
        claim.brokenBy());
  }

  private static Refused limit(String who, int claims, int pages) {
    return new Refused(
        Reason.LIMIT, "%s may have %s claims, on %s pages, at most".formatted(who, claims, pages));
  }
}
