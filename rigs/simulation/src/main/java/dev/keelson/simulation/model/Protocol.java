package dev.keelson.simulation.model;

import dev.keelson.simulation.model.Group.Boot;
import dev.keelson.simulation.model.Group.Campaign;
import dev.keelson.simulation.model.Group.Disk;
import dev.keelson.simulation.model.Group.Part;
import dev.keelson.simulation.model.Group.Replica;
import dev.keelson.simulation.model.Group.Vote;
import java.util.function.Predicate;

/**
 * The steps of the sequencer's Raft with its rejoining rule.
 *
 * <p>The model allows more than the code does, so what is safe here is safe there: any entry
 * appended after a restart serves as that run's marker, a leader may go on counting what an earlier
 * run acknowledged, and a campaign may skip terms. An old copy of a disk needs no step of its own:
 * an empty disk that receives old messages becomes any such copy, with a term no higher.
 *
 * <p>The damaged replicas are a minority of the voters that were last committed. They may be all of
 * an earlier set. A replica's note of the changes outlives its disk.
 */
final class Protocol {
  /** Receives each step that is possible, with a format and two numbers that describe it. */
  interface Steps {
    void accept(Group next, String format, int first, int second);
  }

  private final Bounds bounds;
  private final Shortcut shortcut;

  Protocol(Bounds bounds, Shortcut shortcut) {
    this.bounds = bounds;
    this.shortcut = shortcut;
  }

  void forEachStep(Group group, Steps steps) {
    for (int node = 0; node < bounds.replicas(); node++) {
      int own = group.replicas[node].campaign;
      if (own != 0 && group.campaigns[own].won()) {
        append(group, node, own, steps);
        changeVoters(group, node, own, steps);
      } else if (own != 0) {
        win(group, node, own, steps);
      }
      for (int number = 1; number <= group.lastCampaign; number++) {
        vote(group, node, number, steps);
        follow(group, node, number, steps);
      }
      campaign(group, node, steps);
      restart(group, node, steps);
    }
    restartAll(group, steps);
  }

  private void campaign(Group group, int node, Steps steps) {
    Replica was = group.replicas[node];
    if (group.lastCampaign > bounds.campaigns() || was.disk.log() == Log.EMPTY) {
      return;
    }
    int changes = group.changesIn(was.disk.log());
    if (changes < was.noted
        || !(bounds.votes(node, changes) || bounds.votes(node, Math.max(0, changes - 1)))) {
      return;
    }
    for (int term = was.disk.term() + 1; term <= bounds.campaigns() + 1; term++) {
      Group next = new Group(group);
      int number = ++next.lastCampaign;
      next.campaigns[number] = new Campaign(term, was.disk.log(), 0, 0, 0);
      if (was.abandoned != 0 && group.campaigns[was.abandoned].term() == term) {
        inheritVotes(next, was.abandoned, number);
      }
      Replica candidate = enterTerm(next, node, term);
      candidate.campaign = number;
      candidate.parts[number] = new Part(new Vote(was.admitted, true), Boot.VOTED, 0, 0);
      steps.accept(next, "%d campaigns for term %d", node, term);
    }
  }

  private static void inheritVotes(Group group, int from, int to) {
    for (int node = 0; node < group.replicas.length; node++) {
      Part[] parts = group.edit(node).parts;
      parts[to] = parts[from];
    }
  }

  private void vote(Group group, int node, int number, Steps steps) {
    Replica was = group.replicas[node];
    Campaign campaign = group.campaigns[number];
    int changes = group.changesIn(campaign.log());
    boolean twoBehind = group.changesIn(was.disk.log()) < changes - 1;
    if (campaign.won()
        || campaign.term() <= was.disk.term()
        || changes < was.noted
        || !bounds.votes(node, changes)
        || (!twoBehind && group.recency(campaign.log()) < group.recency(was.disk.log()))
        || !isHeard(group, number)) {
      return;
    }
    Group next = new Group(group);
    Replica voter = enterTerm(next, node, campaign.term());
    note(voter, changes - 1);
    Part part = voter.parts[number];
    boolean reform = part.boot() == Boot.AS_AT_START || shortcut == Shortcut.REFORM_ACROSS_RESTARTS;
    Vote vote = new Vote(was.admitted || part.vote().majority(), reform || part.vote().reform());
    voter.parts[number] = new Part(vote, reform ? Boot.VOTED : part.boot(), 0, 0);
    steps.accept(next, "%d votes in term %d", node, campaign.term());
  }

  private void win(Group group, int node, int number, Steps steps) {
    int changes = group.changesIn(group.campaigns[number].log());
    if ((group.replicas[node].admitted || shortcut == Shortcut.REJOINER_WINS_BY_MAJORITY)
        && group.count(changes, r -> r.parts[number].vote().majority())
            >= bounds.majority(changes)) {
      steps.accept(lead(group, node, number, false), "%d wins campaign %d", node, number);
    }
    if (group.count(changes, r -> r.parts[number].vote().reform()) == bounds.size(changes)) {
      steps.accept(lead(group, node, number, true), "%d re-forms in campaign %d", node, number);
    }
  }

  private Group lead(Group group, int node, int number, boolean reform) {
    Group next = new Group(group);
    Campaign campaign = group.campaigns[number];
    int log = Log.append(campaign.log(), number);
    int opening = Log.length(log);
    next.campaigns[number] = new Campaign(campaign.term(), log, opening, 0, 0);
    for (int other = 0; other < bounds.replicas(); other++) {
      Replica replica = next.edit(other);
      boolean reformed = reform && replica.parts[number].boot() == Boot.VOTED;
      replica.parts[number] =
          replica.admitted
              ? Part.NONE
              : new Part(Vote.NONE, reformed ? Boot.REFORMED : Boot.AS_AT_START, opening, 0);
      if (other == node || (reformed && shortcut == Shortcut.REFORMERS_COUNT_AT_ONCE)) {
        admit(next, replica);
      }
    }
    return next;
  }

  private void append(Group group, int node, int number, Steps steps) {
    if (group.entries < bounds.entries()) {
      Group next = new Group(group);
      Campaign c = group.campaigns[number];
      next.entries++;
      next.campaigns[number] =
          new Campaign(c.term(), Log.append(c.log(), number), c.opening(), c.commit(), c.changes());
      steps.accept(next, "%d appends entry %d", node, Log.length(c.log()) + 1);
    }
  }

  private void changeVoters(Group group, int node, int number, Steps steps) {
    Campaign c = group.campaigns[number];
    int changes = group.changesIn(c.log());
    if (changes + 1 < bounds.voters().size()
        && c.commit() >= c.opening()
        && changes == group.committedChanges(c)) {
      Group next = new Group(group);
      int index = Log.length(c.log()) + 1;
      next.campaigns[number] =
          new Campaign(
              c.term(),
              Log.append(c.log(), number),
              c.opening(),
              c.commit(),
              c.changes() | 1 << index);
      steps.accept(next, "%d changes the voters in entry %d", node, index);
    }
  }

  private void note(Replica replica, int committedChanges) {
    if (shortcut != Shortcut.NO_NOTES) {
      replica.noted = Math.max(replica.noted, committedChanges);
    }
  }

  /** A replica takes some of a leader's log, the leader's own disk being one such replica. */
  private void follow(Group group, int node, int number, Steps steps) {
    Replica was = group.replicas[node];
    Campaign campaign = group.campaigns[number];
    if (!campaign.won()
        || campaign.term() < was.disk.term()
        || group.changesIn(campaign.log()) < was.noted) {
      return;
    }
    boolean heard = isHeard(group, number);
    int end = Log.length(campaign.log());
    for (int length = 1; length <= end; length++) {
      if (length < end && Log.startsWith(was.disk.log(), Log.prefix(campaign.log(), length + 1))) {
        continue; // Receiving all that it already holds does as much and more.
      }
      Group next = new Group(group);
      Replica follower = enterTerm(next, node, campaign.term());
      int sent = Log.prefix(campaign.log(), length);
      note(follower, group.changesIn(sent) - 1);
      if (!Log.startsWith(was.disk.log(), sent)) {
        follower.disk = new Disk(campaign.term(), sent);
      }
      int marker = follower.parts[number].firstFresh();
      if (!was.admitted
          && next.changesIn(follower.disk.log()) >= follower.noted
          && (shortcut == Shortcut.CAUGHT_UP
              ? length == end && heard
              : length >= marker && campaign.commit() >= marker)) {
        admit(next, follower);
      }
      Part part = follower.parts[number];
      int after = follower.admitted || part.boot() == Boot.REFORMED ? 0 : marker;
      if (heard && length >= Math.max(after, campaign.opening()) && length > campaign.commit()) {
        follower.parts[number] = part.acknowledge(length, after).committed(campaign.commit());
        commit(next, number);
      }
      steps.accept(next, "%d follows to the log %x", node, sent);
    }
  }

  /** A leader commits as soon as it can, since waiting makes nothing else possible. */
  private void commit(Group group, int number) {
    Campaign c = group.campaigns[number];
    int changes = group.changesIn(c.log());
    int before = Math.max(changes - 1, group.committedChanges(c));
    if (bounds.size(before) > bounds.size(changes) || shortcut == Shortcut.NEW_MAJORITY_ALONE) {
      before = changes;
    }
    for (int index = Log.length(c.log()); index > c.commit(); index--) {
      int wanted = index;
      Predicate<Replica> holds = r -> r.parts[number].counted(c.commit()) >= wanted;
      Predicate<Replica> stores =
          holds.or(r -> Log.startsWith(r.disk.log(), Log.prefix(c.log(), wanted)));
      if (group.count(changes, holds) >= bounds.majority(changes)
          && group.count(before, stores) >= bounds.majority(before)) {
        group.campaigns[number] = new Campaign(c.term(), c.log(), c.opening(), index, c.changes());
        for (int node = 0; node < bounds.replicas(); node++) {
          Replica replica = group.edit(node);
          replica.parts[number] = replica.parts[number].committed(index);
          if (replica.campaign == number) {
            note(replica, group.committedChanges(group.campaigns[number]));
          }
        }
        commit(group, number);
        return;
      }
    }
  }

  private void restart(Group group, int node, Steps steps) {
    if (group.restarts < bounds.restarts()) {
      Group next = new Group(group);
      next.restarts++;
      boot(next, node);
      steps.accept(next, "%d restarts", node, 0);
      Group wiped = new Group(next);
      if (wipe(wiped, node)) {
        steps.accept(wiped, "%d restarts empty", node, 0);
      }
    }
  }

  /** The power fails everywhere, and any tolerable set of replicas comes back empty. */
  private void restartAll(Group group, Steps steps) {
    if (group.restarts < bounds.restarts()) {
      Group booted = new Group(group);
      booted.restarts++;
      for (int node = 0; node < bounds.replicas(); node++) {
        boot(booted, node);
      }
      for (int wiped = 0; wiped < 1 << bounds.replicas(); wiped++) {
        Group next = new Group(booted);
        boolean tolerable = true;
        for (int node = 0; node < bounds.replicas() && tolerable; node++) {
          tolerable = ((wiped >> node) & 1) == 0 || wipe(next, node);
        }
        if (tolerable) {
          steps.accept(next, "all restart, those in the mask %d empty", wiped, 0);
        }
      }
    }
  }

  /** Empties a disk, and says whether the damaged replicas are still a minority. */
  private boolean wipe(Group group, int node) {
    Replica replica = group.edit(node);
    replica.disk = Disk.EMPTY;
    replica.damaged = true;
    int changes = 0;
    for (int number = 1; number <= group.lastCampaign; number++) {
      changes = Math.max(changes, group.committedChanges(group.campaigns[number]));
    }
    return group.count(changes, r -> r.damaged) <= bounds.size(changes) - bounds.majority(changes);
  }

  private void boot(Group group, int node) {
    int own = group.replicas[node].campaign;
    if (shortcut == Shortcut.VOTE_NAMES_ONLY_TERM && own != 0 && !group.campaigns[own].won()) {
      group.edit(node).abandoned = own;
    }
    Replica replica = standDown(group, node);
    replica.admitted = shortcut == Shortcut.NO_GATE;
    for (int number = 1; number <= group.lastCampaign; number++) {
      Campaign campaign = group.campaigns[number];
      Part part = replica.parts[number];
      if (campaign.won()) {
        int firstFresh = Log.length(campaign.log()) + 1;
        replica.parts[number] = new Part(Vote.NONE, Boot.AS_AT_START, firstFresh, part.acks());
      } else if (isHeard(group, number)) {
        replica.parts[number] = new Part(part.vote(), Boot.LATER, 0, 0);
      }
    }
  }

  /** Whether answers to a campaign can still reach anyone. */
  private static boolean isHeard(Group group, int number) {
    return group.count(r -> r.campaign == number || r.abandoned == number) > 0;
  }

  private static void admit(Group group, Replica replica) {
    replica.admitted = true;
    replica.damaged = false;
    for (int number = 1; number <= group.lastCampaign; number++) {
      if (group.campaigns[number].won()) {
        replica.parts[number] =
            new Part(Vote.NONE, Boot.AS_AT_START, 0, replica.parts[number].acks());
      }
    }
  }

  private static Replica enterTerm(Group group, int node, int term) {
    Disk disk = group.replicas[node].disk;
    Replica replica = term > disk.term() ? standDown(group, node) : group.edit(node);
    int own = replica.campaign;
    if (own != 0 && !group.campaigns[own].won()) {
      replica = standDown(group, node);
    }
    replica.disk = new Disk(term, disk.log());
    return replica;
  }

  /** Ends a replica's campaign, and forgets the votes and acknowledgements that it had. */
  private static Replica standDown(Group group, int node) {
    int own = group.replicas[node].campaign;
    if (own != 0 && own != group.replicas[node].abandoned) {
      for (int other = 0; other < group.replicas.length; other++) {
        Part[] parts = group.edit(other).parts;
        parts[own] = new Part(Vote.NONE, Boot.AS_AT_START, parts[own].firstFresh(), 0);
      }
    }
    Replica replica = group.edit(node);
    replica.campaign = 0;
    return replica;
  }
}
