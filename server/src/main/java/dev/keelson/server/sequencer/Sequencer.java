package dev.keelson.server.sequencer;

import dev.keelson.protocol.Areas;
import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Admin;
import dev.keelson.protocol.TxId;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.RequestRights;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.sequencer.DeferredCommits.Showing;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Owner;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Forward;
import dev.keelson.server.wire.PeerMessage.ToSequencer;
import dev.keelson.server.wire.Principal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One term of the sequencer. It exists only while this node leads, from the moment at which it has
 * applied every earlier decision.
 */
final class Sequencer {
  /** A gateway need not be told of a wait this short, which is also no reason to upload twice. */
  private static final long BRIEF_WAIT_MICROS = GatewayLimits.COMMIT_RESULT_MICROS / 2;

  /** A waiting commit that has read this few is validated again whenever it is looked at. */
  private static final int RECHECKED_PAGES = 256;

  private final SequencerContext context;
  private final LogLink log;
  private final ClusterClock clock;
  private final SpeculativeState speculative;
  private final Reservations reservations;
  private final Placer placer;
  private final LoggedWrites loggedWrites;
  private final DeferredCommits deferred;
  private final Tickets tickets;
  private final StagingQuorums staging;
  private final LockLeases leases;
  private final Upgrades upgrades;
  private final HistoryKeeper history;
  private final ReturningWriters returning = new ReturningWriters();
  private final Period expiring = new Period(50_000);

  /** What has come in while the time or the voters were unknown, in order. */
  private final Queue<Runnable> held = new ArrayDeque<>();

  /** The memory of the commits that wait for reservations. */
  private long waitingBytes;

  Sequencer(SequencerContext context, LogLink log, LogEvent.Established start, ClusterClock clock) {
    this.context = context;
    this.log = log;
    this.clock = clock;
    this.speculative = new SpeculativeState(context, log, start, clock);
    TakeOverRules.complete(context, start.group().term(), speculative);
    this.reservations = new Reservations(context);
    this.loggedWrites = new LoggedWrites(context, log, speculative);
    this.deferred =
        new DeferredCommits(
            speculative,
            loggedWrites,
            request -> reservations.release(request.name(), request.reservation()));
    this.tickets = new Tickets(speculative.ledger().epoch());
    this.staging = new StagingQuorums(context, speculative.ledger()::topology, this::handle);
    this.leases = new LockLeases(context, speculative);
    this.upgrades = new Upgrades(context, speculative);
    this.history = new HistoryKeeper(context, speculative);
    this.placer = new Placer(context, log, speculative, deferred);
  }

  void onCommitted(LogEvent.Committed news) {
    speculative.onCommitted(news);
  }

  void onMessage(int from, ToSequencer message) {
    if (isHolding()) {
      held.add(() -> handle(from, message));
    } else {
      handle(from, message);
    }
  }

  private boolean isHolding() {
    return !held.isEmpty() || mustWait();
  }

  private boolean mustWait() {
    return clock.isAwaited() || log.awaitsChange();
  }

  private void handle(int from, ToSequencer message) {
    switch (message) {
      case Decide decide when !decide.unstaged().isEmpty() && !loggedWrites.haveRoomFor(decide) ->
          context.send(from, new PeerMessage.StageFirst(decide.call()));
      case Decide decide ->
          decide(from, decide, reservations.endTurn(decide.name(), decide.reservation()));
      case Forward forward -> {
        if (carryOut(from, forward) instanceof Reply reply) {
          loggedWrites.answer(from, forward.call(), reply);
        }
      }
      case PeerMessage.DecideRound round -> staging.onRequests(from, round);
      case PeerMessage.RoundDurable durable -> staging.onDurable(from, durable);
      case PeerMessage.DecideOnceStaged(Decide request) ->
          context.send(from, new PeerMessage.StageFirst(request.call()));
      case PeerMessage.Durable _ -> {}
      case PeerMessage.Renew renew -> renew(renew);
      case PeerMessage.Renewals renewals -> renewals.all().forEach(this::renew);
      case PeerMessage.Release release ->
          reservations.release(release.name(), release.reservation());
      case PeerMessage.Started started -> {
        placer.onStarted(from, started);
        history.onStarted(from);
      }
      case PeerMessage.CutForSequencer(PeerMessage.Cut cut) -> placer.switchOver().onCut(cut);
      case PeerMessage.Pins pins -> history.onPins(from, pins);
      case PeerMessage.HistoryReport report -> history.onReport(from, report);
      case PeerMessage.Running running -> upgrades.onRunning(from, running);
      case PeerMessage.Report report -> {
        placer.onReport(from, report);
        loggedWrites.onReport(from, report);
      }
    }
  }

  void onLinkDown(int node) {
    upgrades.onLinkDown(node);
    leases.onLinkDown();
    Runnable forget =
        () -> {
          staging.onLinkDown(node);
          reservations.onGatewayLost(node);
        };
    if (isHolding()) {
      held.add(forget);
    } else {
      forget.run();
    }
  }

  void step() {
    if (mustWait()) {
      return;
    }
    if (!held.isEmpty()) {
      speculative.flush(); // A batch that is still open has a time from before.
      while (held.poll() instanceof Runnable next) {
        next.run();
      }
    }
    deferred.step();
    context.wakeBy(returning.step(context.now()));
    reservations.step();
    speculative.step();
  }

  void tick() {
    if (isHolding()) {
      return;
    }
    long now = context.now();
    if (expiring.isDue(now)) {
      reservations.sweep();
    }
    staging.tick();
    leases.tick();
    history.tick();
    placer.tick();
  }

  /** A commit that has had to wait for reservations is validated again, and does not wait twice. */
  private void decide(int from, Decide request, boolean hasWaited) {
    speculative.open();
    Reply objection =
        speculative.backlogBytes() > SequencerLimits.MAX_BACKLOG_BYTES
            ? busy()
            : Validator.objection(request, speculative);
    if (objection == null) {
      objection = placer.switchOver().objection();
    }
    if (objection == null) {
      objection = TakeOverRules.objection(speculative.ledger());
    }
    if (objection == null) {
      objection = deferred.objection(request);
    }
    if (objection == null && !hasWaited) {
      objection = checkNeedOfReservation(request);
    }
    if (objection != null) {
      turnAway(from, request, objection);
    } else if (!hasWaited && lacksRoomToWait(request)) {
      sendBack(from, request);
    } else if (hasWaited || admit(from, request)) {
      if (deferred.numberPredecessors(request)) {
        decide(from, request, true);
      } else {
        loggedWrites.commit(from, request);
      }
    } else {
      long micros =
          reservations.longestWaitMicros(request.commit().written(), request.commit().deleted());
      if (micros > BRIEF_WAIT_MICROS) {
        context.send(from, new PeerMessage.Waiting(request.call(), micros));
      }
    }
  }

  /**
   * A commit that waits for readers with no reservation stops the writers behind it, and usually
   * loses in the end. So its update is sent back for one.
   */
  private @Nullable Reply checkNeedOfReservation(Decide request) {
    if (request.deferral() == null || reservations.has(request.name(), request.reservation())) {
      return null;
    }
    ObjectSet held = reservations.beingRead(request.commit().written());
    return held.pageCount() == 0 ? null : new Reply.MustReserve(held);
  }

  /**
   * A waiting commit takes memory at its gateway and its replicas, which the one that it waits for
   * may need. So they have a bound, which one may pass for a brief wait.
   */
  private boolean lacksRoomToWait(Decide request) {
    long room = placer.waitingBytes() - waitingBytes;
    return bytesOf(request) > room
        && reservations.mayWaitBeyond(
            room < 0 ? 0 : BRIEF_WAIT_MICROS,
            request.name(),
            request.reservation(),
            request.commit().written(),
            request.commit().deleted());
  }

  private void sendBack(int from, Decide request) {
    Command.Commit commit = request.commit();
    long place =
        reservations.keepPlace(
            request.name(), from, request.reservation(), commit.written(), commit.deleted());
    speculative.answer(from, request.call(), new Reply.MustWait(place));
  }

  private static long bytesOf(Decide request) {
    return 1024L * request.commit().kibibytes()
        + (long) ObjectSet.PAGE_HEAP_BYTES * request.reads().pageCount();
  }

  private void turnAway(int from, Decide request, Reply objection) {
    reservations.release(request.name(), request.reservation());
    if (objection instanceof Reply.Conflict || objection instanceof Reply.MustReserve) {
      speculative.answerAbout(
          List.of(request.reads(), request.blind()), 0, from, request.call(), _ -> objection);
    } else {
      loggedWrites.answer(from, request.call(), objection);
    }
  }

  /** Counts the memory of a commit that may have to wait, until the returned task is run. */
  private Runnable whileWaiting(Decide request) {
    Runnable endWritesWait = loggedWrites.whileWaiting(request);
    waitingBytes += bytesOf(request);
    return () -> {
      endWritesWait.run();
      waitingBytes -= bytesOf(request);
    };
  }

  private boolean admit(int from, Decide request) {
    Runnable endWait = whileWaiting(request);
    Reservation turn = reservations.find(request.name(), request.reservation());
    boolean goesAtOnce =
        reservations.admitCommit(
            request.name(),
            request.reservation(),
            request.commit().written(),
            request.commit().deleted(),
            () -> deferred.tryToDefer(from, request),
            new Reservations.Waiter() {
              @Override
              public void onOutcome(boolean granted) {
                endWait.run();
                expectNextChange(request, turn);
                onWaited(from, request, granted);
              }

              @Override
              public boolean isDoomed() {
                return request.reads().pageCount() <= RECHECKED_PAGES
                    && Validator.objection(request, speculative) instanceof Reply.Conflict;
              }
            });
    if (goesAtOnce) {
      endWait.run();
      expectNextChange(request, turn);
    }
    return goesAtOnce;
  }

  private void expectNextChange(Decide request, @Nullable Reservation turn) {
    if (turn != null && turn.turnMicros > 0) {
      speculative.onceCommitted(
          () ->
              returning.onAnswered(
                  request.commit().id().client(),
                  ObjectSet.of(request.commit().written()),
                  turn.askedMicros,
                  turn.limitMicros,
                  context.now()));
    }
  }

  private void onWaited(int from, Decide request, boolean granted) {
    if (deferred.number(request)) {
      return;
    }
    if (granted) {
      decide(from, request, true);
    } else {
      speculative.answer(from, request.call(), busy());
    }
  }

  private Reservations.Waiter waiterFor(int from, long call, Request.Reserve reserve) {
    return new Reservations.Waiter() {
      @Override
      public void onOutcome(boolean granted) {
        answerReserve(from, call, reserve, granted);
      }

      @Override
      public boolean putsOff(Runnable task) {
        return speculative.awaitChangesOf(reserve.shared(), task)
            || returning.holdBack(reserve, task);
      }
    };
  }

  private void answerReserve(int from, long call, Request.Reserve reserve, boolean granted) {
    if (granted && reserve.defers()) {
      returning.onGranted(reserve.exclusive());
    }
    Showing showing = granted ? deferred.show(reserve) : Showing.NOTHING;
    context.count(Counter.DEFERRED_VALUES_SHOWN, showing.writes().size());
    boolean waits =
        speculative.answerAbout(
            List.of(reserve.shared(), reserve.exclusive()),
            showing.batch(),
            from,
            call,
            number ->
                showing.writes().isEmpty()
                    ? (granted ? Reply.DONE : busy())
                    : new Reply.Granted(List.of(), number, showing.writes()));
    if (waits) {
      speculative.hurry(); // The holder's turn has begun.
    }
  }

  /** Numbers the deferred commits that the request would have affected, had it come first. */
  private void numberDeferredBefore(Request.Sequenced request) {
    switch (request) {
      case Request.Resolve resolve -> deferred.numberInLaneOf(resolve.id());
      case Request.Lock lock -> deferred.numberTouching(lock.objects());
      case Request.Claims(ClaimCall.Change change) -> {
        deferred.numberInLaneOf(change.id());
        if (change instanceof ClaimCall.Take take) {
          deferred.numberTouching(take.objects());
        }
      }
      case Request.Claims(ClaimCall.Break _), Admin.Change _ -> deferred.numberAll();
      default -> {}
    }
  }

  /** Its gateway has checked this too, but may have been behind. */
  private @Nullable Refused checkAllowed(Forward forward) {
    Ledger ledger = speculative.ledger();
    Principal who = forward.principal();
    if (ledger.isRevoked(who)) {
      return Ledger.refusalOfRevoked(who.name());
    }
    return who.isRestricted()
        ? new RequestRights(ledger.rightsOf(who.group())).check(forward.request())
        : null;
  }

  /** Returns the reply, or null if it comes later. */
  private @Nullable Reply carryOut(int from, Forward forward) {
    String name = forward.principal().name();
    // A gateway resolves its own clients' commits, even after they are revoked.
    if (!(forward.request() instanceof Request.Resolve)
        && checkAllowed(forward) instanceof Refused refusal) {
      speculative.open();
      return refusal;
    } else if (placer.switchOver().objection(from, forward.request()) instanceof Refused later) {
      return later;
    } else if (!(forward.request() instanceof Request.Reserve)) {
      speculative.openNow();
      numberDeferredBefore(forward.request());
      speculative.open();
    }
    if (forward.request() instanceof Request.KeepBaseline keep
        && keep.ticket() instanceof Reply.Ticket ticket
        && tickets.objection(ticket, keep, name, 0, context.now()) instanceof Reply objection) {
      return objection;
    }
    tickets.onDeciding(name, forward.request());
    return switch (forward.request()) {
      case Request.Ticket _ -> tickets.issue();
      case Request.Ticketed ticketed ->
          tickets.objection(
                      ticketed.ticket(), ticketed.change(), name, senderOf(ticketed), context.now())
                  instanceof Reply objection
              ? objection
              : carryOut(from, new Forward(forward.call(), forward.principal(), ticketed.change()));
      case Request.Reserve reserve -> {
        reservations.reserve(
            name, from, reserve, forward.turnMicros(), waiterFor(from, forward.call(), reserve));
        yield null;
      }
      case Request.Register _ -> {
        long client = context.randomId();
        Principal who = forward.principal();
        speculative.log(
            speculative.ledger().version().includes(FormatVersion.V0_7)
                ? new Command.Register(client, name, who.group(), who.key())
                : new Command.Register(client, name));
        yield new Reply.Registered(client);
      }
      case Request.Now now -> speculative.now(now);
      case Request.Pin pin -> history.pins.pin(name, pin);
      case Admin.DropPins(long holder) -> history.pins.drop(holder);
      case Request.KeepBaseline keep -> history.baselines.keep(name, keep);
      case Admin.RestoreBaseline baseline -> history.baselines.restore(baseline);
      case Request.DropBaseline drop -> history.baselines.drop(forward.principal(), drop);
      case Request.Allocate allocate -> placer.pages().allocate(allocate);
      case Request.Resolve resolve -> resolve(forward.principal(), resolve.id());
      case Request.Lock lock -> lock(name, lock);
      case Request.Unlock unlock -> unlock(name, unlock);
      case Request.CheckLock(long client, long lock) -> leases.confirm(client, lock);
      case Request.Claims claims ->
          ClaimRules.carryOut(speculative, forward.principal(), claims.call());
      case Request.Inspect inspect ->
          speculative.ledger().locks().holderAgainst(0, inspect.id()) instanceof String holder
              ? new Reply.Holder(holder)
              : Reply.DONE;
      case Admin.Allocate(int pages, String area) ->
          placer.pages().allocate(new Request.Allocate(0, pages, 0, area));
      case Admin.CreateArea(String area) -> AreaRules.create(speculative, placer.pages(), area);
      case Admin.Grant grant -> AreaRules.grant(speculative, grant);
      case Admin.RestoreAreas(Areas areas) -> AreaRules.restore(speculative, areas);
      case Admin.AddNode add -> placer.membership().addNode(add);
      case Admin.AddNew add -> placer.membership().addNew(add);
      case Admin.AddMirror add -> placer.membership().addMirror(add);
      case Admin.SwitchOver(int node) -> placer.switchOver().request(node);
      case Admin.SetMaintenance(int node, long millis) ->
          placer.membership().setMaintenance(node, millis);
      case Admin.MoveNodes move -> placer.membership().moveNodes(move.nodes());
      case Admin.DrainNode drain -> placer.membership().drainNode(drain.node());
      case Admin.Provision provision -> placer.pages().provision(provision);
      case Admin.BeginRestore begin -> beginRestore(begin);
      case Admin.Promote promote -> promote(promote);
      case Admin.AmendSource amend -> amendSource(amend);
      case Admin.SkipTo skip -> skipTo(skip.commitNumber(), skip.isForPromotion());
      case Admin.EndRestore _ -> {
        speculative.log(new Command.Restoring(false));
        yield Reply.DONE;
      }
      case Admin.OpenEmpty _ -> openEmpty();
      case Admin.FinishUpgrade _ -> upgrades.finish();
      case Admin.SetOldestClient oldest -> upgrades.setOldestClient(oldest.release());
      case Admin.Revoke revoke -> placer.membership().revoke(revoke.name());
      case Admin.AddSite add -> SiteRules.add(speculative, add.site());
    };
  }

  /**
   * The client that waits for this change to a claim, or 0 if it is a copy of one that was made.
   */
  private long senderOf(Request.Ticketed ticketed) {
    return ticketed.change() instanceof Request.Claims(ClaimCall.Change change)
            && speculative.ledger().clients().outcome(change.id()) == null
        ? change.id().client()
        : 0;
  }

  private Reply skipTo(long commitNumber, boolean isForPromotion) {
    Ledger ledger = speculative.ledger();
    boolean maySkip = ledger.isRestoring() || (isForPromotion && ledger.isRehearsal());
    if (!maySkip || commitNumber > Limits.HIGHEST_SKIPPED_COMMIT) {
      return new Refused(Reason.INVALID, "Only a restore skips commit numbers, and not that many");
    } else if (!ledger.isRestoring() && !ledger.version().includes(FormatVersion.V0_8)) {
      return new Refused(Reason.INVALID, "The rehearsal's upgrade is unfinished");
    }
    deferred.numberAll();
    if (commitNumber > ledger.commitNumber()) {
      speculative.logAlone(new Command.SkipTo(commitNumber));
      placer.pages().skipToFloor();
    }
    return Reply.DONE;
  }

  private Reply beginRestore(Admin.BeginRestore begin) {
    Ledger ledger = speculative.ledger();
    if (begin.source().isEmpty() || begin.source().length() > SequencerLimits.MAX_SOURCE_CHARS) {
      return new Refused(Reason.INVALID, "A restore must name its backup, and briefly");
    } else if (!ledger.source().isEmpty() && !ledger.source().equals(begin.source())) {
      return new Refused(
          Reason.INVALID,
          "This cluster holds part of another backup. Finish that restore, or use a new cluster");
    } else if (!ledger.isRestoring()) {
      if (ledger.commitNumber() != begin.commitNumber()) {
        return new Refused(
            Reason.INVALID, "This cluster is not empty: a client has just committed");
      } else if (!ledger.areas().isEmpty() || !ledger.history().baselines().isEmpty()) {
        return new Refused(
            Reason.INVALID,
            "This cluster is not empty: it has areas or baselines. Restore into a new one, from `keelson init`");
      }
      speculative.log(new Command.Restoring(true));
    }
    speculative.log(new Command.RestoreFrom(begin.source()));
    return Reply.DONE;
  }

  private Reply openEmpty() {
    Ledger ledger = speculative.ledger();
    if (ledger.isRehearsal() && !ledger.source().isEmpty()) {
      return new Refused(
          Reason.INVALID, "This cluster holds a restore. Finish it, and run `keelson promote`");
    } else if (ledger.isRestoring()) {
      speculative.log(new Command.Restoring(false));
    }
    return Reply.DONE;
  }

  private Reply amendSource(Admin.AmendSource amend) {
    Ledger ledger = speculative.ledger();
    if (amend.source().isEmpty() || amend.source().length() > SequencerLimits.MAX_SOURCE_CHARS) {
      return new Refused(Reason.INVALID, "A source must name a backup, and briefly");
    } else if (ledger.isRestoring() || !ledger.isRehearsal()) {
      return new Refused(Reason.INVALID, "This database is live, or its restore is unfinished");
    } else if (!List.of(amend.expected(), amend.source()).contains(ledger.source())) {
      return otherPromotion();
    }
    speculative.log(new Command.RestoreFrom(amend.source()));
    return Reply.DONE;
  }

  private static Refused otherPromotion() {
    return new Refused(Reason.INVALID, "Another `keelson promote` has taken over this rehearsal");
  }

  private Reply promote(Admin.Promote request) {
    Ledger ledger = speculative.ledger();
    if (ledger.isRestoring()) {
      return new Refused(Reason.INVALID, "The restore is unfinished. Run `keelson restore` first");
    } else if (ledger.isRehearsal()) {
      if (!request.source().isEmpty() && !request.source().equals(ledger.source())) {
        return otherPromotion();
      } else if (ledger.commitNumber() != request.commitNumber()
          || (request.sameBaselines() && ledger.rehearsalChangedWithoutCommit())) {
        return new Refused(
            Reason.INVALID,
            "The rehearsal has changed since its restore. Restore into a new cluster, or run"
                + " `keelson promote --keep-changes` while nothing writes");
      }
      speculative.log(new Command.Promote());
    }
    return Reply.DONE;
  }

  private Reply resolve(Principal principal, TxId id) {
    Refused refusal = Validator.checkOwner(speculative.ledger(), id.client(), principal.name());
    if (refusal != null
        && refusal.reason() == Reason.DENIED
        && (!principal.may(Principal.Role.ADMIN)
            || speculative.ledger().isRevoked(principal.name()))) {
      return refusal;
    }
    if (speculative.ledger().clients().outcome(id) instanceof Reply outcome) {
      return outcome;
    } else if (speculative.ledger().clients().checkRoomFor(id) instanceof Refused full) {
      return full;
    }
    speculative.log(new Command.Fence(id));
    return new Reply.Fenced();
  }

  private Reply lock(String name, Request.Lock request) {
    Ledger ledger = speculative.ledger();
    if (Validator.checkOwner(ledger, request.client(), name) instanceof Refused refusal) {
      return refusal;
    } else if (ledger.locks().stands(request.client(), request.lock())) {
      return leases.confirm(request.client(), request.lock());
    } else if (ledger.checkKeyOf(request.client()) instanceof Refused refusal) {
      return refusal;
    } else if (ledger.clients().mayHaveEnded(request.client(), request.lock())) {
      return new Refused(Reason.LOCK_LOST, "That lock, or a later one, has already ended");
    } else if (LockQuota.checkOwn(ledger.locks(), request) instanceof Refused refusal) {
      return refusal;
    }
    long[] ids = request.objects().toArray();
    Owner owner = ledger.clients().ownerOf(request.client());
    if (Validator.checkUnlocked(ledger, request.client(), ids) instanceof Refused refusal) {
      return refusal;
    } else if (ClaimRules.checkUnclaimed(ledger, request.client(), ids)
        instanceof Refused refusal) {
      return refusal;
    } else if (LockQuota.checkShared(ledger.locks(), owner, request) instanceof Refused refusal) {
      if (!ledger.locks().anyHaveLapsed()
          || LockQuota.checkWithoutLapsed(ledger.locks(), owner, request) != null) {
        return refusal;
      }
      speculative.log(new Command.LockGrace(0)); // A silent client's locks take nobody's room.
      return lock(name, request);
    }
    return leases.grant(request);
  }

  private Reply unlock(String name, Request.Unlock request) {
    if (Validator.checkOwner(speculative.ledger(), request.client(), name)
        instanceof Refused refusal) {
      return refusal;
    }
    speculative.log(new Command.Unlock(request.client(), request.lock()));
    return Reply.DONE;
  }

  private void renew(PeerMessage.Renew renew) {
    if (speculative.ledger().isRevoked(renew.name())) {
      return;
    }
    for (long reservation : renew.reservations()) {
      reservations.renew(renew.name(), reservation);
    }
    if (renew.name().equals(speculative.ledger().clients().nameOf(renew.lockingClient()))) {
      leases.onHeartbeat(renew.lockingClient(), renew.stamp());
    }
  }

  private static Refused busy() {
    return new Refused(Reason.OVERLOADED, "The sequencer has too much waiting");
  }
}
