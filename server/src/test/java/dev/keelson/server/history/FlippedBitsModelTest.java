package dev.keelson.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import dev.keelson.server.history.HistoryImage.Stretch;
import dev.keelson.server.history.files.DamagedHistoryException;
import dev.keelson.server.history.files.FileSet;
import dev.keelson.server.history.files.HistoryFile;
import dev.keelson.server.history.files.HistoryFileWriter;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.DamagedBlockException;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.node.disk.StoreOnDisk;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.ManualHost;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Status;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Flips bits in every kind of file of a real store and history, and compares every kind of read
 * with a map of all versions. A read may refuse, but only while a bit is flipped.
 */
class FlippedBitsModelTest {
  private static final Codec<HistoryImage> IMAGE = Codec.of(HistoryImage.class);
  private static final int FLIPS_PER_FILE = 3;

  /** A read was declined, and left to the other replicas. */
  private static final class Declined extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @TempDir Path folder;
  private final ManualHost host = new ManualHost();
  private final NavigableMap<Long, NavigableMap<Long, Version>> model = new TreeMap<>();
  private final Set<String> refused = new TreeSet<>();
  private SplittableRandom random;
  private StoreOnDisk disk;
  private CoreContext context;
  private History history;
  private long number;
  private long horizon;
  private long[] baselines;
  private String flipped = "nothing";

  @AfterEach
  void close() {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyReadOfThePastIsRightOrRefused(int seed) throws Exception {
    random = new SplittableRandom(seed);
    restart();
    buildHistory();
    readEverything();
    assertThat(refused).isEmpty();

    for (Path file : files()) {
      for (int i = 0; i < FLIPS_PER_FILE; i++) {
        long bit = random.nextLong(8 * Files.size(file));
        flipped = "bit " + bit + " of " + folder.relativize(file);
        flip(file, bit);
        if (random.nextBoolean() || tryToRestart()) {
          readEverything();
        }
        flip(file, bit);
        restart();
      }
    }
    assertThat(refused)
        .contains("start", "get", "scan", "copy", "archive", "patch", "versions", "batch", "exact");

    refused.clear();
    readEverything();
    assertThat(refused).as("once the bits are right again").isEmpty();
  }

  /** Leaves baselines in an archive, then a patch, a joined span with a directory, and spans. */
  private void buildHistory() throws Exception {
    List<Long> cuts = new ArrayList<>();
    for (int generation = 0; generation < 12; generation++) {
      for (int commits = generation == 0 ? 30 : 6; commits > 0; commits--) {
        commit();
      }
      checkpoint();
      cuts.add(number);
    }
    baselines = new long[] {cuts.get(0) - 2, cuts.get(0), cuts.get(1) + 1};
    horizon = cuts.get(2);
    long patchEnd = cuts.get(4);
    long base = cuts.get(9);
    List<Version> patch = new ArrayList<>(versionsIn(horizon, patchEnd));
    patch.addAll(replaced(new long[] {horizon}, patchEnd));
    List<HistoryFile> archive = fileOf(replaced(baselines, base));
    ShardHistory shard = history.shard(0);
    shard.archives.add(new Archive(baselines, base, archive));
    shard.add(
        new ShardHistory.Patch(new Stretch(horizon, patchEnd, 0, 0), new FileSet(fileOf(patch))));
    for (int i = 0; i < 5; i++) {
      history.spans.removeFirst().release();
    }
    for (int i = 0; i < 4; i++) {
      history.spans.getFirst().absorb(history.spans.remove(1));
    }
    new FileMerger(context, history).tick();
    checkpoint();
    disk.tidy();
    restart();
    assertThat(history.spans.getFirst().files.directories()).isNotEmpty();
    assertThat(history.spans.stream().flatMap(span -> span.files.all()))
        .as("some file shares a table")
        .anyMatch(file -> file.image().tableBytes() > 0);
  }

  private void commit() {
    number++;
    Set<Long> ids = new TreeSet<>();
    for (int i = 0; i < 6; i++) {
      ids.add(Ids.of(2 + random.nextInt(4) * 1500L, random.nextInt(20)));
    }
    for (long id : ids) {
      Version version = nextVersion(id);
      history.add(id, number, version.kind() == Version.Kind.DELETED, version.bytes());
      model.computeIfAbsent(id, _ -> new TreeMap<>()).put(number, version);
    }
  }

  /** A deletion, a small edit, which is stored as a difference, or a new value of any size. */
  private Version nextVersion(long id) {
    int choice = random.nextInt(10);
    if (choice == 0) {
      return Version.deleted(id, number);
    } else if (choice < 4 && at(id, number) instanceof Version last && last.bytes().length > 0) {
      byte[] edited = last.bytes().clone();
      edited[random.nextInt(edited.length)]++;
      return Version.value(id, number, edited);
    }
    byte[] value = new byte[random.nextInt(choice == 9 ? 90_000 : choice == 8 ? 20 : 3000)];
    random.nextBytes(value);
    return Version.value(id, number, value);
  }

  private void readEverything() {
    long[] commits =
        LongStream.concat(Arrays.stream(baselines), random.longs(4, horizon, number + 1))
            .sorted()
            .distinct()
            .toArray();
    for (long commit : commits) {
      readSnapshot(commit);
    }
    check("archive", () -> replaced(commits, number), replacedInModel(commits));

    long after = random.nextLong(horizon, number);
    List<Version> later = all().filter(version -> version.number() > after).toList();
    check("patch", () -> versionsIn(after, number), later);
    long appliedAfter = Math.max(after, history.spans.getFirst().from.get(0));
    List<Version> applied = all().filter(version -> version.number() > appliedAfter).toList();
    check("exact", () -> exactly(applied, appliedAfter), applied);
    for (long id : model.keySet()) {
      check(
          "versions",
          () -> ask(new PeerMessage.VersionsOf(id, after, number, 3)).versions(),
          later.stream().filter(version -> version.id() == id).limit(3).toList());
      long[] numbers = {number, after};
      check(
          "batch",
          () ->
              ask(new PeerMessage.VersionsAt(number, new long[] {id, id}, numbers, 1 << 20))
                  .versions(),
          shown(id, numbers).toList());
    }
  }

  private void readSnapshot(long commit) {
    List<Version> then = model.keySet().stream().flatMap(id -> shown(id, commit)).toList();
    for (long id : model.keySet()) {
      check(
          "get",
          () ->
              Stream.ofNullable(inView(commit, view -> view.page(Ids.page(id)).readOne(id, commit)))
                  .toList(),
          shown(id, commit).toList());
    }
    check(
        "scan",
        () -> scan(commit, Request.Scan.LIVE_OBJECTS),
        then.stream().filter(version -> version.kind() != Version.Kind.DELETED).toList());
    long since = random.nextLong(commit);
    check(
        "copy",
        () -> scan(commit, since),
        then.stream().filter(version -> version.number() > since).toList());
  }

  private void check(String kind, Supplier<List<Version>> read, List<Version> expected) {
    try {
      assertThat(describe(read.get()))
          .as("a read of the kind '%s', with %s flipped", kind, flipped)
          .isEqualTo(describe(expected));
    } catch (DamagedBlockException | DamagedHistoryException | Declined e) {
      refused.add(kind);
    } catch (UncheckedIOException e) {
      assertThat(e).as("a damaged index").hasCauseInstanceOf(UnusableFolderException.class);
      refused.add(kind);
    }
  }

  /** As an export, a backup and the copy of a shard read. */
  private List<Version> scan(long commit, long since) {
    List<Version> versions = new ArrayList<>();
    long nextId = 0;
    do {
      var range = new PeerMessage.RangeAt(commit, nextId, since);
      ReadResult result = inView(commit, view -> new RangeRead(0, range, view).gather(1));
      versions.addAll(result.versions());
      nextId = result.nextId();
    } while (nextId != 0);
    return versions;
  }

  /** A replica that is not given a version notes a gap, so that counts as a refusal. */
  private List<Version> exactly(List<Version> wanted, long after) {
    History.ReadView view = history.writesBetween(0, after + 1, number);
    try {
      ExactVersions exact =
          new ExactVersions(
              view,
              wanted.stream().mapToLong(Version::id).toArray(),
              wanted.stream().mapToLong(Version::number).toArray());
      List<Version> found = new ArrayList<>();
      for (int i = 0; i < wanted.size(); i++) {
        if (exact.find(i) instanceof Version version) {
          found.add(version);
        } else {
          throw new Declined();
        }
      }
      return found;
    } finally {
      view.close();
    }
  }

  private List<Version> replaced(long[] commits, long base) {
    return fetch((id, from) -> new PeerMessage.Replaced(commits, base, id, from));
  }

  private List<Version> versionsIn(long after, long through) {
    return fetch((id, from) -> new PeerMessage.VersionsIn(after, through, id, from));
  }

  private List<Version> fetch(Fetch.Resumable query) {
    List<Version> versions = new ArrayList<>();
    long nextId = 0;
    do {
      boolean isBegun = !versions.isEmpty() && versions.getLast().id() == nextId;
      ReadResult result =
          ask(query.from(nextId, isBegun ? versions.getLast().number() - 1 : Long.MAX_VALUE));
      versions.addAll(result.versions());
      nextId = result.nextId();
    } while (nextId != 0);
    return versions;
  }

  private ReadResult ask(PeerMessage.Past query) {
    List<PeerMessage> sent = new ArrayList<>();
    host.peers = sent::add;
    new HistoryReads(context, new LedgerView(16), history, _ -> number)
        .onRead(2, new PeerMessage.Read(0, 1, 0, query, PeerMessage.Read.ANY_SIZE), query);
    ReadResult result = (ReadResult) sent.getFirst();
    if (result.status() != Status.OK) {
      throw new Declined();
    }
    return result;
  }

  private <T> T inView(long commit, Function<History.ReadView, T> read) {
    History.ReadView view = history.at(0, commit);
    try {
      return read.apply(view);
    } finally {
      view.close();
    }
  }

  private Version at(long id, long commit) {
    Map.Entry<Long, Version> entry = model.getOrDefault(id, new TreeMap<>()).floorEntry(commit);
    return entry == null ? null : entry.getValue();
  }

  /** An object's versions at some commits, newest first. */
  private Stream<Version> shown(long id, long... commits) {
    return Arrays.stream(commits)
        .mapToObj(commit -> at(id, commit))
        .filter(Objects::nonNull)
        .distinct()
        .sorted(Comparator.comparingLong(version -> -version.number()));
  }

  private List<Version> replacedInModel(long[] commits) {
    return model.keySet().stream()
        .flatMap(id -> shown(id, commits))
        .filter(version -> version.number() < model.get(version.id()).lastKey())
        .toList();
  }

  private Stream<Version> all() {
    return model.values().stream().flatMap(versions -> versions.descendingMap().values().stream());
  }

  private static List<String> describe(List<Version> versions) {
    return versions.stream()
        .map(v -> v.id() + "@" + v.number() + " " + v.kind() + " " + Arrays.hashCode(v.bytes()))
        .toList();
  }

  private List<HistoryFile> fileOf(List<Version> versions) {
    Set<Version> sorted =
        new TreeSet<>(Comparator.comparingLong(Version::id).thenComparingLong(v -> -v.number()));
    sorted.addAll(versions);
    Checkpoint.Contents contents =
        visitor -> {
          for (Version v : sorted) {
            int length =
                v.kind() == Version.Kind.DELETED ? ObjectVisitor.DELETED : v.bytes().length;
            visitor.visit(v.id(), v.number(), v.bytes(), 0, length);
          }
        };
    return List.of(
        history.open(HistoryFileWriter.write(host.history, random.nextLong(), contents)));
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

  private boolean tryToRestart() throws IOException {
    try {
      restart();
      return true;
    } catch (UnusableFolderException e) {
      refused.add("start");
      return false;
    }
  }

  private void restart() throws IOException {
    if (disk != null) {
      disk.close();
    }
    disk = new StoreOnDisk(folder);
    host.history = disk.history();
    context = host.context(Tuning.forHeap(1 << 30));
    HistoryImage image = disk.state() == null ? HistoryImage.EMPTY : IMAGE.decode(disk.state());
    history = new History(context, disk.snapshot(), image);
    history.startShard(0, number, 0);
    history.startShard(CommitLog.SHARD, number, 0);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
          .sorted()
          .toList();
    }
  }

  private static void flip(Path path, long bit) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(bit / 8);
      int old = file.read();
      file.seek(bit / 8);
      file.write(old ^ (1 << (bit % 8)));
    }
  }
}
