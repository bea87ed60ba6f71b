package dev.keelson.simulation;

import dev.keelson.simulation.capacity.Census;
import dev.keelson.simulation.capacity.SixServers;
import dev.keelson.simulation.model.Bounds;
import dev.keelson.simulation.model.Search;
import dev.keelson.simulation.model.Shortcut;
import dev.keelson.simulation.world.Violation;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the simulation and of the model. */
@Command(
    name = "keelson simulate",
    description = "Runs real nodes and clients through seeded faults, and checks what they answer.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class SimulationMain implements Callable<Integer> {
  @Option(names = "--from", description = "The first seed.")
  private long from = 1;

  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seeds = 1000;

  @Option(names = "--threads", description = "How many seeds to run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--counts", description = "Also print how often each thing happened.")
  private boolean counts;

  private final PrintWriter out = new PrintWriter(System.out, false, StandardCharsets.UTF_8);

  public static void main(String[] args) {
    SimulationMain main = new SimulationMain();
    int status = new CommandLine(main).setCaseInsensitiveEnumValuesAllowed(true).execute(args);
    main.out.flush();
    System.exit(status);
  }

  @Override
  public Integer call() {
    if (seeds < 1 || threads < 1) {
      throw new CommandLine.ParameterException(
          new CommandLine(this), "--seeds and --threads must be at least 1");
    }
    long start = System.nanoTime();
    Campaign campaign = Campaign.run(from, seeds, threads, this::report);
    if (counts) {
      campaign.counts().forEach((what, times) -> out.printf("%,15d %s%n", times, what));
    }
    out.printf(
        "%,d seeds, %,d failed: %.1f simulated hours in %.0f s%n",
        seeds,
        campaign.failures().size(),
        campaign.simulatedMicros() / 3.6e9,
        (System.nanoTime() - start) / 1e9);
    return campaign.failures().isEmpty() ? 0 : 1;
  }

  @Command(name = "replay", description = "Runs one seed, and prints every message and fault.")
  int replay(@Parameters(paramLabel = "SEED") long seed) {
    Throwable failure = Simulation.run(seed, out::println).failure();
    if (failure != null) {
      failure.printStackTrace(out);
    }
    return failure == null ? 0 : 1;
  }

  @Command(name = "model", description = "Visits every state of the model of rejoining.")
  int model(
      @Option(names = "--replicas", defaultValue = "3") int replicas,
      @Option(names = "--campaigns", defaultValue = "2") int campaigns,
      @Option(names = "--entries", defaultValue = "1") int entries,
      @Option(names = "--restarts", defaultValue = "2") int restarts,
      @Option(names = "--shortcut", defaultValue = "none", description = "${COMPLETION-CANDIDATES}")
          Shortcut shortcut) {
    Bounds bounds;
    try {
      bounds = new Bounds(replicas, campaigns, entries, restarts);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(new CommandLine(this), e.getMessage());
    }
    Search.Result result = Search.run(bounds, shortcut);
    result.counterexample().forEach(out::println);
    out.printf(
        "%,d states, %s%n",
        result.states(), result.counterexample().isEmpty() ? "all safe" : "one wrong");
    return result.counterexample().isEmpty() ? 0 : 1;
  }

  @Command(
      name = "capacity",
      description = "Offers updates to six simulated servers, at each rate in turn.")
  int capacity(
      @Option(names = "--seed", defaultValue = "1") long seed,
      @Option(names = "--seconds", defaultValue = "3", description = "For each rate.")
          double seconds,
      @Option(names = "--uneven", description = "Long, uneven delays, and a node with a busy host.")
          boolean uneven,
      @Option(
              names = "--kill-leader-before",
              defaultValue = "-1",
              description = "The index of a rate, from 0.")
          int killBefore,
      @Option(names = "--nodes", defaultValue = "6", description = "Each has 500 workstations.")
          int nodes,
      @Option(names = "--messages", description = "Count those of the last rate, by kind.")
          boolean messages,
      @Parameters(paramLabel = "RATE", arity = "1..*") int[] rates) {
    if (!(seconds > 0) || Arrays.stream(rates).anyMatch(rate -> rate < 0)) {
      throw new CommandLine.ParameterException(
          new CommandLine(this), "--seconds must be positive, and no rate negative");
    }
    if (nodes < 3) {
      throw new CommandLine.ParameterException(new CommandLine(this), "--nodes must be at least 3");
    }
    var servers = new SixServers(seed, nodes);
    if (uneven) {
      servers.addLag(4000);
      servers.stealTime(4);
    }
    for (int i = 0; i < rates.length; i++) {
      if (i == killBefore) {
        servers.killLeader();
      }
      Census census = messages && i == rates.length - 1 ? servers.beginCensus() : null;
      out.println(servers.offer(rates[i], seconds).describe());
      if (census != null) {
        out.println(census.describe());
      }
      out.flush();
    }
    servers.audit();
    out.println("The ship holds every write that was acknowledged.");
    return 0;
  }

  private void report(Simulation.Result result) {
    if (result.failure() instanceof Throwable failure) {
      StackTraceElement[] stack = failure.getStackTrace();
      String what =
          failure instanceof Violation
              ? String.valueOf(failure.getMessage())
              : failure + " at " + Arrays.toString(Arrays.copyOf(stack, Math.min(2, stack.length)));
      out.println("Seed " + result.seed() + " fails: " + what.lines().findFirst().orElse(""));
      out.flush();
    }
  }
}
