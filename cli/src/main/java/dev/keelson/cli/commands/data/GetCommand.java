package dev.keelson.cli.commands.data;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.cli.transfer.UnfinishedRestore;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.ReservedRoots;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show objects as JSON, by id or by the name of a root.")
public final class GetCommand extends Subcommand {
  @Parameters(paramLabel = "ID|ROOT", arity = "1..*", description = "What to show.")
  private List<String> names;

  @Option(names = "--json", description = "Print one line an object, as export does.")
  private boolean json;

  @Option(
      names = "--at",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "As they were at " + Moment.FORMS + ".")
  private @Nullable Moment at;

  @Mixin private ConnectionOptions connection;

  private record Found(long id, byte[] bytes) {}

  @Override
  public Integer call() throws IOException {
    try (Database database = connection.connect();
        LineWriter writer = new LineWriter(out(), !json)) {
      if (!names.equals(List.of(ReservedRoots.UNFINISHED_RESTORE))) {
        UnfinishedRestore.refuse(database);
      }
      for (Found found : findAll(database)) {
        writer.object(found.id(), found.bytes());
      }
    }
    return 0;
  }

  private List<Found> findAll(Database database) {
    if (at == null) {
      return database.read(view -> findAll(database, view));
    }
    try (Snapshot past = database.history().asOf(at.commitIn(database.history()))) {
      return findAll(database, past);
    }
  }

  private List<Found> findAll(Database database, View view) {
    return names.stream().map(name -> find(database, view, name)).toList();
  }

  private static Found find(Database database, View view, String name) {
    long id = ObjectNames.idOf(view, name);
    byte[] bytes = view.get(id);
    if (bytes == null) {
      throw new CommandException("Object " + id + " " + absence(database, view.version(id)) + ".");
    }
    return new Found(id, bytes);
  }

  /** A version older than the history may be that of a restore, which only copied the deletion. */
  private static String absence(Database database, long version) {
    if (version <= 0) {
      return "does not exist";
    }
    try {
      return "was deleted by commit " + database.history().commit(version).number();
    } catch (SnapshotTooOldException e) {
      return "was deleted before the history begins";
    }
  }
}
