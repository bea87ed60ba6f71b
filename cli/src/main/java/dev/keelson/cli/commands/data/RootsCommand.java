package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.view.BaseView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "roots", description = "List the named roots, with their ids and types.")
public final class RootsCommand extends Subcommand {
  @Option(names = "--json", description = "Print one line of JSON a root, as export does.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    try (Database database = connection.connect()) {
      if (json) {
        try (LineWriter writer = new LineWriter(out(), false)) {
          for (Map.Entry<String, Long> root : database.read(View::roots).entrySet()) {
            writer.root(root.getKey(), root.getValue());
          }
        }
      } else {
        database.read(RootsCommand::table).forEach(out()::println);
      }
    }
    return 0;
  }

  private static List<String> table(View view) {
    LongPredicate isReadable = id -> BaseView.mayRead(view, id);
    Map<String, Long> roots = view.roots();
    if (roots.isEmpty()) {
      return List.of("The database has no roots.");
    }
    view.prefetch(roots.values().stream().mapToLong(Long::longValue).filter(isReadable).toArray());
    int width = roots.keySet().stream().mapToInt(String::length).reduce(4, Math::max);
    String row = "%-" + width + "s  %16s  %s";
    List<String> lines = new ArrayList<>();
    lines.add(row.formatted("root", "id", "type"));
    roots.forEach(
        (name, id) ->
            lines.add(
                printable(
                    row.formatted(
                        name,
                        id,
                        isReadable.test(id)
                            ? ObjectNames.typeOf(view.get(id))
                            : "(outside your areas)"))));
    return lines;
  }
}
