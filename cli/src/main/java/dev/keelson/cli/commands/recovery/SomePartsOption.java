package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.backup.BackupFiles;
import picocli.CommandLine.Option;

/** The option of the commands that read a backup in parts. */
final class SomePartsOption {
  @Option(
      names = "--some-parts",
      description = "The files are only some of the parts, and other machines have the rest.")
  private boolean someParts;

  BackupFiles.Scope scope() {
    return someParts ? BackupFiles.Scope.SOME_PARTS : BackupFiles.Scope.ALL_PARTS;
  }
}
