package dev.keelson.server.core;

import dev.keelson.server.ledger.Feed;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;

/**
 * Tells the sequencer that this node has started, before its replicas may count (I9).
 *
 * <p>Its last incarnation may have acknowledged staged writes that this disk lacks. The sequencer
 * numbers those that are deferred, and refuses the rest from then on. So a replica that has applied
 * the log up to the answer lacks nothing that any commit counts on it for.
 */
final class Readmission {
  private static final long RESEND_MICROS = 50_000;

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final Runnable then;
  private long call;

  /** The one in which the call was opened. */
  private long era;

  private long dueMicros;

  /** Runs the task once the node has applied all that was decided before it was readmitted. */
  Readmission(CoreContext context, Raft raft, Feed feed, Runnable then) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.then = then;
    ask();
  }

  private void ask() {
    era = raft.era();
    dueMicros = Long.MIN_VALUE;
    call = context.openCall((_, result) -> onAnswer((PeerMessage.CommitResult) result));
  }

  void tick() {
    if (context.now() >= dueMicros && raft.leader() != 0 && feed.identity() != 0) {
      dueMicros = context.now() + RESEND_MICROS;
      context.send(raft.leader(), new PeerMessage.Started(feed.identity(), call));
    }
  }

  private void onAnswer(PeerMessage.CommitResult answer) {
    context.closeCall(call);
    dueMicros = Long.MAX_VALUE;
    if (era == raft.era()) {
      raft.whenApplied(answer.index(), then, this::ask);
    } else {
      ask();
    }
  }
}
