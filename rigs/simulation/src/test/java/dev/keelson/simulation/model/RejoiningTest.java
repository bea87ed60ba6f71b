package dev.keelson.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejoiningTest {
  /** Disks are lost one at a time, and each votes while it is empty. */
  private static final List<String> VOTES_OF_EMPTY_DISKS =
      """
      0 appends entry 2
      4 campaigns for term 2
      1 restarts empty
      1 votes in term 2
      1 restarts empty
      0 appends entry 3
      0 follows to the log 111
      2 follows to the log 111
      3 follows to the log 111
      1 follows to the log 111
      2 restarts empty
      2 votes in term 2
      2 restarts empty
      0 appends entry 4
      0 follows to the log 1111
      1 follows to the log 1111
      3 follows to the log 1111
      2 follows to the log 1111
      0 restarts empty
      0 votes in term 2
      3 restarts empty
      3 votes in term 2
      4 re-forms in campaign 2
      """
          .lines()
          .toList();

  @ParameterizedTest
  @CsvSource({"3, 2, 1, 2", "3, 1, 2, 3", "5, 1, 1, 2", "5, 2, 0, 1"})
  void theRuleIsSafe(int replicas, int campaigns, int entries, int restarts) {
    Search.Result result =
        Search.run(new Bounds(replicas, campaigns, entries, restarts), Shortcut.NONE);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reformed()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "NO_GATE, 3, 1, 1, 1",
    "NO_GATE, 5, 1, 1, 1",
    "CAUGHT_UP, 3, 1, 1, 1",
    "CAUGHT_UP, 5, 1, 1, 1",
    "REFORMERS_COUNT_AT_ONCE, 3, 2, 1, 1",
    "VOTE_NAMES_ONLY_TERM, 3, 2, 1, 1",
    "REJOINER_WINS_BY_MAJORITY, 5, 2, 0, 1"
  })
  void eachShortcutGoesWrong(
      Shortcut shortcut, int replicas, int campaigns, int entries, int restarts) {
    Bounds bounds = new Bounds(replicas, campaigns, entries, restarts);
    assertThat(Search.run(bounds, shortcut).counterexample()).isNotEmpty();
  }

  /** One grows to three, two to three, three to four, and one of three is replaced. */
  @ParameterizedTest
  @CsvSource({"3, 1, 2, 1 3 7", "3, 2, 1, 3 7", "4, 1, 1, 7 15", "4, 1, 1, 7 15 11"})
  void theRuleIsSafeWhileTheVotersChange(int replicas, int campaigns, int restarts, String voters) {
    Search.Result result =
        Search.run(changing(replicas, campaigns, restarts, voters), Shortcut.NONE);
    assertThat(result.counterexample()).isEmpty();
    assertThat(result.reformed()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"NO_NOTES, 3, 1 3 7", "NEW_MAJORITY_ALONE, 3, 3 7"})
  void oldVotersReformWithAShortcut(Shortcut shortcut, int replicas, String voters) {
    assertThat(Search.run(changing(replicas, 2, 1, voters), shortcut).counterexample())
        .isNotEmpty();
  }

  private static Bounds changing(int replicas, int campaigns, int restarts, String masks) {
    return new Bounds(
        replicas,
        campaigns,
        0,
        restarts,
        Stream.of(masks.split(" ")).map(Integer::valueOf).toList());
  }

  @Test
  void reformingNeedsRunsThatWereAliveTogether() {
    Bounds bounds = new Bounds(5, 1, 3, 6);
    assertThat(Search.replay(bounds, Shortcut.REFORM_ACROSS_RESTARTS, VOTES_OF_EMPTY_DISKS))
        .isEqualTo("term 2 lacks a commit of term 1");
    assertThat(Search.replay(bounds, Shortcut.NONE, VOTES_OF_EMPTY_DISKS))
        .isEqualTo("not possible: 4 re-forms in campaign 2");
  }
}
