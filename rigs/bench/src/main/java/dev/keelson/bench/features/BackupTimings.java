package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupFiles;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Backs up and restores objects of 400 bytes: as one file, and as a part for each node. */
final class BackupTimings {
  private static final Meter SILENT = (_, _) -> {};

  private interface Run {
    void run(Path file, int part) throws IOException;
  }

  private final Trial trial;
  private final int nodes;
  private final long checksum;

  private BackupTimings(Trial trial, int nodes) {
    this.trial = trial;
    this.nodes = nodes;
    checksum = RandomObjects.load(trial.options(), trial.size());
  }

  static void run(Trial trial, int nodes) throws IOException {
    var timings = new BackupTimings(trial, nodes);
    timings.copyIn(1);
    timings.copyIn(Math.max(2, nodes));
  }

  private void copyIn(int parts) throws IOException {
    ClientOptions source = trial.options();
    long commit;
    try (Database database = Database.connect(source)) {
      commit = database.read(View::commitNumber);
    }
    time(
        "back up",
        parts,
        parts == 1
            ? (file, _) -> Backup.take(source, file, null, SILENT, _ -> {})
            : (file, part) ->
                Backup.takePart(
                    source, file, new Section.Part(part, parts), commit, null, SILENT, _ -> {}));
    time(
        "verify",
        parts,
        (file, _) -> BackupFiles.verify(List.of(file), BackupFiles.Scope.SOME_PARTS, SILENT));
    Path folder = trial.folder().resolve("target");
    try (LocalCluster target = LocalCluster.create(folder, LocalCluster.Spec.of(nodes))) {
      target.start();
      target.awaitReady(Duration.ofMinutes(1));
      time(
          "check and restore",
          parts,
          (file, _) ->
              Restore.of(List.of(file), BackupFiles.Scope.SOME_PARTS, SILENT)
                  .into(target.clientOptions(), SILENT));
      Trial.check(RandomObjects.checksum(target.clientOptions().withRehearsal(true)), checksum);
    }
    FileTrees.delete(folder);
    for (int part = 1; part <= parts; part++) {
      Files.delete(fileOf(part));
    }
  }

  private void time(String what, int parts, Run run) {
    trial.time(
        "%s in %d part%s, objects".formatted(what, parts, parts == 1 ? "" : "s"),
        trial.size(),
        () ->
            Parallel.run(
                parts,
                parts,
                index -> {
                  try {
                    run.run(fileOf(index + 1), index + 1);
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
  }

  private Path fileOf(int part) {
    return trial.folder().resolve("backup." + part);
  }
}
