package dev.keelson.server.gateway;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.RunningQuantile;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Staged;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets short updates read hot objects with no reservation. The sequencer defers each change of such
 * an object for about as long as those updates take. So one that starts on the newest logged value
 * reaches the sequencer before the next change is numbered.
 */
final class HotReaders implements LedgerView.Listener {
  private static final int MAX_OBJECTS = 1024;

  /** An object's readers reserve it again once this many changes in a row were not deferred. */
  private static final int UNDEFERRED_CHANGES = 3;

  /** A reader is short if it takes up to three times as long as most do, and this much more. */
  private static final long SLACK_MILLIS = 8;

  /** The deferred values that one answer carries. If there are more, it carries none. */
  private static final long MAX_ANSWER_BYTES = 4 * SequencerLimits.MAX_SHOWN_COMMIT_BYTES;

  private final AgentContext context;
  private final LedgerView feed;
  private final RunningQuantile usualHoldMillis = new RunningQuantile(0.5);

  /** By object, the commit number up to which its changes are known to have been deferred. */
  private final Long2LongLinkedOpenHashMap deferredThrough = new Long2LongLinkedOpenHashMap();

  /** The ledger's deferred commits, in the order of the log. */
  private List<Command.Defer> deferred;

  /** The newest writes of those that may be shown, or null until they are asked for. */
  private @Nullable List<Reply.DeferredWrite> shown;

  private long batchMicros;

  HotReaders(AgentContext context, LedgerView feed) {
    this.context = context;
    this.feed = feed;
    this.deferred = feed.ledger().deferred();
    this.batchMicros = context.now();
  }

  @Override
  public void onBatch(Batch batch) {
    batchMicros = context.now();
    if (batch.commands().stream().anyMatch(Command.Defer.class::isInstance)
        || (!deferred.isEmpty() && feed.ledger().deferred().size() != deferred.size())) {
      followLedger();
    }
  }

  @Override
  public void onGap(long lastNumber) {
    followLedger();
  }

  /**
   * The request, with nothing optional if it would outlast a grace that suits most readers. In a
   * backlog near clients look distant too, so one that is not much slower than most is not slow.
   */
  Request.Reserve screen(Request.Reserve request) {
    if (request.slowMillis() > 0) {
      return request.slowMillis() <= 2 * usualHoldMillis.value()
          ? request.asQuick()
          : request.withNothingOptional();
    } else if (request.optional().pageCount() == 0) {
      return request;
    }
    usualHoldMillis.add(request.holdMillis());
    return request.holdMillis() <= 3 * usualHoldMillis.value() + SLACK_MILLIS
        ? request
        : request.withNothingOptional();
  }

  /** Whether this request can do without its optional objects. */
  boolean spares(Request.Reserve request) {
    return LongStream.of(request.optional().toArray()).anyMatch(this::isDeferredSteadily);
  }

  /** The answer to a request that is {@linkplain #spares spared} these objects. */
  Reply.Shown show(ObjectSet objects, List<Version> wanted) {
    List<Reply.DeferredWrite> all = shown != null ? shown : newestWrites();
    shown = all;
    List<Reply.DeferredWrite> writes =
        all.stream().anyMatch(one -> objects.contains(one.write().id())) ? all : List.of();
    context.count(Counter.RESERVATIONS_POOLED);
    context.count(Counter.DEFERRED_VALUES_SHOWN, writes.size());
    long micros = feed.ledger().timeMillis() * 1000 + context.now() - batchMicros;
    return new Reply.Shown(wanted, feed.ledger().commitNumber(), writes, micros);
  }

  private boolean isDeferredSteadily(long id) {
    return deferredThrough.containsKey(id)
        && feed.changes().count(id, deferredThrough.get(id)) < UNDEFERRED_CHANGES;
  }

  private void followLedger() {
    deferred.forEach(this::noteObjects); // Some have just been numbered.
    deferred = feed.ledger().deferred();
    deferred.forEach(this::noteObjects);
    shown = null;
  }

  private void noteObjects(Command.Defer commit) {
    if (commit.steady()) {
      for (Write write : commit.writes()) {
        deferredThrough.putAndMoveToLast(write.id(), feed.ledger().commitNumber());
        if (deferredThrough.size() > MAX_OBJECTS) {
          deferredThrough.removeFirstLong();
        }
      }
    }
  }

  private List<Reply.DeferredWrite> newestWrites() {
    Map<Long, Reply.DeferredWrite> newest = new TreeMap<>();
    for (Command.Defer commit : deferred) {
      if (commit.shown()) {
        for (Write write : commit.writes()) {
          newest.put(write.id(), new Reply.DeferredWrite(commit.commit().stageKey(), write));
        }
      }
    }
    long bytes = Staged.weightOf(newest.values().stream().map(Reply.DeferredWrite::write).toList());
    return bytes <= MAX_ANSWER_BYTES ? List.copyOf(newest.values()) : List.of();
  }
}
