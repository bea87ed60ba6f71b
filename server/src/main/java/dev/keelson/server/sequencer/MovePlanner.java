package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.PeerMessage.Fill;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.Topology.Placement;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the moves of replicas off dead, draining, full or crowded nodes. */
final class MovePlanner {
  /** A move also waits for checkpoints and for history, and meanwhile others keep the node busy. */
  private static final int MOVES_PER_TARGET = 4;

  /** Why replicas move, most urgent first. */
  private enum Purpose {
    MENDING,
    /** Balancing, to a node that has kept a stale copy and so needs only the changes. */
    RETURNING,
    BALANCING
  }

  /**
   * While nothing else changes, a search for moves waits this long for each shard that it visits.
   */
  private static final long REST_MICROS_PER_SHARD = 5_000;

  private final SequencerContext context;
  private final Ledger ledger;
  private final TopologyEditor editor;
  private final NodeReports nodes;
  private final ReplicaMoves moves;

  /** When it next looks for a replica to move, on the monotonic clock. */
  private long nextSearchMicros = Long.MIN_VALUE;

  MovePlanner(
      SequencerContext context,
      Ledger ledger,
      TopologyEditor editor,
      NodeReports nodes,
      ReplicaMoves moves) {
    this.context = context;
    this.ledger = ledger;
    this.editor = editor;
    this.nodes = nodes;
    this.moves = moves;
  }

  void searchSoon() {
    nextSearchMicros = Long.MIN_VALUE;
  }

  /** Starts the most urgent move that a node can take. Returns whether a search was due. */
  boolean searchIfDue() {
    if (context.now() < nextSearchMicros) {
      return false;
    }
    nextSearchMicros = context.now() + REST_MICROS_PER_SHARD * editor.shardCount();
    if (Stream.of(Purpose.values()).anyMatch(this::startMove)) {
      searchSoon();
    }
    return true;
  }

  /** Starts one move, to a node that can take another. Returns whether any is called for. */
  private boolean startMove(Purpose purpose) {
    IntPredicate mayTake =
        node ->
            nodes.isUsable(node)
                && switch (purpose) {
                  case MENDING -> true;
                  case RETURNING -> !nodes.staleCopiesOf(node).isEmpty();
                  case BALANCING -> nodes.knowsItsReplicas(node);
                };
    if (editor.topology().nodes().stream().noneMatch(node -> mayTake.test(node.id()))) {
      return false;
    }
    ReplicaLayout layout = new ReplicaLayout(editor.topology(), mayTake);
    Int2IntOpenHashMap joins = new Int2IntOpenHashMap();
    editor.topology().shards().forEach(placement -> joins.addTo(placement.joining(), 1));
    Set<Integer> relieved = nodesThatAre(Placement::leaving);
    // A full node gives up one replica at a time, since that may be enough.
    IntPredicate needsRelief =
        node ->
            (nodes.fillOf(node) != Fill.ROOMY || nodes.wantedBytes(node) > 0)
                && !relieved.contains(node);
    boolean calledFor = false;
    for (int shard = 0; shard < editor.shardCount(); shard++) {
      Placement now = editor.placement(shard);
      // All commits wait meanwhile, so most shards are ruled out without a look at the other nodes.
      boolean hasCause =
          purpose == Purpose.MENDING
              ? layout.isUnsafe(now, nodes::isLost)
                  || now.replicas().stream().anyMatch(needsRelief::test)
              : layout.isOnACrowdedNode(now);
      ReplicaLayout.Move move =
          hasCause && mayMove(shard, purpose)
              ? chooseMove(shard, layout, purpose, needsRelief)
              : null;
      if (move == null) {
        continue;
      }
      calledFor = true;
      if (joins.get(move.to()) < MOVES_PER_TARGET && fitsBesideJoins(shard, move.to())) {
        editor.place(shard, now.withMove(move.to(), move.from()).withDonors(now.formerReplicas()));
        break;
      }
    }
    return calledFor;
  }

  /**
   * A move that only waits for history gives way to mending, and its leaver becomes a donor. That
   * wait has no end while a replica lacks room for a baseline.
   */
  private boolean mayMove(int shard, Purpose purpose) {
    Placement now = editor.placement(shard);
    return now.joining() == 0
        && (now.leaving() == 0
            || (purpose == Purpose.MENDING && moves.hasCheckpointedChange(shard)));
  }

  /** The node's report does not show yet what it is about to copy. */
  private boolean fitsBesideJoins(int shard, int node) {
    long coming =
        IntStream.range(0, editor.shardCount())
            .filter(other -> editor.placement(other).joining() == node)
            .mapToLong(other -> ledger.shard(other).bytes())
            .sum();
    return coming == 0 || nodes.bytesForBalancing(node) / 2 >= coming + ledger.shard(shard).bytes();
  }

  /** A move to a node that has room for the shard, or null if none is called for or safe. */
  private ReplicaLayout.@Nullable Move chooseMove(
      int shard, ReplicaLayout all, Purpose purpose, IntPredicate needsRelief) {
    Placement now = editor.placement(shard);
    // A node that has just left is about to drop its copy, and its report would pass for a new one.
    IntPredicate hasNoCopy =
        node -> !now.isOn(node) && nodes.report(node, shard).findAny().isEmpty();
    IntPredicate mayReturn =
        node ->
            purpose == Purpose.MENDING
                && now.formerReplicas().contains(node)
                && nodes.report(node, shard).anyMatch(one -> one.ready() && !one.lacksBaseline());
    // The pins' size is rough, so it only chooses among the nodes that have room for the data.
    long withPins =
        purpose == Purpose.MENDING
            ? nodes
                .reports(shard)
                .filter(ReplicaReport::ready)
                .mapToLong(one -> one.bytes() + one.pinnedBytes())
                .max()
                .orElse(0)
            : 0;
    ReplicaLayout layout =
        all.among(hasNoCopy.or(mayReturn))
            .preferring(mayReturn.or(node -> nodes.spareBytes(node) >= withPins));
    long[] sizes =
        nodes
            .reports(shard)
            .filter(ReplicaReport::ready)
            .mapToLong(ReplicaReport::bytes)
            .sorted()
            .toArray();
    if (sizes.length == 0) {
      return null;
    } else if (purpose != Purpose.MENDING) {
      // With room for it to grow, or it would soon have to leave again.
      IntPredicate hasRoom =
          node -> nodes.fillOf(node) == Fill.ROOMY && nodes.bytesForBalancing(node) / 2 >= sizes[0];
      IntPredicate isWanted =
          node -> purpose == Purpose.BALANCING || nodes.staleCopiesOf(node).contains(shard);
      return sizes.length < now.replicas().size()
          ? null
          : layout.among(hasRoom.and(isWanted)).balance(now);
    }
    ReplicaLayout roomy = layout.among(mayReturn.or(node -> nodes.spareBytes(node) >= sizes[0]));
    if (nodes.reports(shard).filter(one -> one.ready() || one.failed()).count() < now.majority()) {
      // Half of an even number is in every majority. It lacks no write, and all of it must stay.
      IntPredicate isAbsent = node -> nodes.report(node, shard).findAny().isEmpty();
      return 2 * sizes.length == now.replicas().size()
              && roomy.mend(now, isAbsent.and(nodes::isLost)) instanceof ReplicaLayout.Move move
              && isAbsent.test(move.from())
          ? move
          : null;
    }
    ReplicaLayout.Move move = roomy.mend(now, nodes::isLost);
    return move != null ? move : chooseRelief(shard, layout, sizes[0], needsRelief);
  }

  /**
   * The new node must also have room for a commit that the old one has declined, or the replica
   * would move for ever. With it the sound replicas must be a majority, or the move could not end.
   */
  private ReplicaLayout.@Nullable Move chooseRelief(
      int shard, ReplicaLayout layout, long bytes, IntPredicate needsRelief) {
    Placement now = editor.placement(shard);
    for (int from : now.replicas()) {
      if (needsRelief.test(from) && nodes.soundBesides(from, shard) + 1 >= now.majority()) {
        long room = bytes + (nodes.isFull(from) ? 0 : nodes.wantedBytes(from));
        boolean isUrgent = nodes.isFull(from) || nodes.wantedBytes(from) > 0;
        // An early move leaves its target more room than its source gets, so it never goes back.
        IntPredicate fits =
            node ->
                isUrgent
                    ? nodes.spareBytes(node) >= room
                    : nodes.fillOf(node) == Fill.ROOMY
                        && nodes.spareBytes(node) / 2 - bytes >= nodes.spareBytes(from);
        if (layout.among(fits).relieve(now, from) instanceof ReplicaLayout.Move move) {
          return move;
        }
      }
    }
    return null;
  }

  private Set<Integer> nodesThatAre(Function<Placement, Integer> role) {
    return editor.topology().shards().stream().map(role).collect(Collectors.toSet());
  }
}
