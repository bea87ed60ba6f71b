package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Baselines.Entry;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.PinLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.PeerMessage.HistoryReport;
import dev.keelson.server.wire.Principal;
import dev.keelson.server.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps and drops baselines. One pins its commit as soon as it is logged. It is <em>confirmed</em>
 * once a majority of every shard's replicas have both the pin and the versions in a checkpoint.
 */
final class BaselineRules {
  private final SequencerContext context;
  private final SpeculativeState speculative;
  private final Ledger ledger;
  private final KeptHistory kept;

  /** By serial, when this leader first saw an unconfirmed baseline. */
  private final Map<Long, Long> seenMicros = new HashMap<>();

  BaselineRules(SequencerContext context, SpeculativeState speculative) {
    this.context = context;
    this.speculative = speculative;
    ledger = speculative.ledger();
    kept = ledger.history();
  }

  Reply keep(String author, Request.KeepBaseline request) {
    long millis = speculative.now(new Request.Now(Long.MAX_VALUE)).presentMillis();
    long serial = nextSerial();
    return add(
        new Entry(
            serial, request.name(), request.commit(), author, millis, serial, Entry.UNCONFIRMED),
        false);
  }

  Reply restore(Request.Admin.RestoreBaseline from) {
    Entry baseline =
        new Entry(
            nextSerial(),
            from.name(),
            from.commit(),
            from.author(),
            from.millis(),
            from.rank(),
            Entry.UNCONFIRMED);
    return add(baseline, true) instanceof Refused refusal ? refusal : Reply.DONE;
  }

  /** It is past those that a take-over has lost, which backups and clients may still name. */
  private long nextSerial() {
    return Math.max(kept.lastSerial(), Eras.firstSerial(ledger.era())) + 1;
  }

  private Reply add(Entry baseline, boolean isOfARestore) {
    long commit = baseline.commit();
    if (kept.baseline(baseline.name()) instanceof Entry taken) {
      return new Reply.Baselines(List.of(taken));
    } else if (commit > ledger.commitNumber() || ledger.isRestoring() != isOfARestore) {
      return new Refused(Reason.INVALID, "There is no commit " + commit + " to keep");
    } else if (ledger.checkNotLost(commit) instanceof Refused lost) {
      return lost;
    } else if (!kept.keeps(commit)) {
      return PinRules.tooOld(kept, commit);
    } else if (kept.baselines().size() >= Limits.BASELINES) {
      return new Refused(
          Reason.LIMIT,
          "A database may have " + Limits.BASELINES + " baselines at most. Drop one first");
    } else if (!kept.hasHorizon() || kept.unconfirmed().size() >= PinLimits.MAX_UNCONFIRMED) {
      return new Refused(Reason.OVERLOADED, "The nodes are still saving other history");
    }
    speculative.log(new Command.KeepBaseline(baseline));
    return new Reply.Baselines(List.of(baseline));
  }

  Reply drop(Principal principal, Request.DropBaseline request) {
    if (kept.baseline(request.name()) instanceof Entry baseline
        && baseline.serial() == request.serial()) {
      if (!baseline.author().equals(principal.name()) && !principal.may(Principal.Role.ADMIN)) {
        return new Refused(
            Reason.DENIED, "Only " + baseline.author() + " or an admin may drop that baseline");
      }
      speculative.log(new Command.DropBaseline(baseline.name()));
    }
    return Reply.DONE;
  }

  /** Goes by the nodes' fresh reports. */
  void confirm(Map<Integer, HistoryReport> reports) {
    List<Entry> waiting = kept.unconfirmed();
    seenMicros.keySet().retainAll(waiting.stream().map(Entry::serial).toList());
    for (Entry baseline : waiting) {
      if (isSaved(baseline, reports)) {
        speculative.log(new Command.KeepBaseline(baseline.asConfirmedAt(ledger.commitNumber())));
      } else if (context.now() - seenMicros.computeIfAbsent(baseline.serial(), _ -> context.now())
          > PinLimits.CONFIRMATION_MICROS) {
        speculative.log(new Command.DropBaseline(baseline.name()));
      }
    }
  }

  /** Gives up on those whose commit most of a shard's replicas have just reported lost. */
  void dropUnconfirmedBefore(long lostBefore) {
    for (Entry baseline : kept.unconfirmed()) {
      if (!ledger.isRestoring()
          && baseline.commit() >= kept.horizon()
          && baseline.commit() < lostBefore) {
        speculative.log(new Command.DropBaseline(baseline.name()));
      }
    }
  }

  private boolean isSaved(Entry baseline, Map<Integer, HistoryReport> reports) {
    List<Topology.Placement> shards = ledger.topology().shards();
    int[] copies = new int[shards.size()];
    reports.forEach(
        (node, report) ->
            report.baselines().stream()
                .filter(saved -> saved.serial() == baseline.serial())
                .flatMap(saved -> saved.shards().stream())
                .filter(shard -> shards.get(shard).replicas().contains(node))
                .forEach(shard -> copies[shard]++));
    return IntStream.range(0, copies.length)
        .allMatch(shard -> copies[shard] >= shards.get(shard).majority());
  }
}
