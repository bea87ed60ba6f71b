package dev.keelson.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.SampleOutfit.Article;
import dev.keelson.cli.SampleOutfit.Fitting;
import dev.keelson.cli.SampleShip.Deck;
import dev.keelson.cli.SampleShip.Pipe;
import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;

/** Opens what the releases stored, and knows what it must hold. */
abstract class SamplesFixture {
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  enum Release {
    FIRST("0.1.0", "ship.backup"),
    SECOND("0.2.0", "ship.backup", "later.backup"),
    THIRD("0.3.0", "ship.backup", "later.backup"),
    FOURTH("0.4.0", "ship.backup", "later.backup"),
    FIFTH("0.5.0", "fri.1", "fri.2", "sat.1", "sat.2", "sun.1", "sun.2", "mon.backup"),
    SIXTH("0.6.0", "fri.1", "fri.2", "mon.backup"),
    SEVENTH("0.7.0", "fri.1", "fri.2", "mon.backup");

    private final String version;
    final List<String> backups;

    Release(String version, String... backups) {
      this.version = version;
      this.backups = List.of(backups);
    }

    boolean hasValves() {
      return compareTo(FOURTH) >= 0;
    }

    boolean hasOutfit() {
      return compareTo(FIFTH) >= 0;
    }

    Path sample(String name) {
      return Path.of("src/test/resources/release-" + version, name);
    }
  }

  @TempDir Path folder;

  static List<Ref<Pipe>> pipes(Keelson db) {
    return db.read(tx -> tx.get(tx.root(SampleShip.DECK)).pipes());
  }

  /** New objects must not take the place of old ones, deleted or not. */
  static void assertWholeAndWritable(Release release, Keelson db) {
    db.write(
        tx -> {
          assertWhole(release, tx);
          for (Ref<Pipe> near : tx.get(tx.root(SampleShip.DECK)).pipes()) {
            tx.create(new Pipe("new", 0, Optional.empty()), near);
          }
          // The records that wrote these read them whole, and so may replace them.
          tx.modify(tx.root(SampleShip.SURVEY), survey -> survey);
          if (release.hasValves()) {
            tx.root(SampleValves.BY_FRAME)
                .entries(tx)
                .forEach(valve -> tx.put(valve.getValue(), SampleValves.valve(valve.getKey())));
          }
        });
    db.write(tx -> assertWhole(release, tx));
  }

  static void assertWhole(Release release, ObjectView view) {
    List<String> roots = new ArrayList<>(List.of("deck", "survey", SampleShip.DRAWING));
    if (release.hasValves()) {
      roots.add("valves");
      assertThat(view.root(SampleValves.BY_FRAME).entries(view))
          .extracting(valve -> Map.entry(valve.getKey(), view.get(valve.getValue())))
          .containsExactlyElementsOf(
              IntStream.range(0, SampleValves.VALVES)
                  .mapToObj(frame -> Map.entry(frame, SampleValves.valve(frame)))
                  .toList());
    }
    List<String> found = new ArrayList<>(view.raw().roots().keySet());
    if (release.hasOutfit()) {
      roots.addAll(List.of("articles", "outfit", "surveyed", "grams"));
      found.removeAll(List.of("keelson.tables", "keelson.alternatives"));
      assertOutfit(view, IntStream.range(0, SampleOutfit.FITTINGS));
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(roots);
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

  /** The table, each of its indexes, the set and the sum have the fittings of just these frames. */
  static void assertOutfit(ObjectView view, IntStream frames) {
    Table<Fitting> outfit = view.root(SampleOutfit.OUTFIT);
    Ref<Article> article = view.root(SampleOutfit.ARTICLES).all(view).findFirst().orElseThrow();
    Set<Ref<Fitting>> all = new HashSet<>();
    Set<Ref<Fitting>> surveyed = new HashSet<>();
    for (int frame : frames.toArray()) {
      Fitting expected = SampleOutfit.fitting(frame, article);
      Ref<Fitting> ref = outfit.find(view, SampleOutfit.BY_TAG, expected.tag()).orElseThrow();
      assertThat(view.get(ref)).isEqualTo(expected);
      all.add(ref);
      if (frame % 10 == 0) {
        surveyed.add(ref);
      }
    }
    assertThat(outfit.all(view).collect(toSet())).isEqualTo(all);
    assertThat(outfit.where(view, SampleOutfit.BY_ARTICLE, article).collect(toSet()))
        .isEqualTo(all);
    assertThat(
            outfit
                .intersecting(view, SampleOutfit.BY_BOX, SampleOutfit.EVERYWHERE)
                .collect(toSet()))
        .isEqualTo(all);
    assertThat(view.root(SampleOutfit.SURVEYED).stream(view).collect(toSet())).isEqualTo(surveyed);
    assertThat(view.root(SampleOutfit.GRAMS).get(view)).isEqualTo(10L * all.size());
  }

  /** A copy of a sample, which a test may change. */
  Path copyOf(Release release, String name) throws IOException {
    if (!release.hasOutfit()) {
      return Files.copy(release.sample(name), folder.resolve(name));
    }
    try (FileSystem zip = FileSystems.newFileSystem(release.sample("files.zip"))) {
      return Files.copy(zip.getPath(name), folder.resolve(name));
    }
  }

  List<Path> backupsOf(Release release) throws IOException {
    List<Path> chain = new ArrayList<>();
    for (String name : release.backups) {
      chain.add(copyOf(release, name));
    }
    return chain;
  }

  void unpackCluster(Release release) throws IOException {
    unpack(release.sample("cluster.zip"));
  }

  void unpack(Path archive) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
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
  static FileChannel awaitTurn() throws IOException {
    Path turn = Path.of(System.getProperty("java.io.tmpdir"), "keelson-release-samples.lock");
    FileChannel channel = FileChannel.open(turn, CREATE, WRITE);
    var _ = channel.lock(); // Closing the channel releases it.
    return channel;
  }

  void runCluster(Consumer<ClientOptions> test) throws IOException {
    try (FileChannel _ = awaitTurn()) {
      List<NodeConfig> configs =
          List.of("node-1", "node-2", "node-3").stream()
              .map(node -> folder.resolve(node).resolve("keelson.toml"))
              .filter(Files::exists)
              .map(NodeConfig::read)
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
