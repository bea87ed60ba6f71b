package dev.keelson.simulation;

import dev.keelson.client.Commit;
import dev.keelson.client.LostCommits;
import dev.keelson.protocol.TakeOver;
import dev.keelson.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Judges what clients saw across take-overs, by the log of commits that survives. That must be a
 * prefix of each old history, with all that was confirmed at both sites, and no client may have
 * mixed it with what was lost. Each attempt writes a token of its own, and gives it as its message.
 */
final class PrefixOracle {
  /** The token of an object that does not exist. */
  static final long ABSENT = 0;

  /** By object, the tokens that an update read and wrote. */
  record Attempt(long token, Map<Long, Long> reads, Map<Long, Long> writes) {}

  private record Seen(String client, long commit, Map<Long, Long> tokens) {}

  private record Acknowledged(String client, long token) {}

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<Seen> seen = new ArrayList<>();
  private final Map<Long, Acknowledged> acknowledged = new TreeMap<>();
  private final Set<Long> atBothSites = new TreeSet<>();
  private final Map<String, List<LostCommits>> told = new TreeMap<>();

  /** By object and commit, the tokens of the surviving history. */
  private final Map<Long, NavigableMap<Long, Long>> versions = new TreeMap<>();

  private final Map<Long, Long> commitOfToken = new HashMap<>();

  Attempt begin() {
    attempts.add(new Attempt(attempts.size() + 1, new TreeMap<>(), new TreeMap<>()));
    return attempts.getLast();
  }

  void onCommitted(String client, long token, long commit) {
    demand(
        acknowledged.put(commit, new Acknowledged(client, token)) == null,
        "commit %d was given twice",
        commit);
  }

  void onAtBothSites(long commit) {
    atBothSites.add(commit);
  }

  void onRead(String client, long commit, Map<Long, Long> tokens) {
    seen.add(new Seen(client, commit, tokens));
  }

  void onTold(String client, LostCommits lost) {
    told.computeIfAbsent(client, _ -> new ArrayList<>()).add(lost);
  }

  Set<Long> objects() {
    return versions.keySet();
  }

  long tokenAt(long id, long commit) {
    var version = versions.getOrDefault(id, Collections.emptyNavigableMap()).floorEntry(commit);
    return version == null ? ABSENT : version.getValue();
  }

  /** Returns how many acknowledged commits were lost. Every client must have a session by now. */
  int check(List<Commit> log, List<TakeOver> takeOvers) {
    replay(log);
    int lost = 0;
    for (var entry : acknowledged.entrySet()) {
      long commit = entry.getKey();
      Acknowledged one = entry.getValue();
      if (TakeOver.thatLost(commit, takeOvers) == null) {
        demand(commitOfToken.getOrDefault(one.token, 0L) == commit, "commit %d is missing", commit);
      } else {
        lost++;
        demand(!commitOfToken.containsKey(one.token), "lost commit %d has come back", commit);
        demand(!atBothSites.contains(commit), "commit %d was lost from both sites", commit);
        demand(
            told.getOrDefault(one.client, List.of()).stream()
                .anyMatch(loss -> loss.lastKept() < commit && commit <= loss.lastLost()),
            "%s was not told that commit %d is lost",
            one.client,
            commit);
      }
    }
    checkReads(takeOvers);
    return lost;
  }

  private void replay(List<Commit> log) {
    for (Commit commit : log) {
      if (!commit.written().isEmpty() && commit.message().matches("[0-9]+")) {
        Attempt attempt = attempts.get(Integer.parseInt(commit.message()) - 1);
        demand(
            commitOfToken.put(attempt.token, commit.number()) == null,
            "%s committed twice",
            attempt);
        checkState(attempt.reads, commit.number() - 1, "commit " + commit.number());
        attempt.writes.forEach(
            (id, token) ->
                versions.computeIfAbsent(id, _ -> new TreeMap<>()).put(commit.number(), token));
      }
    }
  }

  private void checkReads(List<TakeOver> takeOvers) {
    Map<String, Long> reached = new HashMap<>();
    for (Seen read : seen) {
      long before = reached.getOrDefault(read.client, 0L);
      demand(
          read.commit >= before,
          "%s went back from commit %d to %d",
          read.client,
          before,
          read.commit);
      reached.put(read.client, read.commit);
      if (TakeOver.thatLost(read.commit, takeOvers) instanceof TakeOver loss) {
        read.tokens.forEach(
            (id, token) ->
                demand(
                    !commitOfToken.containsKey(token) || token == tokenAt(id, loss.lastKept()),
                    "%s mixed the histories in %s",
                    read.client,
                    read));
      } else {
        checkState(read.tokens, read.commit, read.client);
      }
    }
  }

  void checkState(Map<Long, Long> tokens, long commit, String reader) {
    tokens.forEach(
        (id, token) ->
            demand(
                token == tokenAt(id, commit),
                "%s read token %d of object %d at commit %d, which had %d",
                reader,
                token,
                id,
                commit,
                tokenAt(id, commit)));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void demand(boolean holds, String complaint, Object... arguments) {
    if (!holds) {
      throw new Violation("second site", complaint.formatted(arguments));
    }
  }
}
