package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.client.Database;
import dev.keelson.client.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "resolve",
    description = "Settle a commit that was left in doubt.",
    footer = "%nExit code: 0 committed, 3 aborted, 4 unknown.")
public final class ResolveCommand extends Subcommand {
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "ID", description = "The transaction id from the in-doubt error.")
  String id;

  @Override
  public Integer call() {
    try (Database database = connection.connect()) {
      return switch (database.resolve(id)) {
        case Outcome.Committed(long number) -> say("Committed, as commit " + number + ".", 0);
        case Outcome.Aborted _ -> say("Aborted: it did not commit, and never will.", 3);
        case Outcome.Unknown _ ->
            say("Unknown: the cluster does not remember it. Look at the data that it wrote.", 4);
      };
    }
  }

  private int say(String outcome, int exitCode) {
    out().println(outcome);
    return exitCode;
  }
}
