package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.cli.transfer.Exporter;
import dev.keelson.cli.transfer.Importer;
import dev.keelson.cli.transfer.Reporter;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Imports a ship whose assemblies list their parts, which refer back; exports it; imports that. */
final class TransferTimings {
  /** An assembly and its parts. */
  private static final int GROUP = 50;

  private static final int WALKERS = Math.max(8, Runtime.getRuntime().availableProcessors() / 2);

  /** The parts of so many assemblies are formatted side by side. */
  private static final int ASSEMBLIES_AT_ONCE = 2048;

  private record Ship(List<Ref<Assembly>> assemblies) {}

  private record Assembly(List<Ref<Part>> parts) {}

  private record Part(String number, double mass, List<Double> position, Ref<Assembly> assembly) {}

  private TransferTimings() {}

  static void run(Trial trial, boolean withExport) throws IOException {
    Path ship = trial.folder().resolve("ship.jsonl");
    Path export = trial.folder().resolve("export.jsonl");
    int assemblies = Math.ceilDiv(trial.size(), GROUP);
    long objects = 1 + (long) assemblies * GROUP;
    long numbers = write(ship, assemblies);
    trial.note("the file has %,d bytes".formatted(Files.size(ship)));
    try (Keelson db = Keelson.connect(trial.options().withCacheBytes(Importer.CACHE_BYTES))) {
      trial.time("import", objects, () -> Trial.check(load(db, ship, trial), objects));
      Trial.check(sumOfNumbers(trial), numbers);
      Files.delete(ship);
      if (withExport) {
        trial.time("export", objects, () -> Trial.check(export(db, export, trial), objects));
        trial.time(
            "import the export", objects, () -> Trial.check(load(db, export, trial), objects));
        Trial.check(sumOfNumbers(trial), numbers);
      }
    }
  }

  /** Also prints when each stage last reported. */
  private static long load(Keelson db, Path file, Trial trial) {
    Map<String, String> stages = new LinkedHashMap<>();
    long start = System.nanoTime();
    Reporter reporter =
        status ->
            stages.put(
                status.get().split(" ", 2)[0],
                "%.1f s".formatted((System.nanoTime() - start) / 1e9));
    ClientOptions options = trial.options().withCacheBytes(Importer.CACHE_BYTES);
    try (InputStream input = Files.newInputStream(file)) {
      return new Importer(db.raw(), options, true, reporter, trial::note)
          .run(input, trial.folder())
          .objects();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      trial.note("stages ended at " + stages);
    }
  }

  /** Walks the ship, and checks that each part refers back to the assembly that lists it. */
  private static long sumOfNumbers(Trial trial) {
    LongAdder sum = new LongAdder();
    Parallel.run(
        WALKERS,
        WALKERS,
        walker -> {
          try (Keelson db = Keelson.connect(trial.options().withCacheBytes(64 << 20));
              var view = db.snapshot()) {
            List<Ref<Assembly>> all = view.get(view.root(Root.of("ship", Ship.class))).assemblies();
            int end = Parallel.share(all.size(), walker + 1, WALKERS);
            for (int a = Parallel.share(all.size(), walker, WALKERS); a < end; a++) {
              for (Part part : view.getAll(view.get(all.get(a)).parts())) {
                Trial.check(part.assembly().id(), all.get(a).id());
                sum.add((a + 1) * Long.parseLong(part.number().substring(2)));
              }
            }
          }
        });
    return sum.sum();
  }

  private static long export(Keelson db, Path file, Trial trial) {
    try (OutputStream output = Files.newOutputStream(file)) {
      return Exporter.run(db.raw(), output, trial.folder(), _ -> {}).objects();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * All assemblies and then all parts, as tables would be dumped. Returns a sum of their numbers.
   */
  private static long write(Path file, int assemblies) throws IOException {
    LongAdder sum = new LongAdder();
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("{\"root\":\"ship\",\"id\":\"ship\"}\n");
      out.write(line("ship", "Ship", "\"assemblies\":" + refs("a", assemblies)));
      for (int a = 0; a < assemblies; a++) {
        out.write(line("a" + a, "Assembly", "\"parts\":" + refs("p" + a + "-", GROUP - 1)));
      }
      for (int first = 0; first < assemblies; first += ASSEMBLIES_AT_ONCE) {
        IntStream some = IntStream.range(first, Math.min(assemblies, first + ASSEMBLIES_AT_ONCE));
        for (String lines : some.parallel().mapToObj(a -> partsOf(a, sum)).toList()) {
          out.write(lines);
        }
      }
    }
    return sum.sum();
  }

  private static String partsOf(int a, LongAdder sum) {
    var random = new SplittableRandom(a);
    StringBuilder lines = new StringBuilder();
    for (int p = 0; p < GROUP - 1; p++) {
      long number = random.nextLong(1L << 40);
      sum.add((a + 1) * number);
      String fields =
          "\"number\":\"PN%d\",\"mass\":%s,\"position\":%s,\"assembly\":{\"$ref\":\"a%d\"}"
              .formatted(
                  number, random.nextDouble(), Arrays.toString(random.doubles(3).toArray()), a);
      lines.append(line("p" + a + "-" + p, "Part", fields));
    }
    return lines.toString();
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
