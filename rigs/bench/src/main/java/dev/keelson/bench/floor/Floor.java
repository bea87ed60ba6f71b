package dev.keelson.bench.floor;

import dev.keelson.bench.run.Json;
import dev.keelson.bench.run.Jvm;
import dev.keelson.cli.local.NodeProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one process of the floor, or all of them on this machine. */
public final class Floor {
  private static final String OUTCOME = "outcome ";

  private Floor() {}

  /** The arguments are the plan and an index, and for a server its address and its folder. */
  public static void main(String[] words) throws IOException {
    Plan plan = Json.read(words[0], Plan.class);
    int index = Integer.parseInt(words[1]);
    if (words.length == 2) {
      new Workstations(plan, index).run();
    } else {
      Outcome outcome = new Server(plan, index, Path.of(words[3])).run(words[2]);
      System.out.println(OUTCOME + Json.write(outcome));
    }
    System.exit(0);
  }

  /** Starts one of the processes that share the workstations. */
  public static Process startWorkstations(Plan plan, int index) throws IOException {
    return start(List.of(), List.of(Json.write(plan), Integer.toString(index)));
  }

  /**
   * Starts a server.
   *
   * @param cpus the cores to pin it to, or null
   */
  public static Process startServer(
      Plan plan, int index, String listen, Path folder, @Nullable String cpus) throws IOException {
    return start(
        cpus == null ? List.of() : List.of("taskset", "-c", cpus),
        List.of(
            Json.write(plan),
            Integer.toString(index),
            listen,
            folder.resolve("floor-" + index).toString()));
  }

  /** Waits for the first server, which hears from all the other processes. */
  public static Outcome outcomeOf(Process first) throws IOException {
    for (String line : first.inputReader(StandardCharsets.UTF_8).lines().toList()) {
      if (line.startsWith(OUTCOME)) {
        return Json.read(line.substring(OUTCOME.length()), Outcome.class);
      }
    }
    throw new IOException("The floor's first server ended without a result");
  }

  /** With a node's options, and memory that has been touched. */
  private static Process start(List<String> prefix, List<String> arguments) throws IOException {
    List<String> options = new ArrayList<>(NodeProcess.options("node.options"));
    options.addAll(List.of("-Xms512m", "-Xmx512m", "-XX:+AlwaysPreTouch"));
    List<String> command = new ArrayList<>(prefix);
    command.addAll(Jvm.command(options, Floor.class, arguments));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
