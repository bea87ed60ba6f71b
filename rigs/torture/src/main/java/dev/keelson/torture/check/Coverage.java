package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a run has exercised. A clean verdict says nothing about the rest.
 *
 * @param ways acknowledged commits, by the way of writing that was drawn for them
 * @param hottestPerSecond the changes of the most changed list, in the median second that had any
 * @param pastReads snapshots of the past that were held against the record
 * @param loggedCommits entries of the log of commits that were held against the record
 * @param pulledPages reads of pages whose changes were no longer pushed to their client
 */
public record Coverage(
    Map<String, Commits> ways,
    long hottestPerSecond,
    long pastReads,
    long loggedCommits,
    long pulledPages) {
  /** How many wrote a hot object, and how many only ordinary ones. */
  public record Commits(long hot, long ordinary) {
    Commits plus(Commits other) {
      return new Commits(hot + other.hot, ordinary + other.ordinary);
    }
  }

  static Coverage of(History history, List<Run> committed) {
    Map<String, Commits> ways = new TreeMap<>();
    for (Event.Covered covered : history.events(Event.Covered.class)) {
      ways.merge(
          covered.way(), covered.hot() ? new Commits(1, 0) : new Commits(0, 1), Commits::plus);
    }
    return new Coverage(
        ways,
        hottestPerSecond(committed),
        history.events(Event.ReadAsOf.class).size(),
        history.events(Event.Logged.class).size(),
        history.events(Event.Pulled.class).stream().mapToLong(Event.Pulled::pages).sum());
  }

  private static long hottestPerSecond(List<Run> committed) {
    Map<Long, Long> changes = new HashMap<>();
    committed.forEach(
        run -> Arrays.stream(run.writes).forEach(write -> changes.merge(write.key, 1L, Long::sum)));
    long hottest =
        changes.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(0L);
    Collection<Long> bySecond =
        committed.stream()
            .filter(run -> run.writeOf(hottest) != null)
            .collect(Collectors.groupingBy(run -> run.to / 1_000_000, Collectors.counting()))
            .values();
    return bySecond.stream().sorted().skip(bySecond.size() / 2).findFirst().orElse(0L);
  }

  void print(PrintWriter out) {
    String row = "%-26s %8s %9s%n";
    out.printf(row, "way of writing", "hot", "ordinary");
    ways.forEach((way, commits) -> out.printf(row, way, commits.hot, commits.ordinary));
    out.printf(
        "The hottest object changed %,d times a second; %,d past reads, %,d logged commits and %,d pulled pages checked%n",
        hottestPerSecond, pastReads, loggedCommits, pulledPages);
  }
}
