package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Decision;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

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

  private static final class Round {
    final long sinceMicros;

    /** By node, the places that it has confirmed. */
    final Int2LongArrayMap confirmed = new Int2LongArrayMap(4);

    int gateway;

    /** Empty before they arrive, and once all are passed on. */
    List<Decide> requests = List.of();

    long firstPlaces;

    /** The first places of the requests that still wait. */
    long waiting;

    Round(long sinceMicros) {
      this.sinceMicros = sinceMicros;
    }

    /** The request that begins at the place with this bit. */
    Decide requestAt(long firstPlace) {
      return requests.get(Long.bitCount(firstPlaces & (firstPlace - 1)));
    }

    /** The places from that one up to the next request's. */
    long placesFrom(long firstPlace) {
      return Long.lowestOneBit(firstPlaces & (-firstPlace << 1)) - firstPlace;
    }
  }

  private final AgentContext context;
  private final Supplier<Topology> topology;
  private final BiConsumer<Integer, Decide> onStaged;

  /** Oldest first. Answers may come before their requests. */
  private final Long2ObjectLinkedOpenHashMap<Round> rounds = new Long2ObjectLinkedOpenHashMap<>();

  StagingQuorums(
      AgentContext context, Supplier<Topology> topology, BiConsumer<Integer, Decide> onStaged) {
    this.context = context;
    this.topology = topology;
    this.onStaged = onStaged;
  }

  void onRequests(int gateway, PeerMessage.DecideRound message) {
    Round round = roundOf(message.round());
    round.gateway = gateway;
    round.requests = message.requests();
    round.firstPlaces = message.firstPlaces();
    round.waiting = message.firstPlaces();
    passOnStaged(round, round.confirmed.isEmpty() ? 0 : -1);
  }

  void onDurable(int replica, PeerMessage.RoundDurable message) {
    Round round = roundOf(message.round());
    round.confirmed.put(replica, round.confirmed.get(replica) | message.places());
    passOnStaged(round, message.places());
  }

  /** Forgets the node's answers, since it may come back without its disk. */
  void onLinkDown(int node) {
    rounds.values().forEach(round -> round.confirmed.remove(node));
  }

  void tick() {
    long overdueMicros = context.now() - PATIENCE_MICROS;
    while (!rounds.isEmpty() && rounds.get(rounds.firstLongKey()).sinceMicros < overdueMicros) {
      Round late = rounds.removeFirst();
      for (long rest = late.waiting; rest != 0; rest &= rest - 1) {
        long call = late.requestAt(Long.lowestOneBit(rest)).call();
        context.send(late.gateway, new PeerMessage.StageFirst(call));
      }
    }
  }

  private Round roundOf(long id) {
    return rounds.computeIfAbsent(id, _ -> new Round(context.now()));
  }

  /** Looks at the requests that have any of these places. */
  private void passOnStaged(Round round, long places) {
    for (long rest = round.waiting; rest != 0; rest &= rest - 1) {
      long first = Long.lowestOneBit(rest);
      if ((round.placesFrom(first) & places) != 0 && isStaged(round, first)) {
        round.waiting &= ~first;
        onStaged.accept(round.gateway, round.requestAt(first));
      }
    }
    if (round.waiting == 0) {
      round.requests = List.of();
    }
  }

  private boolean isStaged(Round round, long firstPlace) {
    long place = firstPlace;
    for (int shard : Decision.shardsOf(round.requestAt(firstPlace).commit())) {
      if (!hasMajority(round, place, shard)) {
        return false;
      }
      place <<= 1;
    }
    return true;
  }

  private boolean hasMajority(Round round, long place, int shard) {
    if (!topology.get().hasShard(shard)) {
      return false;
    }
    Topology.Placement placement = topology.get().shards().get(shard);
    int copies = 0;
    for (int i = 0; i < placement.replicas().size(); i++) {
      int replica = placement.replicas().get(i);
      copies += (round.confirmed.get(replica) & place) != 0 ? 1 : 0;
    }
    return copies >= placement.majority();
  }
}
