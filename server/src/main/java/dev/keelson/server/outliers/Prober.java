package dev.keelson.server.outliers;

import static dev.keelson.server.wire.PeerMessage.NO_ECHO;

import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Latency;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage.Pulse;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Vitals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node's {@link Vitals}, and trades them with up to four peers, however large the
 * cluster is. Each pulse echoes the time in the peer's last one, so round trips need no replies.
 */
final class Prober {
  static final long PULSE_MICROS = 100_000;

  private static final long FRESH_MICROS = 1_500_000;
  private static final int STALL_SAMPLES = 5;

  /** Every third pulse, so that a sample has enough packets to show a loss. */
  private static final long HOST_SAMPLE_MICROS = 250_000;

  private static final int HOST_SAMPLES = 5;
  private static final int ROUND_TRIPS_PER_PEER = 3;

  /** A new process loads classes as it meets them, which makes any of its figures jump. */
  private static final long STARTING_MICROS = 5_000_000;

  private static final class Peer {
    /** Whether it is in another named zone, which may be far away. */
    boolean distant;

    long quickestMicros = Long.MAX_VALUE;
    long echoMicros = NO_ECHO;
    long heardMicros;
    boolean holdsWritesBack;
    long wakeDelayMicros;
    @Nullable Vitals vitals;
  }

  private final CoreContext context;
  private final Raft raft;
  private final LedgerView feed;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private final Period timingLog = new Period(PULSE_MICROS);
  private final Samples stalls = new Samples(STALL_SAMPLES);
  private final Period askingHost = new Period(HOST_SAMPLE_MICROS);
  private final Samples resent = new Samples(HOST_SAMPLES);
  private final Samples cpu = new Samples(HOST_SAMPLES);
  private final Samples wakeDelays = new Samples(HOST_SAMPLES);
  private final Samples traffic = new Samples(HOST_SAMPLES);
  private final Stopwatch fsync = new Stopwatch();
  private final Stopwatch feedLag = new Stopwatch();
  private Samples roundTrips = new Samples(1);
  private @Nullable Topology topology;
  private Set<Integer> roster = Set.of();
  private int leader;
  private final long startMicros;
  private long tickMicros;
  private long pulseDueMicros = Long.MIN_VALUE;
  private long longestStallMicros;

  /** While {@link #feedLag} runs, the index that a peer had applied when it started. */
  private long awaitedIndex;

  Prober(CoreContext context, Raft raft, LedgerView feed) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.tickMicros = context.now();
    this.startMicros = tickMicros;
  }

  /** Returns this node's vitals if it has just sent them, and otherwise null. */
  @Nullable Vitals tick() {
    long now = context.now();
    long stallMicros = now - tickMicros - CoreContext.TICK_MICROS;
    longestStallMicros = Math.max(longestStallMicros, stallMicros);
    tickMicros = now;
    if (now < pulseDueMicros) {
      return null;
    }
    // A CPU quota lets a process run once in 100 ms, which may be just too early for a whole
    // period.
    pulseDueMicros = now + (stallMicros > PULSE_MICROS / 2 ? PULSE_MICROS / 2 : PULSE_MICROS);
    stalls.add(longestStallMicros);
    longestStallMicros = 0;
    if (askingHost.isDue(now)) {
      resent.add(context.host().resentPerMille());
      cpu.add(context.host().cpuPercent());
      wakeDelays.add(1 + context.host().wakeDelayMicros());
      traffic.add(context.host().bytesPerSecond());
    }
    choosePeers(feed.ledger().topology());
    Vitals vitals =
        new Vitals(
            roundTrips.ranked(0),
            resent.median(),
            stalls.ranked(1),
            cpu.median(),
            traffic.ranked(HOST_SAMPLES - 1),
            fsync.typicalMicros(now),
            feedLag.typicalMicros(now));
    peers.forEach(
        (node, peer) -> {
          long echo =
              peer.echoMicros == NO_ECHO ? NO_ECHO : peer.echoMicros + now - peer.heardMicros;
          context.send(
              node,
              new Pulse(
                  feed.identity(),
                  now,
                  echo,
                  raft.appliedIndex(),
                  vitals,
                  context.holdsWritesBack(),
                  wakeDelayMicros()));
          peer.echoMicros = NO_ECHO;
        });
    return vitals;
  }

  /** Ends a step of the core. */
  void step() {
    if (!fsync.isRunning() && context.awaitsDisk() && timingLog.isDue(context.now())) {
      fsync.start(context.now());
      context.whenDurable(() -> context.time(Latency.LOG_WRITE, fsync.stop(context.now())));
    }
    if (feedLag.isRunning()) {
      if (raft.leader() == 0) {
        feedLag.cancel();
      } else if (raft.appliedIndex() >= awaitedIndex) {
        feedLag.stop(context.now());
      }
    }
  }

  void onPulse(int from, Pulse pulse) {
    Peer peer = peers.get(from);
    if (peer == null) {
      return;
    }
    long now = context.now();
    peer.vitals = pulse.vitals();
    peer.holdsWritesBack = pulse.holdsWritesBack();
    peer.wakeDelayMicros = pulse.wakeDelayMicros();
    peer.echoMicros = pulse.sentMicros();
    peer.heardMicros = now;
    long roundTrip = now - pulse.echoMicros();
    boolean isTimed = pulse.echoMicros() != NO_ECHO && roundTrip >= 0;
    if (isTimed) {
      context.time(Latency.PEER_ROUND_TRIP, roundTrip);
      peer.quickestMicros = Math.min(peer.quickestMicros, roundTrip);
      roundTrips.add(Math.max(1, roundTrip - (peer.distant ? peer.quickestMicros : 0)));
    }
    // The leader's pulse travels with its entries, so it cannot show that they are late.
    if (from != raft.leader() && !feedLag.isRunning() && !raft.isRejoining()) {
      awaitedIndex = pulse.appliedIndex();
      feedLag.start(now);
    }
  }

  /**
   * The vitals of the peers that have been heard lately, or none if that is under half of them or
   * this node is starting.
   */
  List<Vitals> ofPeers() {
    long since = context.now() - FRESH_MICROS;
    List<Vitals> fresh = new ArrayList<>();
    for (Peer peer : peers.values()) {
      if (peer.vitals != null && peer.vitals.isComplete() && peer.heardMicros > since) {
        fresh.add(peer.vitals);
      }
    }
    boolean starting =
        context.now() < startMicros + STARTING_MICROS && cpu.ranked(HOST_SAMPLES - 1) > 0;
    return starting || 2 * fresh.size() < peers.size() ? List.of() : fresh;
  }

  /**
   * Whether half of the peers hold writes back. They wait only for majorities, never for one node.
   */
  boolean arePeersOverloaded() {
    long since = context.now() - FRESH_MICROS;
    long overloaded =
        peers.values().stream()
            .filter(peer -> peer.holdsWritesBack && peer.heardMicros > since)
            .count();
    return overloaded > 0 && 2 * overloaded >= peers.size();
  }

  /** The median of about the last second, or 0 until there is one. */
  long wakeDelayMicros() {
    return wakeDelays.median();
  }

  /** The same by node, of the peers that have been heard lately. */
  Map<Integer, Long> peersWakeDelays() {
    Map<Integer, Long> delays = new TreeMap<>();
    peers.forEach(
        (node, peer) -> {
          if (peer.heardMicros > context.now() - FRESH_MICROS) {
            delays.put(node, peer.wakeDelayMicros);
          }
        });
    return delays;
  }

  /** How long the log has been waiting for one fsync, or 0. */
  long diskWaitMicros() {
    return fsync.elapsedMicros(context.now());
  }

  /**
   * In the ring of the nodes that have as much to do, its two neighbours and the two that are a
   * third of the way round. Those choose it in turn, and seldom all share its rack.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing a large topology would cost more than this.
  private void choosePeers(Topology latest) {
    if (latest == topology && roster.equals(context.roster()) && leader == raft.leader()) {
      return;
    }
    topology = latest;
    roster = context.roster();
    leader = raft.leader();
    List<Topology.Node> ring =
        latest.nodes().stream()
            .filter(node -> onlyStores(node.id()) == onlyStores(context.node()))
            .toList();
    Map<Integer, Peer> chosen = new TreeMap<>();
    if (latest.node(context.node()).orElse(null) instanceof Topology.Node self) {
      int far = Math.max(2, ring.size() / 3);
      for (int stride : new int[] {1, -1, far, -far}) {
        Topology.Node node = ring.get(Math.floorMod(ring.indexOf(self) + stride, ring.size()));
        Peer peer = peers.getOrDefault(node.id(), new Peer());
        peer.distant = !node.zone().equals(self.zone());
        chosen.put(node.id(), peer);
      }
      chosen.remove(self.id());
    }
    if (!chosen.keySet().equals(peers.keySet())) {
      roundTrips = new Samples(Math.max(1, ROUND_TRIPS_PER_PEER * chosen.size()));
      peers.clear();
      peers.putAll(chosen);
    }
  }

  /** Most nodes of a large cluster are nearly idle, and beside them any busy node stands out. */
  private boolean onlyStores(int node) {
    return !roster.isEmpty() && !roster.contains(node) && node != leader;
  }
}
