package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.TypedFormat;
import dev.keelson.client.internal.view.StructureParts;
import dev.keelson.protocol.TakeOver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "log",
    description = "Show who committed what, and when, oldest first.",
    footer =
        """

        A commit has a time only if most of all the nodes' clocks, heard in the last two
        seconds, agree within a second. Otherwise it shows as undated, or null in JSON. A node
        that was added and not yet started counts as an unheard clock. The time is within half
        a second of the agreeing clocks, plus a round trip if the leader's is wrong.

        Looking up a time is refused between the dated commits around an undated one. If most
        clocks were wrong alike, those commits keep their wrong times. Times around them or
        that came twice are then refused, as are later times for up to 30 seconds, and perhaps
        those in a later outage. Clocks that are set forward while there is no leader look
        like an outage, so a skipped time gives the last commit before it.

        The cluster remembers the last 20,000 times that were looked up, and gives each the
        same answer again.""")
public final class LogCommand extends Subcommand {
  private static final int DEFAULT_COMMITS = 20;
  private static final int SHOWN_IDS = 3;

  @Parameters(
      paramLabel = "ID|ROOT",
      arity = "0..1",
      description = "Only the commits that changed this object.")
  private @Nullable String object;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "COUNT",
      description = "Only the last so many. Default: 20, or all with --since.")
  private @Nullable Long limit;

  @Option(
      names = "--since",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "Only those after " + Moment.FORMS + ".")
  private @Nullable Moment since;

  @Option(
      names = "--until",
      paramLabel = "WHEN",
      converter = Moment.Converter.class,
      description = "Only those up to and including this one.")
  private @Nullable Moment until;

  @Option(names = "--author", description = "Only those by this name. Needs --since or an object.")
  private @Nullable String author;

  @Option(names = "--follow", description = "Go on with new commits as they are made.")
  private boolean follow;

  @Option(names = "--json", description = "Print one JSON object a commit, with all its ids.")
  private boolean json;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    if (limit != null && limit < 0) {
      throw misuse("--limit must be 0 or more");
    } else if (follow && until != null) {
      throw misuse("--follow and --until do not go together");
    } else if (author != null && since == null && object == null) {
      throw misuse("--author needs --since, which says how far back to search");
    }
    long most = limit != null ? limit : since == null ? DEFAULT_COMMITS : Long.MAX_VALUE;
    try (Database database = connection.connect()) {
      History history = database.history();
      String name = object;
      long id = name != null ? database.read(v -> ObjectNames.idOf(v, name)) : 0;
      long after = since == null ? -1 : since.commitOrStartIn(history);
      long newest = history.newest();
      if (after > newest) {
        throw new CommandException(
            "There is no commit " + after + ". The newest is " + newest + ".");
      }
      if (until != null) {
        newest = Math.min(newest, until.commitIn(history));
        if (id == 0 && newest > 0 && after < 0 && keptFrom(history, newest - 1) >= newest) {
          throw tooOld(newest);
        }
      }
      if (id == 0 && author != null) {
        printByAuthor(history, after, newest, most);
      } else if (id == 0) {
        long start = TakeOver.countBack(newest, most, ((Client) database).session.takeOvers());
        printCommits(
            history, after < 0 || after < start ? keptFrom(history, start) : after, newest);
      } else {
        printVersions(history, id, after, newest, most);
      }
      if (follow) {
        follow(history.follow(newest), id == 0 ? commit -> true : changesOf(id, history, newest));
      }
    }
    return 0;
  }

  /** Asks where the history begins only if it must, since that needs every node's answer. */
  private static long keptFrom(History history, long wanted) {
    if (wanted > 0) {
      try {
        history.commit(wanted);
        return wanted;
      } catch (SnapshotTooOldException ignored) {
        // It begins later.
      }
    }
    return Math.max(wanted, history.oldest());
  }

  private static SnapshotTooOldException tooOld(long commit) {
    return new SnapshotTooOldException("The history no longer reaches back to commit " + commit);
  }

  private void printCommits(History history, long after, long newest) {
    history
        .commitsAfter(after)
        .limit(Math.max(0, newest - after))
        .takeWhile(commit -> commit.number() <= newest)
        .takeWhile(commit -> commit.number() % 1024 != 0 || !out().checkError())
        .forEach(commit -> print(commit, summary(commit)));
  }

  private void printByAuthor(History history, long after, long newest, long most) {
    Deque<Commit> last = new ArrayDeque<>();
    history
        .commitsAfter(after)
        .takeWhile(commit -> commit.number() <= newest)
        .filter(this::isByAuthor)
        .forEach(
            commit -> {
              last.addLast(commit);
              if (last.size() > most) {
                last.removeFirst();
              }
            });
    last.forEach(commit -> print(commit, summary(commit)));
  }

  private boolean isByAuthor(Commit commit) {
    return author == null || commit.author().equals(author);
  }

  private void printVersions(History history, long id, long after, long newest, long most) {
    List<Runnable> lines = new ArrayList<>();
    boolean reachedStart = false;
    Iterator<History.Revision> versions =
        history.versions(id).dropWhile(version -> version.number() > newest).iterator();
    if (!versions.hasNext()) {
      if (until != null && newest < keptFrom(history, newest)) {
        throw tooOld(newest);
      }
      throw new CommandException(
          "Object "
              + id
              + (until == null ? " does not exist, and never did." : " did not exist yet."));
    }
    while (!reachedStart && lines.size() < most && versions.hasNext()) {
      History.Revision version = versions.next();
      reachedStart = version.first() || version.number() <= after;
      String what = version.value() == null ? "deleted" : version.first() ? "created" : "changed";
      long number = version.number();
      Optional<Commit> commit = version.commit();
      if (number > after && commit.map(this::isByAuthor).orElse(true)) {
        lines.add(
            () ->
                commit.ifPresentOrElse(
                    known -> print(known, what),
                    () -> err().printf("Commit %d is older than the history.%n", number)));
      }
    }
    if (!reachedStart && lines.size() < most) {
      err().println("Earlier versions, if there were any, are no longer kept.");
    }
    lines.reversed().forEach(Runnable::run);
  }

  /** Tells the commits that change an object or its parts. It must see each after this one. */
  private static Predicate<Commit> changesOf(long id, History history, long after) {
    Optional<byte[]> value =
        history.versions(id).flatMap(version -> Stream.ofNullable(version.value())).findFirst();
    if (!IndexNodes.isNodeOrSum(value.orElse(null))) {
      return commit -> commit.written().contains(id) || commit.deleted().contains(id);
    }
    StructureParts parts = new StructureParts(TypedFormat.INSTANCE, List.of(id));
    LongConsumer readParts =
        number -> {
          try (Snapshot then = history.asOf(number)) {
            parts.readFrom(then);
          }
        };
    readParts.accept(after);
    return commit -> {
      boolean changes =
          parts.forget(
              Stream.concat(commit.written().stream(), commit.deleted().stream()).toList());
      if (changes) {
        readParts.accept(commit.number());
      }
      return changes;
    };
  }

  /** Until the output is closed, or the process is ended. */
  private void follow(History.Follower follower, Predicate<Commit> isWanted) {
    while (!out().checkError()) {
      follower
          .next(Duration.ofSeconds(1))
          .filter(isWanted.and(this::isByAuthor))
          .ifPresent(commit -> print(commit, summary(commit)));
    }
  }

  private void print(Commit commit, String what) {
    if (json) {
      ObjectNode line = JsonNodeFactory.instance.objectNode();
      line.put("commit", commit.number())
          .put("time", commit.isDated() ? commit.time().toString() : null);
      line.put("author", commit.author()).put("message", commit.message());
      commit.edits().forEach(line.putArray("edits")::add);
      commit.written().forEach(line.putArray("written")::add);
      commit.deleted().forEach(line.putArray("deleted")::add);
      out().println(line.put("changesRoots", commit.changesRoots()));
    } else {
      out()
          .printf(
              Locale.ROOT,
              "%d  %s  %s  %s%s%s%n",
              commit.number(),
              commit.isDated() ? Moment.print(commit.time()) : "undated",
              printable(commit.author()),
              what,
              commit.message().isEmpty() ? "" : "  \"" + printable(commit.message(), " ") + '"',
              commit.edits().isEmpty()
                  ? ""
                  : "  edits: " + printable(String.join(", ", commit.edits()), " "));
    }
  }

  private static String summary(Commit commit) {
    List<String> parts = new ArrayList<>();
    if (!commit.written().isEmpty()) {
      parts.add("wrote " + some(commit.written()));
    }
    if (!commit.deleted().isEmpty()) {
      parts.add("deleted " + some(commit.deleted()));
    }
    if (commit.changesRoots()) {
      parts.add("changed roots");
    }
    return String.join("; ", parts);
  }

  private static String some(List<Long> ids) {
    return ids.size() > SHOWN_IDS
        ? String.format(Locale.ROOT, "%,d objects", ids.size())
        : ids.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
