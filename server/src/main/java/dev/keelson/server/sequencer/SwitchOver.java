package dev.keelson.server.sequencer;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.wire.PeerMessage.Cut;
import dev.keelson.server.wire.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Swaps the sites with no loss. It turns commits and other lasting changes away, which their
 * clients send again, until the second site has the last one. Then the mirrors become the replicas,
 * and {@link VoterPlanner} moves the votes after them.
 *
 * <p>The hold lasts until the old site has no vote, since a voter applies a commit without waiting
 * for its values. So that site stays whole. If the votes cannot be moved, its leader swaps the
 * sites back, and without a leader it can take over.
 */
final class SwitchOver {
  private static final String BEHIND =
      "The second site is not up to date, or its disks are still storing a backlog. See `keelson status`";
  private static final Refused HOLDING =
      new Refused(Reason.UNAVAILABLE, "The cluster is switching over to its second site");

  private final SequencerContext context;
  private final LogLink log;
  private final Ledger ledger;
  private final DeferredCommits deferred;
  private final TopologyEditor editor;
  private @Nullable Cut cut;
  private long holdUntilMicros = Long.MIN_VALUE;

  /** When the hold began, on the log's clock. */
  private long holdSinceMillis;

  /** When a request first and last found the second site behind. */
  private long behindSinceMicros;

  private long askedMicros = Long.MIN_VALUE;

  /** Since when this node has led from the site that has given up its shards. */
  private long strandedSinceMicros = Long.MAX_VALUE;

  SwitchOver(
      SequencerContext context,
      LogLink log,
      Ledger ledger,
      DeferredCommits deferred,
      TopologyEditor editor) {
    this.context = context;
    this.log = log;
    this.ledger = ledger;
    this.deferred = deferred;
    this.editor = editor;
  }

  /** Why no commit may be decided just now, or null. */
  @Nullable Refused objection() {
    return isHolding() || movesVotes() ? HOLDING : null;
  }

  /**
   * The same for a request that a node has forwarded. The old site's gateways are turned away after
   * the swap too, since they could acknowledge what the new site never hears of.
   */
  @Nullable Refused objection(int from, Request request) {
    boolean lasts =
        switch (request) {
          case Request.Admin.SwitchOver _ -> false;
          case Request.Admin.Change _, Request.KeepBaseline _, Request.DropBaseline _ -> true;
          case Request.Claims(ClaimCall call) ->
              call instanceof ClaimCall.Change || call instanceof ClaimCall.Break;
          case Request.Ticketed ticketed -> objection(from, ticketed.change()) != null;
          default -> false;
        };
    return lasts && (objection() != null || ledger.topology().isMirror(from)) ? HOLDING : null;
  }

  /** It is asked again until the node is at the main site. */
  Reply request(int node) {
    Topology topology = ledger.topology();
    if (topology.node(node).isPresent()) {
      return Reply.DONE;
    } else if (isHolding()) {
      return HOLDING;
    } else if (!topology.isMirror(node)) {
      return invalid("The cluster has no node " + node);
    } else if (context.now() - MirrorLimits.SWITCH_MICROS < holdUntilMicros) {
      return invalid("The second site did not catch up while commits were held");
    } else if (topology.mirrors().stayingNodes() < topology.fewestCopies()
        || topology.mirrorShards().stream()
            .anyMatch(shard -> shard.replicas().size() < topology.fewestCopies())) {
      return invalid(
          "The second site does not have %d copies of every shard"
              .formatted(topology.fewestCopies()));
    } else if (cut == null || movesVotes()) {
      return new Refused(Reason.UNAVAILABLE, "The last change of leader or site is not over");
    } else if (!cut.isReady()
        || 1000 * (ledger.timeMillis() - cut.logMillis()) > MirrorLimits.SWITCH_MICROS / 2) {
      return mayStillCatchUp() ? new Refused(Reason.UNAVAILABLE, BEHIND) : invalid(BEHIND);
    }
    holdUntilMicros = context.now() + MirrorLimits.SWITCH_MICROS;
    holdSinceMillis = ledger.timeMillis();
    deferred.numberAll();
    return HOLDING;
  }

  /**
   * `status` is healthy a moment before the mirrors have stored all, so a request waits that out.
   */
  private boolean mayStillCatchUp() {
    long now = context.now();
    behindSinceMicros = now - MirrorLimits.SWITCH_MICROS > askedMicros ? now : behindSinceMicros;
    askedMicros = now;
    return now - behindSinceMicros < MirrorLimits.SWITCH_MICROS;
  }

  void onCut(Cut latest) {
    cut = latest;
    if (isHolding() && latest.isReady() && ledger.topology().hasMirrors()) {
      deferred.numberAll();
      if (latest.commit() == ledger.commitNumber() && latest.logMillis() > holdSinceMillis) {
        swap();
      }
    }
  }

  /** Whether the sites have been swapped, and the old one still has a vote. */
  boolean movesVotes() {
    Topology topology = ledger.topology();
    return topology.hasMirrors() && log.voters().stream().anyMatch(topology::isMirror);
  }

  /** A leader of release 0.7.0 may have committed since the swap, so it must not be undone. */
  void tick() {
    if (!ledger.topology().isMirror(context.node())) {
      strandedSinceMicros = Long.MAX_VALUE;
      return;
    }
    strandedSinceMicros = Math.min(strandedSinceMicros, context.now());
    if (context.now() - strandedSinceMicros >= MirrorLimits.SWITCH_MICROS
        && movesVotes()
        && ledger.version().includes(FormatVersion.V0_8)) {
      swap();
    }
  }

  private void swap() {
    editor.rearrange(ledger.topology().swapped(ledger.commitNumber()));
    holdUntilMicros = Long.MIN_VALUE;
    cut = null;
  }

  private boolean isHolding() {
    return holdUntilMicros != Long.MIN_VALUE && context.now() < holdUntilMicros;
  }

  private static Refused invalid(String why) {
    return new Refused(Reason.INVALID, why + ". Nothing was changed");
  }
}
