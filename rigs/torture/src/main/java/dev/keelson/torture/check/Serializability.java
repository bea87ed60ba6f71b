package dev.keelson.torture.check;

import dev.keelson.torture.history.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Looks for cycles among runs. An edge says that one run must come before another: it wrote what
 * the other read or replaced, it read what the other replaced, or it ended before the other began.
 * Runs that did not commit take part as readers, since they too must see one snapshot.
 */
final class Serializability {
  private final History history;
  private final Graph graph = new Graph();

  private Serializability(History history) {
    this.history = history;
    graph.addNodes(history.runs.size());
  }

  static void check(History history, Findings findings) {
    Serializability check = new Serializability(history);
    history.runs.forEach(check::addDependencies);
    List<int[]> cycles = check.graph.cycles();
    // Real time would merge these cycles into vast components, so it is added only to a clean
    // graph.
    if (cycles.isEmpty()) {
      check.addRealTime();
      for (int[] cycle : check.graph.cycles()) {
        findings.add(Anomaly.STALE_READ, () -> describe(check.runsOf(cycle)));
      }
    }
    for (int[] cycle : cycles) {
      List<Run> runs = check.runsOf(cycle);
      findings.add(classify(runs), () -> describe(runs));
    }
  }

  private void addDependencies(Run run) {
    for (Version read : run.reads) {
      graph.addEdge(read.writer.index, run.index);
      if (read.next != null) {
        graph.addEdge(run.index, read.next.writer.index);
      }
    }
    if (run.tookEffect()) {
      for (Version write : run.writes) {
        if (write.change == Event.Change.OVERWRITE && write.previous != null) {
          graph.addEdge(write.previous.writer.index, run.index);
        }
      }
    }
  }

  private void addRealTime() {
    Collection<List<Run>> machines =
        history.runs.stream().collect(Collectors.groupingBy(run -> run.source.clock())).values();
    machines.forEach(runs -> addTimeline(runs, 0));
    if (machines.size() > 1) {
      addTimeline(history.runs, history.skewMicros);
    }
    // A deferred commit is certain, so the final audit sees it even if its client never learns so.
    if (history.finalAudit() instanceof Run audit) {
      for (Run run : history.runs) {
        if (run.endedBeforeNumbers() && run.to < audit.from - history.skewBetween(run, audit)) {
          graph.addEdge(run.index, audit.index);
        }
      }
    }
  }

  /**
   * Adds a chain of one node for each moment at which a run ended, which keeps the edges linear.
   */
  private void addTimeline(List<Run> runs, long skewMicros) {
    long[] ends = runs.stream().mapToLong(run -> run.to).sorted().toArray();
    int first = graph.addNodes(ends.length);
    for (int i = 1; i < ends.length; i++) {
      graph.addEdge(first + i - 1, first + i);
    }
    for (Run run : runs) {
      for (Run settled : settledByTheEndOf(run)) {
        graph.addEdge(settled.index, first + countBelow(ends, run.to));
      }
      int endedBefore = run.mustBeFresh() ? countBelow(ends, run.from - skewMicros) : 0;
      if (endedBefore > 0) {
        graph.addEdge(first + endedBefore - 1, run.index);
      }
    }
  }

  /**
   * The runs that must precede every fresh run which begins after this one has ended. A deferred
   * commit need not, until it has its number. But it had begun by then, and had made its reads.
   */
  private List<Run> settledByTheEndOf(Run run) {
    if (!run.endedBeforeNumbers()) {
      return List.of(run);
    }
    List<Run> settled = new ArrayList<>();
    Set<Run> visited = new HashSet<>();
    Deque<Run> unnumbered = new ArrayDeque<>(List.of(run));
    while (!unnumbered.isEmpty()) {
      Run next = unnumbered.pop();
      if (!visited.add(next)) {
        continue;
      }
      if (next != run
          && (next.to <= run.to || next.from > run.to + history.skewBetween(next, run))) {
        settled.add(next);
        continue;
      }
      for (Version read : next.reads) {
        (next.hasReadDeferred(read) ? unnumbered : settled).add(read.writer);
      }
      for (Version write : next.tookEffect() ? List.of(next.writes) : List.<Version>of()) {
        // What it replaced unseen may have been deferred too.
        if (write.change == Event.Change.OVERWRITE && write.previous != null) {
          unnumbered.add(write.previous.writer);
        }
      }
    }
    return settled;
  }

  private static int countBelow(long[] sorted, long limit) {
    int found = Arrays.binarySearch(sorted, limit);
    int count = found < 0 ? -found - 1 : found;
    while (count > 0 && sorted[count - 1] == limit) {
      count--;
    }
    return count;
  }

  private List<Run> runsOf(int[] cycle) {
    return Arrays.stream(cycle)
        .filter(node -> node < history.runs.size())
        .mapToObj(history.runs::get)
        .toList();
  }

  private static Anomaly classify(List<Run> cycle) {
    if (!cycle.stream().allMatch(Run::tookEffect)) {
      return Anomaly.INCONSISTENT_VIEW;
    }
    Run first = cycle.getFirst();
    Run last = cycle.getLast();
    boolean torn = cycle.size() == 2 && readFrom(first, last) != readFrom(last, first);
    return torn ? Anomaly.TORN_COMMIT : Anomaly.CYCLE;
  }

  private static boolean readFrom(Run reader, Run writer) {
    return Arrays.stream(reader.reads).anyMatch(read -> read.writer.index == writer.index);
  }

  private static String describe(List<Run> cycle) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < Math.min(cycle.size(), 12); i++) {
      Run run = cycle.get(i);
      text.append("\n    ").append(run).append(reason(run, cycle.get((i + 1) % cycle.size())));
    }
    return "a cycle of " + cycle.size() + " runs" + text;
  }

  private static String reason(Run before, Run after) {
    for (Version read : after.reads) {
      if (read.writer.index == before.index) {
        return " wrote " + read.key + ", which the next read";
      }
    }
    for (Version read : before.reads) {
      if (read.next != null && read.next.writer.index == after.index) {
        return " read " + read.key + " at " + read.writer.number + ", which the next replaced";
      }
    }
    return before.to < after.from ? " ended before the next began" : " was overwritten by the next";
  }
}
