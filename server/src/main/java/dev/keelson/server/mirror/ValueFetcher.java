package dev.keelson.server.mirror;

import static dev.keelson.server.support.AgentContext.check;

import dev.keelson.protocol.Version;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.MirroredShards;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Fetches the values that a mirror node's unapplied entries need, and stages them. */
final class ValueFetcher {
  private static final int REQUEST_IDS = 2048;
  private static final long REQUEST_BYTES = 512 << 10;

  /** A neighbour has only so much room for requests that wait. */
  private static final int MAX_ASKED_OF_NEIGHBOURS = 4;

  /** The main site's replicas decline reads once too many wait. */
  private static final int MAX_REQUESTS = 1024;

  /** After this long with nothing but failures, it lets another node feed. */
  private static final long FAILING_MICROS = 3_000_000;

  /** The values of a want from one place in its ids up to another. */
  private record Part(Want want, int from, int to) {}

  /** What is to be asked of one shard, oldest first. */
  private static final class Queue {
    final ArrayDeque<Part> parts = new ArrayDeque<>();
    long dueMicros = Long.MIN_VALUE;
    int askedOfNeighbours;
  }

  private final CoreContext context;
  private final Feed feed;
  private final Raft raft;
  private final MirroredShards shards;
  private final Sources sources;
  private final Consumer<Want> onGone;
  private final LinkWindow window = new LinkWindow();
  private final Map<Integer, Queue> queues = new HashMap<>();

  /** The shards that have something to ask for. They take turns. */
  private final SequencedSet<Integer> waiting = new LinkedHashSet<>();

  private final Set<Request> requests = new LinkedHashSet<>();

  /** When a request to the main site first failed since the last that succeeded, or never. */
  private long failingSinceMicros = Long.MAX_VALUE;

  /**
   * @param onGone is told of a want whose values the other node has dropped from its history
   */
  ValueFetcher(
      CoreContext context,
      Feed feed,
      Raft raft,
      MirroredShards shards,
      Sources sources,
      Consumer<Want> onGone) {
    this.context = context;
    this.feed = feed;
    this.raft = raft;
    this.shards = shards;
    this.sources = sources;
    this.onGone = onGone;
  }

  /** A node that has stopped feeding makes no requests that could succeed, so it tries again. */
  boolean reachesMainSite() {
    if (failingSinceMicros < context.now() - 2 * FAILING_MICROS) {
      failingSinceMicros = Long.MAX_VALUE;
    }
    return failingSinceMicros > context.now() - FAILING_MICROS;
  }

  void fetch(Want want) {
    if (want.isComplete()) {
      stage(want);
    } else {
      queueOf(want.shard).parts.add(new Part(want, 0, want.ids.length));
      waiting.add(want.shard);
    }
  }

  /**
   * @param latest the topology at the log's end, which says where the replicas are now
   */
  void step(Topology latest) {
    for (int shard : List.copyOf(waiting)) {
      Queue queue = queueOf(shard);
      if (context.now() >= queue.dueMicros && ask(shard, queue, latest)) {
        queue.dueMicros = context.now() + MirrorLimits.FETCH_PERIOD_MICROS;
        waiting.addLast(shard);
      }
      if (queue.parts.isEmpty()) {
        waiting.remove(shard);
      }
    }
  }

  void tick() {
    for (Request request : List.copyOf(requests)) {
      long waited = context.linkNow(request.node) - request.sentMicros;
      if (waited > (request.isOfNeighbour ? MirrorLimits.FRESH_MICROS : window.patienceMicros())) {
        if (!request.isOfNeighbour) {
          window.onTimeout(waited);
        }
        sources.suspect(request.node);
        request.fail();
      }
    }
    if (raft.leader() == 0) {
      window.onOutage();
    }
  }

  void onLinkDown(int node) {
    sources.suspect(node);
    List.copyOf(requests).stream().filter(one -> one.node == node).forEach(Request::fail);
  }

  void close() {
    requests.forEach(request -> context.closeCall(request.call));
  }

  /** Returns whether it has sent anything. */
  private boolean ask(int shard, Queue queue, Topology latest) {
    boolean hasAsked = false;
    while (queue.parts.peek() instanceof Part first && requests.size() < MAX_REQUESTS) {
      if (first.want.isEnded()) {
        queue.parts.removeFirst();
        continue;
      }
      int neighbour = sources.neighbourFor(shard, first.want.entry);
      if (neighbour != 0 && queue.askedOfNeighbours < MAX_ASKED_OF_NEIGHBOURS) {
        requests.add(new Request(shard, neighbour, true, REQUEST_BYTES));
      } else if (neighbour == 0 && window.room() > 0 && raft.isWithinLeadersLog()) {
        // A main site that was rolled back would have other values under the same numbers.
        long bytes = Math.min(window.room(), REQUEST_BYTES);
        requests.add(new Request(shard, sources.replicaOf(shard, latest), false, bytes));
      } else {
        break;
      }
      hasAsked = true;
    }
    return hasAsked;
  }

  private Queue queueOf(int shard) {
    return queues.computeIfAbsent(shard, _ -> new Queue());
  }

  private void stage(Want want) {
    shards.stage(want.asStaged());
    want.end();
  }

  /** One call for the first values of a shard's queue. */
  private final class Request {
    final int node;
    final boolean isOfNeighbour;
    final long call = context.openCall((_, result) -> onResult((ReadResult) result));
    final long sentMicros = context.now();
    private final int shard;
    private final Queue queue;
    private final List<Part> parts = new ArrayList<>();
    private long bytes;

    Request(int shard, int node, boolean isOfNeighbour, long mostBytes) {
      this.shard = shard;
      this.node = node;
      this.isOfNeighbour = isOfNeighbour;
      queue = queueOf(shard);
      LongArrayList ids = new LongArrayList();
      LongArrayList numbers = new LongArrayList();
      while (ids.size() < REQUEST_IDS && bytes < mostBytes && !queue.parts.isEmpty()) {
        Part part = queue.parts.removeFirst();
        long fitting = Math.ceilDiv(mostBytes - bytes, part.want.bytesOfOneValue());
        int to = (int) Math.min(part.to, part.from + Math.min(fitting, REQUEST_IDS - ids.size()));
        if (to < part.to) {
          queue.parts.addFirst(new Part(part.want, to, part.to));
        }
        parts.add(new Part(part.want, part.from, to));
        for (int i = part.from; i < to; i++) {
          ids.add(part.want.ids[i]);
          numbers.add(part.want.decision.number());
          bytes += part.want.bytesOfOneValue();
        }
      }
      if (isOfNeighbour) {
        queue.askedOfNeighbours++;
      } else {
        window.onAsked(bytes);
      }
      var query = new PeerMessage.Exactly(ids.toLongArray(), numbers.toLongArray());
      context.send(
          node,
          new PeerMessage.Read(feed.identity(), call, shard, query, PeerMessage.Read.ANY_SIZE));
    }

    void fail() {
      if (!isOfNeighbour) {
        failingSinceMicros = Math.min(failingSinceMicros, context.now());
      }
      end(parts);
    }

    private void onResult(ReadResult result) {
      if (result.status() == PeerMessage.Status.WORKING) {
        return;
      } else if (result.status() != PeerMessage.Status.OK) {
        if (!isOfNeighbour || sources.hasPassed(node, parts.getFirst().want.entry)) {
          sources.suspect(node);
        }
        fail();
        return;
      } else if (!isOfNeighbour) {
        failingSinceMicros = Long.MAX_VALUE;
        window.onAnswered(bytes, context.now() - sentMicros);
        context.count(Counter.MIRROR_BYTES_FETCHED, ReadResult.valueBytes(result.versions()));
      }
      Iterator<Version> versions = result.versions().iterator();
      List<Part> left = new ArrayList<>();
      for (Part part : parts) {
        int place = part.from;
        for (; place < part.to && versions.hasNext(); place++) {
          take(part.want, part.want.ids[place], versions.next());
        }
        if (place < part.to) {
          left.add(new Part(part.want, place, part.to));
        }
      }
      if (!left.isEmpty()) {
        queue.dueMicros = Long.MIN_VALUE;
      }
      end(left);
    }

    private void take(Want want, long id, Version version) {
      check(
          version.id() == id && version.number() >= want.decision.number(),
          "a peer answers with the version asked for");
      if (want.isEnded()) {
        return;
      } else if (version.kind() == Version.Kind.WITHHELD) {
        want.abandon();
        onGone.accept(want);
        return;
      }
      want.add(version);
      if (want.isComplete()) {
        stage(want);
      }
    }

    /** Puts back what it has not brought, in the order of the log. */
    private void end(List<Part> left) {
      context.closeCall(call);
      requests.remove(this);
      if (isOfNeighbour) {
        queue.askedOfNeighbours--;
      } else {
        window.onEnded(bytes);
      }
      if (!left.isEmpty()) {
        List<Part> first = new ArrayList<>(left);
        long lastNumber = left.getLast().want.decision.number();
        while (queue.parts.peek() instanceof Part next
            && next.want.decision.number() < lastNumber) {
          first.add(queue.parts.removeFirst());
        }
        first.sort(Comparator.comparingLong(part -> part.want.decision.number()));
        first.reversed().forEach(queue.parts::addFirst);
        waiting.add(shard);
      }
    }
  }
}
