package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.SecondSiteNews;
import dev.keelson.cli.console.TextTable;
import dev.keelson.client.Baseline;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "baseline",
    description = "Keep a commit under a name for good, or list or drop such baselines.",
    footer = "%nRead one with --at baseline:NAME in `get` and `export`, and compare with `diff`.",
    subcommands = {
      BaselineCommand.Keep.class,
      BaselineCommand.ListAll.class,
      BaselineCommand.Drop.class
    })
public final class BaselineCommand {
  @Command(name = "keep", description = "Keep the whole database as it is, or as it was.")
  static final class Keep extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "A name that no baseline has.")
    private String name;

    @Option(
        names = "--at",
        paramLabel = "WHEN",
        converter = Moment.Converter.class,
        description = "As it was at " + Moment.FORMS + ".")
    private @Nullable Moment at;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() {
      try (Database database = connection.connect()) {
        History history = database.history();
        Baseline kept = at == null ? history.keep(name) : history.keep(name, at.commitIn(history));
        out().printf("Commit %d is kept as \"%s\".%n", kept.commit(), printable(name));
      }
      SecondSiteNews.ofBaseline(connection.clientOptions(), out());
      return 0;
    }
  }

  @Command(
      name = "list",
      description = "List the baselines, in the order in which they were named.")
  static final class ListAll extends Subcommand {
    @Option(names = "--json", description = "Print one line of JSON a baseline.")
    private boolean json;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() {
      try (Database database = connection.connect()) {
        List<Baseline> all = database.history().baselines();
        if (json) {
          all.stream().map(ListAll::toJson).forEach(out()::println);
        } else if (all.isEmpty()) {
          out().println("There are no baselines.");
        } else {
          TextTable.print(
              Stream.concat(
                      Stream.of(List.of("COMMIT", "KEPT", "BY", "NAME")),
                      all.stream().map(ListAll::toRow))
                  .toList(),
              out());
        }
      }
      return 0;
    }

    private static List<String> toRow(Baseline baseline) {
      return List.of(
          Long.toString(baseline.commit()),
          baseline.keptAt().map(Moment::print).orElse("undated"),
          printable(baseline.author()),
          printable(baseline.name()));
    }

    private static String toJson(Baseline baseline) {
      return JsonNodeFactory.instance
          .objectNode()
          .put("name", baseline.name())
          .put("commit", baseline.commit())
          .put("author", baseline.author())
          .put("kept_at", baseline.keptAt().map(Moment::print).orElse(null))
          .toString();
    }
  }

  @Command(name = "drop", description = "Let a baseline go. Only its author or an admin may.")
  static final class Drop extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The baseline.")
    private String name;

    @Mixin private ConnectionOptions connection;

    @Override
    public Integer call() {
      try (Database database = connection.connect()) {
        if (!database.history().drop(name)) {
          throw new CommandException(
              "There is no baseline \"" + name + "\". See `keelson baseline list`.");
        }
        out().println("Dropped \"" + printable(name) + "\".");
      }
      return 0;
    }
  }
}
