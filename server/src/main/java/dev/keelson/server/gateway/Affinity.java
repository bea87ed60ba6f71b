package dev.keelson.server.gateway;

import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.Stager.Part;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;

/**
 * Refers a workstation that keeps writing to a shard elsewhere to one of its replicas. There its
 * neighbours' values are at hand, and its writes share their messages with the others'. Without
 * this every gateway talks to every node, and the larger the cluster, the less a message carries.
 *
 * <p>No node is referred more than an even share, so a shard that everyone writes does not attract
 * every session. The exception is that the leader, whose core every commit waits for, sends all its
 * writers away.
 *
 * <p>A workstation that mostly changes hot objects is referred to the leader instead. Such changes
 * go one after another, and there each takes four hops instead of six.
 */
final class Affinity {
  /**
   * The score at which a session is redirected. A commit to its home shard adds one, and any other
   * subtracts {@link #AGAINST}.
   */
  private static final int CONVINCING = 8;

  private static final int AGAINST = 3;

  /** What a change of a hot object adds to its own score. Any other commit subtracts as much. */
  private static final int HOT_WRITE = 3;

  /** Leaving the leader takes so many other commits in a row that chance will not bring it back. */
  private static final int HOT_WRITER_COMMITS = 64;

  /** About how many the leader is referred by all gateways, in a period. */
  private static final int MAX_HOT_WRITERS = 512;

  private static final long HOT_WRITERS_PERIOD_MICROS = 60_000_000;
  private static final int NODES_TO_SPARE_LEADER = 6;

  private final AgentContext context;
  private final CoreLink core;
  private final LedgerView feed;
  private final Sessions sessions;
  private final Int2IntOpenHashMap referredTo = new Int2IntOpenHashMap();
  private final Period hotWritersPeriod = new Period(HOT_WRITERS_PERIOD_MICROS);
  private int referred;
  private int referredToLeader;

  Affinity(AgentContext context, CoreLink core, LedgerView feed, Sessions sessions) {
    this.context = context;
    this.core = core;
    this.feed = feed;
    this.sessions = sessions;
  }

  /**
   * Learns from a commit.
   *
   * @param hot whether it queued to change a hot object
   */
  void onCommitted(Session session, List<Part> parts, boolean hot) {
    session.hotEvidence =
        Math.clamp(session.hotEvidence + (hot ? HOT_WRITE : -HOT_WRITE), 0, CONVINCING);
    session.hotWriterCommits = hot ? HOT_WRITER_COMMITS : Math.max(0, session.hotWriterCommits - 1);
    if (session.referred || parts.isEmpty()) {
      return;
    } else if (session.hotEvidence == CONVINCING) {
      referToLeader(session);
      return;
    } else if (staysAtLeader(session)) {
      return;
    }
    if (session.homeEvidence == 0) {
      session.homeShard = parts.getFirst().shard();
    }
    Part home = null;
    for (Part part : parts) {
      if (part.isOn(context.node()) && !sendsWritersAway()) {
        home = null;
        break;
      } else if (part.shard() == session.homeShard) {
        home = part;
      }
    }
    session.homeEvidence =
        Math.clamp(session.homeEvidence + (home == null ? -AGAINST : 1), 0, CONVINCING);
    if (home != null && session.homeEvidence == CONVINCING) {
      refer(session, home);
    }
  }

  /** Refers workstations to a node that has too few, unless that takes them from their shard. */
  void shed(int toNode, int count) {
    Topology topology = feed.ledger().topology();
    topology
        .node(toNode)
        .ifPresent(
            node ->
                sessions.all().stream()
                    .filter(
                        session ->
                            session.open && !session.referred && session.hotWriterCommits == 0)
                    .filter(
                        session ->
                            !topology.hasShard(session.homeShard)
                                || topology.shards().get(session.homeShard).isOn(toNode))
                    .limit(count)
                    .toList()
                    .forEach(session -> referTo(node, session)));
  }

  /** Whether the leader sends its writers away. In a small cluster that would overload the rest. */
  static boolean sparesLeader(Topology topology) {
    return topology.nodes().size() >= NODES_TO_SPARE_LEADER;
  }

  private boolean staysAtLeader(Session session) {
    return session.hotWriterCommits > 0 && core.leader() == context.node();
  }

  private boolean sendsWritersAway() {
    return core.leader() == context.node() && sparesLeader(feed.ledger().topology());
  }

  /** Only to a replica that answers, and not to the leader, which has enough to do. */
  private void refer(Session session, Part home) {
    Topology topology = feed.ledger().topology();
    int share = 1 + (sessions.all().size() + referred) / topology.nodes().size();
    home.answering()
        .filter(node -> node != core.leader() && !context.avoids(node))
        .filter(node -> sendsWritersAway() || referredTo.get(node) < share)
        .boxed()
        .flatMap(node -> topology.node(node).stream())
        .filter(node -> !node.draining())
        .min(Comparator.comparingInt(node -> referredTo.get(node.id())))
        .ifPresent(
            node -> {
              referred++;
              referredTo.addTo(node.id(), 1);
              referTo(node, session);
            });
  }

  private void referToLeader(Session session) {
    Topology topology = feed.ledger().topology();
    if (hotWritersPeriod.isDue(context.now())) {
      referredToLeader = 0;
    }
    int share = MAX_HOT_WRITERS / (topology.nodes().size() * context.tuning().gateways()) + 1;
    if (core.leader() != context.node()
        && !context.avoids(core.leader())
        && referredToLeader < share) {
      topology
          .node(core.leader())
          .filter(node -> !node.draining())
          .ifPresent(
              node -> {
                referredToLeader++;
                referTo(node, session);
              });
    }
  }

  private void referTo(Topology.Node node, Session session) {
    session.referred = true;
    context.count(Counter.SESSIONS_REFERRED);
    sessions.tell(session, new Reply.Redirect(node.address()));
  }
}
