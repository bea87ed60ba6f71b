package dev.keelson.server.shard;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.history.CommitLog;
import dev.keelson.server.history.HistorySources;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.ShardLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Hedging;
import dev.keelson.server.support.Latency;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Query;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import dev.keelson.server.wire.Staged;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets a read answered by some replica of a shard: this node's first, then another whenever one
 * declines or takes a few times longer than reads usually do. The first good answer wins.
 */
public final class ShardReader implements HistorySources {
  /** As the {@code since} of a range, it asks for all objects that exist, and no deletions. */
  public static final long LIVE_OBJECTS = -1;

  private static final long LONGEST_HEDGE_MICROS = 100_000;
  private static final long AFTER_DECLINE_MICROS = 20_000;
  private static final long AFTER_SILENCE_MICROS = 1_000_000;
  private static final long SUSPICION_MICROS = 2_000_000;

  /**
   * A replica that lost to a hedge is asked last for this many times as long as it was waited for.
   */
  private static final int SUSPICION_FACTOR = 20;

  private static final long UNCREDITED_VALUE_BYTES = 1 << 20;
  private static final long LARGE_TRANSFER_MICROS = 30_000;
  private static final long AT_HAND_MICROS = 1_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** A second request across the link between the sites would only fill that. */
  private static final long OTHER_SITE_HEDGE_MICROS = 2_000_000;

  /** Says where a mirror node copies a shard from, so that it crosses the link once. */
  public interface MirrorSources {
    /** Whether another node of this site has the shard whole. */
    boolean isAtThisSite(int shard);

    /** Whether it is this node's turn to get the shard from the main site. */
    boolean feeds(int shard);

    /** Whether a node of this site has nothing as late as what this one has applied. */
    boolean isLeftBehind(int node);

    /** Whether another node of this site is silent, or has yet to get all of a shard itself. */
    boolean mayLack(int node, int shard);
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final Set<Operation> operations = new LinkedHashSet<>();
  private final Int2LongOpenHashMap suspectedUntil = new Int2LongOpenHashMap();
  private final Hedging hedging = new Hedging(LONGEST_HEDGE_MICROS);
  private long nextHedgeMicros = NEVER;
  private int rotation;

  /** Null unless this node is at the second site. */
  private @Nullable MirrorSources mirror;

  public ShardReader(AgentContext context, LedgerView feed) {
    this.context = context;
    this.feed = feed;
    suspectedUntil.defaultReturnValue(Long.MIN_VALUE);
  }

  /**
   * Reads from any replica. The result comes later: within a few seconds, unless bytes move or a
   * disk is slow.
   *
   * @param creditBytes the most that it may hold in values
   */
  public void read(int shard, Query query, long creditBytes, Consumer<ReadResult> then) {
    start(shard, query, creditBytes, likelyBytes(query, creditBytes), List.of(), null, then);
  }

  /** Reads exact versions, up to the first that is too large to come without credit. */
  public void read(int shard, PeerMessage.Exactly query, Consumer<ReadResult> then) {
    read(shard, query, UNCREDITED_VALUE_BYTES, then);
  }

  /** Asks about the history. An answer holds about a megabyte at most. */
  public void read(int shard, PeerMessage.Past query, Consumer<ReadResult> then) {
    read(shard, query, PeerMessage.Read.ANY_SIZE, then);
  }

  void readFromOthers(int shard, Query query, Consumer<ReadResult> then) {
    readFromOthers(shard, query, 0, then);
  }

  @Override
  public void readWithout(
      List<Integer> unasked, int shard, Query query, Consumer<ReadResult> then) {
    PiecedAnswer pieced = query instanceof PeerMessage.Exactly ? new PiecedAnswer() : null;
    start(shard, query, PeerMessage.Read.ANY_SIZE, likelyBytes(query, 0), unasked, pieced, then);
  }

  /**
   * The peers whose word on the history no move should wait for. For the commit log those are the
   * dead. For a shard that waits to let a former replica go, they are its replicas and donors that
   * are gone.
   */
  @Override
  public List<Integer> unawaited(int shard) {
    Ledger ledger = feed.ledger();
    long deadMicros = context.tuning().deadNodeMicros();
    if (shard == CommitLog.SHARD) {
      return feed.everyMember().stream().filter(node -> ledger.isDead(node, deadMicros)).toList();
    } else if (!ledger.topology().hasShard(shard)) {
      return List.of();
    }
    Topology.Placement now = ledger.topology().siteOf(context.node()).shards().get(shard);
    return now.formerReplicas().isEmpty()
        ? List.of()
        : Stream.concat(now.replicas().stream(), now.donors().stream())
            .filter(node -> ledger.isGone(node, deadMicros))
            .toList();
  }

  @Override
  public boolean isOneLeaving(int shard) {
    Topology topology = feed.ledger().topology().siteOf(context.node());
    return topology.hasShard(shard)
        ? !topology.shards().get(shard).formerReplicas().isEmpty()
        : topology.stayingNodes() < topology.nodes().size();
  }

  @Override
  public boolean isGoneForGood(int node) {
    return feed.ledger().isGoneForGood(node, context.tuning().deadNodeMicros());
  }

  /** The same for an answer that is known to have about so many bytes at least. */
  void readFromOthers(int shard, Query query, long bytes, Consumer<ReadResult> then) {
    long likely = Math.max(likelyBytes(query, 0), Math.min(bytes, UNCREDITED_VALUE_BYTES));
    start(shard, query, PeerMessage.Read.ANY_SIZE, likely, List.of(context.node()), null, then);
  }

  public void setMirrorSources(@Nullable MirrorSources sources) {
    mirror = sources;
  }

  /** Whether to copy a shard now, and not wait for another mirror to get it first. */
  boolean mayCopy(int shard) {
    return mirror == null || mirror.isAtThisSite(shard) || mirror.feeds(shard);
  }

  public void onLinkDown(int node) {
    suspectedUntil.put(node, context.now() + SUSPICION_MICROS);
  }

  public void tick() {
    nextHedgeMicros = NEVER;
    List.copyOf(operations).forEach(Operation::tick);
  }

  /** Hedges the reads that are due before the next tick. */
  public void step() {
    if (operations.isEmpty()) {
      nextHedgeMicros = NEVER;
    } else if (context.now() >= nextHedgeMicros) {
      tick();
    }
    context.wakeBy(nextHedgeMicros);
  }

  private void start(
      int shard,
      Query query,
      long creditBytes,
      long likelyBytes,
      List<Integer> unasked,
      @Nullable PiecedAnswer pieced,
      Consumer<ReadResult> then) {
    Topology topology = feed.ledger().topology();
    List<Integer> nodes = holders(topology, shard);
    if (mirror != null && topology.hasMirrors()) {
      if (query instanceof PeerMessage.RangeAt && mirror.isAtThisSite(shard)) {
        nodes.clear();
      }
      nodes.addAll(0, holders(topology.mirrors(), shard));
      nodes.removeIf(mirror::isLeftBehind);
      if (query instanceof PeerMessage.Past && shard != CommitLog.SHARD) {
        // It may be waiting for this node, which would wait for its word that a baseline is gone.
        MirrorSources site = mirror;
        nodes.removeIf(node -> site.mayLack(node, shard));
      }
    } else if (shard == CommitLog.SHARD && topology.hasMirrors() && isOfThisEra(query)) {
      // While a switch-over moves the votes, a commit's record may reach only the old site.
      nodes.addAll(holders(topology.mirrors(), shard));
    }
    nodes.removeAll(unasked);
    Operation operation =
        new Operation(shard, query, creditBytes, likelyBytes, nodes, pieced, then);
    operations.add(operation);
    operation.askNext();
  }

  /** Whether it asks for history that no node can have which a take-over left behind. */
  private boolean isOfThisEra(Query query) {
    List<TakeOver> takeOvers = feed.ledger().takeOvers();
    long start = takeOvers.isEmpty() ? 0 : takeOvers.getLast().resumedAt();
    return switch (query) {
      case PeerMessage.StretchTo stretch -> stretch.needed() > start;
      case PeerMessage.VersionsIn versions -> versions.through() > start;
      default -> false;
    };
  }

  private int rank(int node, long now) {
    if (context.avoids(node)) {
      return 3;
    }
    return node == context.node() ? 0 : now < suspectedUntil.get(node) ? 2 : 1;
  }

  /** Those of one site, the best first. */
  private List<Integer> holders(Topology site, int shard) {
    Topology.Placement placement = shard == CommitLog.SHARD ? null : site.shards().get(shard);
    List<Integer> nodes =
        new ArrayList<>(
            placement == null
                ? site.nodes().stream().map(Topology.Node::id).toList()
                : placement.replicas());
    Collections.rotate(nodes, rotation++);
    if (placement != null) {
      nodes.addAll(placement.formerReplicas());
    }
    long now = context.now();
    nodes.sort(Comparator.comparingInt(node -> rank(node, now)));
    return nodes;
  }

  /** Only for how long an answer may take to begin. From then on, its bytes show. */
  private static long likelyBytes(Query query, long creditBytes) {
    if (query instanceof PeerMessage.PagesAt && Limits.isBulk(creditBytes)) {
      return creditBytes;
    }
    long objects =
        switch (query) {
          case PeerMessage.PagesAt pages ->
              pages.queries().stream().mapToLong(page -> Long.bitCount(page.mask())).sum();
          case PeerMessage.Exactly versions -> versions.ids().length;
          case PeerMessage.RangeAt _, PeerMessage.VersionsIn _, PeerMessage.Replaced _ -> 2048;
          // A replaced version takes several blocks to find.
          case PeerMessage.VersionsAt versions -> 4L * versions.ids().length;
          case PeerMessage.CommitsAt commits -> commits.numbers().length;
          case PeerMessage.VersionsOf versions -> versions.most();
          case PeerMessage.Past _ -> 64;
        };
    return 512 * objects;
  }

  private final class Operation {
    private final PeerMessage.Read read;
    private final List<Integer> nodes;
    private final Consumer<ReadResult> then;
    private final long startMicros = context.now();

    /** By place in {@code nodes}, when it may be asked again. */
    private final long[] notBefore;

    /** By place, whether it has been asked and has not answered. */
    private final boolean[] owes;

    /** Asking a second replica for a large read too soon would only double the traffic. */
    private final long transferMicros;

    /** When it began, or a replica last said that it is still reading. */
    private long progressMicros = startMicros;

    /** For a repair, the answers so far if they lack versions. The other replicas are heard too. */
    private @Nullable ReadResult incomplete;

    private int next;
    private int awaited;
    private long askedMicros;
    private long hedgeMicros;

    Operation(
        int shard,
        Query query,
        long creditBytes,
        long likelyBytes,
        List<Integer> nodes,
        @Nullable PiecedAnswer pieced,
        Consumer<ReadResult> then) {
      this.nodes = nodes;
      this.then = then;
      this.transferMicros = Staged.transferMicros(likelyBytes);
      this.notBefore = new long[nodes.size()];
      this.owes = new boolean[nodes.size()];
      Arrays.fill(notBefore, Long.MIN_VALUE);
      this.read =
          new PeerMessage.Read(
              feed.identity(),
              context.openCall(
                  (from, result) ->
                      onResult(
                          from,
                          pieced == null ? (ReadResult) result : pieced.with((ReadResult) result))),
              shard,
              query,
              creditBytes);
    }

    void askNext() {
      long now = context.now();
      awaited = 0;
      for (int tries = 0; tries < nodes.size() && awaited == 0; tries++) {
        int place = next++ % nodes.size();
        if (clockAt(place) >= notBefore[place]) {
          owes[place] = true;
          notBefore[place] = now + AFTER_SILENCE_MICROS + 2 * transferMicros;
          awaited = nodes.get(place);
          context.send(awaited, read);
        }
      }
      askedMicros = now;
      hedgeMicros = now + (awaited == 0 ? AgentContext.TICK_MICROS : patienceMicros());
      nextHedgeMicros = Math.min(nextHedgeMicros, hedgeMicros);
    }

    private long patienceMicros() {
      if (mirror != null && !feed.ledger().topology().isMirror(awaited)) {
        return OTHER_SITE_HEDGE_MICROS;
      }
      return transferMicros > LARGE_TRANSFER_MICROS
          ? Math.max(LONGEST_HEDGE_MICROS, hedging.patientDelayMicros()) + 2 * transferMicros
          : hedging.patientDelayMicros() + transferMicros;
    }

    void tick() {
      long now = context.now();
      if (nodes.isEmpty()) {
        fail(Status.TOO_OLD); // There is no other replica to ask.
      } else if (incomplete != null) {
        finishIfAllAreHeard(incomplete);
      } else if (tooOld() > nodes.size() / 2
          && !(read.query() instanceof PeerMessage.Exactly)
          && slowestClock() > startMicros + AFTER_SILENCE_MICROS) {
        fail(Status.OUT_OF_REACH);
      } else if (slowestClock()
          > progressMicros + ShardLimits.READ_DEADLINE_MICROS + 2 * transferMicros) {
        fail(tooOld() > 0 ? Status.OUT_OF_REACH : Status.NOT_READY);
      } else if (now >= hedgeMicros && mayBeArriving()) {
        suspectedUntil.put(awaited, now + SUSPICION_MICROS); // The next read tries another.
      } else if (now >= hedgeMicros) {
        if (awaited != 0) {
          long waited = now - askedMicros;
          suspectedUntil.put(awaited, now + Math.min(SUSPICION_FACTOR * waited, SUSPICION_MICROS));
          hedging.onHedge();
          context.count(Counter.READS_RETRIED);
        }
        askNext();
      } else {
        nextHedgeMicros = Math.min(nextHedgeMicros, hedgeMicros);
      }
    }

    /** A small answer is cheap to ask for twice, and an outlier is not worth waiting for. */
    private boolean mayBeArriving() {
      return awaited != 0
          && read.covers(UNCREDITED_VALUE_BYTES + 1)
          && !context.avoids(awaited)
          && context.linkNow(awaited) < hedgeMicros;
    }

    private long clockAt(int place) {
      return owes[place] ? context.linkNow(nodes.get(place)) : context.now();
    }

    private long slowestClock() {
      long micros = context.now();
      for (int place = 0; place < owes.length; place++) {
        micros = Math.min(micros, clockAt(place));
      }
      return micros;
    }

    private void onResult(int from, ReadResult result) {
      if (result.status() == Status.WORKING) {
        if (context.now() - startMicros < ShardLimits.SLOW_READ_MICROS) {
          progressMicros = context.now();
        }
        return;
      } else if (incomplete != null || isIncompleteRepair(result)) {
        onRepairAnswer(from, result);
        return;
      } else if (result.status() == Status.OK || result.status() == Status.TOO_LARGE) {
        long micros = context.now() - startMicros;
        context.time(Latency.SHARD_READ, micros);
        // Most local reads take no time, which says nothing about the others.
        if (transferMicros <= LARGE_TRANSFER_MICROS
            && (from != context.node() || micros > AT_HAND_MICROS)) {
          hedging.onAnswer(micros);
        }
        finish(result);
        return;
      }
      owes[nodes.indexOf(from)] = false;
      notBefore[nodes.indexOf(from)] =
          result.status() == Status.TOO_OLD ? NEVER : context.now() + AFTER_DECLINE_MICROS;
      if (tooOld() == nodes.size() || (result.status() == Status.TOO_OLD && isBeforeHorizon())) {
        fail(Status.TOO_OLD);
      } else if (from == awaited) {
        askNext();
      }
    }

    private boolean isIncompleteRepair(ReadResult result) {
      return read.query() instanceof PeerMessage.Exactly
          && read.creditBytes() == PeerMessage.Read.ANY_SIZE
          && RepairAnswers.lacksVersions(result);
    }

    private void onRepairAnswer(int from, ReadResult result) {
      if (incomplete == null) {
        incomplete = result;
        askedMicros = context.now();
        for (int place = 0; place < nodes.size(); place++) {
          if (!owes[place] && notBefore[place] != NEVER) {
            owes[place] = true;
            context.send(nodes.get(place), read);
          }
        }
      } else if (result.status() == Status.OK) {
        incomplete = RepairAnswers.merge(incomplete, result);
      }
      owes[nodes.indexOf(from)] = false;
      finishIfAllAreHeard(incomplete);
    }

    /**
     * A replica must not wait for one that is absent or slow, so it goes on with a gap. That gives
     * nothing up: the other keeps what it has, for a {@link PiecedAnswer}.
     */
    private void finishIfAllAreHeard(ReadResult best) {
      boolean isAnyAwaited = false;
      for (int place = 0; place < nodes.size(); place++) {
        isAnyAwaited |=
            owes[place]
                && !context.avoids(nodes.get(place))
                && clockAt(place) < askedMicros + AFTER_SILENCE_MICROS;
      }
      if (!isAnyAwaited || !RepairAnswers.lacksVersions(best)) {
        finish(best);
      }
    }

    /** No replica is bound to have such a commit, so a silent one is not waited for. */
    private boolean isBeforeHorizon() {
      long commit =
          switch (read.query()) {
            case PeerMessage.PagesAt pages -> pages.snapshot();
            case PeerMessage.RangeAt range -> range.snapshot();
            case PeerMessage.CommitsAfter commits -> commits.after();
            default -> Long.MAX_VALUE;
          };
      return !feed.ledger().history().keeps(commit);
    }

    private long tooOld() {
      return Arrays.stream(notBefore).filter(micros -> micros == NEVER).count();
    }

    private void fail(Status status) {
      finish(new ReadResult(read.call(), status, List.of(), 0));
    }

    private void finish(ReadResult result) {
      context.closeCall(read.call());
      operations.remove(this);
      then.accept(result);
    }
  }
}
