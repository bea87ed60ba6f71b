package dev.keelson.simulation.model;

/** The rejoining rule, or a tempting simplification of it that the search must refute. */
public enum Shortcut {
  /** The rule as it is built. */
  NONE,
  /** A restarted replica counts at once, as in plain Raft. */
  NO_GATE,
  /** It counts once it holds all that some leader holds. */
  CAUGHT_UP,
  /** Those who re-form the group count at once, before they hold the winner's log. */
  REFORMERS_COUNT_AT_ONCE,
  /** A rejoining candidate also wins with a majority of the others. */
  REJOINER_WINS_BY_MAJORITY,
  /** A vote names its term, but not the run of the candidate that asked for it. */
  VOTE_NAMES_ONLY_TERM,
  /** The runs that re-form the group need not all have been alive when the campaign began. */
  REFORM_ACROSS_RESTARTS,
  /** A replica knows of no change of the voters but those on its disk. */
  NO_NOTES,
  /** A new voter is committed by a majority of the new voters alone. */
  NEW_MAJORITY_ALONE
}
