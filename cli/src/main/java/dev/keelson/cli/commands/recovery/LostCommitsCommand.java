package dev.keelson.cli.commands.recovery;

import static dev.keelson.cli.console.Printable.printable;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.cli.transfer.LineWriter;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.core.LaterCommits;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.node.disk.StoppedDisk;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lost-commits",
    description = "List the commits that a take-over lost, from the old main site's data folders.",
    footer =
        """

        The nodes must be stopped, and their folders are not changed. The last commits may never
        have been acknowledged. It exits with 3 if a commit or a value is on none of the disks.
        For the whole database as the old site left it, use `keelson salvage`.""")
public final class LostCommitsCommand extends Subcommand {
  private static final int INCOMPLETE = 3;

  @Parameters(arity = "1..*", paramLabel = "DATA", description = "Every data folder that survives.")
  List<Path> folders;

  @Option(
      names = "--after",
      required = true,
      paramLabel = "COMMIT",
      description =
          "The commit that the second site took over from, as `take-over` and `log` show.")
  long after;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description =
          "Also write a new file with a line of JSON for each commit, followed by one for each"
              + " object that it wrote, as `get --json` shows it.")
  @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    if (after < 0) {
      throw misuse("--after must be 0 or more");
    }
    List<StoppedDisk> disks = new ArrayList<>();
    try {
      for (Path folder : folders) {
        StoppedDisk disk = StoppedDisk.open(folder, out()::println);
        if (disk != null) {
          disks.add(disk);
        }
      }
      return report(
          new LaterCommits(
              disks.stream()
                  .map(disk -> new Salvage.Remains(disk.recovered(), disk.history()))
                  .toList(),
              after));
    } catch (Salvage.Impossible e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    } finally {
      for (StoppedDisk disk : disks) {
        disk.close();
      }
    }
  }

  private int report(LaterCommits lost) throws IOException {
    for (TakeOver later : lost.takeOvers()) {
      if (later.resumedAt() > after) {
        throw new CommandException(
            "These folders went through the take-over from commit %d. Give only those of the site that was lost, and the commit of the take-over that followed."
                .formatted(later.lastKept()));
      }
    }
    lost.records().forEach(this::print);
    long count = Math.max(0, lost.lastCommit() - after);
    long unknown = count - lost.records().size();
    out().printf("These folders have %d commits after commit %d.%n", count, after);
    if (unknown > 0) {
      out().printf("None of them has a record of %d of those.%n", unknown);
    }
    long missing = file == null ? 0 : export(lost, file);
    if (missing > 0) {
      out().printf("%d values are in none of these folders, and are marked `missing`.%n", missing);
    }
    return unknown + missing > 0 ? INCOMPLETE : 0;
  }

  private void print(long number, CommitRecord commit) {
    out()
        .printf(
            "%d  %s  %s  wrote %d, deleted %d%s%n",
            number,
            commit.millis() == CommitRecord.UNDATED
                ? "undated"
                : Moment.print(Instant.ofEpochMilli(commit.millis())),
            printable(commit.author()),
            commit.written().length,
            commit.deleted().length,
            commit.message().isEmpty() ? "" : "  \"" + printable(commit.message(), " ") + '"');
  }

  /** Returns how many values are missing. */
  private static long export(LaterCommits lost, Path file) throws IOException {
    long missing = 0;
    PrivateFiles.newFile(file).close();
    try (Writer out = Files.newBufferedWriter(file)) {
      for (var commit : lost.records().entrySet()) {
        out.write(toJson(commit.getKey(), commit.getValue()) + "\n");
        for (long id : commit.getValue().written()) {
          StringWriter line = new StringWriter();
          byte[] value = lost.valueOf(id, commit.getKey());
          if (value != null) {
            try (LineWriter writer = new LineWriter(line, false)) {
              writer.object(id, value);
            }
          } else {
            line.write("{\"id\":" + id + ",\"missing\":true}");
            missing++;
          }
          out.write(line.toString().strip() + "\n");
        }
      }
    }
    return missing;
  }

  private static ObjectNode toJson(long number, CommitRecord commit) {
    boolean isDated = commit.millis() != CommitRecord.UNDATED;
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("commit", number)
            .put("time", isDated ? Instant.ofEpochMilli(commit.millis()).toString() : null)
            .put("author", commit.author())
            .put("message", commit.message());
    Arrays.stream(commit.written()).forEach(line.putArray("written")::add);
    Arrays.stream(commit.deleted()).forEach(line.putArray("deleted")::add);
    return line;
  }
}
