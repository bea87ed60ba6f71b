package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;

/**
 * The verdict on a history.
 *
 * @param acknowledged committed transactions, of which {@code updates} wrote something
 * @param lost acknowledged updates that the final state lacks
 * @param longestPauseMs the longest that a client waited for its next commit in a tolerated fault;
 *     with no faults on record, the longest that all clients did
 * @param runs runs of a body that were checked, discarded ones included
 * @param resolutions what another process learned about the commits that ended in doubt
 * @param longestLapseMs the longest that a lock was seen to outlast its holder's last word
 */
public record Report(
    long violations,
    long acknowledged,
    long lost,
    long faultsInjected,
    long longestPauseMs,
    long updates,
    long crossShardUpdates,
    long runs,
    long errors,
    Map<Event.Result, Long> resolutions,
    long locks,
    long longestLapseMs,
    long claims,
    long watches,
    Coverage coverage,
    Map<String, Pauses> faults,
    Map<Anomaly, Long> anomalies,
    List<String> examples) {

  /**
   * The pauses in one kind of fault: those of the client that fared worst, and of all at once.
   *
   * @param count faults of this kind, of which {@code measured} count for the pauses: those that
   *     were tolerated, or all if none was
   */
  public record Pauses(
      long count, long measured, long medianMs, long longestMs, long clusterMs, String worst) {}

  /** Prints it for people. */
  public void print(PrintWriter out) {
    if (!faults.isEmpty()) {
      String row = "%-20s %6s %9s %10s %11s %11s  %s%n";
      out.printf(
          row, "fault", "count", "measured", "median ms", "longest ms", "cluster ms", "worst");
      faults.forEach(
          (kind, p) ->
              out.printf(
                  row, kind, p.count, p.measured, p.medianMs, p.longestMs, p.clusterMs, p.worst));
    }
    coverage.print(out);
    examples.forEach(out::println);
    out.printf(
        "%,d transactions acknowledged (%,d updates, %,d across shards) in %,d runs%n",
        acknowledged, updates, crossShardUpdates, runs);
    out.printf(
        "%,d errors, resolved %s; %,d watches; %,d claims; %,d locks, the longest lapse seen %,d ms%n",
        errors, resolutions, watches, claims, locks, longestLapseMs);
    out.printf(
        "%,d faults, longest pause %,d ms, %,d commits lost, %,d violations %s%n",
        faultsInjected, longestPauseMs, lost, violations, anomalies.isEmpty() ? "" : anomalies);
  }
}
