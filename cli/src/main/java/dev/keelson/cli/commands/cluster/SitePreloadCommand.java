package dev.keelson.cli.commands.cluster;

import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Units;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.objects.internal.cbor.Links;
import dev.keelson.protocol.Ids;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "preload",
    description = "Fill the site node of this office with all that some objects lead to.",
    footer =
        """

        Run it on any machine in the office. It reads as a workstation does, so a reader's
        credentials will do. It follows the references in typed objects, and from a table to
        its indexes and members, within the areas that you may read. Objects that the site node
        has do not cross the link again, so after an interruption just run it once more.""")
final class SitePreloadCommand extends Subcommand {
  /** A workstation looks for a site node at least every 16 s. */
  private static final Duration SEARCH_TIME = Duration.ofSeconds(20);

  private static final int OBJECTS_A_STEP = 32_768;

  /** What a step brought. Its body may run again, so it changes nothing else. */
  private record Step(long objects, long bytes, long[] references) {}

  @Mixin ConnectionOptions connection;

  @Parameters(arity = "1..*", paramLabel = "ROOT_OR_ID", description = "Such as a ship's root.")
  List<String> names;

  private final PageMasks seen = new PageMasks();

  @Override
  public Integer call() {
    Meter meter = progress().meter("Loaded");
    long objects = 0;
    long bytes = 0;
    try (Database database = Database.connect(connection.clientOptions())) {
      long[] level =
          database.read(
              view -> names.stream().mapToLong(name -> ObjectNames.idOf(view, name)).toArray());
      awaitSite(database);
      for (level = unseen(LongStream.of(level)); level.length > 0; ) {
        LongStream.Builder next = LongStream.builder();
        for (int from = 0; from < level.length; from += OBJECTS_A_STEP) {
          long[] ids =
              Arrays.copyOfRange(level, from, Math.min(level.length, from + OBJECTS_A_STEP));
          Step step = loadThroughSite(database, ids);
          LongStream.of(unseen(LongStream.of(step.references))).forEach(next);
          objects += step.objects;
          bytes += step.bytes;
          meter.passed(objects, bytes);
        }
        level = next.build().sorted().toArray();
      }
    }
    out().printf(Locale.ROOT, "Loaded %,d objects (%s).%n", objects, Units.bytes(bytes));
    return 0;
  }

  private long[] unseen(LongStream ids) {
    LongStream.Builder unseen = LongStream.builder();
    ids.forEach(
        id -> {
          if (BaseView.isObject(id) && !seen.contains(id)) {
            seen.add(id);
            unseen.add(id);
          }
        });
    return unseen.build().toArray();
  }

  /** What came past a site node that has failed is now cached here, and would never reach it. */
  private static Step loadThroughSite(Database database, long[] ids) {
    Step step = database.readRecent(Duration.ofSeconds(5), view -> load(view, ids));
    if (!hasSite(database)) {
      throw new CommandException(
          "The site node has failed or fallen behind. See `keelson status`, and run this again.");
    }
    return step;
  }

  /** A workstation may ask for a whole page, which the site node then must have. */
  private static Step load(View view, long[] ids) {
    long objects = 0;
    long bytes = 0;
    LongStream.Builder references = LongStream.builder();
    view.prefetch(
        LongStream.of(ids)
            .map(Ids::page)
            .distinct()
            .flatMap(page -> LongStream.range(0, Ids.SLOTS).map(slot -> Ids.of(page, (int) slot)))
            .toArray());
    for (long id : ids) {
      byte[] value = view.get(id);
      if (value != null) {
        objects++;
        bytes += value.length;
        LongStream.of(Links.toPrefetch(value, Set.of()))
            .filter(target -> BaseView.mayRead(view, target))
            .forEach(references);
      }
    }
    return new Step(objects, bytes, references.build().toArray());
  }

  private static void awaitSite(Database database) {
    if (!Waiting.until(SEARCH_TIME, () -> hasSite(database))) {
      throw new CommandException(
          "No site node serves this machine. Run this in the site node's office, while"
              + " `keelson status` shows it as up.");
    }
  }

  private static boolean hasSite(Database database) {
    return ((Client) database).session.hasSite();
  }
}
