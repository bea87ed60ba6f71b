package dev.keelson.cli.commands.recovery;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.backup.Contents;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.SalvageWriter;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.node.disk.StoppedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "salvage",
    description = "Make a backup from stopped nodes' data folders, when a majority is lost.",
    footer =
        """

        It exits with 3 if the backup lacks damaged objects or a baseline, is mixed, or may
        have followed the wrong history.

        The folders may be mounted read-only. Damaged objects are read from another folder or
        from the history, but only as of the same commit. A damaged log is read up to the
        damage. A folder is skipped if its store's checkpoint, manifest or image is damaged.
        An unfinished restore is refused: restore that backup again.""")
public final class SalvageCommand extends Subcommand {
  private static final int INCOMPLETE = 3;
  private static final int OBJECTS_PER_REPORT = 256;

  @Parameters(arity = "1..*", paramLabel = "DATA", description = "Every data folder that survives.")
  List<Path> folders;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The backup to make.")
  Path file;

  @Option(
      names = "--mixed",
      description =
          "Take the newest version of each object, even if they are not of one commit."
              + " This is the last resort.")
  boolean mayBeMixed;

  @Override
  public Integer call() throws IOException {
    List<StoppedDisk> disks = new ArrayList<>();
    try {
      for (Path folder : folders) {
        StoppedDisk disk = StoppedDisk.open(folder, out()::println);
        if (disk != null) {
          disks.add(disk);
        }
      }
      if (disks.isEmpty()) {
        throw new CommandException("None of these folders can be read. Keep them all the same.");
      }
      Salvage salvage =
          new Salvage(
              disks.stream()
                  .map(disk -> new Salvage.Remains(disk.recovered(), disk.history()))
                  .toList(),
              mayBeMixed);
      Finds finds = new Finds();
      List<Long> stages = findStages(salvage);
      Contents contents =
          SalvageWriter.write(salvage, stages, file, progress().meter("Salvaged"), finds::onLost);
      finds.flush();
      List<Reply.Baselines.Entry> leftOut =
          salvage.baselines().stream().filter(kept -> !stages.contains(kept.commit())).toList();
      report(salvage, contents, finds, leftOut);
      boolean isWhole = finds.lostIds == 0 && leftOut.isEmpty() && !salvage.isMixed();
      return isWhole && !salvage.mayHaveForked() ? 0 : INCOMPLETE;
    } catch (Salvage.NoCommonCommit e) {
      throw new CommandException(
          e.getMessage()
              + " Add any other folder that survives. If there is none, --mixed saves all that these"
              + " have, which is not consistent.");
    } catch (Salvage.Impossible e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    } finally {
      for (StoppedDisk disk : disks) {
        disk.close();
      }
    }
  }

  /** What is lost. Ranges that touch are printed as one. */
  private final class Finds {

    long lostIds;
    private long firstLost;
    private long lastLost = -1;

    void onLost(long firstId, long lastId) {
      if (firstId != lastLost + 1) {
        flush();
        firstLost = firstId;
      }
      lastLost = lastId;
      lostIds += lastId - firstId + 1;
    }

    void flush() {
      if (lastLost >= firstLost) {
        boolean hasRoots =
            Ids.page(firstLost) <= Ids.ROOT_PAGE && Ids.page(lastLost) >= Ids.ROOT_PAGE;
        out()
            .printf(
                "Any objects with ids %d to %d are LOST%s: no folder has them sound as of the backup's commit.%n",
                firstLost, lastLost, hasRoots ? ", and so are some or all roots" : "");
      }
      lastLost = -1;
    }
  }

  private List<Long> findStages(Salvage salvage) {
    Meter meter = progress().meter("Checked");
    long[] objects = {0};
    long[] bytes = {0};
    return salvage.findStages(
        (_, value) -> {
          bytes[0] += value.length;
          if (++objects[0] % OBJECTS_PER_REPORT == 0) {
            meter.passed(objects[0], bytes[0]);
          }
        });
  }

  private void report(
      Salvage salvage, Contents contents, Finds finds, List<Reply.Baselines.Entry> leftOut) {
    out().println("Wrote " + file + ": " + BackupCommand.describe(contents));
    if (finds.lostIds > 0) {
      out().println("It lacks the damaged objects named above. References to them lead nowhere.");
      if (folders.size() > 1 && !mayBeMixed) {
        out()
            .println(
                "A folder that stopped earlier may have an older state of them. For that, salvage without the later folders too.");
      }
    }
    for (Reply.Baselines.Entry baseline : leftOut) {
      out()
          .printf(
              "The baseline \"%s\" is LOST: these folders do not hold all of commit %d.%n",
              printable(baseline.name()), baseline.commit());
    }
    if (salvage.isMixed()) {
      out()
          .println(
              "It is MIXED: objects of these shards may be missing or out of date, or may have been"
                  + " deleted, so some transactions are there only in part. "
                  + salvage.shortfall());
    } else if (salvage.commitNumber() < salvage.newestLogged()) {
      out()
          .printf(
              "Commits %d to %d are LOST. %s%n",
              salvage.commitNumber() + 1, salvage.newestLogged(), salvage.shortfall());
    }
    if (salvage.mayHaveForked()) {
      out()
          .println(
              "One folder has commits that the others lack, and they are left out. They were never"
                  + " acknowledged, unless that node ran apart from the others after a `vouch` or a"
                  + " rollback. If so, salvage only the folders that ran with it.");
    }
    out().println("Nodes that are missing here may have acknowledged later commits.");
    out()
        .println(
            "Restore it into a new cluster, and never start the old nodes again."
                + " Keep their folders until you have checked the restore.");
  }
}
