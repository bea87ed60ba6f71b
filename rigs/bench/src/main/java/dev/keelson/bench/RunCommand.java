package dev.keelson.bench;

import dev.keelson.bench.load.Step;
import dev.keelson.bench.run.SliceResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The second step of a run on many machines. */
@Command(
    name = "run",
    description =
        "Runs one slice of the workstations against a loaded cluster, and writes a result file. Give every machine the same options but for --slice.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class RunCommand implements Callable<Integer> {
  @Mixin SliceRun slice = new SliceRun();

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "UNIX_SECONDS",
      description = "When all slices start to warm up. Leave time to fill the caches.")
  long startAt;

  @Option(names = "--out", required = true, paramLabel = "FILE", description = "The result file.")
  Path out = Path.of("");

  @Mixin Console console = new Console();

  /** The mark of the run that starts at this time. It is never 0, which marks loaded objects. */
  static int runAt(long millis) {
    return (int) (millis / 10 % Integer.MAX_VALUE) + 1;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Step step = slice.stepAt(startAt * 1000);
    Require.that(
        startAt > System.currentTimeMillis() / 1000 - 3600
            && startAt < System.currentTimeMillis() / 1000 + 86_400,
        "--start-at must be a time soon to come, in seconds since 1970");
    Path folder = out.toAbsolutePath().getParent();
    Require.that(
        folder != null && Files.isWritable(folder) && !Files.isDirectory(out),
        "Cannot write " + out);

    try (var cleanup = new Cleanup(console::progress)) {
      SliceRun.Ready ready = slice.start(runAt(step.startMillis()), cleanup, console);
      long late = System.currentTimeMillis() - step.startMillis();
      if (late > 0) {
        throw new IllegalStateException(
            "This slice was ready " + late + " ms after measuring began. Give a later --start-at.");
      }
      SliceResult result = ready.run(step);
      result.write(out);
      result.result().evidence().examples().forEach(console::progress);
      console.progress("Wrote " + out);
      console.showFigure("cold_fill_mb_per_s", ready.fillRate());
      return result.result().evidence().violations() == 0 ? 0 : BenchMain.WRONG_ANSWER;
    }
  }
}
