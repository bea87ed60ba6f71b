package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.PartResult;
import dev.keelson.server.wire.PeerMessage.StageResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a gateway's commits, and passes each {@link Commit} the events that concern it. */
public final class Commits {
  private final AgentContext context;
  private final LogView log;
  private final CommitTable table = new CommitTable();
  private final CommitPath path;
  private boolean lostLink;
  private long tickedTerm;
  private int tickedLeader;

  public Commits(
      AgentContext context, LogView log, LedgerView feed, Affinity affinity, CommitRoute route) {

    this.context = context;
    this.log = log;
    StagingTimeout patience = new StagingTimeout(context);
    path =
        new CommitPath(
            context,
            log,
            feed,
            table,
            new Intents(),
            new CommitWindow(context),
            route,
            new Stager(context),
            new BulkStager(context, feed, patience),
            patience,
            affinity,
            new Conflicts(context));
  }

  /** The size of the values of the commits in flight. */
  public long bytesInFlight() {
    return table.bytes();
  }

  public int windowLimit() {
    return path.window().limit();
  }

  public boolean wereLatelyLimited() {
    return path.window().hasLatelyHeld();
  }

  public void onLag(long micros) {
    path.window().onLag(micros);
  }

  public void onRoundTrip(long micros) {
    path.window().onRoundTrip(micros);
  }

  public int inFlight() {
    return table.size();
  }

  /** Whether a majority of some shard's replicas cannot take writes as fast as they come. */
  public boolean areHeldBack() {
    for (Commit commit : table.waiting()) {
      if (commit.outage() == null) {
        return context.now() - commit.arrivedMicros > Commit.RESEND_MICROS;
      }
    }
    return false;
  }

  /** The objects that commits have lost on since the last call. */
  public long[] takeConflicts() {
    return path.conflicts().take();
  }

  /** Takes a commit of the feed. Returns the session that made it, if that is this gateway's. */
  public @Nullable Writer onDecision(Decision decision) {
    long key = decision.commit().stageKey();
    if (table.get(key) instanceof Commit own) {
      own.onDecision(decision);
      return own.writer;
    }
    return table.decided(key) instanceof Commit own ? own.writer : null;
  }

  public void commit(Writer writer, long call, Request.Commit request) {

    Reply objection = CommitChecks.check(request, path.feed().ledger());
    if (objection == null) {

      new Commit(path, writer, call, request).begin();
    } else {
      writer.release(request.reservation());
      writer.answer(call, objection);
    }
  }

  /** Sends a message when the next staged writes leave. */
  public void sendWithBatches(int node, PeerMessage message) {
    path.stager().sendWithBatches(node, message);
  }

  public void onStaged(int from, StageResult result) {
    path.stager().onResult(from, result);
    for (PartResult part : result.parts()) {
      if (table.get(part.key()) instanceof Commit commit) {
        commit.onStaged(from, part);
      }
    }
  }

  /** The client is having this commit fenced, so to go on with it would waste links and disks. */
  public void onResolving(Writer writer, TxId id) {
    if (table.waiting(id) instanceof Commit commit && commit.writer.name().equals(writer.name())) {
      commit.onAbandoned();
    }
  }

  public void step() {
    path.window().step();
    table.sendQueued(context.now());
    path.stager().step();
  }

  public void onHeard(int node) {
    path.patience().onHeard(node);
  }

  public void onLinkDown(int node) {
    lostLink = true;
    path.stager().onLinkDown(node);
    path.bulkStager().onLinkDown(node);
    path.patience().onLinkDown(node);
    table.oldestFirst().forEach(commit -> commit.onLinkDown(node));
  }

  public void tick() {
    long now = context.now();
    path.window().tick(path.feed().ledger().commitNumber());
    path.stager().tick();
    path.bulkStager().tick();

    // Only an upset can give a young commit anything to do.
    boolean upset = lostLink || log.term() != tickedTerm || log.leader() != tickedLeader;
    lostLink = false;
    tickedTerm = log.term();
    tickedLeader = log.leader();
    List<Commit> due = new ArrayList<>();
    for (Commit commit : table.oldestFirst()) {
      if (!upset && now < commit.arrivedMicros + Commit.RESEND_MICROS) {
        break;
      }
      due.add(commit);
    }
    for (Commit commit : due) {
      if (table.get(commit.key) != null) {
        commit.tick(now);
      }
    }
  }
}
