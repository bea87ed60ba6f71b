package dev.keelson.client.internal;

import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.MirrorState.Role;
import dev.keelson.protocol.Request.Admin.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the nodes' answers say of a take-over. */
public sealed interface TakeOverPlan {
  /** The nodes that answer are the main site, after this many take-overs. */
  record AlreadyMain(long takeOvers) implements TakeOverPlan {}

  /** It cannot be made now. */
  record Objection(String why) implements TakeOverPlan {}

  /** It can be made with these nodes. */
  sealed interface Possible extends TakeOverPlan {
    List<MirrorState> nodes();
  }

  /** An earlier run has chosen where the log ends, and only an election is missing. */
  record Begun(List<MirrorState> nodes) implements Possible {}

  /**
   * The site can go on from what one node holds.
   *
   * @param seenCommit the last commit that the site has heard of
   * @param quietMillis for how long it has not heard the main site
   * @param witnesses nodes that have gone past the candidate, but without which the others are no
   *     majority. They only promise, and the others alone become the voters
   */
  record Ready(
      List<MirrorState> nodes,
      MirrorState candidate,
      long seenCommit,
      long quietMillis,
      List<MirrorState> witnesses)
      implements Possible {}

  /** The answer of the most advanced node of the site that would take over, if any has answered. */
  static Optional<MirrorState> speakerAmong(Collection<MirrorState> answers) {
    long era = answers.stream().mapToLong(MirrorState::era).max().orElse(0);
    return answers.stream()
        .filter(one -> one.era() == era && one.role() != Role.EMPTY && one.role() != Role.MAIN)
        .max(Comparator.comparing(MirrorState::role).thenComparing(byLog()));
  }

  /** Judges the answers of both sites. */
  static TakeOverPlan of(Collection<MirrorState> answers) {
    List<MirrorState> joined = answers.stream().filter(one -> one.role() != Role.EMPTY).toList();
    if (joined.isEmpty()) {
      return new Objection("No node that holds a database answers.");
    } else if (joined.stream().map(MirrorState::database).distinct().count() > 1) {
      return new Objection("The nodes that answer belong to different databases.");
    }
    if (!(speakerAmong(joined).orElse(null) instanceof MirrorState speaker)) {
      return new AlreadyMain(joined.stream().mapToLong(MirrorState::era).max().orElseThrow());
    }
    List<MirrorState> site = among(joined, speaker.site(), speaker.era());
    if (speaker.role() != Role.TAKING_OVER) {
      if (2 * among(joined, speaker.voters(), speaker.era()).size() > speaker.voters().size()
          || site.stream().anyMatch(MirrorState::mainSiteAnswers)) {
        return new Objection(
            "A quorum of the main site answers. Use `keelson switch-over`, which loses nothing, or"
                + " stop the main site's nodes first.");
      } else if (site.stream().anyMatch(one -> one.quietMillis() < MirrorState.QUIET_MILLIS)) {
        return new Objection("The second site has only just started, or heard the main site.");
      }
    }
    return ofSite(site);
  }

  /** The same for nodes of one site that have left the main one. */
  static TakeOverPlan ofSite(List<MirrorState> site) {
    TakeOverPlan plan = ofPart(site, site, false);
    return plan instanceof Objection && ofPart(site, site, true) instanceof Ready ready
        ? ready
        : plan;
  }

  private static TakeOverPlan ofPart(
      List<MirrorState> part, List<MirrorState> site, boolean countsWitnesses) {
    List<MirrorState> counted = countsWitnesses ? site : part;
    if (!(speakerAmong(part).orElse(null) instanceof MirrorState speaker)) {
      return new Objection("No node of the second site takes part.");
    } else if (2 * counted.size() <= speaker.site().size()) {
      return new Objection(
          "Only %d of the second site's %d nodes can take part, which is no majority. Start more."
              .formatted(counted.size(), speaker.site().size()));
    } else if (speaker.role() == Role.TAKING_OVER) {
      return new Begun(part);
    }
    MirrorState candidate = speaker;
    for (int shard = 0; shard < speaker.shards().size(); shard++) {
      List<Integer> copies = speaker.shards().get(shard).nodes();
      if (2 * counted.stream().filter(one -> copies.contains(one.node())).count()
          <= copies.size()) {
        return new Objection(
            "Most of nodes %s must take part, since they have shard %d.".formatted(copies, shard));
      }
      if (!(furthestWith(shard, part) instanceof MirrorState holder)) {
        return withoutFurthest(part, site, countsWitnesses, shard);
      }
      candidate = byLog().compare(holder, candidate) < 0 ? holder : candidate;
    }
    long end = candidate.held().index();
    // A node has gone further if it copies after an outage, or was cut off from its site.
    List<MirrorState> within = part.stream().filter(one -> one.appliedIndex() <= end).toList();
    if (within.size() < part.size()) {
      return ofPart(within, site, countsWitnesses);
    }
    // Those that are left out may know best what will be lost.
    return new Ready(
        part,
        candidate,
        site.stream().mapToLong(MirrorState::seenCommit).max().orElseThrow(),
        site.stream().mapToLong(MirrorState::quietMillis).min().orElseThrow(),
        counted.stream().filter(one -> !part.contains(one)).toList());
  }

  /**
   * Objects if most mirrors of every shard may have confirmed a commit that the plan lacks. One
   * that has restarted cannot tell whether a shard that it is copying was whole before.
   */
  static TakeOverPlan unlessMoreWasConfirmed(
      TakeOverPlan plan, Collection<MirrorState> answers, Collection<Integer> gone) {
    if (!(plan instanceof Ready ready)) {
      return plan;
    }
    long end = ready.candidate.held().commit();
    List<MirrorState> further =
        among(List.copyOf(answers), ready.candidate.site(), ready.candidate.era()).stream()
            .filter(one -> one.held().commit() > end && !gone.contains(one.node()))
            .toList();
    for (int shard = 0; shard < ready.candidate.shards().size(); shard++) {
      List<Integer> copies = ready.candidate.shards().get(shard).nodes();
      int witnesses = 0;
      for (MirrorState one : further) {
        if (copies.contains(one.node()) && (one.held().has(shard) || !one.hasCaughtUp())) {
          witnesses++;
        }
      }
      if (2 * witnesses <= copies.size()) {
        return plan;
      }
    }
    return new Objection(
        ("The site can go on only from commit %d, but nodes %s may have confirmed later ones."
                + " Bring the main site back, or try `keelson salvage` on the nodes' folders. To"
                + " give those commits up, name these nodes in --gone.")
            .formatted(end, further.stream().map(MirrorState::node).toList()));
  }

  /** Nodes that copy after an outage know of shards that those with the last cut never had. */
  private static TakeOverPlan withoutFurthest(
      List<MirrorState> part, List<MirrorState> site, boolean countsWitnesses, int shard) {
    List<MirrorState> earlier = part.stream().filter(one -> one.shards().size() <= shard).toList();
    return ofPart(earlier, site, countsWitnesses) instanceof Ready ready
        ? ready
        : new Objection(
            ("No mirror has all of shard %d and its history, since they were still copying. Start"
                    + " any that is down. Or bring the main site back, or restore a backup, or run `keelson salvage` on the nodes' folders.")
                .formatted(shard));
  }

  private static @Nullable MirrorState furthestWith(int shard, List<MirrorState> site) {
    return site.stream().filter(one -> one.held().has(shard)).max(byLog()).orElse(null);
  }

  private static List<MirrorState> among(List<MirrorState> all, List<Address> nodes, long era) {
    return all.stream()
        .filter(
            one -> one.era() == era && nodes.stream().anyMatch(node -> node.node() == one.node()))
        .toList();
  }

  private static Comparator<MirrorState> byLog() {
    return Comparator.<MirrorState>comparingLong(one -> one.held().term())
        .thenComparingLong(one -> one.held().index());
  }
}
