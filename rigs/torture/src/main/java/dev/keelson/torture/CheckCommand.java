package dev.keelson.torture;

import dev.keelson.torture.check.Checker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Check all the histories of one dataset, as one.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FOLDER", description = "Searched to any depth.")
  List<Path> folders = new ArrayList<>();

  @Option(
      names = "--clock-skew-ms",
      paramLabel = "N",
      description =
          "The most that two recording machines' clocks differ. Default: ${DEFAULT-VALUE}.")
  int skewMillis = 50;

  @Mixin ReportOptions output = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    if (skewMillis < 0) {
      throw new IllegalArgumentException("--clock-skew-ms must not be negative");
    }
    return output.print(Checker.check(folders, Duration.ofMillis(skewMillis)));
  }
}
