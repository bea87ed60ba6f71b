package dev.keelson.audit.power;

import dev.keelson.audit.cluster.Folders;
import dev.keelson.audit.load.Chance;
import dev.keelson.audit.record.Span;
import dev.keelson.cli.Main;
import dev.keelson.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster from {@code init}, each node with a disk of its own, on one power supply. */
final class Room {
  final Path folder;
  final Mains mains;
  final List<Machine> nodes = new ArrayList<>();
  final List<String> addresses = new ArrayList<>();
  private final Trial trial;
  int heapMegabytes = 256;

  /** A node that may stop by itself, since it is drained. */
  @Nullable Machine leaving;

  Room(Trial trial, int size, String... initOptions) throws IOException {
    this.trial = trial;
    folder = Files.createTempDirectory(trial.folder, "room").resolve("cluster");
    mains = new Mains(folder.resolveSibling("mains"), trial.brokenFsync);
    List<String> planned = Stream.generate(trial::nextAddress).limit(size).toList();
    succeed(
        Stream.of(List.of("init", "--folder", folder.toString()), List.of(initOptions), planned)
            .flatMap(List::stream)
            .toList());
    for (int node = 1; nodes.size() < size; node++) {
      if (Files.exists(folder.resolve("node-" + node))) {
        add(node, planned.get(nodes.size()));
      }
    }
  }

  void add(int node, String address) throws IOException {
    addresses.add(address);
    nodes.add(new Machine(trial, mains, node, folder.resolve("node-" + node)));
  }

  ClientOptions options() {
    return ClientOptions.of(addresses.toArray(String[]::new))
        .withCredentials(folder.resolve("admin"))
        .withCacheBytes(32 << 20);
  }

  List<String> command(String... words) {
    return Stream.concat(
            Stream.of(words),
            Stream.of(
                "--cluster",
                String.join(",", addresses),
                "--credentials",
                folder.resolve("admin").toString()))
        .toList();
  }

  void must(String... words) throws IOException {
    succeed(command(words));
  }

  void succeed(List<String> arguments) throws IOException {
    Trial.Ran ran = trial.run(arguments);
    if (ran.code() != 0) {
      throw new IOException(arguments.getFirst() + ": " + ran.text());
    }
  }

  Process inBackground(String... words) throws IOException {
    return trial
        .java(Main.class, command(words), 256)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Disks of unequal speed leave the nodes at different points. */
  void shuffleDisks() {
    nodes.forEach(
        node ->
            mains.fsyncTakes(
                node.slot,
                trial.pick(List.of(300, 2000, 2000, 8000, 60_000)),
                trial.pick(List.of(300, 2000, 30_000, 150_000))));
  }

  void quickenDisks() {
    nodes.forEach(node -> mains.fsyncTakes(node.slot, 500, 500));
  }

  void start() throws IOException {
    for (Machine node : nodes) {
      if (!node.wasStarted()) {
        start(node);
      }
    }
  }

  void start(Machine node) throws IOException {
    node.start(
        List.of("node", "--config", node.root.resolve("keelson.toml").toString()), heapMegabytes);
  }

  /** For a cluster that awaits its restore, which is never called healthy. */
  void startEmpty() throws IOException {
    start();
    trial.run(command("status", "--wait=8s"));
    checkAlive();
  }

  /** Starts the nodes, and waits until the cluster is healthy. */
  void up() throws IOException {
    quickenDisks();
    start();
    long start = System.nanoTime();
    Trial.Ran ran;
    do {
      ran = trial.run(command("status", "--wait=15s"));
      checkAlive();
    } while (ran.code() != 0 && System.nanoTime() - start < 90 * Span.SECOND);
    if (ran.code() != 0) {
      throw new IOException("Not healthy 90 s after the start: " + ran.text());
    }
  }

  /** Cuts at one of the next few such calls, or after this time. */
  void cutAt(String call, int withinMillis) throws IOException {
    mains.arm(call, 1 + trial.random.nextInt(3), 0);
    cutWithin(withinMillis);
  }

  void cutWithin(int millis) throws IOException {
    trial.count("cuts at a chosen call", Trial.within(millis, mains::isOff) ? 1 : 0);
    cut();
  }

  void cut(Machine... others) throws IOException {
    mains.off();
    Chance.sleep(150); // Messages that are under way arrive.
    checkAlive();
    List<Machine> all = Stream.concat(nodes.stream(), Stream.of(others)).toList();
    all.forEach(Machine::kill);
    List<VolatileDisk.Loss> choices =
        trial.pick(
            List.of(
                List.of(VolatileDisk.Loss.ALL),
                List.of(VolatileDisk.Loss.SOME),
                List.of(VolatileDisk.Loss.values())));
    List<VolatileDisk.Loss> losses = new ArrayList<>();
    for (Machine machine : all) {
      losses.add(trial.pick(choices));
      machine.disk.lose(losses.getLast());
    }
    trial.count("cuts", 1);
    trial.say("cut at [" + mains.lastCall() + "] " + losses);
    mains.on();
  }

  private void checkAlive() throws IOException {
    for (Machine node : nodes) {
      if (node.wasStarted() && !node.isUp() && !node.equals(leaving)) {
        throw new IOException("Node " + node.slot + " has stopped by itself: " + node.lastWords());
      }
    }
  }

  void end() throws IOException {
    nodes.forEach(Machine::kill);
    if (trial.wrongs.isEmpty()) {
      Folders.delete(folder);
    }
  }
}
