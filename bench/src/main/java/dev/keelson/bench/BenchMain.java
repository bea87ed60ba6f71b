package dev.keelson.bench;

import dev.keelson.bench.run.Slice;
import dev.keelson.bench.store.StoreException;
import dev.keelson.cli.CommandException;
import dev.keelson.client.KeelsonException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry to {@code keelson bench} and {@code keelson demo}. */
@Command(
    name = "keelson",
    subcommands = {BenchCommand.class, DemoCommand.class},
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class BenchMain {
  static final int WRONG_ANSWER = 1;
  static final int BAD_USAGE = 2;
  static final int COULD_NOT_RUN = 3;

  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new BenchMain())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Slice.class, BenchMain::slice)
        .setParameterExceptionHandler(
            (mistake, _) -> fail(mistake.getCommandLine(), mistake.getMessage(), BAD_USAGE))
        .setExecutionExceptionHandler((failure, command, _) -> explain(failure, command));
  }

  private static Slice slice(String text) {
    try {
      return Slice.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  private static int explain(Exception failure, CommandLine command) {
    return switch (failure) {
      case IllegalArgumentException _ -> fail(command, failure.getMessage(), BAD_USAGE);
      case FileSystemException _ -> fail(command, failure.toString(), COULD_NOT_RUN);
      case IOException _,
          IllegalStateException _,
          KeelsonException _,
          StoreException _,
          CommandException _ ->
          fail(command, failure.getMessage(), COULD_NOT_RUN);
      default -> {
        failure.printStackTrace(command.getErr());
        yield COULD_NOT_RUN;
      }
    };
  }

  private static int fail(CommandLine command, @Nullable String message, int status) {
    command.getErr().println("keelson: " + message);
    return status;
  }
}
