package dev.keelson.client.internal.txn;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Exchange;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Version;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends commits and learns their outcomes (I7). Each id is sent once. The same writes go again,
 * under a new id, only once the last one is known never to commit.
 */
public final class Committer {
  /** A commit that is unanswered at its deadline gets up to this long to be resolved. */
  private static final long LONGEST_GRACE_NANOS = 1_000_000_000;

  private static final long RECORD_PATIENCE_NANOS = 1_000_000_000;

  private static final Refused LANES_BUSY =
      new Refused(Reason.OVERLOADED, "this client has " + Limits.LANES + " commits in flight");

  private final Session session;
  private final Registrar registrar;
  private final Checkouts locks;
  private final long timeoutNanos;
  private final Doubts doubts = new Doubts();

  Committer(Session session, Registrar registrar, Checkouts locks, long timeoutNanos) {
    this.session = session;
    this.registrar = registrar;
    this.locks = locks;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns the commit number, or none with the conflicts noted in the attempt. */
  OptionalLong commit(Tx tx, @Nullable Reservation reservation) {
    Caller caller = new Caller(session, tx.deadline());
    // What was too old may be the base of a delta, so only the first upload has any.
    Upload first = tx.refusals.needsWholeValues() ? Upload.whole(tx) : Upload.shortened(tx);
    for (Upload upload = first; ; upload = Upload.whole(tx)) {
      switch (offer(tx, upload, reservation, caller)) {
        case Reply.Committed(long number) -> {
          return OptionalLong.of(number);
        }
        case Reply.Conflict(List<Version> newer) when !newer.isEmpty() -> {
          tx.conflicts.addAll(newer);
          return OptionalLong.empty();
        }
        case Reply.MustReserve(ObjectSet beingRead) -> {
          beingRead.forEach(tx.lostWithoutNumber::add);
          return OptionalLong.empty();
        }
        case Reply.MustWait(long place) -> {
          return commitInTurn(tx, place);
        }
        case Reply.Conflict unexplained when tx.restsOnDeferredValues() -> {
          return OptionalLong.empty();
        }
        default -> {
          // Fenced, too old, or a conflict that names nothing: find out where the reads stand.
          caller.checkTime();
          if (!tx.catchUp()) {
            return OptionalLong.empty();
          }
        }
      }
    }
  }

  /** Waits here for what the commit would have waited for, and then sends it again. */
  private OptionalLong commitInTurn(Tx tx, long place) {
    Reservation turn = Reservation.awaitTurn(tx, place);
    try {
      tx.advance(false);
      return tx.isKnownStale() ? OptionalLong.empty() : commit(tx, turn);
    } finally {
      if (turn != null) {
        turn.release();
      }
    }
  }

  /** Sends an upload until it is answered with something other than a passing refusal. */
  private Reply offer(Tx tx, Upload upload, @Nullable Reservation reservation, Caller caller) {
    try (UploadCredit credit = new UploadCredit(session, upload.reads(), upload.writes())) {
      return offer(tx, upload, credit, reservation, caller);
    }
  }

  private Reply offer(
      Tx tx, Upload upload, UploadCredit credit, @Nullable Reservation reservation, Caller caller) {
    Consumer<Reply> onReply =
        reply -> {
          if (reply instanceof Reply.Committed(long number)) {
            tx.cache.updates.committed(number, upload.writes(), tx::wasEmpty);
          }
        };
    while (true) {
      Incarnation incarnation = registrar.incarnation(tx.cache, caller);
      Checkouts.Credentials credentials =
          locks.credentials(incarnation, tx.allReads(), tx.writes.ids());
      credit.await(caller);
      caller.checkTime();
      TxId id = incarnation.takeId();
      if (id == null) {
        credit.close();
        caller.pauseAfter(LANES_BUSY);
        continue;
      }
      long held = reservation == null ? 0 : reservation.id();
      Request.Commit commit =
          new Request.Commit(
              id,
              upload.snapshot(),
              upload.reads(),
              upload.sent(),
              held,
              credentials.owner(),
              credentials.locks(),
              upload.bases(),
              tx.message,
              tx.defers(),
              tx.deferred.toRequest(),
              tx.writes.wholes(tx.cache.format),
              tx.editNames,
              tx.message.isEmpty() && tx.undoes.kind() == Undoes.Kind.NOTHING ? null : tx.undoes,
              tx.needsUndoes);
      announce(tx, incarnation, id);
      Reply outcome = send(tx, incarnation, commit, credit, onReply, caller);
      if (reservation != null && !(outcome instanceof Reply.Fenced)) {
        reservation.onCommitAnswered();
      }
      if (!(outcome instanceof Refused refused)) {
        return outcome;
      } else if (Caller.passes(refused)) {
        tx.refusals.onRefused(refused, session.platform);
        caller.pauseAfter(refused);
      } else if (refused.reason() == Reason.UNKNOWN_CLIENT) {
        incarnation.onForgotten();
      } else if (refused.reason() == Reason.TOO_OLD) {
        if (!upload.bases().isEmpty()) {
          tx.refusals.onDeltasRefused();
        }
        return refused;
      } else if (!locks.isOutdated(credentials, refused)) {
        throw Caller.exceptionFor(refused);
      }
    }
  }

  private void announce(Tx tx, Incarnation incarnation, TxId id) {
    try {
      if (tx.beforeCommit != null) {
        tx.beforeCommit.accept(new Doubt(session.identityOf(incarnation.cache), id).text());
      }
    } catch (RuntimeException | Error e) {
      incarnation.settle(id);
      throw e;
    }
  }

  public Outcome resolve(Cache cache, Doubt doubt) {
    if (doubt.identity() != session.identityOf(cache)) {
      return new Outcome.Unknown();
    }
    return switch (new Caller(session, timeoutNanos).call(cache, new Request.Resolve(doubt.id()))) {
      case Reply.Committed(long number) -> {
        ObjectSet changed =
            session.callInOrder(() -> doubts.knows(doubt)) ? null : changedBy(cache, number);
        session.runInOrder(() -> doubts.onCommitted(cache, doubt, number, changed));
        yield new Outcome.Committed(number);
      }
      case Reply.Fenced fenced -> new Outcome.Aborted();
      case Refused refused when refused.reason() != Reason.UNKNOWN_CLIENT ->
          throw Caller.exceptionFor(refused);
      default -> new Outcome.Unknown();
    };
  }

  /** Tells the cache of a commit that an earlier run has made. */
  public void onEarlierCommit(Cache cache, long number) {
    ObjectSet changed = changedBy(cache, number);
    session.runInOrder(
        () -> cache.updates.committedWithoutValues(number, ObjectSet.EMPTY, changed));
  }

  /**
   * What the history says that a commit changed, if a cache file may need that. Without it, a crash
   * before the file's next save leaves nothing readable offline.
   */
  private @Nullable ObjectSet changedBy(Cache cache, long number) {
    if (!session.callInOrder(
        () -> cache.picture.isKept() && number > cache.picture.unsaved.lastSaved())) {
      return null;
    }
    Caller caller = new Caller(session, Math.min(timeoutNanos, RECORD_PATIENCE_NANOS));
    try {
      List<Version> records =
          caller
              .call(cache, new Request.Commits(new long[] {number}), Reply.Scanned.class)
              .versions();
      if (records.isEmpty() || records.getFirst().number() != number) {
        return null;
      }
      CommitRecord record = CommitRecord.CODEC.decode(records.getFirst().bytes());
      return ObjectSet.of(
          LongStream.concat(LongStream.of(record.written()), LongStream.of(record.deleted()))
              .toArray());
    } catch (KeelsonException unknown) {
      return null;
    }
  }

  /** The number of a commit in doubt, if {@link #resolve} has found it. Asks no server. */
  public OptionalLong resolvedNumber(Doubt doubt) {
    return session.callInOrder(() -> doubts.numberOf(doubt));
  }

  /** Returns a final outcome, or throws. Only {@link InDoubtException} leaves it open. */
  private Reply send(
      Tx tx,
      Incarnation incarnation,
      Request.Commit commit,
      UploadCredit credit,
      Consumer<Reply> onReply,
      Caller caller) {
    Exchange exchange = session.submit(incarnation.cache, commit, onReply);
    credit.close();
    Reply reply = session.await(exchange, caller.deadlineNanos());
    if (exchange.sent && (reply == null || reply instanceof Reply.Unknown)) {
      reply = settle(incarnation, commit, exchange, onReply, caller);
    }
    tx.onceAnswered.execute(() -> incarnation.settle(commit.id()));
    if (reply == null) {
      throw caller.unanswered(exchange);
    }
    return reply;
  }

  private Reply settle(
      Incarnation incarnation,
      Request.Commit request,
      Exchange commit,
      Consumer<Reply> onReply,
      Caller caller) {
    long grace = Math.min(timeoutNanos / 2, LONGEST_GRACE_NANOS);
    Caller resolver = new Caller(session, Math.max(caller.remainingNanos(), grace));
    RuntimeException failure = null;
    Reply resolved = null;
    try {
      Request resolve = new Request.Resolve(request.id());
      resolved = resolver.finish(session.submit(incarnation.cache, resolve, onReply));
    } catch (RuntimeException e) {
      failure = e;
    }
    // A gateway that still held the commit back has refused it by now, with the reason.
    if (session.await(commit, session.platform.nanoTime()) instanceof Refused refused
        && refused.reason() == Reason.OVERLOADED
        && !(resolved instanceof Reply.Committed)) {
      return refused;
    } else if (resolved instanceof Reply.Committed || resolved instanceof Reply.Fenced) {
      return resolved;
    }
    incarnation.retireLane();
    Doubt doubt = new Doubt(session.identityOf(incarnation.cache), request.id());
    session.runInOrder(() -> doubts.add(doubt, request.writes()));
    InDoubtException inDoubt = new InDoubtException(doubt.text());
    inDoubt.initCause(failure);
    throw inDoubt;
  }
}
