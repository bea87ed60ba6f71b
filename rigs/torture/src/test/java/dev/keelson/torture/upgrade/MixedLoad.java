package dev.keelson.torture.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Baseline;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link Workstation} of each release on the same objects, and the check of all that they saw.
 */
final class MixedLoad implements AutoCloseable {
  private static final int OBJECTS = 40;

  private record Desk(Process process, File errors, Queue<String> lines, Thread reader) {
    long commits() {
      return lines.stream().filter(line -> line.startsWith("commit")).count();
    }
  }

  private final LocalCluster cluster;
  private final List<Desk> desks = new ArrayList<>();
  private final long[] ids = new long[OBJECTS];

  /** By commit, the checksums of all objects. */
  private final NavigableMap<Long, long[]> states = new TreeMap<>();

  /** Creates small objects, whose commits ride in the log, and large ones, which are staged. */
  MixedLoad(LocalCluster cluster) {
    this.cluster = cluster;
    long[] checksums = new long[OBJECTS];
    try (Database db = Database.connect(cluster.clientOptions())) {
      long created =
          db.write(
              tx -> {
                for (int i = 0; i < OBJECTS; i++) {
                  byte[] value = new byte[i % 10 == 0 ? 60_000 : 100 + 20 * i];
                  new Random(i).nextBytes(value);
                  ids[i] = tx.createApart(value);
                  checksums[i] = Workstation.checksum(value);
                }
              });
      states.put(created, checksums);
    }
  }

  void addWorkstation(String classPath, Path errors) throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add(String.join(",", cluster.addresses()));
    arguments.add(cluster.credentials().toString());
    arguments.add(Integer.toString(desks.size() + 1));
    Arrays.stream(ids).mapToObj(Long::toString).forEach(arguments::add);
    Process process =
        MixedCluster.java(classPath, Workstation.class, arguments)
            .redirectError(errors.toFile())
            .start();
    Queue<String> lines = new ConcurrentLinkedQueue<>();
    Thread reader =
        Thread.ofPlatform().start(() -> process.inputReader().lines().forEach(lines::add));
    desks.add(new Desk(process, errors.toFile(), lines, reader));
  }

  /** Waits until each workstation has made further commits. */
  void goOn() throws InterruptedException {
    for (Desk desk : desks) {
      long goal = desk.commits() + 5;
      MixedCluster.await(() -> desk.commits() >= goal || !desk.process.isAlive());
      assertThat(desk.process.isAlive()).as(() -> contentOf(desk.errors)).isTrue();
    }
  }

  /** Ends the work, and holds it and what the cluster now has against a replay of the commits. */
  void check() throws IOException, InterruptedException {
    for (Desk desk : desks) {
      desk.process.getOutputStream().close();
      assertThat(desk.process.waitFor()).as(() -> contentOf(desk.errors)).isZero();
      desk.reader.join();
    }
    printed("commit").map(MixedLoad::numbers).sorted(Arrays::compare).forEach(this::replay);
    printed("view").forEach(this::checkView);
    Map<String, Long> kept =
        printed("baseline")
            .map(line -> line.split(" ", -1))
            .collect(Collectors.toMap(words -> words[2], words -> Long.valueOf(words[1])));
    try (Database db = Database.connect(cluster.clientOptions())) {
      assertThat(db.history().newest()).isEqualTo(states.lastKey());
      assertThat(db.history().commitsAfter(0).count()).isEqualTo(states.lastKey());
      checkView(db.read(view -> Workstation.describe(view, ids)));
      assertThat(
              db.history().baselines().stream()
                  .collect(Collectors.toMap(Baseline::name, Baseline::commit)))
          .isEqualTo(kept);
      for (long commit : kept.values()) {
        try (Snapshot past = db.history().asOf(commit)) {
          checkView(Workstation.describe(past, ids));
        }
      }
    }
  }

  private void replay(long[] commit) {
    assertThat(commit[0]).as("each commit is acknowledged once").isEqualTo(states.lastKey() + 1);
    long[] state = states.lastEntry().getValue().clone();
    for (int at = 1; at < commit.length; at += 3) {
      int index = (int) commit[at];
      assertThat(commit[at + 1]).as("what commit %d read", commit[0]).isEqualTo(state[index]);
      state[index] = commit[at + 2];
    }
    states.put(commit[0], state);
  }

  private void checkView(String line) {
    long[] view = numbers(line);
    assertThat(Arrays.copyOfRange(view, 1, view.length))
        .as("a view of commit %d", view[0])
        .isEqualTo(states.get(view[0]));
  }

  private Stream<String> printed(String kind) {
    return desks.stream()
        .flatMap(desk -> desk.lines.stream())
        .filter(line -> line.startsWith(kind));
  }

  private static long[] numbers(String line) {
    return Stream.of(line.split(" ", -1)).skip(1).mapToLong(Long::parseLong).toArray();
  }

  @Override
  public void close() {
    desks.forEach(desk -> desk.process.destroyForcibly());
  }
}
