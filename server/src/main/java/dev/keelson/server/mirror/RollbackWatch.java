package dev.keelson.server.mirror;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.MirrorLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Eras;
import dev.keelson.server.wire.PeerMessage.EndIsLost;
import dev.keelson.server.wire.PeerMessage.MirrorsEnd;
import dev.keelson.server.wire.PeerMessage.RolledBack;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Stops a main site that has lost committed entries which a mirror has (I10). The mirror finds that
 * out by comparing logs, and keeps saying so.
 *
 * <p>A mirror is shown no log by a leader that has been revoked since, or that is from before the
 * mirror was added. So one that has no leader says where its log ends, and each node that it still
 * trusts compares that with its own. A node that it no longer trusts has to ask, and is told only
 * that it is revoked ({@code LocalAdmin}).
 */
final class RollbackWatch {
  private final CoreContext context;
  private final Raft raft;
  private final Feed feed;
  private final SiteProgress site;
  private final Period telling = new Period(MirrorLimits.IDLE_REPORT_MICROS);

  /** The mirror on whose word this node has stopped, or 0. */
  private int witness;

  /** By mirror, the end of its log, until this node has committed enough to judge it. */
  private final Map<Integer, MirrorsEnd> unjudged = new TreeMap<>();

  /** Whether this node has been part of a site that serves, since it started. */
  private boolean hasServed;

  private long patienceEndMicros = Long.MAX_VALUE;

  RollbackWatch(CoreContext context, Raft raft, Feed feed, SiteProgress site) {
    this.context = context;
    this.raft = raft;
    this.feed = feed;
    this.site = site;
    raft.leadOnlyIf(this::mayServe);
  }

  void tick() {
    hasServed |= raft.leader() != 0 && raft.leader() != context.node() && !raft.isRejoining();
    Ledger ledger = feed.ledger();
    if (!ledger.version().includes(FormatVersion.V0_8)) {
      return;
    }
    if (raft.isAheadOfMainSite() && telling.isDue(context.now())) {
      var word = new RolledBack(feed.identity(), raft.era());
      Stream.concat(feed.members().stream(), Stream.of(raft.rolledBackNode()))
          .distinct()
          .forEach(node -> context.send(node, word));
    } else if (raft.leader() == 0 && raft.guardsWholeLog() && telling.isDue(context.now())) {
      var end =
          new MirrorsEnd(
              feed.identity(),
              raft.lastIndex(),
              raft.lastTerm(),
              ledger.epoch(),
              ledger.commitNumber());
      feed.members().forEach(node -> context.send(node, end));
    }
  }

  void onMirrorsEnd(int from, MirrorsEnd end) {
    unjudged.put(from, end);
  }

  void onEndIsLost(int from, EndIsLost word) {
    if (word.era() == raft.era()) {
      raft.onEndLostAt(from, word.voterChanges());
    }
  }

  /** Call it before the node acts on what it has just committed. */
  void step() {
    if (!unjudged.isEmpty()) {
      unjudged.entrySet().removeIf(told -> judge(told.getKey(), told.getValue()));
    }
  }

  /** Returns whether no later commit could change the verdict. */
  private boolean judge(int mirror, MirrorsEnd end) {
    if (Eras.of(end.term()) != raft.era() || feed.ledger().isRevoked(mirror)) {
      return true;
    } else if (raft.hasLost(
        end.index(), end.term(), () -> !feed.ledger().mayDescendFrom(end.epoch(), end.commit()))) {
      stopFor(mirror);
      context.send(mirror, new EndIsLost(feed.identity(), raft.era(), raft.voterChanges()));
      return true;
    }
    return end.index() <= raft.commitIndex();
  }

  void onRolledBack(int from, RolledBack word) {
    if (word.era() == raft.era()) {
      stopFor(from);
    }
  }

  private void stopFor(int mirror) {
    witness = mirror;
    raft.stopInThisEra();
  }

  /** In words that follow the node's name. */
  List<String> waiting() {
    if (raft.isAheadOfMainSite()) {
      return List.of(
          "has commits that the main site has lost, so that site was rolled back. Stop its nodes,"
              + " and run `keelson take-over`. To give those commits up instead, start this node"
              + " with an empty data folder");
    } else if (raft.hasStopped()) {
      return List.of(
          ("was rolled back, and serves nobody, since mirror %d has commits that it has lost. Stop"
                  + " this site's nodes, and run `keelson take-over`. To give those commits up"
                  + " instead, start the mirrors with empty data folders, and then restart this node")
              .formatted(witness));
    }
    return List.of();
  }

  /**
   * A site that has restarted as a whole may be on old disks, so its first leader gives the mirrors
   * a moment to answer. They report only to a leader that has their whole log.
   */
  private boolean mayServe() {
    Ledger ledger = feed.ledger();
    if (!hasServed && raft.appliedIndex() < raft.commitIndex()) {
      return !ledger.topology().hasMirrors();
    } else if (!hasServed) {
      patienceEndMicros = Math.min(patienceEndMicros, context.now() + MirrorLimits.START_MICROS);
      hasServed =
          raft.era() > ledger.era()
              || context.now() >= patienceEndMicros
              || site.haveMostApplied(ledger.topology().mirrorShards(), 0);
    }
    return hasServed;
  }
}
