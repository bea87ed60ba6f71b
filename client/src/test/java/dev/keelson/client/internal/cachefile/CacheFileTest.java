package dev.keelson.client.internal.cachefile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.client.internal.cache.ModelDatabase;
import dev.keelson.client.internal.heap.Budget;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheFileTest extends ScriptedTest {
  @TempDir Path folder;

  @Test
  void theFormatIsPinned() {
    assertThat(PageLog.CODEC.layout())
        .as("a change needs a new RecordFile.FORMAT")
        .isEqualTo(
            "{1=(long long long long long (long long [VALUE, DELETED, WITHHELD, DELTA] bytes)*),"
                + " 2=(long long long longs longs longs),"
                + " 3=(long long long long long long (long long [VALUE, DELETED, WITHHELD, DELTA]"
                + " bytes)*), 4=(long long long longs longs longs longs longs bytes),"
                + " 5=(long long long long long long long (long long [VALUE, DELETED, WITHHELD,"
                + " DELTA] bytes)*), 6=(long long long long long long long (long long [VALUE,"
                + " DELETED, WITHHELD, DELTA] bytes)* (long long int)*),"
                + " 7=(long long (long longs long)* (long long long longs longs longs longs longs bytes)),"
                + " 9=(long longs (long long (long longs long)* (long long long longs longs longs longs"
                + " longs bytes)))}");
  }

  @Test
  void aRestartFetchesOnlyWhatChanged() throws IOException {
    long[] ids = fill(10);
    assertThat(fetchedBytes("cache", ids)).isEqualTo(400L * ids.length);
    set(1, ids[5], ids[500]);
    assertThat(fetchedBytes("cache", ids)).isEqualTo(2 * Long.BYTES);
    assertThat(fetchedBytes("cache", ids)).isZero();
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("cache"))))
        .isEqualTo("rw-------");
  }

  @Test
  void partsOfPagesSurviveARestartAndTheRestIsNotTakenForAbsent() {
    long[] ids = fill(12);
    long[] some = Arrays.stream(ids).filter(id -> Ids.slot(id) == 3).toArray();
    assertThat(fetchedBytes("cache", some)).isEqualTo(400L * some.length);
    set(1, ids[3], ids[4]);
    assertThat(fetchedBytes("cache", some)).isEqualTo(Long.BYTES);
    assertThat(fetchedBytes("cache", ids)).isEqualTo(400L * (ids.length - some.length - 1) + 8);
  }

  @Test
  void aFileOfFormatOneStillOpens() throws IOException {
    long[] ids = fill(3);
    fetchedBytes("cache", ids);
    byte[] file = Files.readAllBytes(folder.resolve("cache"));
    file["KEELSON CACHE".length()] = 1;
    Files.write(folder.resolve("cache"), file);
    assertThat(fetchedBytes("cache", ids)).isZero();
  }

  @Test
  void anIndexDoesNotVouchForARecordWithOtherSlots() throws IOException {
    try (PageLog log = new PageLog(folder.resolve("log"), new Budget(1 << 20))) {
      List<Version> versions = List.of(Version.deleted(X, 3), Version.deleted(NEAR_X, 2));
      log.append(SavedPages.of(new PageLog.Stamp(7, 1, 5), Ids.page(X), 5, 0b11, 0, versions));
      long[] page = {Ids.page(X)};
      long[] verified = {9};
      long[] fewer = {SavedPages.fingerprint(0b01, 3)};
      log.appendCheckpoint(new SavedPages.Index(7, 1, 9, page, fewer, verified), 9, 0, List.of());
      assertThat(log.read(page[0]).verified()).isEqualTo(5);
      long[] same = {SavedPages.fingerprint(0b11, 3)};
      log.appendCheckpoint(new SavedPages.Index(7, 1, 9, page, same, verified), 9, 0, List.of());
      assertThat(log.read(page[0]).verified()).isEqualTo(9);
    }
  }

  @Test
  void theCacheSurvivesACrash() throws IOException {
    long[] ids = fill(10);
    connect("cache").read(view -> view.getMany(ids));
    ScriptedCluster.awaitTrue(() -> folder.resolve("cache").toFile().length() > 400L * ids.length);
    Files.copy(folder.resolve("cache"), folder.resolve("crashed"));
    assertThat(fetchedBytes("crashed", ids)).isLessThanOrEqualTo(400 * Ids.SLOTS);
  }

  @Test
  void damageAfterTheHeaderCostsARefetchAndNoWrongValue() throws IOException {
    long[] ids = fill(3);
    fetchedBytes("cache", ids);
    set(1, ids[0]);
    fetchedBytes("cache", ids);
    byte[] intact = Files.readAllBytes(folder.resolve("cache"));
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      byte[] damaged =
          trial % 4 == 3
              ? Arrays.copyOf(intact, 1 + random.nextInt(intact.length))
              : intact.clone();
      damaged[trial < 30 ? Math.min(trial, damaged.length - 1) : random.nextInt(damaged.length)] ^=
          0x10;
      Files.write(folder.resolve("cache"), damaged);
      if (Arrays.mismatch(damaged, intact) < "KEELSON CACHE".length()) {
        assertThatThrownBy(() -> connect("cache")).hasMessageContaining("not a cache file");
        assertThat(folder.resolve("cache")).hasBinaryContent(damaged);
      } else {
        assertThat(fetchedBytes("cache", ids)).isLessThanOrEqualTo(400L * ids.length);
      }
    }
  }

  @Test
  void anotherDatabasesFileIsNotTrusted() {
    fetchedBytes("cache", X, Y);
    cluster.model = new ModelDatabase(8);
    set(5, X, Y);
    set(6, NEAR_X);
    assertThat(fetchedBytes("cache", X)).isPositive();
    assertThat(fetchedBytes("cache", X)).isZero();
    assertThat(fetchedBytes("cache", Y)).isPositive();
  }

  @Test
  void aClientThatIsToldOfItsRevocationErasesTheFileAndSavesNoMore() throws IOException {
    fetchedBytes("cache", X);
    Database db = connect("cache");
    Path copy = Files.createLink(folder.resolve("link"), folder.resolve("cache"));
    new RecordFile(folder.resolve("cache.new")).close();

    cluster.connections.getLast().tell(new Reply.Revoked(List.of(), List.of()));

    ScriptedCluster.awaitTrue(() -> Files.notExists(folder.resolve("cache.new")));
    db.close();
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("cache", "cache.lock", "link");
    assertThat(copy).hasSize("KEELSON CACHE".length() + 1);
  }

  @Test
  void oneFileServesOneClientAtATime() {
    connect("cache");
    assertThatThrownBy(() -> connect("cache")).hasMessageContaining("Another client");
  }

  @Test
  void aFileInUseIsRefusedThroughAnyLink() throws IOException {
    Files.createSymbolicLink(folder.resolve("first"), folder.resolve("cache"));
    connect("first");
    Files.createSymbolicLink(folder.resolve("soft"), folder.resolve("cache"));
    Files.createLink(folder.resolve("hard"), folder.resolve("cache"));
    for (String name : List.of("cache", "soft", "hard")) {
      assertThatThrownBy(() -> connect(name)).hasMessageContaining("nother client is using");
    }
  }

  @Test
  void aLargeFileServesReadsBeforeItIsLoadedAndLosesNothing() {
    long[] ids = fill(1500);
    fetchedBytes(64 << 20, ids);
    set(1, ids[1]);
    ClientOptions options = ScriptedCluster.options().withCacheBytes(64 << 20);
    try (Database db = cluster.connect(options.withCacheFile(folder.resolve("cache")))) {
      assertThat(db.stats().cachedBytes()).isZero();
      assertThat(read(db, ids[1])).isEqualTo(1);
      assertThat(value(db.offline(), ids[9000])).isEqualTo(ids[9000]);
      for (int i = 2; i < 2000; i++) { // In order, so that the client reads ahead.
        assertThat(read(db, ids[i])).isEqualTo(ids[i]);
      }
    }
    try (Database db = cluster.connect(options.withCacheFile(folder.resolve("cache")))) {
      ScriptedCluster.awaitTrue(() -> db.stats().cachedBytes() > 400L * ids.length);
    }
    assertThat(fetchedBytes(64 << 20, ids)).isZero();
  }

  @Test
  void someOtherFileIsLeftAlone() throws IOException {
    Files.writeString(folder.resolve("notes"), "a year of notes");
    assertThatThrownBy(() -> connect("notes")).hasMessageContaining("not a cache file");
    assertThatThrownBy(() -> connect("notes")).hasMessageContaining("not a cache file");
    assertThat(folder.resolve("notes")).hasContent("a year of notes");
  }

  @Test
  void aRunWithASmallerCacheLeavesTheFileWhole() {
    long[] ids = fill(1000);
    fetchedBytes(64 << 20, ids);
    set(1, ids[0]);
    fetchedBytes(1 << 20, ids[0]);
    assertThat(fetchedBytes(64 << 20, ids)).isZero();
  }

  @Test
  void compactionKeepsPagesThatAreNotInMemoryAndBoundsTheFile() {
    long[] ids = fill(100);
    rewriteLargeObject(-1);
    fetchedBytes(64 << 20, ids);
    for (int run = 0; run < 8; run++) {
      rewriteLargeObject(run);
      assertThat(folder.resolve("cache").toFile().length()).isLessThan(40 << 20);
    }
    assertThat(fetchedBytes(64 << 20, ids)).isZero();
  }

  @Test
  void aFileThatCannotBeReplacedIsStillAppendedTo() throws IOException {
    Files.createDirectories(folder.resolve("cache.new").resolve("in the way"));
    for (int run = 0; run < 8; run++) {
      rewriteLargeObject(run);
      assertThat(fetchedBytes(8 << 20, X)).isZero();
    }
    cluster.model = new ModelDatabase(8);
    set(5, X);
    assertThat(fetchedBytes("cache", X)).isPositive();
    assertThat(fetchedBytes("cache", X)).isZero();
  }

  /** Leaves 6 MiB of garbage in the file. */
  private void rewriteLargeObject(int seed) {
    byte[] value = new byte[(6 << 20) - 64]; // With its header, a whole number of G1's regions.
    new SplittableRandom(seed).nextBytes(value);
    cluster.commit(Map.of(X, value));
    fetchedBytes(7 << 20, X);
  }

  private Database connect(String file) {
    return cluster.connect(ScriptedCluster.options().withCacheFile(folder.resolve(file)));
  }

  /** Starts a client, checks that it reads the truth, and tells how much it fetched for that. */
  private long fetchedBytes(String file, long... ids) {
    return fetchedBytes(connect(file), ids);
  }

  private long fetchedBytes(int cacheBytes, long... ids) {
    ClientOptions options = ScriptedCluster.options().withCacheBytes(cacheBytes);
    return fetchedBytes(cluster.connect(options.withCacheFile(folder.resolve("cache"))), ids);
  }

  private long fetchedBytes(Database db, long... ids) {
    try (db) {
      List<byte[]> values = db.read(view -> view.getMany(ids));
      for (int i = 0; i < ids.length; i++) {
        assertThat(values.get(i)).isEqualTo(cluster.current(ids[i]).bytes());
      }
      return db.stats().bytesReceived();
    }
  }
}
