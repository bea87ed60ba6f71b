package dev.keelson.audit;

import dev.keelson.audit.check.Checker;
import dev.keelson.audit.check.Plants;
import dev.keelson.audit.check.Verdict;
import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Hold a record against the promises. Exits with 1 if one is broken.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "The record.")
  Path folder = Path.of("");

  @Option(
      names = "--plant",
      description = "Then plant errors in it, one at a time. Each must be caught.")
  boolean plant;

  @Override
  public Integer call() throws IOException {
    List<Event> events = Tape.readAll(folder);
    Verdict verdict = Checker.check(events);
    verdict.print(System.out);
    boolean passes = (!plant || Plants.areAllCaught(events, System.out)) && verdict.isClean();
    System.out.println(passes ? "PASS" : "FAIL");
    return passes ? 0 : 1;
  }
}
