package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.keelson.Meeting;
import dev.keelson.bench.run.Json;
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
      names = "--runs",
      paramLabel = "N",
      description = "Measure so many times, each with its own warm-up and audit. Default: 1.")
  int runs = 1;

  @Mixin SliceRun part = new SliceRun();
  @Mixin ShipOptions shipOptions = new ShipOptions();
  @Mixin Console console = new Console();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Require.within("--runs", runs, 1, 1000);
    var _ = part.stepAt(0);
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
      int status = 0;
      for (int run = 0; run < runs; run++) {
        long startMillis = awaitAll(meeting) + NOTICE_MILLIS;
        console.progress("Warming up, then measuring");
        List<SliceResult> results = new ArrayList<>();
        for (String note : meeting.exchange(Json.write(ready.run(part.stepAt(startMillis))))) {
          results.add(Json.read(note, SliceResult.class));
        }
        if (slice.index() == 0) {
          status = Math.max(status, console.show(MergeCommand.audit(endpoint, results, console)));
        }
      }
      return status;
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
