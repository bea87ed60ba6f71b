package dev.keelson.cli.commands.data;

import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Option;

/** What import and export share. */
final class TransferOptions {
  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      description = "Where to keep working files. Default: the system's temporary folder.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  static String summary(long objects, int roots) {
    return "%,d object%s and %,d root%s"
        .formatted(objects, objects == 1 ? "" : "s", roots, roots == 1 ? "" : "s");
  }

  static boolean isCsv(Path file) {
    return file.toString().matches("(?is).*\\.csv(\\.gz)?");
  }

  static boolean isGzip(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }
}
