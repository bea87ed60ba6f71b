package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.keelson.Meeting;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.run.Json;
import dev.keelson.bench.run.Load;
import dev.keelson.bench.run.Slice;
import dev.keelson.bench.run.SliceResult;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A whole run on many machines, which keep in step through the database. */
@Command(
    name = "join",
    description =
        "Runs this machine's part of a whole measurement: loads the ship if it is not there, fills the caches, and measures. Slice 0 then audits and reports. Give every machine the same options but for --slice.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class JoinCommand implements Callable<Integer> {
  /** Long enough for every machine to learn that the last one is ready. */
  private static final long NOTICE_MILLIS = 2000;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Names this measurement. A cluster takes each name once.")
  String name = "";

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "N",
      description =
          "Measure at each of these rates in turn, each with its own warm-up. Default: once, at --rate.")
  List<Double> rates = new ArrayList<>();

  @Mixin SliceRun part = new SliceRun();
  @Mixin ShipOptions shipOptions = new ShipOptions();
  @Mixin Console console = new Console();

  @Override
  public Integer call() throws IOException, InterruptedException {
    rates.forEach(rate -> Require.within("--rates", rate, 1, 100_000_000));
    Step usual = part.stepAt(0);
    Ship ship = shipOptions.ship(part.size);
    Slice slice = part.machine.slice;
    Endpoint endpoint = part.endpoint();
    try (var cleanup = new Cleanup(console::progress)) {
      Meeting meeting = cleanup.add(new Meeting(endpoint, name, slice));
      boolean loaded = KeelsonStore.findShip(endpoint, part.size.seed).isPresent();
      int mark = RunCommand.runAt(awaitAll(meeting));
      if (!loaded) {
        try (Driver driver = new KeelsonStore().open(endpoint, ship)) {
          LoadCommand.load(driver, ship, slice, console);
        }
        awaitAll(meeting);
      }
      SliceRun.Ready ready = part.start(mark, cleanup, console);
      List<List<SliceResult>> runs = new ArrayList<>();
      for (double rate : rates.isEmpty() ? List.of(usual.rate()) : rates) {
        Step step =
            new Load(usual.working(), rate, rate == 0 ? usual.concurrency() : 0, usual.overload())
                .at(
                    awaitAll(meeting) + NOTICE_MILLIS + usual.leadInMillis(),
                    usual.leadInMillis(),
                    usual.seconds(),
                    false);
        console.progress("Warming up, then measuring");
        runs.add(new ArrayList<>());
        for (String note : meeting.exchange(Json.write(ready.run(step)))) {
          runs.getLast().add(Json.read(note, SliceResult.class));
        }
      }
      meeting.end();
      return slice.index() == 0 ? MergeCommand.auditAndShow(endpoint, runs, console) : 0;
    }
  }

  /** Returns when the last machine arrived, on which all agree. */
  private static long awaitAll(Meeting meeting) throws InterruptedException {
    return meeting.exchange(Long.toString(System.currentTimeMillis())).stream()
        .mapToLong(Long::parseLong)
        .max()
        .orElseThrow();
  }
}
