package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Write;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Refers a workstation to the {@linkplain HomeTable home} of the pages that it writes. There its
 * neighbours' values are at hand, and its writes share their messages with theirs.
 *
 * <p>A workstation that mostly changes hot objects is referred to the leader instead. Such changes
 * go one after another, and there each takes four hops instead of six.
 *
 * <p>Where every node is a replica of everything, no writer is referred for those reasons. But the
 * leader may order workstations away from any node, and close a slow one to referrals.
 */
public final class Affinity {
  /** A session's score rises with each change of a hot object, and falls with any other commit. */
  private static final int HOT_WRITER_SCORE = 3;

  /** Leaving the leader takes so many other commits in a row that chance will not bring it back. */
  private static final int HOT_WRITER_COMMITS = 64;

  /** About how many the leader is referred by all gateways, in a period. */
  private static final int MAX_HOT_WRITERS = 512;

  private static final long HOT_WRITERS_PERIOD_MICROS = 60_000_000;
  private static final int NODES_TO_SPARE_LEADER = 6;

  /** Between two referrals to one home, which pays a handshake and a cache's check for each. */
  private static final long REFERRAL_GAP_MICROS = 100_000;

  /** The same at the leader, whose writers slow every commit of the cluster. */
  private static final long LEADER_GAP_MICROS = 25_000;

  /** A session that has not followed its referral may get another after this long. */
  private static final long REPEAT_MICROS = 4_000_000;

  /** An older table may name a node that has died, or that now leads. */
  private static final long TABLE_LIFE_MICROS = 2_000_000;

  /** What one session's commits have shown. */
  static final class Evidence {
    private final RecentWrites writes = new RecentWrites();
    private int hotScore;

    /** Counts down from its last change of a hot object, in commits. Until 0 it is a hot writer. */
    private int hotWriterCommits;

    private long referableMicros = Long.MIN_VALUE;
  }

  private final AgentContext context;
  private final LogView log;
  private final LedgerView feed;
  private final Supplier<List<Writer>> writers;

  /** By home, when it may next be referred a session. */
  private final Int2LongOpenHashMap referralMicros = new Int2LongOpenHashMap();

  private final Period hotWritersPeriod = new Period(HOT_WRITERS_PERIOD_MICROS);
  private final Period measuring = new Period(PeerMessage.LoadReport.PERIOD_MICROS);
  private List<WriterLoad> loads = List.of();
  private HomeTable table = HomeTable.EMPTY;
  private long tableEndMicros = Long.MIN_VALUE;
  private List<Integer> roster = List.of();
  private List<Integer> closed = List.of();
  private int referredToLeader;
  private int turn;

  public Affinity(
      AgentContext context, LogView log, LedgerView feed, Supplier<List<Writer>> writers) {
    this.context = context;
    this.log = log;
    this.feed = feed;
    this.writers = writers;
  }

  /** Whether the leader is nobody's home. In a small cluster that would overload the rest. */
  public static boolean sparesLeader(Topology topology) {
    return topology.nodes().size() >= NODES_TO_SPARE_LEADER;
  }

  /** Whether that node is meant to. Most nodes of a large cluster have none. */
  public boolean hasWorkstations(int node) {
    return roster.isEmpty() || roster.contains(node) || node == log.leader();
  }

  /** The sessions that need a home, as lately measured. */
  public List<WriterLoad> loads() {
    if (measuring.isDue(context.now())) {
      loads = new ArrayList<>();
      for (Writer writer : writers.get()) {
        if (!staysAtLeader(writer)
            && writer.affinity.writes.load(context.now()) instanceof WriterLoad load) {
          loads.add(load);
        }
      }
    }
    return loads;
  }

  /** The nodes that a session may be sent to: those with the shard that it writes, or else all. */
  public List<Topology.Node> refugesFor(Writer writer) {
    Topology topology = feed.ledger().topology();
    List<Topology.Node> sound =
        topology.nodes().stream()
            .filter(node -> !node.draining() && !context.avoids(node.id()))
            .filter(node -> node.id() != log.leader() || !sparesLeader(topology))
            .toList();
    List<Topology.Node> open = preferring(sound, node -> roster.contains(node.id()));
    // The replicas of a large cluster's shard seldom serve, and the one that does would get all.
    return open.size() == sound.size()
            && writer.affinity.writes.load(context.now()) instanceof WriterLoad load
        ? preferring(open, node -> topology.places(Ids.shardOfPage(load.page()), node.id()))
        : open;
  }

  private static List<Topology.Node> preferring(
      List<Topology.Node> nodes, Predicate<Topology.Node> isBetter) {
    return nodes.stream().anyMatch(isBetter) ? nodes.stream().filter(isBetter).toList() : nodes;
  }

  public void onHomes(PeerMessage.Homes homes, Predicate<Writer> isActive) {
    table = homes.table();
    tableEndMicros = context.now() + TABLE_LIFE_MICROS;
    roster = homes.roster();
    closed = homes.closed();
    if (!homes.moves().isEmpty() && roster.contains(context.node())) {
      shed(homes.moves(), isActive);
    } else if (!homes.moves().isEmpty()) {
      writers.get().stream()
          .filter(writer -> isReferable(writer) && !staysAtLeader(writer))
          .forEach(writer -> refer(writer, nextOf(homes.moves()), true));
    }
    if (homes.emptiest() != 0) {
      List<Writer> all = writers.get();
      all.stream()
          .filter(writer -> isReferable(writer) && writer.affinity.hotWriterCommits == 0)
          .filter(writer -> writer.affinity.writes.isIdle(context.now()))
          .limit(Math.ceilDiv(all.size() * homes.permille(), 1000))
          .forEach(writer -> refer(writer, homes.emptiest(), false));
    }
  }

  /**
   * Learns from a commit.
   *
   * @param hot whether it queued to change a hot object
   */
  void onCommitted(Writer writer, List<Write> writes, boolean hot) {
    Evidence evidence = writer.affinity;
    evidence.hotScore = Math.clamp(evidence.hotScore + (hot ? 1L : -1L), 0, HOT_WRITER_SCORE);
    evidence.hotWriterCommits =
        hot ? HOT_WRITER_COMMITS : Math.max(0, evidence.hotWriterCommits - 1);
    Topology topology = feed.ledger().topology();
    if (topology.nodes().size() <= topology.copies()) {
      return;
    } else if (!hot) {
      evidence.writes.add(Ids.page(writes.get(writes.size() / 2).id()), context.now());
    }
    if (!isReferable(writer) || staysAtLeader(writer)) {
      return;
    } else if (evidence.hotScore == HOT_WRITER_SCORE) {
      referToLeader(writer);
    } else if (context.now() < tableEndMicros) {
      referHome(writer, sparesLeader(topology) ? log.leader() : 0);
    }
  }

  /**
   * Sends this gateway's part of a slow node's sessions away. Idle ones would gain nothing, and the
   * hot writers go last. A referral would wait for a moment without calls, which never comes here.
   */
  private void shed(List<Integer> moves, Predicate<Writer> isActive) {
    List<Writer> all = writers.get();
    List<Writer> active = all.stream().filter(isActive).toList();
    int sessions = Math.max(1, all.size() * context.tuning().gateways());
    active.stream()
        .filter(this::isReferable)
        .sorted(Comparator.comparing(this::staysAtLeader))
        .limit(Math.ceilDiv(moves.size() * active.size(), sessions))
        .forEach(writer -> tell(writer, nextOf(moves), Reply.Leave::new));
  }

  private int nextOf(List<Integer> moves) {
    return moves.get(Math.floorMod(turn++, moves.size()));
  }

  private boolean isReferable(Writer writer) {
    return context.now() >= writer.affinity.referableMicros;
  }

  private boolean staysAtLeader(Writer writer) {
    return writer.affinity.hotWriterCommits > 0 && log.leader() == context.node();
  }

  private void referHome(Writer writer, int spared) {
    int home = writer.affinity.writes.homeAwayFrom(context.node(), table);
    if (home != 0
        && home != spared
        && context.now() >= referralMicros.getOrDefault(home, Long.MIN_VALUE)) {
      boolean isUrgent = context.node() == spared;
      referralMicros.put(
          home, context.now() + (isUrgent ? LEADER_GAP_MICROS : REFERRAL_GAP_MICROS));
      refer(writer, home, isUrgent);
    }
  }

  private void referToLeader(Writer writer) {
    if (hotWritersPeriod.isDue(context.now())) {
      referredToLeader = 0;
    }
    int nodes = roster.isEmpty() ? feed.ledger().topology().nodes().size() : roster.size();
    if (referredToLeader <= MAX_HOT_WRITERS / (nodes * context.tuning().gateways())) {
      refer(writer, log.leader(), true);
      referredToLeader += isReferable(writer) ? 0 : 1;
    }
  }

  private void refer(Writer writer, int to, boolean isUrgent) {
    tell(writer, to, address -> new Reply.Redirect(address, isUrgent));
  }

  private void tell(Writer writer, int to, Function<String, Reply> advice) {
    feed.ledger()
        .topology()
        .node(to)
        .filter(node -> !node.draining() && !context.avoids(to) && !closed.contains(to))
        .ifPresent(
            node -> {
              writer.affinity.referableMicros = context.now() + REPEAT_MICROS;
              context.count(Counter.SESSIONS_REFERRED);
              writer.tell(advice.apply(node.address()));
            });
  }
}
