package dev.keelson.torture;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.keelson.torture.check.Report;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where progress and the verdict go. */
final class ReportOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  @Option(names = "--json", description = "End with the result as one line of JSON.")
  boolean json;

  PrintWriter log() {
    return command.commandLine().getOut();
  }

  /** Prints the verdict, and returns the exit code. */
  int print(Report report) throws IOException {
    report.print(log());
    if (json) {
      log()
          .println(
              new ObjectMapper()
                  .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                  .writeValueAsString(report));
    }
    log().flush();
    return report.violations() == 0 ? 0 : 1;
  }
}
