package dev.keelson.server.outliers;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.Outlier;
import dev.keelson.server.wire.Outlier.Reason;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Avoid;
import dev.keelson.server.wire.PeerMessage.Pulse;
import dev.keelson.server.wire.PeerMessage.SelfReport;
import dev.keelson.server.wire.Vitals;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's list of outliers, and acts if it is one itself: it hands the leadership over,
 * and has its gateways send their workstations away. While the list is empty, only pulses are sent.
 */
public final class Outliers {
  private static final Logger LOG = LoggerFactory.getLogger(Outliers.class);

  /** The list is soft state: the leader repeats it, and an entry that is not repeated expires. */
  private static final long REPEAT_MICROS = 500_000;

  /** The more nodes, the more often the list changes, and the more must be told. */
  private static final long REST_MICROS_PER_NODE = 1_000;

  private static final long EXPIRY_MICROS = 1_600_000;

  /** Commits go on without a slow disk, but not the feed once its log is stuck. */
  private static final long STUCK_DISK_MICROS = 1_000_000;

  /** A node that stalls for less can serve some workstations, and the leader finds how many. */
  private static final long STARVED_MICROS = 50_000;

  /** Such a wait is reported even if every node has it. */
  private static final long HUNG_DISK_MICROS = 3_000_000;

  private static final int FEW_OUTLIERS = 8;

  private static final long SLOW_EVACUATION_MICROS = 200_000;
  private static final long ORDERLY_EVACUATION_MICROS = 2_000_000;

  /** Hears what the rest of the node should do. */
  public interface Listener {
    /**
     * The outliers have changed.
     *
     * @param evacuationMicros over how long to send the workstations away, or 0 to keep them
     */
    void onAdvice(Set<Integer> avoided, long evacuationMicros);

    /** This node leads, and has stopped hearing from that one. */
    void onSilent(int node);
  }

  private record Entry(Outlier outlier, long expiryMicros) {}

  private final CoreContext context;
  private final Raft raft;
  private final LedgerView feed;
  private final Listener listener;
  private final Prober prober;
  private final Judge judge;
  private final LateLeader lateLeader = new LateLeader();
  private final Successors successors = new Successors();

  /**
   * What the leader has said. A node that leads or stops also keeps what others say of themselves.
   */
  private final Map<Integer, Entry> reported = new TreeMap<>();

  private Map<Integer, Outlier> current = Map.of();
  private @Nullable Outlier own;
  private Set<Integer> announced = Set.of();
  private long announcedMicros;
  private long evacuationMicros;
  private long slowLeaderTerm;
  private boolean stopping;

  public Outliers(CoreContext context, Raft raft, LedgerView feed, Listener listener) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.listener = listener;
    this.prober = new Prober(context, raft, feed);
    this.judge = new Judge(context.node(), context.now());
  }

  public void onMessage(int from, PeerMessage.ToOutliers message) {
    if (message.identity() != feed.identity()) {
      return;
    }
    switch (message) {
      case Pulse pulse -> prober.onPulse(from, pulse);
      case SelfReport report when leads() || stopping -> {
        reported.remove(from);
        report.diagnosis().forEach(this::note);
      }
      case Avoid avoid when from == raft.leader() -> {
        reported.clear();
        avoid.outliers().forEach(this::note);
        noteSlowLeader(reported.get(from) instanceof Entry entry ? entry.outlier : null);
      }
      case SelfReport _, Avoid _ -> {}
    }
  }

  /** That node has told this leader that it counts in all its groups. */
  public void onReady(int node) {
    successors.onReady(node, context.now());
  }

  /** The fittest to lead comes last. */
  public Comparator<Integer> byFitness() {
    return successors.byFitness(context.now());
  }

  public void tick() {
    if (prober.tick() instanceof Vitals vitals) {
      if (prober.arePeersOverloaded() || areManySlow()) {
        judge.onOverload(context.now());
      }
      judge.review(vitals, prober.ofPeers(), leads(), context.now());
      setOwn(stopping ? new Outlier(context.node(), Reason.STOPPING, 0, 0) : judge.diagnosis());
      handOverIfLate();
    }
    List<Integer> silent = raft.silentNodes();
    if (own != null || !silent.isEmpty() || !reported.isEmpty() || !current.isEmpty()) {
      update(silent);
    }
  }

  /** Ends a step of the core. */
  public void step() {
    prober.step();
  }

  /** Treats this node as an outlier from now on, because it is about to stop. */
  public void beginStop() {
    stopping = true;
  }

  /** Whether a node that is about to stop has handed over, or has nobody to hand over to. */
  public boolean hasHandedOver() {
    return own != null && own.reason() == Reason.STOPPING && (!hasRefuge() || follows());
  }

  /** Whether the gateways have been told to send their workstations away. */
  public boolean isEvacuating() {
    return evacuationMicros > 0;
  }

  public List<NodeStatus.Slow> status() {
    return current.values().stream().map(Outlier::toStatus).toList();
  }

  /** In words that follow the node's name, what it is waiting for. */
  public List<String> waiting() {
    long seconds = prober.diskWaitMicros() / 1_000_000;
    return isDiskHung()
        ? List.of("has waited " + seconds + " s for its disk to finish an fsync")
        : List.of();
  }

  public boolean isDiskHung() {
    return prober.diskWaitMicros() >= HUNG_DISK_MICROS;
  }

  private void setOwn(@Nullable Outlier diagnosis) {
    if (diagnosis != null && own == null) {
      context.count(Counter.TIMES_SLOW, stopping ? 0 : 1);
      LOG.info("Node {} {}", context.node(), diagnosis.describe());
    } else if (diagnosis == null && own != null) {
      LOG.info("Node {} is as quick as its peers again", context.node());
    }
    if ((diagnosis != null || own != null) && follows()) {
      List<Outlier> said = diagnosis == null ? List.of() : List.of(diagnosis);
      context.send(raft.leader(), new SelfReport(feed.identity(), said));
    }
    if (stopping && diagnosis != null) {
      // A leader that has handed over hears from no leader that its successors are stopping too.
      current.values().stream()
          .filter(other -> other.reason() == Reason.STOPPING && other.node() != context.node())
          .forEach(
              other ->
                  context.send(other.node(), new SelfReport(feed.identity(), List.of(diagnosis))));
    }
    own = diagnosis;
  }

  private void update(List<Integer> silent) {
    long now = context.now();
    reported.values().removeIf(entry -> now > entry.expiryMicros);
    Map<Integer, Outlier> next = new TreeMap<>();
    reported.forEach((node, entry) -> next.put(node, entry.outlier));
    for (int node : silent) {
      boolean known = current.get(node) instanceof Outlier was && was.reason() == Reason.SILENT;
      if (next.putIfAbsent(node, new Outlier(node, Reason.SILENT, 0, 0)) == null && !known) {
        listener.onSilent(node);
      }
    }
    next.remove(context.node());
    if (own != null) {
      next.put(context.node(), own);
    }
    boolean changed = !next.keySet().equals(current.keySet());
    current = next;
    long evacuation = wantedEvacuationMicros();
    if (changed || evacuation != evacuationMicros) {
      evacuationMicros = evacuation;
      listener.onAdvice(new TreeSet<>(next.keySet()), evacuation);
    }
    if (leads()) {
      lead(now);
    }
  }

  private void lead(long now) {
    long restMicros =
        current.keySet().equals(announced)
            ? REPEAT_MICROS
            : Math.min(REPEAT_MICROS, REST_MICROS_PER_NODE * feed.members().size());
    if (now >= announcedMicros + restMicros) {
      announced = current.keySet();
      announcedMicros = now;
      Avoid avoid = new Avoid(feed.identity(), List.copyOf(current.values()));
      feed.members().stream()
          .filter(node -> node != context.node())
          .forEach(node -> context.send(node, avoid));
    }
    noteSlowLeader(own);
    if (own != null && hasRefuge()) {
      boolean lacksCpu = own.reason() == Reason.CPU;
      // Its stalls may have a cause that other threads do not see. The mean wait is a part of one.
      long ownMicros = Math.max(prober.wakeDelayMicros(), own.value() / 4);
      raft.handOver(node -> !lacksCpu || !successors.isAsStarved(node, ownMicros));
    }
  }

  private void handOverIfLate() {
    long ownMicros = prober.wakeDelayMicros();
    Map<Integer, Long> peers = prober.peersWakeDelays();
    successors.onPulse(peers);
    if (lateLeader.review(
        leads() && !prober.ofPeers().isEmpty(), ownMicros, peers.values(), context.now())) {
      raft.handOver(node -> successors.isMuchBetter(node, ownMicros));
      if (!leads()) {
        LOG.info(
            "Node {} hands over, since its machine wakes threads {} us late",
            context.node(),
            ownMicros);
        lateLeader.onHandedOver(context.now());
      }
    }
  }

  private void noteSlowLeader(@Nullable Outlier leader) {
    if (leader != null && leader.reason() != Reason.STOPPING && slowLeaderTerm != raft.term()) {
      slowLeaderTerm = raft.term();
      judge.onSlowLeader(leader.reason(), context.now());
    }
  }

  private long wantedEvacuationMicros() {
    if (own == null || !hasRefuge() || !(stopping || judge.isAcute(context.now()))) {
      return 0;
    }
    return switch (own.reason()) {
      case STOPPING -> ORDERLY_EVACUATION_MICROS;
      case DISK -> own.value() > STUCK_DISK_MICROS ? SLOW_EVACUATION_MICROS : 0;
      case CPU -> own.value() > STARVED_MICROS ? SLOW_EVACUATION_MICROS : 0;
      default -> SLOW_EVACUATION_MICROS;
    };
  }

  /** Each node sees only four peers, and so not that a large cluster has a common cause. */
  private boolean areManySlow() {
    return current.values().stream().filter(one -> one.reason() != Reason.SILENT).count()
        > Math.max(FEW_OUTLIERS, feed.ledger().topology().nodes().size() / 10);
  }

  /** Whether most nodes are sound. Otherwise moving work would only move the trouble. */
  private boolean hasRefuge() {
    return 2 * current.size() < feed.ledger().topology().nodes().size();
  }

  private void note(Outlier outlier) {
    if (outlier.reason() != Reason.STOPPING && outlier.reason() != Reason.SILENT) {
      successors.onSlow(outlier.node(), context.now());
    }
    reported.put(outlier.node(), new Entry(outlier, context.now() + EXPIRY_MICROS));
  }

  private boolean leads() {
    return raft.leader() == context.node();
  }

  private boolean follows() {
    return raft.leader() != 0 && !leads();
  }
}
