package dev.keelson.audit;

import dev.keelson.audit.cluster.Cluster;
import dev.keelson.audit.cluster.Counters;
import dev.keelson.audit.cluster.Fault;
import dev.keelson.audit.cluster.Nemesis;
import dev.keelson.audit.cluster.Office;
import dev.keelson.audit.cluster.Releases;
import dev.keelson.audit.load.Auditor;
import dev.keelson.audit.record.Event.Finished;
import dev.keelson.audit.record.Event.RoomShort;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Tape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    description = "Run a scene, and write down what the clients send and get.",
    showDefaultValues = true,
    sortOptions = false)
final class RecordCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SCENE", description = "One of: ${COMPLETION-CANDIDATES}.")
  Scene scene = Scene.THREE;

  @Parameters(
      index = "1",
      paramLabel = "FOLDER",
      description = "A new folder for the record and the logs.")
  Path folder = Path.of("");

  @Option(names = "--port", description = "The first of 13 ports, or 0 for any free ones.")
  int port = 7800;

  @Option(names = "--rounds", description = "How often each fault strikes.")
  int rounds = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      description = "In place of the scene's: ${COMPLETION-CANDIDATES}.")
  @Nullable List<Fault> faults;

  @Option(names = "--calm", description = "Multiplies the workstations' thinking times.")
  double calm = 1;

  @Option(
      names = "--hasty",
      paramLabel = "SECONDS",
      description = "The timeout of the hasty workstations. The others have 30 s.")
  int hastySeconds = 3;

  @Option(
      names = "--seed",
      description = "Fixes the order of the faults, but not the load or the timing.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--earlier",
      paramLabel = "FOLDER",
      description = "The jars of 0.5.0, whose client the scene RELEASES then tries.")
  @Nullable Path earlierJars;

  @Option(
      names = "--previous",
      paramLabel = "FOLDER",
      description =
          "For the scene UPGRADE: target/lib-audit in a checkout of the previous release.")
  @Nullable Path previousJars;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path root = Files.createDirectory(folder).toAbsolutePath();
    System.out.printf("Scene %s, seed %d, in %s%n", scene, seed, root);
    Tape tape = new Tape(root, "admin");
    if (scene == Scene.HISTORY || scene == Scene.MIRRORS) {
      tape.add(new RoomShort(System.nanoTime()));
    }
    Cluster cluster = new Cluster(root, port, scene.settings(), tape);
    Releases releases = found(cluster);
    Counters counters = new Counters(cluster);
    Auditor auditor = new Auditor(cluster::adminOptions, root, tape);
    Office office = new Office(cluster, scene.hasSite(), calm, hastySeconds);
    office.open();
    Thread.sleep(10_000);

    Random random = new Random(seed);
    Nemesis nemesis = new Nemesis(cluster, office, auditor, counters, releases, random);
    for (Fault fault : deck(random)) {
      nemesis.strike(fault);
    }
    Thread.sleep(4000);
    if (scene.hasSite()) {
      counters.pollSite();
    }
    auditor.stopWriting();
    office.close();
    counters.record();

    cluster.crashAndRecover();
    long newest = auditor.readBack();
    tape.require(cluster.run("check"), Rule.CONSTRAINTS_HOLD, "keelson check finds a fault");
    if (releases != null && scene == Scene.RELEASES) {
      releases.tryFloor();
      if (earlierJars != null) {
        releases.tryEarlierRelease(earlierJars);
      }
    }
    tape.add(new Finished(newest, faults == null ? scene.mustReach() : List.of()));
    cluster.discard();
    return 0;
  }

  /** Returns the releases, if the scene mixes two. */
  private @Nullable Releases found(Cluster cluster) throws IOException, InterruptedException {
    if (scene == Scene.UPGRADE) {
      return Releases.foundWithPrevious(
          cluster, scene.nodes(), Objects.requireNonNull(previousJars, "Give --previous"));
    }
    cluster.found(scene.nodes());
    if (scene.hasSite()) {
      cluster.addSite();
    }
    return scene == Scene.RELEASES ? Releases.withNext(cluster) : null;
  }

  private List<Fault> deck(Random random) {
    List<Fault> deck = new ArrayList<>();
    for (int i = 0; i < rounds; i++) {
      deck.addAll(faults == null ? scene.faults() : faults);
    }
    Collections.shuffle(deck, random);
    deck.addAll(0, scene.firstFaults());
    deck.addAll(scene.lastFaults());
    return deck;
  }
}
