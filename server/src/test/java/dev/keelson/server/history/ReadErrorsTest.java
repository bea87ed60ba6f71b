package dev.keelson.server.history;

import static dev.keelson.server.node.disk.FailingDevice.LASTING_MICROS;
import static dev.keelson.server.node.disk.FailingDevice.PASSING_MICROS;
import static dev.keelson.server.node.disk.FailingDevice.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.disk.FailingDevice;
import dev.keelson.server.node.disk.StoreOnDisk;
import dev.keelson.server.node.disk.io.BadSectors;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.node.disk.store.Scrubs;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.ManualHost;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Fails each read that a running node makes of a real store and history, in turn. */
class ReadErrorsTest {
  private static final Codec<HistoryImage> IMAGE = Codec.of(HistoryImage.class);
  private static final int COMMITS = 18;
  private static final int OBJECTS = 2;
  private static final long ROUND_MICROS = 5 * SECOND;

  enum Work {
    SERVING,
    CHECKPOINT,
    STORE_MERGE,
    STORE_SCRUB,
    HISTORY_MERGE,
    HISTORY_SCRUB
  }

  @TempDir Path original;
  @TempDir Path folder;
  private final PrintStream standardError = System.err;
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();
  private ManualHost host;
  private FailingDevice device;
  private StoreOnDisk disk;
  private History history;
  private FileMerger merger;
  private HistoryScrubber scrubber;
  private long number;

  /** Leaves one span of many small files, and as many runs. */
  @BeforeEach
  void fill() throws Exception {
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    start(original);
    while (number < COMMITS) {
      commit();
    }
    while (history.spans.size() > 2) {
      history.spans.getFirst().absorb(history.spans.remove(1));
    }
    checkpoint();
  }

  @AfterEach
  void close() {
    System.setErr(standardError);
    disk.close();
  }

  @ParameterizedTest
  @EnumSource
  void anErrorThatPassesHarmsNothingAndTheWorkIsDoneAfterIt(Work work) throws Exception {
    for (BadSectors read : readsOf(work)) {
      restore();
      device.spoil(read, PASSING_MICROS);
      while (device.nowMicros() <= PASSING_MICROS + 3 * ROUND_MICROS) {
        round(work);
      }
      assertThat(device.mostFailingFiles()).as("files reported during %s", read).isPositive();
      assertThat(device.reads.failingFiles()).as("files reported after %s", read).isZero();
      assertThat(logged()).as("%s", read).contains(read.path() + ": byte");
      assertThat(verdict()).as("%s", read).isEqualTo("nothing");
      assertThat(serve()).as("reads declined after %s", read).isZero();
      if (work == Work.STORE_MERGE) {
        assertThat(disk.gauge("store_runs")).isLessThan(COMMITS / 2);
      } else if (work == Work.HISTORY_MERGE) {
        assertThat(history.spans.getFirst().files.files()).hasSizeLessThan(COMMITS - 2);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SERVING, history index page",
    "CHECKPOINT, index",
    "STORE_MERGE, index page",
    "STORE_SCRUB, index manifest page",
    "HISTORY_MERGE, history",
    "HISTORY_SCRUB, history"
  })
  void anErrorThatLastsBecomesDamageAfterAMinute(Work work, String kinds) throws Exception {
    Set<String> found = new TreeSet<>();
    for (BadSectors read : readsOf(work)) {
      restore();
      device.spoil(read, LASTING_MICROS);
      // Only a later read meets an index that could not be read back once written.
      boolean isReadBack =
          read.path().getParent().endsWith("store") && Files.notExists(read.path());
      String verdict = "nothing";
      while (verdict.equals("nothing")) {
        assertThat(device.nowMicros()).as("the wait for %s", read).isLessThan(180 * SECOND);
        try {
          round(isReadBack && device.reads.errors() > 0 ? Work.SERVING : work);
          verdict = verdict();
        } catch (UnusableFolderException | UncheckedIOException halt) {
          assertThat(halt).hasMessageContaining(read.path() + " is damaged");
          assertThat(Node.needsOperator(halt)).as("it is not started again").isTrue();
          verdict = "index";
        }
      }
      assertThat(device.nowMicros()).as("%s", read).isGreaterThanOrEqualTo(60 * SECOND);
      assertThat(logged()).as("%s", read).contains(read.path() + ": byte");
      found.add(verdict);
    }
    assertThat(String.join(" ", found)).isEqualTo(kinds);
  }

  private List<BadSectors> readsOf(Work work) throws Exception {
    restore();
    device.takeReads();
    for (int i = 0; i < (work == Work.CHECKPOINT ? 1 : 3); i++) {
      round(work);
    }
    List<BadSectors> reads = device.takeReads();
    assertThat(reads).isNotEmpty();
    return reads;
  }

  private void round(Work work) throws Exception {
    switch (work) {
      case SERVING -> serve();
      case CHECKPOINT -> commit();
      case STORE_MERGE -> disk.tidy();
      case STORE_SCRUB -> Scrubs.pass(disk.store(), device::pass);
      case HISTORY_MERGE -> merger.tick();
      case HISTORY_SCRUB -> {
        for (int tick = 0; tick < 100; tick++) {
          host.now += 1000;
          scrubber.tick();
        }
      }
    }
    host.now += ROUND_MICROS;
    device.pass(ROUND_MICROS);
  }

  /** Checks every object at every commit, and returns how many reads were declined. */
  private int serve() {
    int declined = 0;
    for (long commit = 1; commit <= number; commit++) {
      History.ReadView view = history.at(0, commit);
      for (int object = 0; object < OBJECTS; object++) {
        long id = idOf(object);
        try {
          Version found = view.page(Ids.page(id)).readOne(id, commit);
          assertThat(found.bytes()).isEqualTo(valueOf(object, commit));
        } catch (ReadFailedException e) {
          declined++;
        }
      }
      view.close();
    }
    return declined;
  }

  /** What has been handed over for repair, or reported. */
  private String verdict() {
    if (history.spans.stream().flatMap(span -> span.files.all()).anyMatch(HistoryFile::isDamaged)) {
      return "history";
    } else if (disk.counter("store_damaged_indexes") > 0) {
      return "index";
    } else if (logged().contains("The manifest will be written anew")) {
      return "manifest";
    }
    return disk.counter("store_damaged_blocks") > 0 ? "page" : "nothing";
  }

  private String logged() {
    return log.toString(StandardCharsets.UTF_8);
  }

  /** A small object, and a large one that the history shares with the store. */
  private static byte[] valueOf(int object, long commit) {
    byte[] value = new byte[object == 0 ? 20 : 9000];
    new Random(commit * OBJECTS + object).nextBytes(value);
    return value;
  }

  private static long idOf(int object) {
    return Ids.of(2 + object, 0);
  }

  private void commit() throws Exception {
    number++;
    for (int object = 0; object < OBJECTS; object++) {
      history.add(idOf(object), number, false, valueOf(object, number));
    }
    checkpoint();
  }

  private void checkpoint() throws Exception {
    History.Cut cut = history.cut(Map.of(0, number, CommitLog.SHARD, number));
    disk.store(
        new Checkpoint(
            () -> IMAGE.encode(cut.save()),
            List.of(),
            visitor -> cut.forEachNewest(shard -> shard == 0, visitor)));
    cut.onStored(disk.snapshot());
  }

  private void restore() throws IOException {
    disk.close();
    try (Stream<Path> used = Files.walk(folder);
        Stream<Path> kept = Files.walk(original)) {
      for (Path path : used.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
      for (Path path : kept.skip(1).toList()) {
        Files.copy(path, folder.resolve(original.relativize(path)));
      }
    }
    number = COMMITS;
    start(folder);
    log.reset();
  }

  /** No index stays in memory, so that all are read. */
  private void start(Path data) throws IOException {
    device = new FailingDevice();
    disk = new StoreOnDisk(data, device.reads, 0);
    host = new ManualHost();
    host.random().longs(number * 100).forEach(_ -> {}); // Past the names that files have.
    host.history = disk.history();
    CoreContext context = host.context(Tuning.forHeap(1 << 30));
    HistoryImage image = disk.state() == null ? HistoryImage.EMPTY : IMAGE.decode(disk.state());
    history = new History(context, disk.snapshot(), image);
    history.startShard(0, number, 0);
    history.startShard(CommitLog.SHARD, number, 0);
    merger = new FileMerger(context, history);
    scrubber = new HistoryScrubber(context, history);
  }
}
