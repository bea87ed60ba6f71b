package dev.keelson.records;

import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.objects.Keelson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the benchmark in this JVM, against a node in a process of its own. */
@Command(
    name = "keelson bench-records",
    mixinStandardHelpOptions = true,
    description = "Time the typed API on a full cache, each figure beside its floor.")
public final class RecordsMain implements Callable<Integer> {
  enum Section {
    CODEC,
    CALLS,
    GETS,
    TYPES,
    THREADS,
    FILE,
    OLDER
  }

  @Parameters(paramLabel = "SECTION", description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Section> sections = List.of(Section.values());

  @Option(
      names = "--records",
      split = ",",
      description = "Of part, attributes, mesh, large-mesh, counter and order. Default: all.")
  private List<String> records = List.of();

  @Option(names = "--cache-mb", description = "The cache, in MiB. Default: ${DEFAULT-VALUE}.")
  private int cacheMegabytes = 2048;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new RecordsMain()).setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    List<Specimen<?>> specimens =
        Specimen.ALL.stream().filter(s -> records.isEmpty() || records.contains(s.name())).toList();
    if (specimens.size() < records.size()) {
      throw new IllegalArgumentException("Not all of " + records + " are known. See --help.");
    }
    if (sections.contains(Section.CODEC)) {
      specimens.forEach(CodecTimings::run);
    }
    if (!sections.equals(List.of(Section.CODEC))) {
      runOnDatabase(specimens);
    }
    return 0;
  }

  private void runOnDatabase(List<Specimen<?>> specimens) throws IOException {
    Path folder = Files.createTempDirectory("keelson-records");
    try (LocalCluster cluster = LocalCluster.create(folder, LocalCluster.Spec.of(1))) {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(1));
      Ship ship = Ship.load(cluster.clientOptions().withCacheBytes((long) cacheMegabytes << 20));
      System.out.printf(
          "%,d parts of %d bytes, a cache of %,d MiB and a heap of %,d MiB%n",
          ship.ids().length,
          ship.partBytes(),
          cacheMegabytes,
          Runtime.getRuntime().maxMemory() >> 20);
      ReadTimings reads = new ReadTimings(ship);
      for (Section section : sections) {
        switch (section) {
          case CODEC -> {}
          case CALLS -> {
            try (Keelson db = ship.connectFull()) {
              specimens.forEach(specimen -> new CallTimings<>(db, specimen).run());
            }
          }
          case GETS -> reads.workingSets();
          case TYPES -> reads.referenceTypes();
          case THREADS -> reads.threads();
          case FILE -> FirstTransaction.time(ship, folder.resolve("cache"));
          case OLDER -> reads.olderTools();
        }
      }
    } finally {
      FileTrees.delete(folder);
    }
  }
}
