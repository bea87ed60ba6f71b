package dev.keelson.server.replication;

import dev.keelson.server.wire.PeerMessage.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The count of one campaign. It is won with a majority of voters that have caught up since they
 * started. Failing that it is won with every voter, which compares all logs and re-forms the group.
 * Those votes must come from the incarnations that granted the pre-vote, which were thus all alive
 * at once. Otherwise disks that were lost one after another could each vote while empty. Most of
 * them must also have a disk, since a majority that is empty may have chosen other voters.
 */
final class Election {
  private final long term;
  private final long ballot;
  private final List<Integer> voters;

  /** The incarnations that granted the pre-vote, or null if this is the pre-vote. */
  private final @Nullable Set<Long> preVoteBoots;

  private final Map<Integer, Vote> grants = new TreeMap<>();

  /** The incarnations that have caught up since they started. */
  private final Set<Long> caughtUp = new HashSet<>();

  private Election(long term, long ballot, List<Integer> voters, @Nullable Set<Long> preVoteBoots) {
    this.term = term;
    this.ballot = ballot;
    this.voters = voters;
    this.preVoteBoots = preVoteBoots;
  }

  static Election preVote(long term, long ballot, List<Integer> voters) {
    return new Election(term, ballot, voters, null);
  }

  /**
   * An election with no pre-vote. Only a majority can win it, since no incarnations were alive at
   * once.
   */
  static Election invited(long term, long ballot, List<Integer> voters) {
    return new Election(term, ballot, voters, Set.of());
  }

  /** The election that follows this pre-vote. */
  Election afterPreVote(long newBallot) {
    return new Election(term, newBallot, voters, boots());
  }

  long ballot() {
    return ballot;
  }

  long term() {
    return term;
  }

  boolean isPreVote() {
    return preVoteBoots == null;
  }

  boolean isInvited() {
    return preVoteBoots != null && preVoteBoots.isEmpty();
  }

  void count(int from, Vote vote, boolean hasCaughtUp) {
    if (vote.ballot() == ballot && voters.contains(from)) {
      grants.compute(from, (_, _) -> vote.granted() ? vote : null);
      if (hasCaughtUp) {
        caughtUp.add(vote.boot());
      }
    }
  }

  /** {@code logIsWhole} says that the candidate lacks no commit, whatever empty disks have lost. */
  boolean isWon(boolean candidateIsRejoining, boolean logIsWhole) {
    return hasMajority(candidateIsRejoining)
        || (grants.size() == voters.size()
            && (logIsWhole || !isMostlyEmpty())
            && (preVoteBoots == null || preVoteBoots.equals(boots())));
  }

  /** Whether a majority of the voters have answered from empty disks. */
  boolean isMostlyEmpty() {
    return grants.values().stream().filter(vote -> vote.identity() == 0).count()
        > voters.size() / 2;
  }

  /** The incarnations whose acknowledgements count in this term although they are rejoining. */
  Set<Long> reformers(boolean candidateIsRejoining) {
    return hasMajority(candidateIsRejoining) ? bootsThatFellBehind() : boots();
  }

  private Set<Long> bootsThatFellBehind() {
    return counted().filter(Vote::rejoining).map(Vote::boot).collect(Collectors.toSet());
  }

  private Stream<Vote> counted() {
    return grants.values().stream().filter(vote -> caughtUp.contains(vote.boot()));
  }

  private Set<Long> boots() {
    return grants.values().stream().map(Vote::boot).collect(Collectors.toSet());
  }

  private boolean hasMajority(boolean candidateIsRejoining) {
    return !candidateIsRejoining && counted().count() > voters.size() / 2;
  }
}
