package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import java.util.Arrays;
import java.util.Map;

/** Holds what the database said of its past against what the clients committed. */
final class Pasts {
  private Pasts() {}

  static void check(History history, Findings findings) {
    for (Event.PastMissing missing : history.events(Event.PastMissing.class)) {
      findings.add(Anomaly.HISTORY_LOST, missing::description);
    }
    if (!history.events(Event.Supervised.class).isEmpty()) {
      checkTooOld(history, findings);
    }
    for (Event.ReadAsOf past : history.events(Event.ReadAsOf.class)) {
      if (history.run(past.run()) instanceof Run reader) {
        Arrays.stream(reader.reads)
            .filter(read -> !wasCurrentAt(read, past.commit()))
            .findFirst()
            .ifPresent(
                read ->
                    findings.add(
                        Anomaly.WRONG_PAST,
                        () ->
                            "as of %d, %d was that of %s"
                                .formatted(past.commit(), read.key, read.writer)));
      }
    }
    Map<Long, Run> commits = history.byNumber();
    for (Event.Logged logged : history.events(Event.Logged.class)) {
      if (commits.get(logged.commit()) instanceof Run run && !lists(logged, run)) {
        findings.add(
            Anomaly.WRONG_PAST,
            () -> "the log lists " + Arrays.toString(logged.keys()) + " for " + run);
      }
    }
  }

  /** What is too old is gone for good, so the history must come to begin after it. */
  private static void checkTooOld(History history, Findings findings) {
    long oldest =
        history.events(Event.HistoryBegins.class).stream()
            .mapToLong(Event.HistoryBegins::commit)
            .reduce(0, Math::max);
    for (Event.TooOld refused : history.events(Event.TooOld.class)) {
      if (refused.commit() >= oldest) {
        findings.add(Anomaly.HISTORY_LOST, () -> refused + ", but it begins at " + oldest);
      }
    }
  }

  private static boolean wasCurrentAt(Version version, long commit) {
    Version next = version.next;
    return version.writer.number <= commit
        && (next == null || next.writer.number == 0 || next.writer.number > commit);
  }

  /** The commit that makes a dataset also creates the object that lists it, which is no list. */
  private static boolean lists(Event.Logged logged, Run run) {
    boolean onlyCreates =
        Arrays.stream(run.writes).allMatch(write -> write.change == Event.Change.CREATE);
    return (onlyCreates || logged.keys().length == run.writes.length)
        && Arrays.stream(run.writes)
            .allMatch(write -> Arrays.binarySearch(logged.keys(), write.key) >= 0);
  }
}
