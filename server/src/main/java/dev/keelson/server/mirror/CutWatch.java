package dev.keelson.server.mirror;

import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Cut;
import java.util.ArrayDeque;
import java.util.List;

/** The main site's knowledge of the cut. The leader works it out, and tells the other nodes. */
final class CutWatch {
  private static final Cut NONE = new Cut(0, 0, 0, 0, false);

  /** An idle leader logs the passing of time, so its last entry may be about this old. */
  private static final long IDLE_MILLIS = 1000;

  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final SiteProgress site;
  private final Period period = new Period(MirrorLimits.LEADER_REPORT_MICROS);
  private Cut cut = NONE;

  /** The recent cuts that most mirrors have yet to apply, oldest first, and the last before. */
  private final ArrayDeque<Cut> unapplied = new ArrayDeque<>();

  private Cut applied = NONE;

  /** When the cut was last announced. */
  private long cutMicros;

  /** When this node first knew of the second site, on the log's clock. */
  private long sinceMillis = -1;

  CutWatch(CoreContext context, Raft raft, Feed feed, SiteProgress site) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.site = site;
  }

  void onCut(int from, Cut told) {
    if (from == raft.leader()) {
      cut = told;
      cutMicros = context.now();
    }
  }

  /** There is no second site. */
  void forget() {
    cut = NONE;
    applied = NONE;
    unapplied.clear();
    sinceMillis = -1;
  }

  void tick() {
    sinceMillis = sinceMillis < 0 ? feed.ledger().timeMillis() : sinceMillis;
    if (raft.leader() != context.node() || !period.isDue(context.now())) {
      return;
    }
    Cut next =
        site.cut(feed.ledger().topology().mirrorShards()) instanceof Held held
            ? new Cut(feed.identity(), held.index(), held.commit(), held.logMillis(), true)
            : new Cut(feed.identity(), cut.index(), cut.commit(), cut.logMillis(), false);
    if (!next.equals(cut) || context.now() >= cutMicros + MirrorLimits.IDLE_REPORT_MICROS) {
      feed.members().stream()
          .filter(node -> node != context.node())
          .forEach(node -> context.send(node, next));
      onCut(context.node(), next);
    }
    tellSequencer();
  }

  /** A switch-over goes by what is applied, since mirrors with a backlog could not serve. */
  private void tellSequencer() {
    if (cut.isReady() && !cut.equals(unapplied.peekLast())) {
      unapplied.add(cut);
    }
    while (unapplied.peek() instanceof Cut first) {
      if (site.haveMostApplied(feed.ledger().topology().mirrorShards(), first.index())) {
        applied = first;
      } else if (1000 * (cut.logMillis() - first.logMillis()) < MirrorLimits.SWITCH_MICROS) {
        break;
      }
      unapplied.removeFirst();
    }
    context.send(
        context.node(),
        new PeerMessage.CutForSequencer(
            new Cut(
                feed.identity(),
                applied.index(),
                applied.commit(),
                applied.logMillis(),
                applied.isReady() && cut.isReady())));
  }

  Reply describe() {
    Ledger ledger = feed.ledger();
    Cut ready = isReady() ? cut : NONE;
    return new Reply.Mirrored(
        ledger.topology().hasMirrors(),
        raft.appliedIndex(),
        ready.index(),
        ready.commit(),
        ledger.takeOvers());
  }

  List<NodeStatus.Measure> gauges() {
    Ledger ledger = feed.ledger();
    long commits = Math.max(0, ledger.commitNumber() - cut.commit());
    long millis =
        Math.max(0, ledger.timeMillis() - (cut.index() == 0 ? sinceMillis : cut.logMillis()));
    return List.of(
        Gauge.MIRROR_READY.of(isReady() ? 1 : 0),
        Gauge.MIRRORED_COMMIT.of(cut.commit()),
        Gauge.MIRROR_LAG_MILLIS.of(commits == 0 && millis <= IDLE_MILLIS ? 0 : millis));
  }

  boolean isReady() {
    return cut.isReady() && context.now() - cutMicros < MirrorLimits.FRESH_MICROS;
  }
}
