package dev.keelson.server.shard;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.History;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage.RangeAt;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from a peer the pages that are damaged in this node's store, and adds their versions
 * again under their own numbers, which hides the damaged ones. The replica serves meanwhile, and
 * nothing is discarded, so two replicas that are both damaged cannot lose a shard.
 */
final class PageRepairs {
  private static final long RETRY_MICROS = 5_000_000;

  private final CoreContext context;
  private final Feed feed;
  private final History history;
  private final ShardReader peers;
  private final IntFunction<@Nullable Replica> replicas;
  private final TreeSet<Long> damaged = new TreeSet<>();

  /** Where the next range starts, if that is in a damaged page. A large page takes several. */
  private long nextId;

  private boolean asking;
  private boolean unsaved;
  private long retryMicros = Long.MIN_VALUE;

  PageRepairs(
      CoreContext context,
      Feed feed,
      History history,
      ShardReader peers,
      IntFunction<@Nullable Replica> replicas) {
    this.context = context;
    this.feed = feed;
    this.history = history;
    this.peers = peers;
    this.replicas = replicas;
  }

  int waiting() {
    return damaged.size();
  }

  /** Whether all is repaired, but only in memory. Merges of those pages wait for a checkpoint. */
  boolean needsCheckpoint() {
    return unsaved && damaged.isEmpty();
  }

  void onCut() {
    unsaved = false;
  }

  void tick() {
    History.ReadView view = history.newest();
    damaged.addAll(view.stored().takeDamagedPages());
    view.close();
    askNext();
  }

  private void askNext() {
    if (asking || damaged.isEmpty() || context.now() < retryMicros) {
      return;
    }
    long page = Objects.requireNonNullElse(damaged.ceiling(Ids.page(nextId)), damaged.first());
    int shard = Ids.shardOfPage(page);
    Replica replica = replicas.apply(shard);
    if (replica == null) {
      damaged.removeIf(other -> Ids.shardOfPage(other) == shard);
    } else if (!replica.isReady()) {
      nextId = Ids.firstOf(shard + 1);
    } else {
      long fromId = page == Ids.page(nextId) ? nextId : Ids.of(page, 0);
      RangeAt range = new RangeAt(replica.applied(), fromId, 0);
      asking = true;
      peers.readFromOthers(shard, range, result -> onRange(replica, range, result));
    }
  }

  private void onRange(Replica replica, RangeAt range, ReadResult result) {
    asking = false;
    long shardEndId = Ids.firstOf(replica.shard() + 1);
    if (result.status() != Status.OK
        || range.snapshot() < feed.ledger().shard(replica.shard()).floor()
        || !replica.equals(replicas.apply(replica.shard()))
        || !replica.isReady()) {
      retryMicros = context.now() + RETRY_MICROS;
      nextId = shardEndId; // The other shards get their turn.
      return;
    }
    LongOpenHashSet replaced = new LongOpenHashSet();
    feed.replay(
        replica.shard(),
        range.snapshot(),
        decision -> replaced.addAll(LongArrayList.wrap(decision.idsOn(replica.shard()))));
    for (Version version : result.versions()) {
      // A version that has been replaced meanwhile is hidden anyway, and must not come back on top.
      long id = version.id();
      if (damaged.contains(Ids.page(id)) && !replaced.contains(id)) {
        history.add(id, version.number(), version.kind() == Version.Kind.DELETED, version.bytes());
      }
    }
    nextId = result.nextId() == 0 ? shardEndId : result.nextId();
    Set<Long> repaired = damaged.subSet(Ids.page(range.fromId()), Ids.page(nextId));
    context.count(Counter.PAGES_REPAIRED, repaired.size());
    unsaved |= !repaired.isEmpty();
    repaired.clear();
    if (!damaged.contains(Ids.page(nextId))) {
      nextId = Ids.of(Ids.page(nextId), 0);
    }
  }
}
