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

  /** Work gets through a backlog in spurts, so a single report of this gateway may show none. */
  private static final long BEHIND_MEMORY_MICROS = 1_000_000;

  /** An older table may name a node that has died, or that now leads. */
  private static final long TABLE_LIFE_MICROS = 2_000_000;

  /** What one session's commits have shown. */
  static final class Evidence {
    private final RecentWrites writes = new RecentWrites();
    private int hotScore;

    /** Counts down from its last change of a hot object, in commits. Until 0 it is a hot writer. */
    private int hotWriterCommits;

    private long referableMicros = Long.MIN_VALUE;

    /** Whether it was last told to leave, and not just referred. */
    private boolean isSentAway;
  }

  private final AgentContext context;
  private final int index;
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
  private List<Integer> fuller = List.of();
  private int referredToLeader;
  private int turn;
  private long behindUntilMicros = Long.MIN_VALUE;

  /** {@code index} is that of its gateway among the node's, from 0. */
  public Affinity(
      AgentContext context,
      int index,
      LogView log,
      LedgerView feed,
      Supplier<List<Writer>> writers) {
    this.context = context;
    this.index = index;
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

  /**
   * The nodes that a session may be sent to: those with the shard that it writes, or else all.
   * Closed ones are left out, unless too few would remain.
   */
  public List<Topology.Node> refugesFor(Writer writer) {
    Topology topology = feed.ledger().topology();
    List<Topology.Node> sound =
        topology.nodes().stream()
            .filter(node -> !node.draining() && !context.avoids(node.id()))
            .filter(node -> node.id() != log.leader() || !sparesLeader(topology))
            .toList();
    List<Topology.Node> serving = preferring(sound, node -> roster.contains(node.id()));
    List<Topology.Node> quick = serving.stream().filter(node -> isOpen(node.id())).toList();
    List<Topology.Node> open = 2 * quick.size() > serving.size() ? quick : serving;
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

  /** Hears whether this gateway's workstations have lately had a backlog. */
  public void setBehind(boolean isBehind) {
    if (isBehind) {
      behindUntilMicros = context.now() + BEHIND_MEMORY_MICROS;
    }
  }

  public void onHomes(PeerMessage.Homes homes, Predicate<Writer> isActive) {
    table = homes.table();
    tableEndMicros = context.now() + TABLE_LIFE_MICROS;
    roster = homes.roster();
    closed = homes.closed();
    fuller = homes.fuller();
    if (homes.isPiled()) {
      shed(
          homes.moves(),
          1,
          one -> !one.affinity.writes.belongsTo(context.node(), table, context.now()));
    } else if (!homes.moves().isEmpty() && roster.contains(context.node())) {
      // Idle ones would gain nothing.
      List<Writer> all = writers.get();
      shed(
          homes.moves(),
          all.stream().filter(isActive).count() / Math.max(1.0, all.size()),
          isActive);
    } else if (!homes.moves().isEmpty()) {
      writers.get().stream()
          .filter(writer -> isReferable(writer) && !staysAtLeader(writer))
          .forEach(
              writer -> order(writer, nextOf(homes.moves()), to -> new Reply.Redirect(to, true)));
    }
    if (homes.emptiest() != 0 && isOpen(homes.emptiest())) {
      List<Writer> all = writers.get();
      all.stream()
          .filter(writer -> isReferable(writer) && writer.affinity.hotWriterCommits == 0)
          .filter(writer -> writer.affinity.writes.isHomeless(context.node(), table, context.now()))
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
   * Sends this gateway's part of the node's sessions away, less those that are still on their way.
   * The hot writers stay at the leader, which their changes would pass anyway.
   *
   * @param part how much of the order to carry out
   */
  private void shed(List<Integer> moves, double part, Predicate<Writer> mayGo) {
    List<Writer> movable =
        writers.get().stream().filter(mayGo).filter(one -> !staysAtLeader(one)).toList();
    int gateways = context.tuning().gateways();
    List<Integer> places =
        new ArrayList<>(
            moves.subList(
                moves.size() * index / gateways,
                Math.ceilDiv(moves.size() * (index + 1), gateways)));
    // A referral loses no call, but waits for a moment without any, which a backlog never has.
    boolean isBehind = context.now() < behindUntilMicros;
    Predicate<Writer> isLeaving =
        one -> !isReferable(one) && (!isBehind || one.affinity.isSentAway);
    long leaving = movable.stream().filter(isLeaving).count();
    Function<String, Reply> advice =
        isBehind ? Reply.Leave::new : to -> new Reply.Redirect(to, true);
    for (Writer writer :
        movable.stream()
            .filter(isLeaving.negate())
            .sorted(
                Comparator.comparingLong((Writer one) -> one.affinity.referableMicros)
                    .thenComparing(one -> homeOf(one) == context.node()))
            .limit(Math.max(0, (long) Math.ceil(part * places.size()) - leaving))
            .toList()) {
      // One that goes to its home need not move again.
      Integer to = places.contains(homeOf(writer)) ? homeOf(writer) : nextOf(places);
      places.remove(/* element */ to);
      order(writer, to, advice);
    }
  }

  private int homeOf(Writer writer) {
    return writer.affinity.writes.homeBy(table, context.now());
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
    if (home == 0 || home == spared) {
      return;
    } else if (context.node() != spared) {
      if (isOpen(home) && !fuller.contains(home) && isTurnOf(home, REFERRAL_GAP_MICROS)) {
        refer(writer, home, false);
      }
    } else if (isTurnOf(home, LEADER_GAP_MICROS)) {
      // The leader's writers cannot wait for their home to open.
      List<Integer> refuges = refugesFor(writer).stream().map(Topology.Node::id).toList();
      refer(
          writer,
          (isOpen(home) && !context.avoids(home)) || refuges.isEmpty() ? home : nextOf(refuges),
          true);
    }
  }

  private boolean isTurnOf(int home, long gapMicros) {
    boolean isDue = context.now() >= referralMicros.getOrDefault(home, Long.MIN_VALUE);
    if (isDue) {
      referralMicros.put(home, context.now() + gapMicros);
    }
    return isDue;
  }

  private void referToLeader(Writer writer) {
    if (hotWritersPeriod.isDue(context.now())) {
      referredToLeader = 0;
    }
    int nodes = roster.isEmpty() ? feed.ledger().topology().nodes().size() : roster.size();
    if (isOpen(log.leader())
        && referredToLeader <= MAX_HOT_WRITERS / (nodes * context.tuning().gateways())) {
      refer(writer, log.leader(), true);
      referredToLeader += isReferable(writer) ? 0 : 1;
    }
  }

  private boolean isOpen(int node) {
    return !closed.contains(node);
  }

  private void refer(Writer writer, int to, boolean isUrgent) {
    tell(writer, to, Counter.SESSIONS_REFERRED, address -> new Reply.Redirect(address, isUrgent));
  }

  private void order(Writer writer, int to, Function<String, Reply> advice) {
    tell(writer, to, Counter.SESSIONS_SHED, advice);
  }

  private void tell(Writer writer, int to, Counter kind, Function<String, Reply> advice) {
    feed.ledger()
        .topology()
        .node(to)
        .filter(node -> !node.draining() && !context.avoids(to))
        .ifPresent(
            node -> {
              writer.affinity.referableMicros = context.now() + REPEAT_MICROS;
              context.count(kind);
              Reply reply = advice.apply(node.address());
              writer.affinity.isSentAway = reply instanceof Reply.Leave;
              writer.tell(reply);
            });
  }
}
