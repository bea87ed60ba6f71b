package dev.keelson.server.mirror;

import dev.keelson.protocol.MirrorState.Held;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.shard.ShardReader;
import dev.keelson.server.shard.Shards;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A node's dealings with the second site, at whichever of the two it is. */
public final class Mirroring {
  /**
   * The rest of the node.
   *
   * @param isHeard whether another node has just greeted this one
   * @param onTopology is shown each topology in the log before it is applied, for its addresses
   */
  public record Parts(
      CoreContext context,
      Raft raft,
      Feed feed,
      Shards shards,
      ShardReader reader,
      IntPredicate isHeard,
      Consumer<Topology> onTopology) {}

  private final Parts parts;
  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final SiteProgress site;
  private final Sources sources;
  private final CutWatch cut;
  private final TakeOverSteps takeOver;
  private final RollbackWatch rollback;

  /** Null unless the node is at the second site and has no vote. */
  private @Nullable Mirror mirror;

  private boolean isHeldBack;
  private boolean hadMirrors;

  public Mirroring(Parts parts) {
    this.parts = parts;
    context = parts.context;
    raft = parts.raft;
    feed = parts.feed;
    site = new SiteProgress(context, raft);
    sources = new Sources(context, feed, site);
    cut = new CutWatch(context, raft, feed, site);
    takeOver = new TakeOverSteps(parts, this::held);
    rollback = new RollbackWatch(context, raft, feed, site);
    raft.takeSnapshotsIf(index -> mirror == null || mirror.mayJumpTo(index));
    raft.applyOnlyIf(() -> (isHeldBack || !mustHoldBack()) && parts.shards.keepsUpWithLog());
    followRole();
  }

  public void onMessage(int from, PeerMessage.OfMirrors message) {
    if (message.identity() == feed.identity()) {
      switch (message) {
        case PeerMessage.Cut told -> cut.onCut(from, told);
        case PeerMessage.MirrorProgress progress -> site.onProgress(from, progress);
        case PeerMessage.RolledBack word -> rollback.onRolledBack(from, word);
        case PeerMessage.MirrorsEnd end -> rollback.onMirrorsEnd(from, end);
        case PeerMessage.EndIsLost word -> rollback.onEndIsLost(from, word);
      }
      if (mirror != null) {
        mirror.onNews();
      }
    }
  }

  /** Takes a mirror's request for values that this node has not applied. Returns whether it has. */
  public boolean takes(int from, PeerMessage.ToShards message) {
    if (mirror != null
        && message instanceof PeerMessage.Read read
        && read.identity() == feed.identity()
        && read.query() instanceof PeerMessage.Exactly wanted) {
      mirror.onRead(from, read, wanted);
      return true;
    }
    return false;
  }

  public void onLinkDown(int node) {
    if (mirror != null) {
      mirror.onLinkDown(node);
    }
  }

  public void tick() {
    rollback.tick();
    if (feed.ledger().topology().hasMirrors()) {
      takeOver.tick();
      cut.tick();
    }
    if (mirror != null) {
      mirror.tick();
    }
  }

  /** Call it after the replicas' step. */
  public void step() {
    followRole();
    rollback.step();
    if (mirror != null) {
      mirror.step(isHeldBack);
    }
  }

  public void carryOut(Request.Admin.OfTakeOver step, Consumer<Reply> answer) {
    followRole();
    takeOver.carryOut(step, answer);
  }

  /** Whether this node leads, and its second site has not just said that it could take over. */
  public boolean missesSecondSite() {
    return raft.leader() == context.node()
        && feed.ledger().topology().hasMirrors()
        && !cut.isReady();
  }

  /** Answers {@link Request.Mirrored}. */
  public Reply describeCut() {
    return cut.describe();
  }

  public List<NodeStatus.Measure> gauges() {
    Topology topology = feed.ledger().topology();
    return topology.hasMirrors() && !topology.isMirror(context.node()) ? cut.gauges() : List.of();
  }

  /** In words that follow the node's name. */
  public List<String> waiting() {
    if (!rollback.waiting().isEmpty()) {
      return rollback.waiting();
    } else if (mirror != null && mirror.waits()) {
      return List.of("keeps the last cut for a take-over, until other mirrors have caught up");
    } else if (raft.leader() != 0) {
      return List.of();
    } else if (takeOver.hasLeftMainSite() || raft.hasLapsedTakeOver()) {
      return List.of(
          "has left the main site for a take-over that is unfinished. Run `keelson take-over`"
              + " again. To give it up instead, start the node with an empty data folder");
    } else if (mirror == null) {
      return List.of();
    }
    return List.of(
        takeOver.quietMicros() < MirrorLimits.SLOW_LINK_MICROS
            ? "is a mirror, and its link to the main site is full or has only just failed"
            : "is a mirror, and hears no leader at the main site. Check the link. If that site is lost, see `keelson take-over`");
  }

  /** A node that still has a vote after a switch-over by 0.7.0 has no shard known to be whole. */
  private Held held() {
    if (mirror != null) {
      return mirror.held();
    }
    Ledger ledger = feed.ledger();
    return new Held(
        raft.commitIndex(),
        raft.entry(raft.commitIndex()).term(),
        ledger.commitNumber(),
        ledger.timeMillis(),
        ledger.times().lastMillis(),
        ledger.topology().shards().size(),
        new long[0]);
  }

  /**
   * A mirror is sent only committed entries, so it needs no leader to apply them. That ends with a
   * vote, a switch-over, or a take-over, after which it applies only what the new leader commits.
   */
  private void followRole() {
    Topology topology = feed.ledger().topology();
    if (!topology.hasMirrors() && !hadMirrors) {
      return;
    }
    hadMirrors = topology.hasMirrors();
    if (!hadMirrors) {
      cut.forget();
    }
    boolean isMirror = topology.isMirror(context.node());
    boolean follows = followsWithoutVote();
    if (mirror != null && !(follows && mirror.matchesLog())) {
      mirror.close();
      mirror = null;
    }
    if (mirror == null && follows) {
      mirror = new Mirror(parts, site, sources);
    }
    parts.reader.setMirrorSources(isMirror ? sources : null);
    isHeldBack = mustHoldBack();
    raft.holdBack(isHeldBack);
  }

  private boolean followsWithoutVote() {
    return feed.ledger().topology().isMirror(context.node())
        && !raft.voters().contains(context.node());
  }

  /** The entry that makes this true may be followed at once by commits of the other site. */
  private boolean mustHoldBack() {
    return followsWithoutVote()
        && (mirror == null || mirror.staysMirror())
        && Eras.of(raft.term()) == feed.ledger().era();
  }
}
