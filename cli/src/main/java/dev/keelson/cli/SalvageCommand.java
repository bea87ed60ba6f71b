package dev.keelson.cli;

import dev.keelson.cli.backup.BackupWriter;
import dev.keelson.cli.backup.Contents;
import dev.keelson.cli.backup.Section;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.node.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "salvage",
    description = "Make a backup from stopped nodes' data folders, when a majority is lost.")
final class SalvageCommand extends Subcommand {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageCommand.class);

  @Parameters(arity = "1..*", paramLabel = "DATA", description = "Every data folder that survives.")
  List<Path> folders;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The backup to make.")
  Path file;

  @Override
  public Integer call() throws IOException {
    List<Disk> disks = new ArrayList<>();
    try {
      for (Path folder : folders) {
        // Only a disk's background work fails this way. A read that fails throws.
        disks.add(
            Disk.openStopped(folder, failure -> LOG.warn("{}: {}", folder, failure.toString())));
      }
      Salvage salvage = new Salvage(disks.stream().map(Disk::recovered).toList());
      report(salvage, write(salvage));
      return 0;
    } catch (Salvage.Impossible e) {
      throw new CommandException(String.valueOf(e.getMessage()));
    } finally {
      for (Disk disk : disks) {
        disk.close();
      }
    }
  }

  private Contents write(Salvage salvage) throws IOException {
    Section.Header header =
        new Section.Header(
            salvage.identity(),
            salvage.commitNumber(),
            System.currentTimeMillis(),
            salvage.nextPages());
    Map<String, Long> roots = new TreeMap<>();
    try (BackupWriter writer =
        new BackupWriter(file, header, salvage.revoked(), progress().meter("Salvaged"))) {
      salvage.forEach(
          (id, value) -> {
            if (Ids.page(id) == Ids.ROOT_PAGE) {
              roots.putAll(Roots.DECODER.decode(value));
            } else {
              writer.add(id, value);
            }
          });
      return writer.finish(roots);
    }
  }

  private void report(Salvage salvage, Contents contents) {
    out().println("Wrote " + file + ": " + BackupCommand.describe(contents));
    if (salvage.commitNumber() < salvage.newestLogged()) {
      out()
          .printf(
              "Commits %d to %d are LOST. %s%n",
              salvage.commitNumber() + 1, salvage.newestLogged(), salvage.shortfall());
    }
    out().println("Nodes that are missing here may have acknowledged later commits.");
    out().println("Restore it into a new cluster, and never start the old nodes again.");
  }
}
