package dev.keelson.examples;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Root;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Several engineers, each with a connection and a cache of their own, lay and remove pipes in one
 * new zone, while a clash check reads all of it again and again. No two pipes ever share a cell. A
 * {@link WorkingDay} follows.
 */
public final class PipeRouting {
  static final Root<Ref<Zone>> ZONE = Root.of("pipe-routing-example", Zone.class);

  private static final int COMPARTMENTS = 12;
  private static final int ENGINEERS = 4;
  private static final int PIPES_EACH = 50;

  /** What one engineer did: the pipes left standing, and how often a transaction ran again. */
  record Work(int pipes, long reruns) {}

  record Report(
      long pipes, List<Work> engineers, int checks, Set<String> clashes, String blunder) {}

  private PipeRouting() {}

  /** Takes the addresses of some nodes, or none for the local cluster. */
  public static void main(String[] addresses)
      throws IOException, InterruptedException, ExecutionException {
    ClientOptions options =
        ClientOptions.of(addresses.length > 0 ? addresses : new String[] {"127.0.0.1:7400"});
    Report report = run(options);
    System.out.printf(
        "%d engineers left %d pipes, after %d reruns. %d checks of the zone found %d clashes.%n",
        report.engineers().size(),
        report.pipes(),
        report.engineers().stream().mapToLong(Work::reruns).sum(),
        report.checks(),
        report.clashes().size());
    System.out.println(report.blunder());
    report.clashes().forEach(System.out::println);
    Path laptop = Files.createTempDirectory("laptop");
    WorkingDay.run(options, laptop.resolve("ada.cache")).forEach(System.out::println);
    try (Stream<Path> files = Files.walk(laptop)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
    System.exit(report.clashes().isEmpty() ? 0 : 1);
  }

  static Report run(ClientOptions options) throws InterruptedException, ExecutionException {
    try (Keelson checker = Keelson.connect(options);
        ExecutorService pool = Executors.newVirtualThreadPerTaskExecutor()) {
      checker.write(tx -> tx.setRoot(ZONE, Zone.create(tx, COMPARTMENTS)));
      Zone zone = checker.read(tx -> tx.get(tx.root(ZONE)));
      List<Future<Work>> engineers =
          IntStream.range(0, ENGINEERS)
              .mapToObj(i -> pool.submit(() -> engineer(options, i)))
              .toList();

      Set<String> clashes = new TreeSet<>();
      int checks = 0;
      for (boolean last = false; !last; checks++) {
        last = engineers.stream().allMatch(Future::isDone);
        clashes.addAll(checker.read(zone::clashes));
      }

      List<Work> work = new ArrayList<>();
      for (Future<Work> engineer : engineers) {
        work.add(engineer.get());
      }
      String blunder;
      try (Keelson apprentice = Keelson.connect(options.withName("apprentice"))) {
        blunder = Blunder.makeAndMend(apprentice, checker, zone);
      }
      clashes.addAll(checker.read(zone::clashes));
      return new Report(
          checker.read(tx -> zone.pipes().entries(tx).count()), work, checks, clashes, blunder);
    }
  }

  private static Work engineer(ClientOptions options, int engineer) {
    var random = new SplittableRandom(engineer);
    Deque<String> laid = new ArrayDeque<>();
    try (Keelson db = Keelson.connect(options.withName("engineer-" + engineer))) {
      Zone zone = db.read(tx -> tx.get(tx.root(ZONE)));
      for (int i = 1; i <= PIPES_EACH; i++) {
        // Choices and side effects stay outside the transaction, which may run more than once.
        String number = "E%d-%03d".formatted(engineer, i);
        int x = random.nextInt(zone.length() - 2 * Compartment.SIDE);
        Cell from = anywhereAt(x, random);
        Cell to = anywhereAt(x + random.nextInt(2 * Compartment.SIDE), random);
        if (db.update(tx -> zone.lay(tx, number, from, to))) {
          laid.add(number);
        }
        if (i % 5 == 0 && !laid.isEmpty()) {
          String oldest = laid.remove();
          db.write(tx -> zone.remove(tx, oldest));
        }
      }
      return new Work(laid.size(), db.stats().retries());
    }
  }

  private static Cell anywhereAt(int x, RandomGenerator random) {
    return new Cell(x, random.nextInt(Compartment.SIDE), random.nextInt(Compartment.SIDE));
  }
}
