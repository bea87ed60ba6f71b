package dev.keelson.server.gateway.commit;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.commit.BulkStager.Outage;
import dev.keelson.server.gateway.commit.Stager.Part;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Latency;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.PartResult;
import dev.keelson.server.wire.StagePiece;
import dev.keelson.server.wire.Staged;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The life of a commit at its gateway.
 *
 * <pre>
 * WAITING --the commit that writes what it read has ended, or takes too long--> QUEUED
 * QUEUED --room at the replicas, and no conflict in the feed--> STAGING
 * QUEUED --room in the log, if its writes go there--> STAGED
 * STAGING --at once, if the replicas are prompt. They answer the leader too--> ASKED
 * ASKED --the leader has not heard a majority in time--> STAGING
 * STAGING --a majority of every shard--> STAGED
 * STAGED --a leader is known--> ASKED --the feed has it, or a result comes--> answered
 * ASKED --the log has no room for its writes--> QUEUED, to be staged
 * ASKED --silence or a new leader--> resolved: the sequencer finds the decision or fences it
 * </pre>
 *
 * <p>The sequencer is asked for a decision once at most, or again once it has declined the writes.
 * So a commit that ends before that, or is refused, can never commit, and its staged writes are
 * dropped.
 */
final class Commit {
  /** Also the longest wait for another commit. A younger one has nothing to time out. */
  static final long RESEND_MICROS = 50_000;

  private static final long[] NO_IDS = {};

  private enum Phase {
    WAITING,
    QUEUED,
    STAGING,
    STAGED,
    ASKED
  }

  private final CommitPath path;
  private final AgentContext context;
  private final LedgerView feed;
  private final LogView log;
  final Writer writer;
  private final long call;
  private final Request.Commit request;
  private final ObjectSet blind;
  final long bytes;
  private final long weight;

  private final long[] written;
  private final long[] deleted;

  /** Whether it reserved a hot object to change it. */
  private final boolean queuedAsHot;

  final long key;
  final long arrivedMicros;

  private CommitWindow.@Nullable Place place;
  private long checkedThrough;
  private long expiryMillis;
  private List<Part> parts = List.of();

  private BulkStager.@Nullable Upload upload;
  private Phase phase = Phase.WAITING;

  private Intents.@Nullable Intent intent;
  private long stagingMicros;
  private long resendMicros;
  private long deadlineMicros;
  private long askedMicros;
  private long askedTerm;
  private int askedNode;

  /** Whether the leader has been asked, and itself waits for the replicas' answers. */
  private boolean askedAhead;

  Commit(CommitPath path, Writer writer, long call, Request.Commit request) {
    this.path = path;
    this.context = path.context();
    this.feed = path.feed();
    this.log = path.log();

    this.key = context.openCall((_, result) -> onResult(result));
    this.arrivedMicros = context.now();
    this.deadlineMicros = arrivedMicros + GatewayLimits.COMMIT_QUEUE_MICROS;
    this.written = ids(request, Write.Kind.PUT, Write.Kind.BLIND);
    this.deleted = ids(request, Write.Kind.DELETE, Write.Kind.DELETE);
    this.writer = writer;
    this.call = call;
    this.request = request;
    this.bytes = CommitChecks.bytesOf(request);
    this.weight = Staged.weightOf(request.writes());
    this.queuedAsHot =
        request.reservation() != 0 && path.route().changesHotObject(request.writes());
    long[] blindIds = ids(request, Write.Kind.BLIND, Write.Kind.BLIND);
    this.blind = blindIds.length == 0 ? ObjectSet.EMPTY : ObjectSet.of(blindIds);
  }

  TxId id() {
    return request.id();
  }

  void begin() {
    path.table().add(this);
    if (isInWindow()) {
      place = path.window().enter(writer);
    }
    proceed();
  }

  /** Writers of a hot object go one at a time, so they could not make up for a wait. */
  private boolean isInWindow() {
    return !queuedAsHot && !Limits.isBulk(weight);
  }

  /** A bulk commit comes here twice, since it may go stale while it waits for its credit. */
  private void proceed() {
    if (checkAgainstFeed() instanceof Reply objection) {
      giveUp(objection);
      return;
    } else if (feed.ledger().checkGrowth(written, deleted) instanceof Refused refusal) {
      giveUp(refusal);
      return;
    }
    if (phase == Phase.WAITING && waitsForWinner()) {
      return;
    }
    phase = Phase.QUEUED;
    checkedThrough = feed.ledger().commitNumber();
    expiryMillis = feed.ledger().timeMillis() + path.patience().lifeMillis();

    if (isInWindow()) {
      intent = path.intents().new Intent(key, request.writes());
    }
    if (Limits.isBulk(weight)) {
      stageInPieces();
    } else {
      sendOrQueue();
    }
  }

  private void sendOrQueue() {
    if (!tryToSend(/* mayAskAhead= */ true)) {
      path.table().awaitRoom(this);
    }
  }

  /** Sends a small commit's writes unless they must wait for room. Once split, they are staged. */
  boolean tryToSend(boolean mayAskAhead) {
    if (parts.isEmpty()) {
      CommitRoute.Way way = path.route().choose(request.writes(), weight, queuedAsHot);
      if (way == CommitRoute.Way.WAIT) {
        return false;
      } else if (way == CommitRoute.Way.LOG) {
        sendToLog();
        return true;
      }
      split(expiryMillis);
    }
    return tryToStage(mayAskAhead && suitsAskingAhead());
  }

  private void sendToLog() {
    path.table().onSent(this);
    path.route().onSentToLog(key, weight);
    phase = Phase.STAGED;
    deadlineMicros = context.now() + GatewayLimits.STAGING_MICROS;
    ask();
  }

  /**
   * One with a reservation does not wait, since the other may be waiting for it. Nor is a deferred
   * commit waited for: that lasts as long as its readers, and the next writer can follow it at
   * once.
   */
  private boolean waitsForWinner() {
    if (request.reservation() == 0
        && context.now() < arrivedMicros + RESEND_MICROS
        && path.intents().writing(request.reads()) instanceof Intents.Intent winner
        && !feed.ledger().isDeferred(winner.stageKey)) {
      winner.whenEnded(this::stopWaiting);
      context.count(Counter.COMMITS_WAITED);
      return true;
    }
    return false;
  }

  private void stopWaiting() {
    if (phase == Phase.WAITING && path.table().get(key) != null) {
      proceed();
    }
  }

  private void leaveWindow(boolean wasSent, Runnable answer) {
    if (place == null) {
      answer.run();
    } else {
      path.window().leave(place, wasSent, answer);
      place = null;
    }
  }

  private void endIntent() {
    if (intent != null) {
      intent.end();
      intent = null;
    }
  }

  private void stageInPieces() {
    split(StagePiece.UNSEALED);
    if (upload == null) {
      deadlineMicros = arrivedMicros + GatewayLimits.BULK_COMMIT_QUEUE_MICROS;
      path.table().awaitCredit(this);
      upload = path.bulkStager().new Upload(key, request.id(), parts, this::proceed);
    } else {
      upload.send(parts);
      beginStaging(Long.MAX_VALUE);
    }
  }

  private void split(long untilMillis) {
    parts = path.stager().split(key, untilMillis, request.writes(), feed.ledger());
  }

  /** That saves a hop. But a commit that has been asked for is in doubt if the leader is lost. */
  private boolean suitsAskingAhead() {
    boolean may =
        feed.ledger().version().includes(FormatVersion.V0_7)
            && parts.size() <= StageRound.PLACES
            && log.leader() != 0
            && request.reads().pageCount() <= PeerMessage.BULK_PAGES;
    may &= path.feed().ledger().topology().nodes().size() <= GatewayLimits.MAX_NODES_TO_ASK_AHEAD;
    for (Part part : parts) {
      may &= part.isLikelyDurableSoon();
    }
    return may;
  }

  private boolean tryToStage(boolean asksAhead) {
    for (Part part : parts) {
      if (part.mustWait(queuedAsHot)) {
        return false;
      }
    }

    beginStaging(context.now() + RESEND_MICROS + Staged.transferMicros(bytes));
    if (asksAhead) {
      askedAhead = true;
      path.stager().startAndAsk(parts, log.leader(), beginAsking());
    } else {
      parts.forEach(part -> part.start(null));
    }
    path.route().preview(key, request.writes(), weight);
    if (queuedAsHot) {
      path.stager().flush();
    }
    return true;
  }

  private void beginStaging(long firstResendMicros) {
    path.table().onSent(this);
    phase = Phase.STAGING;
    stagingMicros = context.now();
    resendMicros = firstResendMicros;
    deadlineMicros = context.now() + GatewayLimits.STAGING_MICROS + Staged.transferMicros(bytes);
  }

  void tick(long now) {
    if (phase == Phase.WAITING) {
      stopWaiting();
    } else if (phase == Phase.ASKED) {
      boolean isBulk = request.reads().pageCount() > PeerMessage.BULK_PAGES;
      if ((isBulk ? context.linkNow(askedNode) : now) >= deadlineMicros
          || (log.leader() != 0 && log.term() != askedTerm)) {
        resolve();
      }
    } else if (phase == Phase.QUEUED) {
      if (now >= deadlineMicros
          || writer.isClosed()
          || (outage() instanceof Outage outage
              && now >= outage.sinceMicros() + GatewayLimits.STAGING_MICROS
              && !areMajoritiesThere())) {
        onAbandoned();
      }
    } else if (now >= deadlineMicros && !isOnlySlow(now)) {
      giveUpOnDeadline();
    } else if (phase == Phase.STAGED) {
      ask();
    } else if (now >= resendMicros) {
      resendMicros = now + RESEND_MICROS + Staged.transferMicros(bytes);
      parts.stream().filter(part -> !part.isDurable()).forEach(Part::sendToThoseLacking);
    }
  }

  private void giveUpOnDeadline() {
    String what =
        parts.stream()
            .filter(part -> !part.isDurable())
            .map(part -> "Shard " + part.shard())
            .findFirst()
            .orElse("The sequencer");
    if (upload != null && upload.isStillArriving()) {
      giveUp(
          Reason.UNAVAILABLE, what + " did not get the writes in time, since its links are slow");
    } else {
      giveUpForLackOfMajority(what);
    }
  }

  private void onRefused(Part part) {
    String why =
        part.metFullDisk()
            ? "is out of disk space. Transactions that only delete still pass"
            : "has too many writes waiting";
    giveUp(Reason.OVERLOADED, "Shard " + part.shard() + " " + why);
  }

  /** One whose bytes have left goes on, since it holds their place in the queues. */
  void onAbandoned() {
    if (outage() instanceof Outage outage) {
      giveUpForLackOfMajority("Shard " + outage.shard());
    } else if (phase == Phase.QUEUED) {
      if (upload == null) {
        path.table().onGaveUpOnRoom(this, context.now());
      }
      giveUp(Reason.OVERLOADED, "The cluster cannot take writes as fast as they come");
    }
  }

  @Nullable Outage outage() {
    return upload == null ? null : upload.outage();
  }

  private void giveUpForLackOfMajority(String what) {
    giveUp(Reason.UNAVAILABLE, what + " does not have a majority of its replicas");
  }

  /** A slow disk or link is no missing majority, and a refusal would only repeat the writes. */
  private boolean isOnlySlow(long now) {
    if (phase != Phase.STAGING) {
      return false;
    }
    long patienceMicros =
        areMajoritiesThere() ? path.patience().lifeMillis() * 1000 : GatewayLimits.STAGING_MICROS;
    return upload != null
        ? upload.hasMovedWithin(patienceMicros)
        : now < stagingMicros + patienceMicros;
  }

  private boolean areMajoritiesThere() {
    IntPredicate mayAnswer =
        node -> path.patience().isThere(node) && (upload == null || !upload.leavesOut(node));
    return parts.stream().allMatch(part -> part.isDurable() || part.couldBeDurableOn(mayAnswer));
  }

  void onLinkDown(int node) {
    if (phase == Phase.STAGING || phase == Phase.STAGED) {
      parts.forEach(part -> part.onLinkDown(node));
      phase = parts.stream().allMatch(Part::isDurable) ? Phase.STAGED : Phase.STAGING;
    } else if (node == askedNode) {
      deadlineMicros = Long.MIN_VALUE;
    }
    if (askedAhead) {
      parts.forEach(part -> part.onLinkDown(node));
    }
  }

  void onStaged(int from, PartResult result) {
    if (phase != Phase.STAGING && !askedAhead) {
      return;
    }

    boolean wasDurable = isDurable();
    for (Part part : parts) {
      if (part.shard() == result.shard()) {
        part.onResult(from, result.status());
      }
    }
    if (!wasDurable && isDurable()) {
      context.time(Latency.STAGING, context.now() - arrivedMicros);
      askedMicros = context.now(); // A decision is timed from here, even if it was asked for ahead.
    }
    if (!askedAhead) {
      actOnAnswers();
    }
  }

  private boolean isDurable() {
    for (Part part : parts) {
      if (!part.isDurable()) {
        return false;
      }
    }
    return true;
  }

  private void actOnAnswers() {
    Part refused = null;
    for (Part part : parts) {
      refused = refused == null && part.isRefused() ? part : refused;
    }

    if (refused != null) {
      onRefused(refused);
    } else if (isDurable()) {
      phase = Phase.STAGED;
      if (upload != null) {
        upload.onStaged();
        expiryMillis = upload.expiryMillis();
      }
      deadlineMicros = Math.max(deadlineMicros, context.now() + GatewayLimits.STAGING_MICROS);
      // The sequencer then has only the last few commits to check, and sees fewer that lose.
      if (checkAgainstFeed() instanceof Reply.Conflict conflict) {
        giveUp(conflict);
      } else {
        checkedThrough =
            request.snapshot() < feed.changes().completeAfter()
                ? checkedThrough
                : feed.ledger().commitNumber();
        ask();
      }
    }
  }

  private void onResult(PeerMessage.Result result) {
    if (result instanceof CommitResult commitResult) {
      onCommitResult(commitResult);
    } else if (result instanceof PeerMessage.Waiting wait) {
      deadlineMicros += deadlineMicros == Long.MIN_VALUE ? 0 : wait.micros();
      writer.releaseCredit(call); // The one that it waits for may need it.
    } else if (askedAhead) {
      askedAhead = false;
      askedNode = 0;
      phase = Phase.STAGING;
      deadlineMicros = stagingMicros + GatewayLimits.STAGING_MICROS + Staged.transferMicros(bytes);
      actOnAnswers();
    } else if (phase == Phase.ASKED && parts.isEmpty()) {
      path.route().onNoRoom();
      path.route().onLeftLog(key, false);
      phase = Phase.QUEUED;
      askedNode = 0;
      deadlineMicros = arrivedMicros + GatewayLimits.COMMIT_QUEUE_MICROS;
      split(expiryMillis);
      sendOrQueue();
    }
  }

  /**
   * The feed has this commit. If the log keeps its writes, the leader says when they are safe (I1).
   */
  void onDecision(Decision decision) {
    if (!decision.isKept()) {
      check(phase == Phase.ASKED, "only what was asked for is decided (I7)");
      onCommitResult(new CommitResult(key, 0, new Reply.Committed(decision.number())));
    }
  }

  private void onCommitResult(CommitResult commitResult) {
    path.route().onLeftLog(key, commitResult.reply() instanceof Reply.Committed);
    if (upload != null && commitResult.reply() instanceof Reply.Committed) {
      upload.finish();
    }
    end();
    context.time(
        queuedAsHot ? Latency.HOT_DECISION : Latency.DECISION, context.now() - askedMicros);
    path.table().awaitFeed(this);
    log.whenApplied(
        commitResult.index(),
        () -> {
          path.table().onFed(this);
          conclude(commitResult.reply());
        });
  }

  private void ask() {
    if (log.leader() == 0) {
      return;
    }
    check(phase == Phase.STAGED, "a decision is asked for once (I7)");
    check(isDurable(), "staged writes are durable first (I1)");
    context.send(log.leader(), beginAsking());
  }

  private PeerMessage.Decide beginAsking() {
    phase = Phase.ASKED;
    askedMicros = context.now();
    askedTerm = log.term();
    askedNode = log.leader();
    deadlineMicros =
        context.now() + GatewayLimits.COMMIT_RESULT_MICROS + request.reads().pageCount();
    long placements = 0;
    for (Part part : parts) {
      placements += part.placementVersion();
    }
    return new PeerMessage.Decide(
        key,
        writer.name(),
        command(),
        checkedThrough,
        request.reads(),
        blind,
        expiryMillis,
        placements,
        request.reservation(),
        request.lockingClient(),
        request.locks(),
        request.message(),
        parts.isEmpty() ? request.writes() : List.of(),
        deferral(),
        feed.ledger().version().includes(FormatVersion.V0_7) ? request.edits() : List.of(),
        feed.ledger().version().includes(FormatVersion.V0_8) ? request.undoes() : null);
  }

  private Command.Commit command() {
    int kibibytes = (int) (weight >> 10);
    long lockOwner = request.lockingClient() == request.id().client() ? 0 : request.lockingClient();
    return new Command.Commit(
        request.id(), key, kibibytes, written, deleted, lockOwner, request.wholes());
  }

  private PeerMessage.@Nullable Deferral deferral() {
    boolean copiesWrites = request.reservation() != 0 && !parts.isEmpty() && !Limits.isBulk(weight);
    return request.defers()
        ? new PeerMessage.Deferral(
            request.deferredReads(), copiesWrites ? request.writes() : List.of())
        : null;
  }

  private void resolve() {
    end();
    endIntent();
    leaveWindow(false, () -> {}); // If its session ends, it never concludes.
    context.count(Counter.COMMITS_RESOLVED);
    writer.release(request.reservation());
    // Even if the client has left, staged writes that were fenced would be in its retry's way.
    long expiredMicros = context.now() + GatewayLimits.STAGE_LIFE_MILLIS * 1000;
    writer.resolve(
        request.id(),
        () -> writer.isClosed() && (upload == null || context.now() > expiredMicros),
        reply -> conclude(reply instanceof Refused ? new Reply.Unknown() : reply));
  }

  private void giveUp(Reason reason, String message) {
    giveUp(new Refused(reason, message));
  }

  private void giveUp(Reply objection) {
    end();
    writer.release(request.reservation());
    conclude(objection);
  }

  private void conclude(Reply reply) {
    if (phase == Phase.ASKED) {
      path.patience().onDecided(context.now() - askedMicros);
    }
    if (reply instanceof Reply.Committed(long number)) {
      check(number <= feed.ledger().commitNumber(), "an answer follows its invalidations (I5)");

      path.affinity().onCommitted(writer, request.writes(), queuedAsHot);
      context.count(Counter.COMMITS);
      context.count(Counter.COMMITS_UNSTAGED, parts.isEmpty() ? 1 : 0);
      long micros = context.now() - arrivedMicros;
      context.time(Latency.COMMIT_CALL, micros);
      micros += writer.queueTimes.take(request.reservation());
      context.count(Counter.COMMIT_MICROS, micros);
      context.time(Latency.COMMIT, micros);
    } else if (!(reply instanceof Reply.Unknown) && phase != Phase.QUEUED) {
      context.count(
          Counter.STAGED_CONFLICTS, reply instanceof Reply.Conflict && !parts.isEmpty() ? 1 : 0);
      parts.forEach(part -> part.unstage(upload != null));
    }
    Reply told =
        reply instanceof Reply.Fenced
            ? new Refused(Reason.UNAVAILABLE, "The sequencer did not decide in time")
            : reply;
    path.conflicts().onReply(told);
    boolean wasSent = phase == Phase.STAGED || phase == Phase.ASKED;
    leaveWindow(wasSent && !(told instanceof Refused), () -> writer.answer(call, told));
    endIntent();
  }

  private void end() {
    context.closeCall(key);
    path.table().remove(this);
    path.route().onLeftLog(key, false);

    if (upload != null) {
      upload.close();
    }
  }

  private @Nullable Reply checkAgainstFeed() {
    ObjectSet reads = Request.DeferredRead.removeAll(request.deferredReads(), request.reads());
    List<Version> newer = feed.changes().conflicts(reads, blind, request.snapshot());
    if (!newer.isEmpty()) {
      return new Reply.Conflict(newer);
    }
    return request.snapshot() < feed.changes().completeAfter()
        ? new Refused(Reason.TOO_OLD, "The gateway cannot check that far back")
        : null;
  }

  private static long[] ids(Request.Commit request, Write.Kind kind, Write.Kind otherKind) {
    List<Write> writes = request.writes();
    long[] ids = NO_IDS;
    int count = 0;
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (write.kind() == kind || write.kind() == otherKind) {
        ids = count == 0 ? new long[writes.size() - i] : ids;
        ids[count++] = write.id();
      }
    }
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }
}
