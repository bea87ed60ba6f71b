package dev.keelson.bench.run;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The parent's end of a {@link Worker}. */
final class WorkerProcess {
  private final Process process;
  private final BufferedWriter orders;
  private final BufferedReader answers;

  WorkerProcess(List<String> jvmArguments) throws IOException {
    process =
        new ProcessBuilder(Jvm.command(jvmArguments, Worker.class, List.of()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    orders = process.outputWriter(StandardCharsets.UTF_8);
    answers = process.inputReader(StandardCharsets.UTF_8);
  }

  void send(Object order) throws IOException {
    orders.write(Json.write(order));
    orders.newLine();
    orders.flush();
  }

  <T> T receive(Class<T> type) throws IOException {
    for (String line = answers.readLine(); line != null; line = answers.readLine()) {
      if (line.startsWith(Worker.ANSWER)) {
        return Json.read(line.substring(Worker.ANSWER.length()), type);
      }
      System.err.println(line);
    }
    throw new IOException(
        "A worker process ended with status " + process.onExit().join().exitValue());
  }

  /** Lets it end in good order, so that a profiler in it can write its file. */
  void dismiss() {
    try {
      orders.close();
    } catch (IOException alreadyEnded) {
      process.destroyForcibly();
    }
  }

  void awaitEnd() {
    process.onExit().completeOnTimeout(process, 20, TimeUnit.SECONDS).join().destroyForcibly();
  }
}
