package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.TextTable;
import dev.keelson.client.Admin;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "pins",
    description = "List the clients that have snapshots open, or end one's. Needs the admin role.",
    footer =
        """

        A silent client may only be suspended, so its snapshots are kept for 90 days, not
        counting outages. A full disk drops all other history first, then the snapshots of
        clients that have been silent for five minutes, and last the other snapshots.""")
public final class PinsCommand extends Subcommand {
  @Option(
      names = "--drop",
      paramLabel = "CLIENT",
      description =
          "End this client's snapshots. One that still runs keeps those that the history reaches.")
  private @Nullable String dropped;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (Admin admin = Admin.connect(connection.clientOptions())) {
      List<Admin.Pins> all = admin.pins();
      if (dropped != null) {
        Admin.Pins found =
            all.stream()
                .filter(each -> idOf(each).equals(dropped))
                .findAny()
                .orElseThrow(
                    () ->
                        new CommandException(
                            "Client " + dropped + " has no snapshots open. See `keelson pins`."));
        admin.dropPins(found.client());
        out().printf("Ended the snapshots of %s (%s).%n", idOf(found), printable(found.name()));
      } else if (all.isEmpty()) {
        out().println("No snapshots are open.");
      } else {
        TextTable.print(
            Stream.concat(
                    Stream.of(List.of("CLIENT", "COMMITS", "OLDEST", "LAST NOTED", "NAME")),
                    all.stream().map(PinsCommand::toRow))
                .toList(),
            out());
      }
    }
    return 0;
  }

  private static List<String> toRow(Admin.Pins pins) {
    return List.of(
        idOf(pins),
        Integer.toString(pins.commits()),
        Long.toString(pins.oldest()),
        Moment.age(pins.silence()) + " ago",
        printable(pins.name()));
  }

  private static String idOf(Admin.Pins pins) {
    return HexFormat.of().toHexDigits(pins.client());
  }
}
