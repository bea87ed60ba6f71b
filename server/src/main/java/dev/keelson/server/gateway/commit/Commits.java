package dev.keelson.server.gateway.commit;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.QueueOrder;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.gateway.commit.BulkStager.Outage;
import dev.keelson.server.gateway.commit.Stager.Part;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Latency;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.CommitResult;
import dev.keelson.server.wire.PeerMessage.PartResult;
import dev.keelson.server.wire.PeerMessage.StageResult;
import dev.keelson.server.wire.Saving;
import dev.keelson.server.wire.StagePiece;
import dev.keelson.server.wire.Staged;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The life of a commit at its gateway.
 *
 * <pre>
 * WAITING --the commit that writes what it read has ended, or takes too long--> QUEUED
 * QUEUED --room at the replicas, and no conflict in the feed--> STAGING
 * QUEUED --the same, and its writes go in the log--> STAGED
 * STAGING --a majority of every shard--> STAGED
 * STAGING --a disk is full, and the writes prove to shrink the data--> QUEUED, under a new key
 * STAGED --a leader is known--> ASKED --its commit result--> answered
 * ASKED --the log has no room for its writes--> QUEUED, to be staged
 * ASKED --refused, since bytes that it counted on have changed--> QUEUED, under a new key
 * ASKED --silence or a new leader--> resolved: the sequencer finds the decision or fences it
 * </pre>
 *
 * <p>The sequencer is asked for a decision once at most, or again once it has refused. So a commit
 * that ends before that, or is refused, can never commit, and its staged writes are dropped.
 */
public final class Commits {
  private static final long RESEND_MICROS = 50_000;

  /** A step looks no further down the queue once this many commits have had to stay. */
  private static final int MAX_LOOKED_AT = 64;

  private static final int MAX_REPORTED_CONFLICTS = 1 << 12;

  private enum Phase {
    WAITING,
    QUEUED,
    STAGING,
    STAGED,
    ASKED
  }

  /** What is known of whether a commit shrinks the data. It is asked only if a disk is full. */
  private enum Room {
    UNKNOWN,
    WEIGHING,
    TAKES,
    MAKES
  }

  private final AgentContext context;
  private final LogView log;
  private final LedgerView feed;
  private final ShardReader reader;

  private final CommitWindow window;
  private final StagePatience patience;
  private final Stager stager;
  private final BulkStager bulkStager;
  private final Affinity affinity;
  private final CommitRoute route;

  /** The commits that wait for room at the replicas. */
  private final SequencedSet<Commit> queued = new LinkedHashSet<>();

  private final QueueOrder order = new QueueOrder();
  private final Intents intents = new Intents();
  private final BusyObjects busyObjects = new BusyObjects();

  /** Those and the bulk commits that wait for credit, oldest first. */
  private final SequencedMap<TxId, Commit> waiting = new LinkedHashMap<>();

  private final Long2ObjectLinkedOpenHashMap<Commit> inFlight =
      new Long2ObjectLinkedOpenHashMap<>();

  /**
   * By stage key, the sessions whose commits have a commit result that the feed has yet to bring.
   */
  private final Long2ObjectOpenHashMap<Writer> decided = new Long2ObjectOpenHashMap<>();

  private final LongArrayList conflicts = new LongArrayList();
  private boolean lostLink;
  private long tickedTerm;
  private int tickedLeader;

  public Commits(
      AgentContext context,
      LogView log,
      LedgerView feed,
      ShardReader reader,
      Affinity affinity,
      CommitRoute route) {
    this.window = new CommitWindow(context);
    this.context = context;
    this.log = log;
    this.feed = feed;
    this.reader = reader;

    this.patience = new StagePatience(context);
    this.stager = new Stager(context);
    this.bulkStager = new BulkStager(context, feed, patience);
    this.affinity = affinity;
    this.route = route;
  }

  /** The size of the values of the commits in flight. It takes a pass over them. */
  public long bytesInFlight() {
    return inFlight.values().stream().mapToLong(one -> one.bytes).sum();
  }

  public int windowLimit() {
    return window.limit();
  }

  public void onLag(long micros) {
    window.onLag(micros);
  }

  public int inFlight() {
    return inFlight.size();
  }

  /** Whether a majority of some shard's replicas cannot take writes as fast as they come. */
  public boolean areHeldBack() {
    for (Commit commit : waiting.values()) {
      if (commit.outage() == null) {
        return context.now() - commit.arrivedMicros > RESEND_MICROS;
      }
    }
    return false;
  }

  /** The objects that commits have lost on since the last call. */
  public long[] takeConflicts() {
    long[] ids = conflicts.toLongArray();
    conflicts.clear();
    return ids;
  }

  /** The session that made the commit, if it is one of this gateway's. */
  public @Nullable Writer writerOf(Command.Commit commit) {
    return inFlight.get(commit.stageKey()) instanceof Commit own
        ? own.writer
        : decided.get(commit.stageKey());
  }

  public void commit(Writer writer, long call, Request.Commit request) {
    long bytes = CommitChecks.bytesOf(request);
    Reply objection = CommitChecks.check(request, feed.ledger());
    if (objection == null) {

      ObjectSet busy = busyObjects.at(context.now());
      new Commit(writer, call, request, bytes, null, busy, Set.of()).begin();
    } else {
      writer.release(request.reservation());
      answer(writer, call, objection);
    }
  }

  public void onStaged(int from, StageResult result) {
    stager.onResult(from, result);
    for (PartResult part : result.parts()) {
      if (inFlight.get(part.key()) instanceof Commit commit) {
        commit.onStaged(from, part);
      }
    }
  }

  /** The client is having this commit fenced, so to go on with it would waste links and disks. */
  public void onResolving(Writer writer, TxId id) {
    if (waiting.get(id) instanceof Commit commit && commit.writer.name().equals(writer.name())) {
      commit.onAbandoned();
    }
  }

  /** Gives the replicas' room to the waiting commits. */
  public void step() {
    window.step();
    int stayed = 0;
    Iterator<Commit> each =
        (order.isNewestFirst(context.now()) ? queued.reversed() : queued).iterator();
    while (each.hasNext() && stayed < MAX_LOOKED_AT) {
      if (each.next().tryToStage()) {
        each.remove();
      } else {
        stayed++;
      }
    }
    stager.step();
  }

  public void onHeard(int node) {
    patience.onHeard(node);
  }

  public void onLinkDown(int node) {
    lostLink = true;
    stager.onLinkDown(node);
    bulkStager.onLinkDown(node);
    patience.onLinkDown(node);
    inFlight.values().forEach(commit -> commit.onLinkDown(node));
  }

  public void tick() {
    long now = context.now();
    window.tick();
    stager.tick();
    bulkStager.tick();

    // Only an upset can give a young commit anything to do.
    boolean upset = lostLink || log.term() != tickedTerm || log.leader() != tickedLeader;
    lostLink = false;
    tickedTerm = log.term();
    tickedLeader = log.leader();
    List<Commit> due = new ArrayList<>();
    for (Commit commit : inFlight.values()) {
      if (!upset && now < commit.arrivedMicros + RESEND_MICROS) {
        break;
      }
      due.add(commit);
    }
    for (Commit commit : due) {
      if (inFlight.containsKey(commit.key)) {
        commit.tick(now);
      }
    }
  }

  private @Nullable Reply checkAgainstFeed(Request.Commit request, ObjectSet blind) {
    ObjectSet reads = Request.DeferredRead.removeAll(request.deferredReads(), request.reads());
    List<Version> newer = feed.changes().conflicts(reads, blind, request.snapshot());
    if (!newer.isEmpty()) {
      return new Reply.Conflict(newer);
    }
    return request.snapshot() < feed.changes().floor()
        ? new Refused(Reason.TOO_OLD, "The gateway cannot check that far back")
        : null;
  }

  private void answer(Writer writer, long call, Reply reply) {
    if (reply instanceof Reply.Conflict conflict) {
      context.count(Counter.CONFLICTS);
      if (conflicts.size() < MAX_REPORTED_CONFLICTS) {
        conflict.newer().forEach(newer -> conflicts.add(newer.id()));
      }
    } else {
      context.count(Counter.CONFLICTS, reply instanceof Reply.MustReserve ? 1 : 0);
    }
    writer.answer(call, reply);
  }

  private static long[] ids(Request.Commit request, Write.Kind kind, Write.Kind otherKind) {
    LongArrayList ids = new LongArrayList();
    for (Write write : request.writes()) {
      if (write.kind() == kind || write.kind() == otherKind) {
        ids.add(write.id());
      }
    }
    return ids.toLongArray();
  }

  private final class Commit {
    private final Writer writer;
    private final long call;
    private final Request.Commit request;
    private final ObjectSet blind;
    private final long bytes;
    private final long weight;

    // Unread objects whose bytes make its room. They are validated as if read when it was weighed.
    private final ObjectSet counted;
    private final long weighedAt;
    private final @Nullable Saving saving;

    /** Those of {@link BusyObjects} whose bytes it tries to do without. */
    private final ObjectSet busy;

    /**
     * The shards that had room for it. Once it has lost a race, it counts on no object of theirs.
     */
    private final Set<Integer> roomyShards;

    /** Whether it reserved a hot object to change it. */
    private final boolean queuedAsHot;

    private final long key = context.openCall((_, result) -> onResult(result));
    private final long arrivedMicros = context.now();

    private long ticket;
    private long checkedThrough;
    private long expiryMillis;
    private List<Part> parts = List.of();

    private BulkStager.@Nullable Upload upload;
    private Phase phase = Phase.WAITING;
    private Room room;
    private Intents.@Nullable Intent intent;
    private long stagingMicros;
    private long resendMicros;
    private long deadlineMicros = arrivedMicros + GatewayLimits.COMMIT_QUEUE_MICROS;
    private long askedMicros;
    private long askedTerm;
    private int askedNode;

    Commit(
        Writer writer,
        long call,
        Request.Commit request,
        long bytes,
        Savings.@Nullable Proof proof,
        ObjectSet busy,
        Set<Integer> roomyShards) {
      this.room = proof == null ? Room.UNKNOWN : Room.MAKES;
      this.saving = proof == null ? null : proof.saving();
      this.busy = busy;
      this.roomyShards = roomyShards;
      this.counted = proof == null ? ObjectSet.EMPTY : proof.counted().without(request.reads());
      this.weighedAt = proof == null || counted.pageCount() == 0 ? Long.MAX_VALUE : proof.number();
      this.writer = writer;
      this.call = call;
      this.request = request;
      this.bytes = bytes;
      this.weight = Staged.weightOf(request.writes());
      this.queuedAsHot = request.reservation() != 0 && route.changesHotObject(request.writes());
      long[] blindIds = ids(request, Write.Kind.BLIND, Write.Kind.BLIND);
      this.blind = blindIds.length == 0 ? ObjectSet.EMPTY : ObjectSet.of(blindIds);
    }

    void begin() {
      inFlight.put(key, this);
      if (isInWindow()) {
        ticket = window.enter(writer);
      }
      proceed();
    }

    /** Writers of a hot object go one at a time, so they could not make up for a wait. */
    private boolean isInWindow() {
      return !queuedAsHot && !Limits.isBulk(weight);
    }

    /** A bulk commit comes here twice, since it may go stale while it waits for its credit. */
    private void proceed() {
      if (checkAgainstFeed(request, blind) instanceof Reply objection) {
        giveUp(objection);
        return;
      }
      if (phase == Phase.WAITING && waitsForWinner()) {
        return;
      }
      phase = Phase.QUEUED;
      checkedThrough = feed.ledger().commitNumber();
      expiryMillis = feed.ledger().timeMillis() + patience.lifeMillis();

      if (isInWindow()) {
        intent = intents.new Intent(request.writes());
      }
      if (route.goesInLog(request.writes(), weight, queuedAsHot)) {
        route.onSentToLog(key, weight);
        phase = Phase.STAGED;
        deadlineMicros = context.now() + GatewayLimits.STAGING_MICROS;
        ask();
      } else if (Limits.isBulk(weight)) {
        stageInPieces();
      } else {
        stage();
      }
    }

    /** One with a reservation does not wait, since the other may be waiting for it. */
    private boolean waitsForWinner() {
      if (request.reservation() == 0
          && context.now() < arrivedMicros + RESEND_MICROS
          && intents.writing(request.reads()) instanceof Intents.Intent winner) {
        winner.whenEnded(this::stopWaiting);
        context.count(Counter.COMMITS_WAITED);
        return true;
      }
      return false;
    }

    private void stopWaiting() {
      if (phase == Phase.WAITING && inFlight.containsKey(key)) {
        proceed();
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
        waiting.put(request.id(), this);
        upload = bulkStager.new Upload(key, request.id(), parts, this::proceed);
      } else {
        upload.send(parts);
        beginStaging(Long.MAX_VALUE);
      }
    }

    private void split(long untilMillis) {
      parts = stager.split(key, untilMillis, request.writes(), saving, feed.ledger());
    }

    private void stage() {
      split(expiryMillis);
      if (!tryToStage()) {
        queued.add(this);
        waiting.put(request.id(), this);
      }
    }

    boolean tryToStage() {
      for (Part part : parts) {
        if (part.mustWait(queuedAsHot)) {
          return false;
        }
      }
      parts.forEach(Part::start);
      if (queuedAsHot) {
        stager.flush();
      }
      beginStaging(context.now() + RESEND_MICROS + Staged.transferMicros(bytes));
      return true;
    }

    private void beginStaging(long firstResendMicros) {
      waiting.remove(request.id(), this);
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
        String what =
            parts.stream()
                .filter(part -> !part.isDurable())
                .map(part -> "Shard " + part.shard())
                .findFirst()
                .orElse("The sequencer");
        giveUpForLackOfMajority(what);
      } else if (phase == Phase.STAGED) {
        ask();
      } else if (room == Room.UNKNOWN && lacksRoom()) {
        weigh(); // The other replicas may be down.
      } else if (now >= resendMicros) {
        resendMicros = now + RESEND_MICROS + Staged.transferMicros(bytes);
        parts.stream().filter(part -> !part.isDurable()).forEach(Part::sendToThoseLacking);
      }
    }

    private boolean lacksRoom() {
      return parts.stream().anyMatch(part -> !part.isDurable() && part.metFullDisk());
    }

    private void weigh() {
      room = Room.WEIGHING;
      Savings.find(reader, feed.ledger(), request.writes(), busy, this::onWeighed);
    }

    /** A new key keeps the refusals that are still on their way from counting. */
    private void beginAgain(Savings.@Nullable Proof proof, ObjectSet nowBusy) {
      parts.forEach(part -> part.unstage(upload != null));
      endIntent();
      if (isInWindow()) {
        window.leave(writer, ticket, context.now() - arrivedMicros, false, () -> {});
      }
      new Commit(writer, call, request, bytes, proof, nowBusy, shardsWithRoom()).begin();
    }

    private Set<Integer> shardsWithRoom() {
      IntPredicate hasRoom =
          node ->
              patience.isThere(node) && parts.stream().noneMatch(one -> one.metFullDiskOn(node));
      return parts.stream()
          .filter(part -> part.couldBeDurableOn(hasRoom))
          .map(Part::shard)
          .collect(Collectors.toSet());
    }

    private void onWeighed(Savings.@Nullable Proof proof) {
      room = Room.TAKES;
      if (phase != Phase.STAGING || !inFlight.containsKey(key)) {
        return;
      } else if (proof != null) {
        end();
        beginAgain(proof, busy);
      } else {
        parts.stream().filter(Part::isRefused).findFirst().ifPresent(this::onRefused);
      }
    }

    private void onRefused(Part part) {
      if (room == Room.UNKNOWN && part.metFullDisk()) {
        weigh();
      } else if (room == Room.MAKES && part.metFullDisk() && busy.pageCount() > 0) {
        end();
        beginAgain(null, ObjectSet.EMPTY); // It needs their bytes after all.
      } else if (room != Room.WEIGHING) {
        String why = part.metFullDisk() ? "is out of disk space" : "has too many writes waiting";
        giveUp(Reason.OVERLOADED, "Shard " + part.shard() + " " + why);
      }
    }

    /** One whose bytes have left goes on, since it holds their place in the queues. */
    void onAbandoned() {
      if (outage() instanceof Outage outage) {
        giveUpForLackOfMajority("Shard " + outage.shard());
      } else if (phase == Phase.QUEUED) {
        if (upload == null) {
          order.onGaveUp(arrivedMicros, context.now());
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
          areMajoritiesThere() ? patience.lifeMillis() * 1000 : GatewayLimits.STAGING_MICROS;
      return upload != null
          ? upload.hasMovedWithin(patienceMicros)
          : now < stagingMicros + patienceMicros;
    }

    private boolean areMajoritiesThere() {
      IntPredicate mayAnswer =
          node -> patience.isThere(node) && (upload == null || !upload.leavesOut(node));
      return parts.stream().allMatch(part -> part.isDurable() || part.couldBeDurableOn(mayAnswer));
    }

    void onLinkDown(int node) {
      if (phase == Phase.STAGING || phase == Phase.STAGED) {
        parts.forEach(part -> part.onLinkDown(node));
        phase = parts.stream().allMatch(Part::isDurable) ? Phase.STAGED : Phase.STAGING;
      } else if (node == askedNode) {
        deadlineMicros = Long.MIN_VALUE;
      }
    }

    void onStaged(int from, PartResult result) {
      if (phase != Phase.STAGING) {
        return;
      }
      boolean durable = true;
      Part refused = null;
      for (Part part : parts) {
        if (part.shard() == result.shard()) {
          part.onResult(from, result.status());
        }
        refused = refused == null && part.isRefused() ? part : refused;
        durable &= part.isDurable();
      }
      if (refused != null) {
        onRefused(refused);
      } else if (durable) {
        phase = Phase.STAGED;
        if (upload != null) {
          upload.onStaged();
          expiryMillis = upload.expiryMillis();
        }
        deadlineMicros = Math.max(deadlineMicros, context.now() + GatewayLimits.STAGING_MICROS);
        // The sequencer then has only the last few commits to check, and sees fewer that lose.
        if (checkAgainstFeed(request, blind) instanceof Reply.Conflict conflict) {
          giveUp(conflict);
        } else {
          checkedThrough =
              request.snapshot() < feed.changes().floor()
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
      } else if (phase == Phase.ASKED && parts.isEmpty()) {
        route.onNoRoom();
        route.onLeftLog(key, false);
        phase = Phase.QUEUED;
        askedNode = 0;
        deadlineMicros = arrivedMicros + GatewayLimits.COMMIT_QUEUE_MICROS;
        stage();
      }
    }

    private void onCommitResult(CommitResult commitResult) {
      route.onLeftLog(key, commitResult.reply() instanceof Reply.Committed);
      if (upload != null && commitResult.reply() instanceof Reply.Committed) {
        upload.finish();
      }
      end();
      context.time(
          queuedAsHot ? Latency.HOT_DECISION : Latency.DECISION, context.now() - askedMicros);
      decided.put(key, writer);
      log.whenApplied(
          commitResult.index(),
          () -> {
            decided.remove(key);
            if (commitResult.reply() instanceof Reply.Conflict conflict) {
              onConflict(conflict);
            } else {
              conclude(commitResult.reply());
            }
          });
    }

    /** A blind write loses only to a deletion. After any other change it is weighed again. */
    private void onConflict(Reply.Conflict conflict) {
      List<Version> lostOn =
          conflict.newer().stream()
              .filter(
                  newer -> newer.kind() == Version.Kind.DELETED || !counted.contains(newer.id()))
              .toList();
      if (lostOn.isEmpty() && !conflict.newer().isEmpty()) {
        LongStream changed = conflict.newer().stream().mapToLong(Version::id);
        LongStream needless =
            LongStream.of(counted.toArray()).filter(id -> roomyShards.contains(Ids.shard(id)));
        busyObjects.add(
            ObjectSet.of(LongStream.concat(changed, needless).toArray()), context.now());
        beginAgain(null, busyObjects.at(context.now()));
      } else {
        conclude(new Reply.Conflict(lostOn));
      }
    }

    private void ask() {
      if (log.leader() == 0) {
        return;
      }
      check(phase == Phase.STAGED, "a decision is asked for once (I7)");

      phase = Phase.ASKED;
      askedMicros = context.now();
      if (!parts.isEmpty()) {
        context.time(Latency.STAGING, askedMicros - arrivedMicros);
      }
      askedTerm = log.term();
      askedNode = log.leader();
      deadlineMicros =
          context.now() + GatewayLimits.COMMIT_RESULT_MICROS + request.reads().pageCount();
      long placements = 0;
      for (Part part : parts) {
        check(part.isDurable(), "staged writes are durable first (I1)");
        placements += part.placementVersion();
      }
      Command.Commit commit =
          new Command.Commit(
              request.id(),
              key,
              (int) (weight >> 10),
              ids(request, Write.Kind.PUT, Write.Kind.BLIND),
              ids(request, Write.Kind.DELETE, Write.Kind.DELETE));
      context.send(
          askedNode,
          new PeerMessage.Decide(
              key,
              writer.name(),
              commit,
              Math.min(checkedThrough, weighedAt),
              counted.pageCount() == 0 ? request.reads() : request.reads().with(counted),
              blind,
              expiryMillis,
              placements,
              request.reservation(),
              request.lockingClient(),
              request.locks(),
              request.message(),
              parts.isEmpty() ? request.writes() : List.of(),
              deferral()));
    }

    private PeerMessage.@Nullable Deferral deferral() {
      boolean copiesWrites =
          request.reservation() != 0 && !parts.isEmpty() && !Limits.isBulk(weight);
      return request.defers()
          ? new PeerMessage.Deferral(
              request.deferredReads(),
              copiesWrites ? request.writes() : List.of(),
              request.hotReads())
          : null;
    }

    private void resolve() {
      end();
      endIntent();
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
        patience.onDecided(context.now() - askedMicros);
      }
      if (reply instanceof Reply.Committed(long number)) {
        check(number <= feed.ledger().commitNumber(), "an answer follows its invalidations (I5)");

        affinity.onCommitted(writer, request.writes(), queuedAsHot);
        context.count(Counter.COMMITS);
        context.count(Counter.COMMITS_UNSTAGED, parts.isEmpty() ? 1 : 0);
        long micros = context.now() - arrivedMicros;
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
      if (isInWindow()) {
        window.leave(
            writer,
            ticket,
            context.now() - arrivedMicros,
            (phase == Phase.STAGED || phase == Phase.ASKED) && !(told instanceof Refused),
            () -> answer(writer, call, told));
      } else {
        answer(writer, call, told);
      }
      endIntent();
    }

    private void end() {
      context.closeCall(key);
      check(inFlight.remove(key) != null, "a commit ends once");
      route.onLeftLog(key, false);
      waiting.remove(request.id(), this);
      if (upload != null) {
        upload.close();
      } else if (phase == Phase.QUEUED) {
        queued.remove(this);
      }
    }
  }
}
