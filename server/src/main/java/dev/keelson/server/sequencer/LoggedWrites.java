package dev.keelson.server.sequencer;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Undoes;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a small commit's writes ride in the log, which saves the durable round of staging them.
 *
 * <p>Where the voters are the replicas, the entry's commit makes the writes durable on a majority
 * of those, and the log can drop them once they are applied. Elsewhere the log <em>keeps</em> them,
 * which every node pays for, so only a trickle is let in. Such a commit is visible as soon as it is
 * logged, but is acknowledged only once a majority of each shard's replicas hold its entry (I1).
 */
final class LoggedWrites {

  /** A node that says it is busy is believed for this long, unless it says otherwise. */
  private static final long BUSY_MICROS = 1_500_000;

  /** Kept writes last until a checkpoint, so at this rate they weigh about what the log retains. */
  private static final long SECONDS_OF_KEPT_WRITES = 32;

  /** Commits with more, as on a busy page, may owe only half, and so leave room for hot objects. */
  private static final int FEW_WRITES = 8;

  private final AgentContext context;
  private final LogLink log;
  private final SpeculativeState speculative;
  private final Int2LongOpenHashMap busyUntil = new Int2LongOpenHashMap();

  /** When the kept writes so far are paid for. Up to a second's worth may be owed. */
  private long paidMicros = Long.MIN_VALUE;

  /** The size of the unstaged writes in the commits that wait for reservations. */
  private long waitingBytes;

  LoggedWrites(AgentContext context, LogLink log, SpeculativeState speculative) {
    this.context = context;
    this.log = log;
    this.speculative = speculative;
    busyUntil.defaultReturnValue(Long.MIN_VALUE);
  }

  void onReport(int from, PeerMessage.Report report) {
    boolean busy = report.busy() || report.fill().isFull();
    busyUntil.put(from, busy ? context.now() + BUSY_MICROS : Long.MIN_VALUE);
  }

  /** A replica cannot decline writes that come in the log, so none must want to. */
  boolean haveRoomFor(Decide request) {
    long now = context.now();
    int[] shards = Decision.shardsOf(request.commit());
    for (int shard : shards) {
      if (mayRestOnFewDisks(shard)) {
        return false;
      }
      for (int node : placement(shard).replicas()) {
        if (now < busyUntil.get(node)) {
          return false;
        }
      }
    }
    return speculative.backlogBytes() + speculative.unproposedBytes()
            < SequencerLimits.LOGGED_WRITES_BACKLOG_BYTES
        && waitingBytes < SequencerLimits.MAX_WAITING_UNSTAGED_BYTES
        && (areOnVoters(shards)
            || (paidMicros < now + (request.unstaged().size() <= FEW_WRITES ? 1_000_000 : 500_000)
                && speculative.ledger().topology().hasMajorities(shards, log::isInStep)));
  }

  /** A take-over keeps what any one mirror holds. A later floor shows that most have stored it. */
  private boolean mayRestOnFewDisks(int shard) {
    Ledger ledger = speculative.ledger();
    return !ledger.takeOvers().isEmpty()
        && ledger.shard(shard).floor() <= ledger.takeOvers().getLast().lastKept();
  }

  /** Counts the writes of a commit that may have to wait, until the returned task is run. */
  Runnable whileWaiting(Decide request) {
    long bytes = request.unstaged().isEmpty() ? 0 : Staged.weightOf(request.unstaged());
    waitingBytes += bytes;
    return () -> waitingBytes -= bytes;
  }

  /** Logs a commit, with its writes unless they are staged, and acknowledges it when it may be. */
  void commit(int from, Decide request) {
    boolean kept =
        log(
            request.commit(),
            request.unstaged(),
            request.message(),
            request.edits(),
            request.undoes());
    Reply.Committed committed = new Reply.Committed(speculative.ledger().commitNumber());
    if (kept) {
      long bytesPerSecond = context.tuning().retainedLogBytes() / SECONDS_OF_KEPT_WRITES + 1;
      paidMicros =
          Math.max(paidMicros, context.now())
              + Staged.weightOf(request.unstaged()) * 1_000_000 / bytesPerSecond;
      answer(from, request.call(), committed);
    } else if (findsItsCommitsInTheFeed(from)) {
      speculative.answerByFeed();
    } else {
      speculative.answer(from, request.call(), committed);
    }
  }

  private boolean findsItsCommitsInTheFeed(int node) {
    return speculative.ledger().version().includes(FormatVersion.V0_7)
        && speculative.ledger().topology().node(node).isPresent();
  }

  /** Gives a commit its number, and tells whether the log keeps its writes. */
  boolean log(
      Command.Commit commit,
      List<Write> unstaged,
      String message,
      List<String> edits,
      @Nullable Undoes undoes) {
    boolean kept = false;
    if (!unstaged.isEmpty()) {
      kept = !areOnVoters(Decision.shardsOf(commit));
      speculative.log(new Command.Writes(unstaged, kept));
    }
    speculative.log(commit);
    if (!message.isEmpty() || !edits.isEmpty() || undoes != null) {
      speculative.log(new Command.Message(commit.stageKey(), message, edits, undoes));
    }
    return kept;
  }

  /** Answers with any reply, which may be that some commit, of any term, has been made. */
  void answer(int to, long call, Reply reply) {
    speculative.answer(new LogRequest.Answer(to, call, reply, /* mayBeKept= */ true));
  }

  private boolean areOnVoters(int[] shards) {
    for (int shard : shards) {
      if (!speculative.isCommittedBy(placement(shard).replicas())) {
        return false;
      }
    }
    return true;
  }

  private Topology.Placement placement(int shard) {
    return speculative.ledger().topology().shards().get(shard);
  }
}
