package dev.keelson.torture.mirror;

import dev.keelson.torture.fault.Disks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times the drills' load, after the same warm-up with and without a second site. */
@Command(
    name = "mirror-cost",
    description = "Time commits on three local nodes, with or without mirrors 80 ms away.")
public final class MirrorCostCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(30);
  private static final Duration STRETCH = Duration.ofSeconds(12);
  private static final int MANY_TELLERS = 72;

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--without", description = "Add no mirrors.")
  boolean isWithout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Path folder = Files.createTempDirectory("keelson-mirror-cost");
    List<String> violations = Sites.run(folder, 1, out, this::time);
    Disks.wipe(folder);
    Files.delete(folder);
    violations.forEach(out::println);
    out.flush();
    return violations.isEmpty() ? 0 : 1;
  }

  private void time(Sites sites) throws InterruptedException {
    Instant warm = Instant.now().plus(WARM_UP);
    if (!isWithout) {
      sites.addMirrors();
    }
    Thread.sleep(Duration.between(Instant.now(), warm));
    sites.measure(Sites.TELLERS + " workstations", STRETCH);
    sites.seatTellers(MANY_TELLERS);
    Thread.sleep(STRETCH);
    sites.measure(MANY_TELLERS + " workstations", STRETCH);
    if (!isWithout) {
      // Mirrors that had fallen behind would have cost less.
      Teller first = sites.tellers.getFirst();
      Instant asked = Instant.now();
      first.database.awaitSecondSite(first.lastCommit());
      sites.log.printf(
          "second site: it had the last commit after %d ms%n",
          Duration.between(asked, Instant.now()).toMillis());
    }
    sites.demandNoFailedCall();
  }
}
