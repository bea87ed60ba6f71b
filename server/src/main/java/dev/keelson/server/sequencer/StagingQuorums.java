package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Decision;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.PartResult;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the requests for decisions that were sent along with their writes, until a majority of each
 * written shard have said that those are durable (I1).
 *
 * <p>Each request ends once: it is passed on, or handed back to its gateway, which has the same
 * answers and deals with refusals and slow disks. An answer from before a replica restarted or
 * moved may be counted here, since the request is then refused for its placements.
 */
final class StagingQuorums {
  private static final long PATIENCE_MICROS = 80_000;

  private static final class Tally {
    final long sinceMicros;

    /** Each is a shard and a node. */
    final LongArrayList copies = new LongArrayList(3);

    /** The node that sent {@link #request}. */
    int gateway;

    /**
     * The request that waits for the quorums. It is null before it arrives, and once it is passed
     * on.
     */
    @Nullable Decide request;

    Tally(long sinceMicros) {
      this.sinceMicros = sinceMicros;
    }
  }

  private final AgentContext context;
  private final Supplier<Topology> topology;
  private final BiConsumer<Integer, Decide> onStaged;

  /** By stage key, oldest first. Answers may come before their request. */
  private final Long2ObjectLinkedOpenHashMap<Tally> tallies = new Long2ObjectLinkedOpenHashMap<>();

  StagingQuorums(
      AgentContext context, Supplier<Topology> topology, BiConsumer<Integer, Decide> onStaged) {
    this.context = context;
    this.topology = topology;
    this.onStaged = onStaged;
  }

  void onRequest(int gateway, Decide request) {
    Tally tally = tallyOf(request.commit().stageKey());
    tally.gateway = gateway;
    tally.request = request;
    passOnIfStaged(tally);
  }

  void onDurable(int replica, PeerMessage.Durable durable) {
    for (PartResult part : durable.parts()) {
      if (part.status() == PeerMessage.Status.OK) {
        Tally tally = tallyOf(part.key());
        tally.copies.add(copy(part.shard(), replica));
        passOnIfStaged(tally);
      }
    }
  }

  /** Forgets the node's answers, since it may come back without its disk. */
  void onLinkDown(int node) {
    tallies.values().forEach(tally -> tally.copies.removeIf((long copy) -> (int) copy == node));
  }

  void tick() {
    long overdueMicros = context.now() - PATIENCE_MICROS;
    while (!tallies.isEmpty() && tallies.get(tallies.firstLongKey()).sinceMicros < overdueMicros) {
      Tally late = tallies.removeFirst();
      if (late.request != null) {
        context.send(late.gateway, new PeerMessage.StageFirst(late.request.call()));
      }
    }
  }

  private Tally tallyOf(long key) {
    return tallies.computeIfAbsent(key, _ -> new Tally(context.now()));
  }

  private void passOnIfStaged(Tally tally) {
    if (!(tally.request instanceof Decide request)) {
      return;
    }
    for (int shard : Decision.shardsOf(request.commit())) {
      if (!hasMajority(tally, shard)) {
        return;
      }
    }
    tally.request = null;
    onStaged.accept(tally.gateway, request);
  }

  private boolean hasMajority(Tally tally, int shard) {
    if (!topology.get().hasShard(shard)) {
      return false;
    }
    Topology.Placement placement = topology.get().shards().get(shard);
    int copies = 0;
    for (int replica : placement.replicas()) {
      copies += tally.copies.contains(copy(shard, replica)) ? 1 : 0;
    }
    return copies >= placement.majority();
  }

  private static long copy(int shard, int node) {
    return (long) shard << Integer.SIZE | Integer.toUnsignedLong(node);
  }
}
