package dev.keelson.server.replication;

import dev.keelson.server.wire.PeerMessage.Vote;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The count of one campaign. It is won with a majority of voters that have caught up since they
 * started. Failing that it is won with every voter, which compares all logs and re-forms the group.
 */
final class Election {
  private final long term;
  private final boolean trial;
  private final List<Integer> voters;
  private final Map<Integer, Vote> grants = new TreeMap<>();

  Election(long term, boolean trial, List<Integer> voters) {
    this.term = term;
    this.trial = trial;
    this.voters = voters;
  }

  long term() {
    return term;
  }

  boolean isTrial() {
    return trial;
  }

  void count(int from, Vote vote) {
    if (vote.granted() && vote.term() == term && vote.trial() == trial && voters.contains(from)) {
      grants.put(from, vote);
    }
  }

  boolean isWon(boolean candidateIsRejoining) {
    return hasMajority(candidateIsRejoining) || grants.size() == voters.size();
  }

  /** The runs whose acknowledgements count in this term although they are rejoining. */
  Set<Long> reformers(boolean candidateIsRejoining) {
    return hasMajority(candidateIsRejoining)
        ? Set.of()
        : grants.values().stream().map(Vote::boot).collect(Collectors.toSet());
  }

  private boolean hasMajority(boolean candidateIsRejoining) {
    return !candidateIsRejoining
        && grants.values().stream().filter(vote -> !vote.rejoining()).count() > voters.size() / 2;
  }
}
