package dev.keelson.bench;

import dev.keelson.bench.run.Slice;
import dev.keelson.bench.store.StoreException;
import dev.keelson.cli.Main;
import dev.keelson.cli.console.CommandException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry to {@code keelson bench} and {@code keelson demo}. */
@Command(
    name = "keelson",
    subcommands = {BenchCommand.class, DemoCommand.class})
public final class BenchMain {
  /** The exit status after a wrong answer. A failure to run is 1, and bad usage 2. */
  static final int WRONG_ANSWER = 3;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    CommandLine command =
        Main.commandLine(new BenchMain()).registerConverter(Slice.class, BenchMain::slice);
    var usual = command.getExecutionExceptionHandler();
    return command.setExecutionExceptionHandler(
        (failure, failed, parsed) ->
            usual.handleExecutionException(explained(failure), failed, parsed));
  }

  private static Slice slice(String text) {
    try {
      return Slice.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** Marks the failures whose messages were written for the user. */
  private static Exception explained(Exception failure) {
    if (failure instanceof IllegalStateException || failure instanceof StoreException) {
      var explained = new CommandException(String.valueOf(failure.getMessage()));
      explained.addSuppressed(failure);
      return explained;
    }
    return failure;
  }
}
