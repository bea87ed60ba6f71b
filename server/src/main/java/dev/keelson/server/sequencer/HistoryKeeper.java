package dev.keelson.server.sequencer;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.HistoryReport;
import dev.keelson.server.wire.PinHold;
import dev.keelson.server.wire.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides what is kept of the past, from the nodes' reports. The horizon rises past whatever a
 * majority of some shard's replicas have lost, have no room for, or find beyond their time or their
 * share of the disk. That cannot be undone, so no one node's disk, clock or settings can cause it.
 */
final class HistoryKeeper {
  /** Time for the gateways to repeat the pins that the last leader did not log. */
  private static final long STARTING_MICROS = 2_000_000;

  /** After an upgrade, how long a leader waits for all nodes to say where their history begins. */
  private static final long UPGRADING_MICROS = 15_000_000;

  private record Heard(HistoryReport report, long micros) {}

  final PinRules pins;
  final BaselineRules baselines;
  private final SequencerContext context;
  private final SpeculativeState speculative;
  private final Ledger ledger;
  private final long startMicros;
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private final Period period = new Period(250_000);

  HistoryKeeper(SequencerContext context, SpeculativeState speculative) {
    this.context = context;
    this.speculative = speculative;
    ledger = speculative.ledger();
    startMicros = context.now();
    pins = new PinRules(context, speculative);
    baselines = new BaselineRules(context, speculative);
  }

  void onPins(int from, PeerMessage.Pins message) {
    message.holds().forEach(pins::note);
    speculative.answer(from, message.call(), Reply.DONE);
  }

  void onReport(int from, HistoryReport report) {
    if (report.identity() == ledger.identity() && ledger.topology().node(from).isPresent()) {
      heard.put(from, new Heard(report, context.now()));
      if (!ledger.history().hasHorizon()) {
        report.inherited().forEach(pins::note);
      }
      if (!report.baselines().isEmpty()) {
        baselines.confirm(reports());
      }
    }
  }

  /** The node may have lost its disk, and with it all that it reported. */
  void onStarted(int node) {
    heard.remove(node);
  }

  void tick() {
    if (period.isDue(context.now())) {
      Map<Integer, HistoryReport> reports = reports();
      pins.expire();
      baselines.confirm(reports);
      raiseHorizon(reports);
    }
  }

  private Map<Integer, HistoryReport> reports() {
    heard
        .values()
        .removeIf(last -> context.now() - last.micros >= SequencerLimits.FRESH_REPORT_MICROS);
    Map<Integer, HistoryReport> reports = new TreeMap<>();
    heard.forEach((node, last) -> reports.put(node, last.report));
    return reports;
  }

  private void raiseHorizon(Map<Integer, HistoryReport> reports) {
    KeptHistory kept = ledger.history();
    long ledMicros = context.now() - startMicros;
    long knowing = reports.values().stream().filter(HistoryReport::knowsItsStart).count();
    if (!kept.hasHorizon()
        && knowing < ledger.topology().nodes().size()
        && ledMicros < UPGRADING_MICROS) {
      return;
    }
    long lacking = lostBefore(reports);
    if (lacking > Math.max(ledger.restoredAt(), kept.horizon())) {
      baselines.dropUnconfirmedBefore(lacking);
    }
    long lost = Math.max(ledger.restoredAt(), lacking);
    if (lost > kept.horizon() || !kept.hasHorizon()) {
      raise(lost, ageOf(lost, reports));
    }
    for (HistoryReport report : reports.values()) {
      if (report.horizon() > kept.horizon()
          && ledMicros > STARTING_MICROS
          && isGivenUpBefore(report.horizon(), reports)
          && report.horizon() <= firstUnlistedPin()) {
        raise(report.horizon(), ageOf(report.horizon(), reports));
      }
      if (report.noRoomBefore() > kept.horizon()
          && allLackRoomBefore(report.noRoomBefore(), reports)) {
        raise(report.noRoomBefore(), ageOf(report.noRoomBefore(), reports));
      }
    }
  }

  /** How long ago a commit had been made, at least. It is as old as any later one. */
  private long ageOf(long commit, Map<Integer, HistoryReport> reports) {
    return reports.values().stream()
        .filter(report -> datedCommit(report) >= commit)
        .mapToLong(HistoryReport::ageMillis)
        .reduce(0, Math::max);
  }

  /** A report gives the age of the last commit that it names, and in 0.7.0 that of its horizon. */
  private long datedCommit(HistoryReport report) {
    return ledger.version().includes(FormatVersion.V0_8)
        ? report.losses().stream()
            .mapToLong(HistoryReport.Loss::before)
            .reduce(Math.max(report.horizon(), report.noRoomBefore()), Math::max)
        : report.horizon();
  }

  /** Whether no replica of some shard keeps what came before, so that nobody can fetch it again. */
  private boolean allLackRoomBefore(long commit, Map<Integer, HistoryReport> reports) {
    Predicate<Integer> lacksRoom =
        node ->
            reports.get(node) instanceof HistoryReport report && report.noRoomBefore() >= commit;
    return ledger.topology().shards().stream()
        .anyMatch(
            shard ->
                shard.replicas().stream().allMatch(lacksRoom)
                    && shard.formerReplicas().stream().allMatch(lacksRoom));
  }

  /** Whether a majority of some shard's replicas, or of all nodes, would begin there or later. */
  private boolean isGivenUpBefore(long commit, Map<Integer, HistoryReport> reports) {
    Set<Integer> agreeing = new HashSet<>();
    reports.forEach(
        (node, report) -> {
          if (report.horizon() >= commit
              || report.noRoomBefore() >= commit
              || report.losses().stream().anyMatch(loss -> loss.before() >= commit)) {
            agreeing.add(node);
          }
        });
    Topology topology = ledger.topology();
    return agreeing.size() > topology.nodes().size() / 2
        || topology.shards().stream()
            .anyMatch(
                shard ->
                    shard.replicas().stream().filter(agreeing::contains).count()
                        >= shard.majority());
  }

  private void raise(long commit, long ageMillis) {
    speculative.open();
    if (commit <= ledger.commitNumber()) {
      long kept =
          TakeOver.thatLost(commit, ledger.takeOvers()) instanceof TakeOver loss
              ? loss.resumedAt()
              : commit;
      speculative.log(new Command.Horizon(kept, Math.max(0, ledger.timeMillis() - ageMillis)));
    }
  }

  /** Replicas keep only the pins that are listed, so the horizon waits for the others. */
  private long firstUnlistedPin() {
    return ledger.history().holds().stream()
        .map(KeptHistory.Held::hold)
        .filter(PinHold::andLater)
        .mapToLong(hold -> hold.snapshots()[hold.snapshots().length - 1])
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * The last commit before which a majority of some shard's replicas, or of all nodes, lack
   * history.
   */
  private long lostBefore(Map<Integer, HistoryReport> reports) {
    Map<Integer, List<Long>> byShard = new TreeMap<>();
    reports.forEach(
        (node, report) ->
            report.losses().stream()
                .filter(loss -> holdersOf(loss.shard()).contains(node))
                .forEach(
                    loss ->
                        byShard
                            .computeIfAbsent(loss.shard(), _ -> new ArrayList<>())
                            .add(loss.before())));
    return byShard.entrySet().stream()
        .flatMap(
            losses ->
                losses.getValue().stream()
                    .sorted(Comparator.reverseOrder())
                    .skip(holdersOf(losses.getKey()).size() / 2)
                    .limit(1))
        .reduce(0L, Math::max);
  }

  /** Every node has the commit log, whose number is no real shard's. */
  private List<Integer> holdersOf(int shard) {
    Topology topology = ledger.topology();
    return topology.hasShard(shard)
        ? topology.shards().get(shard).replicas()
        : topology.nodes().stream().map(Topology.Node::id).toList();
  }
}
