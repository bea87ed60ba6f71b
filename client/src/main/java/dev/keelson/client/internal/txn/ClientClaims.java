package dev.keelson.client.internal.txn;

import dev.keelson.client.Claim;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Exchange;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The client's calls about claims. It keeps nothing of them: they are the ledger's alone. */
public final class ClientClaims {
  private static final Reply.Refused LANES_BUSY =
      new Reply.Refused(Reply.Reason.OVERLOADED, "this client has too many commits in flight");

  private final Session session;
  private final Registrar registrar;
  private final long timeoutNanos;

  ClientClaims(Session session, Registrar registrar, long timeoutNanos) {
    this.session = session;
    this.registrar = registrar;
    this.timeoutNanos = timeoutNanos;
  }

  public Claim take(Cache cache, String name, Duration life, ObjectSet objects) {
    Roots.checkName("A claim's", name);
    if (life.compareTo(Duration.ofMillis(1)) < 0) {
      throw new IllegalArgumentException("A claim must last a millisecond or more, not " + life);
    } else if (life.compareTo(Duration.ofDays(Limits.CLAIM_DAYS)) > 0) {
      throw new LimitExceededException(
          "A claim lasts at most " + Limits.CLAIM_DAYS + " days. Take it again to renew it.");
    }
    Caller caller = new Caller(session, timeoutNanos);
    caller.prepareUpload(Limits.commitBytes(objects, List.of()));
    Reply reply =
        change(
            cache,
            caller,
            () -> true,
            id -> new ClaimCall.Take(id, name, life.toMillis(), objects));
    return claimsIn(reply).getFirst();
  }

  public void release(Cache cache, String name) {
    Roots.checkName("A claim's", name);
    releaseIf(cache, name, () -> true);
  }

  /**
   * Releases a claim if a condition holds, and the claim has not been taken again since that was
   * tested. The test follows the ticket, and the sequencer turns away a ticket that is older than
   * the claim's last change.
   */
  public void releaseIf(Cache cache, String name, BooleanSupplier condition) {
    Caller.expect(
        change(
            cache,
            new Caller(session, timeoutNanos),
            condition,
            id -> new ClaimCall.Release(id, name)),
        Reply.Done.class);
  }

  public List<Claim> list(boolean ownOnly) {
    List<Claim> all = new ArrayList<>();
    while (true) {
      long after = all.isEmpty() ? 0 : all.getLast().number();
      if (!all.addAll(claimsIn(call(new ClaimCall.After(after, ownOnly))))) {
        return List.copyOf(all);
      }
    }
  }

  public Optional<Claim> on(long id) {
    return claimsIn(call(new ClaimCall.On(id))).stream().findFirst();
  }

  public long[] objectsOf(long number) {
    return Caller.expect(call(new ClaimCall.Show(number)), Reply.Claims.class).objects().toArray();
  }

  public Optional<Claim> breakOne(long number) {
    return claimsIn(call(new ClaimCall.Break(number))).stream().findFirst();
  }

  /** Making a change twice does no harm, so one whose answer was lost goes again under a new id. */
  private Reply change(
      Cache cache,
      Caller caller,
      BooleanSupplier isWanted,
      Function<TxId, ClaimCall.Change> change) {
    TxId sent = null;
    try {
      while (true) {
        Incarnation incarnation = registrar.incarnation(cache, caller);
        Reply.Ticket ticket = caller.ticket(cache);
        if (!isWanted.getAsBoolean()) {
          return Reply.DONE;
        }
        TxId id = incarnation.takeClaimId();
        if (id == null) {
          caller.pauseAfter(LANES_BUSY);
          continue;
        }
        Request request = new Request.Ticketed(ticket, new Request.Claims(change.apply(id)));
        Exchange exchange = session.submit(cache, request, null);
        Reply reply;
        try {
          reply = caller.finish(exchange);
        } finally {
          sent = exchange.sent ? id : sent;
        }
        if (reply instanceof Reply.Refused refused
            && refused.reason() == Reply.Reason.UNKNOWN_CLIENT) {
          incarnation.onForgotten();
        } else if (!(reply instanceof Reply.Fenced)) {
          return reply;
        }
        caller.checkTime();
      }
    } catch (UnavailableException | OverloadedException e) {
      if (sent == null) {
        throw e;
      }
      // The ledger keeps no outcome of a change to claims, so its id is of no database.
      InDoubtException inDoubt =
          new InDoubtException(
              new Doubt(0, sent).text(),
              "The change to the claim may have taken effect. Make it again once the cluster can be reached.");
      inDoubt.initCause(e);
      throw inDoubt;
    }
  }

  /** For a commit without writes, which the sequencer never sees. */
  void checkNoneBroken(Attempt tx) {
    if (broken(tx, null).isEmpty()) {
      return; // So the read set seldom travels.
    }
    for (int from = 0; from < tx.reads.pageCount(); from += ClaimCall.Broken.MAX_PAGES) {
      int to = Math.min(from + ClaimCall.Broken.MAX_PAGES, tx.reads.pageCount());
      long[] pages = IntStream.range(from, to).mapToLong(tx.reads::page).toArray();
      if (broken(tx, ObjectSet.ofPages(pages, tx.reads::maskOf)).orElse(null)
          instanceof Claim claim) {
        throw new LockedException(
            "This transaction relies on your claim \"%s\", which %s has broken. Release that claim, or take it again."
                .formatted(claim.name(), claim.brokenBy().orElseThrow()));
      }
    }
  }

  private Optional<Claim> broken(Attempt tx, @Nullable ObjectSet among) {
    Request request = new Request.Claims(new ClaimCall.Broken(among));
    return claimsIn(new Caller(session, tx.deadline()).call(tx.cache, request)).stream()
        .findFirst();
  }

  private Reply call(ClaimCall call) {
    return new Caller(session, timeoutNanos).call(null, new Request.Claims(call));
  }

  private static List<Claim> claimsIn(Reply reply) {
    return Caller.expect(reply, Reply.Claims.class).claims().stream()
        .map(
            one ->
                new Claim(
                    one.number(),
                    one.holder(),
                    one.name(),
                    one.size(),
                    Duration.ofMillis(one.remainingMillis()),
                    Optional.ofNullable(one.brokenBy())))
        .toList();
  }
}
