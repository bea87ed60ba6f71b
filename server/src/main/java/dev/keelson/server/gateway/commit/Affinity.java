package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Reply;
import dev.keelson.server.gateway.commit.Stager.Part;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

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
public final class Affinity {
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

  /** What one session's commits have shown. */
  static final class Evidence {
    /** The shard that it seems to work in or -1, and how strongly so. */
    int homeShard = -1;

    private int homeEvidence;

    /** How strongly it seems to be one that keeps changing hot objects. */
    private int hotEvidence;

    /** Counts down from its last such change, in commits. Until 0 it stays where it is. */
    private int hotWriterCommits;

    private boolean referred;
  }

  private final AgentContext context;
  private final LogView log;
  private final LedgerView feed;
  private final Supplier<List<Writer>> writers;
  private final Int2IntOpenHashMap referredTo = new Int2IntOpenHashMap();
  private final Period hotWritersPeriod = new Period(HOT_WRITERS_PERIOD_MICROS);
  private int referred;
  private int referredToLeader;

  public Affinity(
      AgentContext context, LogView log, LedgerView feed, Supplier<List<Writer>> writers) {
    this.context = context;
    this.log = log;
    this.feed = feed;
    this.writers = writers;
  }

  /**
   * Learns from a commit.
   *
   * @param hot whether it queued to change a hot object
   */
  void onCommitted(Writer writer, List<Part> parts, boolean hot) {
    writer.affinity.hotEvidence =
        Math.clamp(writer.affinity.hotEvidence + (hot ? HOT_WRITE : -HOT_WRITE), 0, CONVINCING);
    writer.affinity.hotWriterCommits =
        hot ? HOT_WRITER_COMMITS : Math.max(0, writer.affinity.hotWriterCommits - 1);
    if (writer.affinity.referred || parts.isEmpty()) {
      return;
    } else if (writer.affinity.hotEvidence == CONVINCING) {
      referToLeader(writer);
      return;
    } else if (staysAtLeader(writer)) {
      return;
    }
    if (writer.affinity.homeEvidence == 0) {
      writer.affinity.homeShard = parts.getFirst().shard();
    }
    Part home = null;
    for (Part part : parts) {
      if (part.isOn(context.node()) && !sendsWritersAway()) {
        home = null;
        break;
      } else if (part.shard() == writer.affinity.homeShard) {
        home = part;
      }
    }
    writer.affinity.homeEvidence =
        Math.clamp(writer.affinity.homeEvidence + (home == null ? -AGAINST : 1), 0, CONVINCING);
    if (home != null && writer.affinity.homeEvidence == CONVINCING) {
      refer(writer, home);
    }
  }

  /** Refers workstations to a node that has too few, unless that takes them from their shard. */
  public void shed(int toNode, int count) {
    Topology topology = feed.ledger().topology();
    topology
        .node(toNode)
        .ifPresent(
            node ->
                writers.get().stream()
                    .filter(
                        writer ->
                            !writer.affinity.referred && writer.affinity.hotWriterCommits == 0)
                    .filter(
                        writer ->
                            !topology.hasShard(writer.affinity.homeShard)
                                || topology.shards().get(writer.affinity.homeShard).isOn(toNode))
                    .limit(count)
                    .toList()
                    .forEach(writer -> referTo(node, writer)));
  }

  /** Whether the leader sends its writers away. In a small cluster that would overload the rest. */
  public static boolean sparesLeader(Topology topology) {
    return topology.nodes().size() >= NODES_TO_SPARE_LEADER;
  }

  private boolean staysAtLeader(Writer writer) {
    return writer.affinity.hotWriterCommits > 0 && log.leader() == context.node();
  }

  private boolean sendsWritersAway() {
    return log.leader() == context.node() && sparesLeader(feed.ledger().topology());
  }

  /** Only to a replica that answers, and not to the leader, which has enough to do. */
  private void refer(Writer writer, Part home) {
    Topology topology = feed.ledger().topology();
    int share = 1 + (writers.get().size() + referred) / topology.nodes().size();
    home.answering()
        .filter(node -> node != log.leader() && !context.avoids(node))
        .filter(node -> sendsWritersAway() || referredTo.get(node) < share)
        .boxed()
        .flatMap(node -> topology.node(node).stream())
        .filter(node -> !node.draining())
        .min(Comparator.comparingInt(node -> referredTo.get(node.id())))
        .ifPresent(
            node -> {
              referred++;
              referredTo.addTo(node.id(), 1);
              referTo(node, writer);
            });
  }

  private void referToLeader(Writer writer) {
    Topology topology = feed.ledger().topology();
    if (hotWritersPeriod.isDue(context.now())) {
      referredToLeader = 0;
    }
    int share = MAX_HOT_WRITERS / (topology.nodes().size() * context.tuning().gateways()) + 1;
    if (log.leader() != context.node()
        && !context.avoids(log.leader())
        && referredToLeader < share) {
      topology
          .node(log.leader())
          .filter(node -> !node.draining())
          .ifPresent(
              node -> {
                referredToLeader++;
                referTo(node, writer);
              });
    }
  }

  private void referTo(Topology.Node node, Writer writer) {
    writer.affinity.referred = true;
    context.count(Counter.SESSIONS_REFERRED);
    writer.tell(new Reply.Redirect(node.address()));
  }
}
