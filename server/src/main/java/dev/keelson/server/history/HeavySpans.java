package dev.keelson.server.history;

import dev.keelson.server.support.CoreContext;
import java.util.List;

/**
 * Saves the later commits of a span that one commit has made too heavy for the share. The horizon
 * rises only to that commit, {@link Backfill} copies the span's tail into patches, and then the
 * span goes.
 */
final class HeavySpans {
  /** After this long, as for lack of room, the tail goes with the span. */
  private static final long COPYING_MICROS = 60_000_000;

  private final CoreContext context;
  private final History history;

  HeavySpans(CoreContext context, History history) {
    this.context = context;
    this.history = history;
  }

  /** The commit after which a closed span's tail begins. That is its last, if it has no tail. */
  long headThrough(Span span) {
    return span.lastHeavyCommit > 0
            && span.saved
            && context.now() < span.tailGoesMicros
            && span.weightBytes() > context.host().history().budget().shareBytes() / 2
        ? span.lastHeavyCommit
        : span.lastCommit();
  }

  /** Whether the horizon has left only its tail. */
  boolean isDownToTail(Span span, long horizon) {
    return span.lastHeavyCommit > 0 && headThrough(span) <= horizon && horizon < span.lastCommit();
  }

  List<Want> tailsToCopy(ShardHistory shard, long horizon) {
    return history.spans.stream()
        .filter(span -> isDownToTail(span, horizon) && lacksCopy(shard, span, horizon))
        .<Want>map(span -> new Want.Tail(shard, span))
        .toList();
  }

  /** Whether only its tail is wanted, and saved patches have that. */
  boolean isReplaced(Span span, long horizon) {
    if (!isDownToTail(span, horizon)) {
      return false;
    }
    span.tailGoesMicros = Math.min(span.tailGoesMicros, context.now() + COPYING_MICROS);
    return history.unsavedPatches.isEmpty()
        && history.shards().stream().noneMatch(shard -> lacksCopy(shard, span, horizon));
  }

  private static boolean lacksCopy(ShardHistory shard, Span span, long horizon) {
    long from = Math.max(horizon, span.from.get(shard.shard));
    long through = span.through.get(shard.shard);
    List<ShardHistory.Patch> chain = shard.patchesFrom(from);
    return from < through && (chain.isEmpty() || chain.getLast().stretch().through() < through);
  }
}
