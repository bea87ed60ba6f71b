package dev.keelson.cli;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.cluster.AddMirrorCommand;
import dev.keelson.cli.commands.cluster.AddNodeCommand;
import dev.keelson.cli.commands.cluster.AreaCommand;
import dev.keelson.cli.commands.cluster.CredentialsCommand;
import dev.keelson.cli.commands.cluster.DrainNodeCommand;
import dev.keelson.cli.commands.cluster.InitCommand;
import dev.keelson.cli.commands.cluster.LocalCommand;
import dev.keelson.cli.commands.cluster.MaintenanceCommand;
import dev.keelson.cli.commands.cluster.MoveNodesCommand;
import dev.keelson.cli.commands.cluster.ReplaceNodeCommand;
import dev.keelson.cli.commands.cluster.SiteCommand;
import dev.keelson.cli.commands.cluster.SwitchOverCommand;
import dev.keelson.cli.commands.cluster.UpgradeCommand;
import dev.keelson.cli.commands.cluster.VouchCommand;
import dev.keelson.cli.commands.data.BaselineCommand;
import dev.keelson.cli.commands.data.CheckCommand;
import dev.keelson.cli.commands.data.ClaimsCommand;
import dev.keelson.cli.commands.data.DiffCommand;
import dev.keelson.cli.commands.data.DiscardImportCommand;
import dev.keelson.cli.commands.data.ExportCommand;
import dev.keelson.cli.commands.data.GetCommand;
import dev.keelson.cli.commands.data.ImportCommand;
import dev.keelson.cli.commands.data.LogCommand;
import dev.keelson.cli.commands.data.PinsCommand;
import dev.keelson.cli.commands.data.QueryCommand;
import dev.keelson.cli.commands.data.ResolveCommand;
import dev.keelson.cli.commands.data.RevertCommand;
import dev.keelson.cli.commands.data.RootsCommand;
import dev.keelson.cli.commands.data.UndoCommand;
import dev.keelson.cli.commands.data.UpdateCommand;
import dev.keelson.cli.commands.recovery.BackupCommand;
import dev.keelson.cli.commands.recovery.LostCommitsCommand;
import dev.keelson.cli.commands.recovery.OpenCommand;
import dev.keelson.cli.commands.recovery.PromoteCommand;
import dev.keelson.cli.commands.recovery.RestoreCommand;
import dev.keelson.cli.commands.recovery.SalvageCommand;
import dev.keelson.cli.commands.recovery.TakeOverCommand;
import dev.keelson.cli.commands.status.SessionsCommand;
import dev.keelson.cli.commands.status.StatusCommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.FileOrStream;
import dev.keelson.cli.console.StandardOutput;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Offer;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/**
 * The {@code keelson} command. It exits with 0, with 1 if it failed, or with 2 if it was misused. A
 * subcommand fails by throwing an exception whose message is meant for people.
 */
@Command(
    name = "keelson",
    description = "A transactional object database with large client caches.",
    versionProvider = Main.Version.class,
    subcommands = {
      LocalCommand.class,
      InitCommand.class,
      NodeCommand.class,
      OpenCommand.class,
      StatusCommand.class,
      SessionsCommand.class,
      CredentialsCommand.class,
      AreaCommand.class,
      AddNodeCommand.class,
      DrainNodeCommand.class,
      SiteCommand.class,
      AddMirrorCommand.class,
      SwitchOverCommand.class,
      TakeOverCommand.class,
      MaintenanceCommand.class,
      ReplaceNodeCommand.class,
      MoveNodesCommand.class,
      UpgradeCommand.class,
      VouchCommand.class,
      ResolveCommand.class,
      ClaimsCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      PromoteCommand.class,
      RootsCommand.class,
      GetCommand.class,
      QueryCommand.class,
      UpdateCommand.class,
      LogCommand.class,
      UndoCommand.class,
      RevertCommand.class,
      BaselineCommand.class,
      DiffCommand.class,
      PinsCommand.class,
      ImportCommand.class,
      DiscardImportCommand.class,
      ExportCommand.class,
      CheckCommand.class,
      SalvageCommand.class,
      LostCommitsCommand.class,
    },
    footer =
        """

        In a checkout also: demo, bench, torture, simulate, build, test, test-fast, format,
        pin, package.

        A failure prints one line on standard error and exits with 1. A misused command exits
        with 2. As a file, - means standard input to `import` and standard output to `export`,
        and other commands refuse it.

        Environment:
          KEELSON_JAVA_OPTS  JVM options. For a node, they override lib/RELEASE/node.options.
          JAVA_HOME          The Java to try before PATH and the usual folders.
          KEELSON_TRACE      Print a failed command's stack trace.
          KEELSON_NO_BUILD   In a checkout, run the last build even if sources have changed.""")
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  /** The first line is for scripts. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "keelson " + ReleaseNumber.CURRENT,
        "client protocol %s, peer protocol %s, data folder format up to %d"
            .formatted(Offer.ALL.client(), Offer.ALL.peer(), FormatVersion.NEWEST.folderFormat())
      };
    }
  }

  private static volatile boolean ownsProcess;

  private Main() {}

  /** Whether the process ends with the command, which it does not if a program has called it. */
  static boolean ownsProcess() {
    return ownsProcess;
  }

  public static void main(String[] arguments) {
    ownsProcess = true;
    // The words are English, and scripts read the numbers, so no locale may change their digits.
    Locale.setDefault(Locale.ROOT);
    if (arguments.length > 0 && arguments[0].equals("node")) {
      Node.preload();
    }
    System.exit(commandLine().execute(arguments));
  }

  /** The whole command, to which a test can give its own output streams. */
  public static CommandLine commandLine() {
    return commandLine(new Main());
  }

  /** Another picocli command, with the same error messages and exit codes. */
  public static CommandLine commandLine(Object root) {
    StandardOutput out = new StandardOutput();
    return FileOrStream.applyTo(new CommandLine(root))
        .setOut(out)
        .setExecutionStrategy(parsed -> execute(parsed, out))
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((e, arguments) -> misused(e))
        .setExecutionExceptionHandler((e, command, parsed) -> failed(e, command));
  }

  private static int execute(ParseResult parsed, StandardOutput out) {
    int exitCode;
    try {
      exitCode = new CommandLine.RunLast().execute(parsed);
    } catch (Error e) {
      return failed(e, parsed.commandSpec().commandLine());
    }
    IOException cause = out.failure();
    if (cause != null) {
      String message =
          "Cannot write to standard output: %s. Any change that the command made stands."
              .formatted(cause.getMessage());
      return failed(new CommandException(message), parsed.commandSpec().commandLine());
    }
    return exitCode;
  }

  private static int misused(ParameterException e) {
    CommandLine command = e.getCommandLine();
    if (e.getMessage() != null && e.getMessage().contains("required subcommand")) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      command.getErr().printf("keelson: %s. See `%s --help`.%n", e.getMessage(), name);
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Throwable e, CommandLine command) {
    command.getErr().println("keelson: " + printable(describe(e).replaceAll("\\s*\\R\\s*", " ")));
    if (System.getenv("KEELSON_TRACE") != null) {
      e.printStackTrace(command.getErr());
    }
    return command.getCommandSpec().exitCodeOnExecutionException();
  }

  private static String describe(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException e when e.getCause() != null -> describe(e.getCause());
      case ReadFailedException e when e.getCause() instanceof Exception cause -> describe(cause);
      case NoSuchFileException e -> e.getFile() + ": no such file or folder";
      case FileAlreadyExistsException e -> e.getFile() + " already exists";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case OutOfMemoryError e ->
          "Out of memory (%s). Give it more, as with KEELSON_JAVA_OPTS=-Xmx8g."
              .formatted(e.getMessage());
      case CommandException _,
          KeelsonException _,
          StartupException _,
          IOException _,
          IllegalArgumentException _ ->
          Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      default -> "Unexpected " + failure + ". Set KEELSON_TRACE=1 to see where.";
    };
  }
}
