package dev.keelson.server.history;

import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.PeerMessage.Exactly;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The versions that a shard got up to some commit, as far back as the ledger has their decisions.
 * They are asked for in the order of their commits.
 */
final class DecidedWrites {
  private static final int IDS_IN_A_QUERY = 2048;

  private final long from;
  private final LongArrayList ids = new LongArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private int received;

  /** Those after the number {@code least} at the earliest. */
  DecidedWrites(Feed feed, int shard, long least, long through) {
    Ledger.ShardNotes notes = feed.ledger().shard(shard);
    long kept = Math.min(through, notes.floor());
    from =
        Math.max(least, kept <= notes.replayThrough() ? Math.min(kept, notes.replayAfter()) : kept);
    feed.replay(
        shard,
        from,
        through,
        decision -> {
          for (long id : decision.idsOn(shard)) {
            ids.add(id);
            numbers.add(decision.number());
          }
        });
  }

  /** The number after which none is missing. */
  long from() {
    return from;
  }

  boolean areAllReceived() {
    return received == ids.size();
  }

  Exactly nextQuery() {
    int end = Math.min(ids.size(), received + IDS_IN_A_QUERY);
    return new Exactly(
        ids.subList(received, end).toLongArray(), numbers.subList(received, end).toLongArray());
  }

  void onReceived(int versions) {
    received += versions;
  }
}
