package dev.keelson.bench.features;

import dev.keelson.cli.transfer.Exporter;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.objects.Keelson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Imports a ship whose assemblies list their parts, which refer back; exports it; imports that. */
final class TransferTimings {
  /** An assembly and its parts. */
  private static final int GROUP = 50;

  private TransferTimings() {}

  static void run(Trial trial) throws IOException {
    Path ship = trial.folder().resolve("ship.jsonl");
    Path export = trial.folder().resolve("export.jsonl");
    int assemblies = Math.ceilDiv(trial.size(), GROUP);
    long objects = 1 + (long) assemblies * GROUP;
    write(ship, assemblies);
    trial.note("the file has %,d bytes".formatted(Files.size(ship)));
    try (Keelson db = Keelson.connect(trial.options().withCacheBytes(Importer.CACHE_BYTES))) {
      trial.time("import", objects, () -> Trial.check(load(db, ship, trial), objects));
      trial.time("export", objects, () -> Trial.check(export(db, export, trial), objects));
      trial.time("import the export", objects, () -> Trial.check(load(db, export, trial), objects));
    }
  }

  private static long load(Keelson db, Path file, Trial trial) {
    try (InputStream input = Files.newInputStream(file)) {
      return new Importer(db.raw(), true, _ -> {}).run(input, trial.folder()).objects();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long export(Keelson db, Path file, Trial trial) {
    try (OutputStream output = Files.newOutputStream(file)) {
      return Exporter.run(db.raw(), output, trial.folder(), _ -> {}).objects();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** All assemblies and then all parts, as tables would be dumped. */
  private static void write(Path file, int assemblies) throws IOException {
    var random = new SplittableRandom(1);
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("{\"root\":\"ship\",\"id\":\"ship\"}\n");
      out.write(line("ship", "Ship", "\"assemblies\":" + refs("a", assemblies)));
      for (int a = 0; a < assemblies; a++) {
        out.write(line("a" + a, "Assembly", "\"parts\":" + refs("p" + a + "-", GROUP - 1)));
      }
      for (int a = 0; a < assemblies; a++) {
        for (int p = 0; p < GROUP - 1; p++) {
          String fields =
              "\"number\":\"PN%d\",\"mass\":%s,\"position\":%s,\"assembly\":{\"$ref\":\"a%d\"}"
                  .formatted(
                      random.nextLong(1L << 40),
                      random.nextDouble(),
                      Arrays.toString(random.doubles(3).toArray()),
                      a);
          out.write(line("p" + a + "-" + p, "Part", fields));
        }
      }
    }
  }

  private static String line(String id, String type, String fields) {
    return "{\"id\":\"" + id + "\",\"type\":\"" + type + "\",\"value\":{" + fields + "}}\n";
  }

  private static String refs(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"$ref\":\"" + prefix + i + "\"}")
        .collect(Collectors.joining(",", "[", "]"));
  }
}
