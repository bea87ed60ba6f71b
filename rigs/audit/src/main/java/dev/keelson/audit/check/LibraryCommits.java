package dev.keelson.audit.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.keelson.audit.record.Event.LibraryCommit;
import dev.keelson.audit.record.Event.LibraryCommit.Stage;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.Reindexed;
import dev.keelson.audit.record.Rule;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that each commit which the library made by itself belongs to a call. */
record LibraryCommits(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    Map<String, List<Stage>> calls =
        recording.all(LibraryCommit.class).stream()
            .collect(groupingBy(LibraryCommit::message, mapping(LibraryCommit::stage, toList())));
    Map<String, Integer> logged = new HashMap<>();
    for (Logged commit : replay.libraryCommits) {
      logged.merge(commit.message(), 1, Integer::sum);
      verdict.require(
          calls.containsKey(commit.message()) || isOfReindexing(commit),
          Rule.FAILURE_HAS_NO_EFFECT,
          "nobody made",
          commit);
    }
    calls.forEach(
        (message, stages) -> checkCount(message, stages, logged.getOrDefault(message, 0)));
  }

  private void checkCount(String message, List<Stage> stages, int commits) {
    int least = Collections.frequency(stages, Stage.DONE);
    int most =
        Collections.frequency(stages, Stage.ASKED) - Collections.frequency(stages, Stage.REFUSED);
    verdict.require(commits >= least, Rule.ACKNOWLEDGED_IS_LOGGED, message, commits, stages);
    verdict.require(commits <= most, Rule.COMMITTED_ONCE, message, commits, stages);
  }

  private boolean isOfReindexing(Logged commit) {
    return commit.author().equals("admin")
        && commit.message().isEmpty()
        && recording.all(Reindexed.class).stream()
            .map(Reindexed::commits)
            .anyMatch(
                commits -> commits.from() < commit.number() && commit.number() <= commits.to());
  }
}
