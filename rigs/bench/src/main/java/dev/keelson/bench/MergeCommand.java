package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.load.Audit;
import dev.keelson.bench.load.Count;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Kind;
import dev.keelson.bench.load.Result;
import dev.keelson.bench.run.Measurement;
import dev.keelson.bench.run.Report;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.run.SliceResult;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The last step of a run on many machines. */
@Command(
    name = "merge",
    description =
        "Merges the result files of all slices, audits the ship and reports. Do this before the next run on that ship.",
    sortOptions = false)
final class MergeCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Console console = new Console();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One result file of each slice.")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Endpoint endpoint = cluster.endpoint(false);
    List<SliceResult> slices = new ArrayList<>();
    for (Path file : files) {
      slices.add(SliceResult.read(file));
    }
    return auditAndShow(endpoint, List.of(slices), console);
  }

  /** Audits the ship after runs of one fleet, each a result of every slice, and reports on each. */
  static int auditAndShow(Endpoint endpoint, List<List<SliceResult>> runs, Console console) {
    List<Measurement> wholes =
        runs.stream().map(slices -> SliceResult.merge(slices, endpoint.isDistant())).toList();
    SliceResult first = runs.getFirst().getFirst();
    Roster roster = first.roster();
    int processes = runs.getFirst().stream().mapToInt(SliceResult::processes).sum();
    runs.forEach(slices -> showMachines(slices, console));
    console.progress("Auditing the ship");
    try (Driver driver = new KeelsonStore().open(endpoint, roster.ship())) {
      Evidence evidence =
          Audit.check(
              driver,
              roster.ship(),
              roster.traffic(),
              roster.run(),
              wholes.getLast().result().evidence());
      int status = 0;
      for (Measurement whole : wholes) {
        status =
            console.show(
                new Report(KeelsonStore.NAME, roster, first.caches(), processes, whole, evidence));
      }
      return status;
    }
  }

  /** One overloaded machine sets the p99 of the whole run, which is then no fault of the store. */
  private static void showMachines(List<SliceResult> slices, Console console) {
    console.progress("Each machine's cores in use, and its p50/p99 in ms:");
    for (SliceResult slice : slices) {
      Result result = slice.result();
      console.progressf(
          "  slice %d: %.1f, read %s, update %s, plan %s",
          slice.roster().slice().index(),
          result.count(Count.CLIENT_CPU_MICROS) / 1e6 / slice.step().seconds(),
          medianAndTail(result, Kind.READ),
          medianAndTail(result, Kind.UPDATE),
          medianAndTail(result, Kind.HOT_WRITE));
    }
  }

  private static String medianAndTail(Result result, Kind kind) {
    return String.format(
        Locale.ROOT,
        "%,.0f/%,.0f",
        Result.millis(result.latencies(), kind, 50),
        Result.millis(result.latencies(), kind, 99));
  }
}
