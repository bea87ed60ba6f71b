package dev.keelson.server.sequencer;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.PinLimits;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PinHold;
import java.util.Arrays;

/**
 * Logs the snapshots that clients have open.
 *
 * <p>A pin ends when its client or an operator says so, or after a very long silence. A closed
 * connection shows nothing, since a proxy may have closed it. Silence is measured on the log's
 * clock, which stands still while the cluster does not serve.
 */
final class PinRules {
  /**
   * A client's silence is known to within this fraction of the time for which a node is awaited.
   */
  private static final int RENEWALS = 5;

  private final SequencerContext context;
  private final SpeculativeState speculative;
  private final Ledger ledger;
  private final KeptHistory kept;

  PinRules(SequencerContext context, SpeculativeState speculative) {
    this.context = context;
    this.speculative = speculative;
    ledger = speculative.ledger();
    kept = ledger.history();
  }

  /** Logs a client's word if it is news. It pins only commits that are still kept. */
  void note(PinHold word) {
    KeptHistory.Held before = kept.heldBy(word.holder());
    if (before != null && !word.follows(before.hold())) {
      return;
    }
    long[] had = before == null ? new long[0] : before.hold().snapshots();
    PinHold hold = word.only(commit -> commit <= ledger.commitNumber() && kept.keeps(commit));
    if (kept.listed() - had.length + hold.snapshots().length > PinLimits.MAX_LISTED) {
      hold = hold.widenedFrom(kept.horizon());
    }
    // A client that closes its last snapshot says so once, and that must outrank any late copy.
    if (before == null
        || word.isEmpty()
        || !Arrays.equals(had, hold.snapshots())
        || hold.andLater() != before.hold().andLater()
        || ledger.timeMillis() - before.heardMillis()
            > context.tuning().deadNodeMicros() / 1000 / RENEWALS) {
      speculative.log(new Command.Pin(hold));
    }
  }

  Reply pin(String name, Request.Pin request) {
    note(PinHold.of(name, request.holder(), turnOf(request), request.pins()));
    if (ledger.checkNotLost(request.commit()) instanceof Reply.Refused lost) {
      return lost;
    }
    return kept.keeps(request.commit()) ? Reply.DONE : tooOld(kept, request.commit());
  }

  /** Backups begin on any machine, so no client can count their turns. */
  private long turnOf(Request.Pin request) {
    return request.holder() == Request.Pin.BACKUPS
            && kept.heldBy(request.holder()) instanceof KeptHistory.Held held
            && Arrays.stream(held.hold().snapshots()).allMatch(had -> had <= request.commit())
        ? Math.max(request.turn(), held.hold().turn() + 1)
        : request.turn();
  }

  /** A client that is still running pins again what is after the horizon. */
  Reply drop(long holder) {
    if (kept.heldBy(holder) instanceof KeptHistory.Held held) {
      speculative.log(new Command.Pin(held.hold().ended()));
    }
    return Reply.DONE;
  }

  void expire() {
    long sinceMillis = ledger.timeMillis() - context.silentPinMillis();
    kept.holds().stream()
        .filter(held -> held.heardMillis() < sinceMillis)
        .toList()
        .forEach(held -> drop(held.hold().holder()));
  }

  static Reply tooOld(KeptHistory kept, long commit) {
    return new Reply.Refused(
        Reply.Reason.TOO_OLD,
        "The history no longer reaches back to commit %d. It begins at %d"
            .formatted(commit, kept.horizon()));
  }
}
