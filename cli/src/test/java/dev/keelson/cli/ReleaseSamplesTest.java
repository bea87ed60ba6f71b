package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.SampleShip.Deck;
import dev.keelson.cli.SampleShip.Pipe;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the first release stored opens whole. The README beside the samples describes them. */
class ReleaseSamplesTest {
  private static final Path SAMPLES = Path.of("src/test/resources/release-0.1.0");

  @TempDir Path folder;

  @Test
  void dataFoldersOfAKilledClusterKeepEveryCommitAndLock() throws IOException {
    unpackCluster();
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options)) {
            List<Ref<Pipe>> pipes = db.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
            assertThat(db.lockHolder(pipes.get(0))).contains(SampleShip.LOCK_HOLDER);
            assertThat(db.lockHolder(pipes.get(1))).contains(SampleShip.LOCK_HOLDER);
            assertThat(db.lockHolder(pipes.get(2))).isEmpty();
            assertWholeAndWritable(db);
          }
        });
    // By now this version has written to the folders too.
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options)) {
            assertWholeAndWritable(db);
          }
        });
  }

  @Test
  void cacheFileHoldsAllThatWasRead() throws IOException {
    unpackCluster();
    Path cache = Files.copy(SAMPLES.resolve("ship.cache"), folder.resolve("ship.cache"));
    runCluster(
        options -> {
          try (Keelson db = Keelson.connect(options.withCacheFile(cache))) {
            assertWhole(db.offline());
            assertWholeAndWritable(db);
          }
        });
  }

  @Test
  void backupIsRestoredWhole() {
    keelson("backup", "verify", SAMPLES.resolve("ship.backup")).succeeds();
    assertLoadedWhole("restore", "ship.backup");
  }

  @Test
  void exportIsImportedWhole() {
    assertLoadedWhole("import", "ship.jsonl");
  }

  private static void assertLoadedWhole(String command, String sample) {
    try (TestDatabase target = TestDatabase.start()) {
      keelson(command, "--cluster=" + target.addresses().getFirst(), SAMPLES.resolve(sample))
          .succeeds();
      assertWholeAndWritable(Keelson.of(target.connect()));
    }
  }

  /** New objects must not take the place of old ones, deleted or not. */
  private static void assertWholeAndWritable(Keelson db) {
    db.write(
        tx -> {
          assertWhole(tx);
          for (Ref<Pipe> near : tx.get(tx.root(SampleShip.DECK)).pipes()) {
            tx.create(new Pipe("new", 0, Optional.empty()), near);
          }
        });
    db.write(ReleaseSamplesTest::assertWhole);
  }

  private static void assertWhole(ObjectView view) {
    assertThat(view.raw().roots()).containsOnlyKeys("deck", "survey", SampleShip.DRAWING);
    assertThat(view.get(view.root(SampleShip.SURVEY))).isEqualTo(SampleShip.survey());
    assertThat(view.raw().get(view.raw().root(SampleShip.DRAWING).orElseThrow()))
        .isEqualTo(SampleShip.drawing());
    Deck deck = view.get(view.root(SampleShip.DECK));
    assertThat(deck.pipes()).hasSize(SampleShip.PIPES);
    Map<String, Ref<Pipe>> byName = new TreeMap<>();
    for (int number = 0; number < SampleShip.PIPES; number++) {
      Ref<Pipe> ref = deck.pipes().get(number);
      Optional<Pipe> expected = SampleShip.pipe(number, deck.pipes());
      assertThat(view.find(ref)).isEqualTo(expected);
      expected.ifPresent(pipe -> byName.put(pipe.name(), ref));
    }
    assertThat(deck.byName().entries(view)).containsExactlyElementsOf(byName.entrySet());
  }

  private void unpackCluster() throws IOException {
    try (ZipFile zip = new ZipFile(SAMPLES.resolve("cluster.zip").toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path path = folder.resolve(entry.getName());
        if (!entry.isDirectory()) {
          Files.createDirectories(path.getParent());
          Files.copy(zip.getInputStream(entry), path);
        }
      }
    }
  }

  /** The folders name their nodes' ports, so test runs on one machine take turns by a file lock. */
  private void runCluster(Consumer<ClientOptions> test) throws IOException {
    Path turn = Path.of(System.getProperty("java.io.tmpdir"), "keelson-release-samples.lock");
    try (FileChannel channel = FileChannel.open(turn, CREATE, WRITE);
        var _ = channel.lock()) {
      List<NodeConfig> configs =
          List.of("node-1", "node-2", "node-3").stream()
              .map(node -> NodeConfig.read(folder.resolve(node).resolve("keelson.toml")))
              .toList();
      List<Node> nodes = new ArrayList<>();
      try {
        configs.forEach(config -> nodes.add(Node.start(config, Tuning.forHeap(512 << 20))));
        test.accept(
            ClientOptions.of(configs.stream().map(NodeConfig::advertise).toArray(String[]::new)));
      } finally {
        nodes.forEach(Node::close);
      }
      nodes.forEach(node -> assertThat(node.awaitStop()).isEmpty());
    }
  }
}
