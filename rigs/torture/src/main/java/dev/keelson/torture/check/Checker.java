package dev.keelson.torture.check;

import dev.keelson.protocol.Ids;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Fault;
import dev.keelson.torture.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Runs every check on a history. It needs about 400 bytes of heap for each run of a body. */
public final class Checker {
  private Checker() {}

  /**
   * Checks the histories in these folders as one.
   *
   * @param skew the most that the clocks of two recording machines may differ
   */
  public static Report check(List<Path> folders, Duration skew) throws IOException {
    List<Path> files = HistoryFile.find(folders);
    if (files.isEmpty()) {
      throw new IOException("There is no history in " + folders);
    }
    History history = new History(files, skew.toNanos() / 1000);
    Findings findings = new Findings();
    for (History.Recorded<Event.Incident> incident : history.recorded(Event.Incident.class)) {
      findings.add(
          Anomaly.INCIDENT, () -> incident.client() + ": " + incident.event().description());
    }
    VersionOrder.establish(history, findings);
    Serializability.check(history, findings);
    Watches.check(history, findings);
    Pasts.check(history, findings);
    Times.check(history, findings);
    Claims.check(history, findings);
    long longestLapse = new Leases(history, findings).check();
    Availability availability = new Availability(history);
    availability.checkErrors(findings);

    Map<Fault, Long> pauses = availability.clientPauses();
    Availability.checkPauses(pauses, findings);
    long longestPause =
        pauses.isEmpty()
            ? availability.longestGapMicros()
            : longest(pauses.keySet().stream().filter(Fault::tolerated).toList(), pauses);
    List<Run> committed = history.runs.stream().filter(Run::acknowledged).toList();
    return new Report(
        findings.counts.values().stream().mapToLong(Long::longValue).sum(),
        committed.size(),
        findings.counts.getOrDefault(Anomaly.LOST_COMMIT, 0L),
        pauses.size(),
        longestPause / 1000,
        committed.stream().filter(run -> run.writes.length > 0).count(),
        committed.stream().filter(Checker::crossesShards).count(),
        history.runs.size(),
        history.events(Event.Ended.class).size(),
        history.events(Event.Resolved.class).stream()
            .collect(
                Collectors.groupingBy(Event.Resolved::result, TreeMap::new, Collectors.counting())),
        history.events(Event.Held.class).size(),
        longestLapse / 1000,
        history.events(Event.Claimed.class).size(),
        history.events(Event.Watched.class).size(),
        Coverage.of(history, committed),
        byKind(pauses, availability.clusterPauses()),
        findings.counts,
        findings.examples);
  }

  private static boolean crossesShards(Run run) {
    Version[] writes = run.writes;
    return writes.length > 1
        && Ids.shard(writes[0].key) != Ids.shard(writes[writes.length - 1].key);
  }

  private static Map<String, Report.Pauses> byKind(
      Map<Fault, Long> client, Map<Fault, Long> cluster) {
    Map<String, Report.Pauses> kinds = new TreeMap<>();
    client.keySet().stream()
        .sorted(Comparator.comparingLong(fault -> client.getOrDefault(fault, 0L)))
        .collect(Collectors.groupingBy(Fault::kind))
        .forEach(
            (kind, all) -> {
              List<Fault> tolerated = all.stream().filter(Fault::tolerated).toList();
              List<Fault> measured = tolerated.isEmpty() ? all : tolerated;
              Fault worst = measured.getLast();
              kinds.put(
                  kind,
                  new Report.Pauses(
                      all.size(),
                      measured.size(),
                      client.getOrDefault(measured.get(measured.size() / 2), 0L) / 1000,
                      longest(measured, client) / 1000,
                      longest(measured, cluster) / 1000,
                      Clock.format(worst.span().from()) + " " + worst.detail()));
            });
    return kinds;
  }

  private static long longest(List<Fault> faults, Map<Fault, Long> pauses) {
    return faults.stream().mapToLong(fault -> pauses.getOrDefault(fault, 0L)).max().orElse(0);
  }
}
