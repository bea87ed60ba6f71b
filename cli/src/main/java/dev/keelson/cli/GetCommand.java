package dev.keelson.cli;

import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show objects as JSON, by id or by the name of a root.")
final class GetCommand extends Subcommand {
  @Parameters(paramLabel = "ID|ROOT", arity = "1..*", description = "What to show.")
  private List<String> names;

  @Option(names = "--json", description = "Print one line an object, as export does.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  private record Found(long id, byte[] bytes) {}

  @Override
  public Integer call() throws IOException {
    try (Database database = connection.connect();
        LineWriter writer = new LineWriter(out(), !json)) {
      for (Found found : database.read(v -> names.stream().map(name -> find(v, name)).toList())) {
        writer.object(found.id(), found.bytes());
      }
    }
    return 0;
  }

  private static Found find(View view, String name) {
    long id = view.root(name).orElseGet(() -> parseId(name));
    byte[] bytes = view.get(id);
    if (bytes == null) {
      long version = view.version(id);
      throw new CommandException(
          "Object "
              + id
              + (version > 0 ? " was deleted by commit " + version : " does not exist")
              + ".");
    }
    return new Found(id, bytes);
  }

  private static long parseId(String name) {
    if (!name.matches("[0-9]{1,18}") || !Ids.isValid(Long.parseLong(name))) {
      throw new CommandException(
          "\"" + name + "\" is neither a root nor an object id. `keelson roots` lists the roots.");
    }
    return Long.parseLong(name);
  }
}
