package dev.keelson.bench;

import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.run.Figures;
import dev.keelson.bench.run.Json;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Progress goes to standard error, and the result to standard output. */
final class Console {
  @Option(names = "--json", description = "End with one line of JSON.")
  boolean json;

  @Option(
      names = "--hops",
      description =
          "Show where the time went: each transaction's hops and waits, the requests, and the waits at the nodes.")
  boolean hops;

  @Option(names = "--brief", description = "Report in a few dense lines, for comparing many runs.")
  boolean brief;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  void progress(String line) {
    Objects.requireNonNull(command).commandLine().getErr().println(line);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void progressf(String format, Object... values) {
    progress(String.format(Locale.ROOT, format, values));
  }

  /** Prints the one figure of a step that has no report, if JSON is wanted. */
  void showFigure(String name, double value) {
    if (json) {
      Objects.requireNonNull(command)
          .commandLine()
          .getOut()
          .println(Json.write(Map.of(name, Math.round(value))));
    }
  }

  void show(Outcome floor) {
    Objects.requireNonNull(command)
        .commandLine()
        .getOut()
        .println(json ? Json.write(floor) : floor.summary());
  }

  /** Prints the report, and returns the exit status. */
  int show(Figures report) {
    var out = Objects.requireNonNull(command).commandLine().getOut();
    if (hops) {
      report.printHops(out);
    }
    if (brief) {
      report.printBrief(out);
    } else {
      report.print(out);
    }
    if (json) {
      out.println(report.json());
    }
    out.flush();
    return report.isCorrect() ? 0 : BenchMain.WRONG_ANSWER;
  }
}
