package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.internal.format.Membership;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description = "List the objects that differ between two baselines or commits.",
    footer = "%nRoots and the entries of tables' indexes are not compared.")
public final class DiffCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "FROM",
      converter = Moment.Converter.class,
      description = "One state: " + Moment.FORMS + ".")
  private Moment from;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TO",
      converter = Moment.Converter.class,
      description = "The other. Default: the present.")
  private Moment to = new Moment(History::newest);

  @Option(
      names = "--values",
      description =
          "Follow each line with the object as `get --json` shows it, after - for FROM and + for TO.")
  private boolean values;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (Database database = connection.connect()) {
      UnfinishedRestore.refuse(database);
      History history = database.history();
      Iterator<History.Change> changes =
          history
              .between(from.commitIn(history), to.commitIn(history))
              .filter(change -> !isDerived(lastValue(change)))
              .iterator();
      while (changes.hasNext()) {
        History.Change change = changes.next();
        String kind =
            change.before() == null ? "added" : change.after() == null ? "removed" : "changed";
        out()
            .println(
                kind + " " + change.id() + " " + printable(ObjectNames.typeOf(lastValue(change))));
        printValue("- ", change.id(), change.before());
        printValue("+ ", change.id(), change.after());
      }
    }
    return 0;
  }

  private static byte @Nullable [] lastValue(History.Change change) {
    return change.after() == null ? change.before() : change.after();
  }

  /** A table's index entries follow from its members. */
  private static boolean isDerived(byte @Nullable [] value) {
    return Membership.isInternal(value) && !Membership.isDefinition(value);
  }

  private void printValue(String mark, long id, byte @Nullable [] value) throws IOException {
    if (values && value != null) {
      StringWriter line = new StringWriter();
      try (LineWriter writer = new LineWriter(line, false)) {
        writer.object(id, value);
      }
      out().println(mark + line.toString().strip());
    }
  }
}
