package dev.keelson.audit;

import dev.keelson.audit.power.PowerCuts;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code keelson audit} command. */
@Command(
    name = "keelson audit",
    description = "Check the promises while nodes fail. See rigs/audit/README.md.",
    subcommands = {RecordCommand.class, CheckCommand.class, PowerCuts.class})
public final class AuditMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AuditMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
