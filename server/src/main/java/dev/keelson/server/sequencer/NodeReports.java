package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.Fill;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.PeerMessage.Report;
import dev.keelson.server.wire.Topology.Node;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What each node of one site last reported to this leader, and whether it is silent or lost. */
final class NodeReports {
  private record Heard(
      Report report,
      long micros,
      Int2ObjectMap<ReplicaReport> byShard,
      List<ReplicaReport> unsound) {
    Heard(Report report, long micros) {
      this(
          report, micros, new Int2ObjectOpenHashMap<>(report.replicas().size()), new ArrayList<>());
      for (ReplicaReport replica : report.replicas()) {
        byShard.put(replica.shard(), replica);
        if (!replica.ready()) {
          unsound.add(replica);
        }
      }
    }
  }

  /** What floors and moves depend on of one node, apart from its replicas' numbers and sizes. */
  private record Condition(
      boolean silent,
      boolean lost,
      Fill fill,
      boolean wantsRoom,
      int replicas,
      int unsound,
      int staleCopies) {}

  private final SequencerContext context;
  private final SpeculativeState speculative;
  private final TopologyEditor editor;
  private final Ledger ledger;
  private final Map<Integer, Heard> heard = new HashMap<>();

  /** By node, the call with which it last said that it had started. */
  private final Map<Integer, Long> starts = new HashMap<>();

  /**
   * By node, the most room that it has lacked for a commit, or twice what it had while nearly full.
   * Balancing leaves it that much.
   */
  private final Map<Integer, Long> lackedBytes = new HashMap<>();

  /** Each node's condition at the last look, in the topology's order. */
  private List<Condition> conditions = List.of();

  /** The least that any node has reported that waiting commits may hold. */
  private long waitingBytes = Long.MAX_VALUE;

  NodeReports(SequencerContext context, SpeculativeState speculative, TopologyEditor editor) {
    this.context = context;
    this.speculative = speculative;
    this.editor = editor;
    this.ledger = speculative.ledger();
  }

  /** Notes a report and names each shard that it has news of. Returns whether the fill changed. */
  boolean note(int from, Report report, IntConsumer onNews) {
    Heard last = heard.put(from, new Heard(report, context.now()));
    for (ReplicaReport replica : report.replicas()) {
      if (last == null || !replica.equals(last.byShard.get(replica.shard()))) {
        onNews.accept(replica.shard());
      }
    }
    long tooLittle = report.fill() == Fill.NEARLY_FULL ? 2 * report.spareBytes() : 0;
    lackedBytes.merge(from, Math.max(report.wantedBytes(), tooLittle), Math::max);
    return last != null && last.report.fill() != report.fill();
  }

  /** Voids the reports of a node that has restarted. Returns false if that was known already. */
  boolean noteStart(int node, long call) {
    boolean isNew = !Objects.equals(starts.put(node, call), call);
    if (isNew) {
      heard.put(node, unheard());
    }
    return isNew;
  }

  void forget(int node) {
    heard.remove(node);
    starts.remove(node);
    lackedBytes.remove(node);
  }

  /** Logs who has fallen silent or is back. Returns whether any node's condition has changed. */
  boolean review() {
    editor.topology().nodes().forEach(node -> heard.putIfAbsent(node.id(), unheard()));
    editor.topology().nodes().forEach(node -> noteSilence(node.id()));
    waitingBytes =
        editor.topology().nodes().stream()
            .mapToLong(node -> Objects.requireNonNull(heard.get(node.id())).report.waitingBytes())
            .min()
            .orElse(Long.MAX_VALUE);
    List<Condition> before = conditions;
    conditions = editor.topology().nodes().stream().map(node -> conditionOf(node.id())).toList();
    return !conditions.equals(before);
  }

  /** How much waiting commits may hold. They may all be at the node with the smallest heap. */
  long waitingBytes() {
    return Math.min(waitingBytes, context.tuning().waitingBytes());
  }

  /** Whether some node is full, or has a replica that has failed for lack of room. */
  boolean isAnyShortOfRoom() {
    return heard.keySet().stream().anyMatch(this::isFull)
        || heard.values().stream()
            .flatMap(last -> last.unsound.stream())
            .anyMatch(ReplicaReport::failed);
  }

  /** The node's spare room, less the most that it has lacked. */
  long bytesForBalancing(int node) {
    return spareBytes(node) - lackedBytes.getOrDefault(node, 0L);
  }

  private Condition conditionOf(int node) {
    Heard last = Objects.requireNonNull(heard.get(node));
    return new Condition(
        isSilent(node),
        isLost(node),
        last.report.fill(),
        wantedBytes(node) > 0,
        last.byShard.size(),
        last.unsound.size(),
        staleCopiesOf(node).size());
  }

  private Heard unheard() {
    return new Heard(
        new Report(0, Fill.FULL, 0, 0, Long.MAX_VALUE, true, List.of(), List.of()), context.now());
  }

  Stream<ReplicaReport> reports(int shard) {
    return editor.placement(shard).replicas().stream().flatMap(node -> report(node, shard));
  }

  Stream<ReplicaReport> report(int node, int shard) {
    return heard.get(node) instanceof Heard last
            && silenceOf(node) < SequencerLimits.FRESH_REPORT_MICROS
        ? Stream.ofNullable(last.byShard.get(shard))
        : Stream.empty();
  }

  long byMajority(int shard, ToLongFunction<ReplicaReport> number) {
    long[] numbers = reports(shard).mapToLong(number).sorted().toArray();
    int majority = editor.placement(shard).majority();
    return numbers.length < majority ? -1 : numbers[numbers.length - majority];
  }

  boolean isSound(int node, int shard) {
    return report(node, shard).anyMatch(ReplicaReport::ready);
  }

  /** How many of the replicas are sound, without one unless that is 0. */
  long soundBesides(int node, int shard) {
    return editor.placement(shard).replicas().stream()
        .filter(other -> other != node && isSound(other, shard))
        .count();
  }

  /** A node that returns offers its stale copies only once it has learnt that they are stale. */
  boolean knowsItsReplicas(int node) {
    return heard.get(node) instanceof Heard last
        && last.byShard.values().stream()
            .allMatch(one -> ledger.topology().places(one.shard(), node));
  }

  List<Integer> staleCopiesOf(int node) {
    return heard.get(node) instanceof Heard last ? last.report.staleCopies() : List.of();
  }

  boolean isFull(int node) {
    return fillOf(node).isFull();
  }

  Fill fillOf(int node) {
    return heard.get(node) instanceof Heard last && last.report.identity() != 0
        ? last.report.fill()
        : Fill.ROOMY;
  }

  /** Whether it has only just started, or this leader has. */
  boolean hasYetToReport(int node) {
    return !isSilent(node)
        && !(heard.get(node) instanceof Heard last && last.report.identity() != 0);
  }

  long wantedBytes(int node) {
    return heard.get(node) instanceof Heard last ? last.report.wantedBytes() : 0;
  }

  long spareBytes(int node) {
    return heard.get(node) instanceof Heard last ? last.report.spareBytes() : 0;
  }

  boolean isUsable(int node) {
    return heard.get(node) instanceof Heard last
        && !last.report.fill().isFull()
        && silenceOf(node) < SequencerLimits.FRESH_REPORT_MICROS;
  }

  boolean isLost(int node) {
    return isDraining(node)
        || ledger.isRevoked(node)
        || (isSilent(node) && ledger.isDead(node, context.tuning().deadNodeMicros()));
  }

  boolean isLostAndSilent(int node) {
    return isLost(node) && isSilent(node);
  }

  boolean isSilent(int node) {
    return silenceOf(node) >= SequencerLimits.FRESH_REPORT_MICROS;
  }

  boolean isDraining(int node) {
    return editor.topology().node(node).map(Node::draining).orElse(true);
  }

  /** Earlier leaders' wait counts too, once this one has given the node time to report. */
  long silenceOf(int node) {
    long own = heard.get(node) instanceof Heard last ? context.now() - last.micros : 0;
    return own < SequencerLimits.FRESH_REPORT_MICROS
        ? own
        : Math.max(own, 1000 * ledger.silenceMillis(node).orElse(0));
  }

  private void noteSilence(int node) {
    boolean isNoted = ledger.silenceMillis(node).isPresent();
    if (isSilent(node)) {
      if (!isNoted) {
        // Any longer silence was a pause of the leader's own.
        long sinceMillis = ledger.timeMillis() - SequencerLimits.FRESH_REPORT_MICROS / 1000;
        speculative.log(new Command.Silent(node, sinceMillis));
      }
    } else if (isNoted && heard.get(node) instanceof Heard last && last.report.identity() != 0) {
      speculative.log(new Command.Heard(node));
    }
  }
}
