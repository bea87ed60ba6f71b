package dev.keelson.client.internal.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.ScriptedCluster;
import dev.keelson.client.internal.ScriptedTest;
import dev.keelson.protocol.Ids;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which decoded values a full cache keeps. It has 16 MiB, and 600 pages fill it. */
class DecodedValuesTest extends ScriptedTest {
  private static final int PAGES = 600;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Counting decoder = new Counting();

  private static final class Counting implements Decoder<Long> {
    int decodes;
    int kept;
    long heapBytes = 800;

    @Override
    public Long decode(byte[] bytes) {
      decodes++;
      return ByteBuffer.wrap(bytes).getLong();
    }

    @Override
    public long heapBytes(Long value) {
      kept++;
      return heapBytes;
    }
  }

  @Test
  void aWorkingSetStaysDecodedInTheRoomOfColdPages() {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, null);
    for (int zone = 0; zone < 2; zone++) {
      long[] working = Arrays.copyOfRange(ids, zone * 6000, (zone + 1) * 6000);
      readAtRandom(db, working, 100_000);
      decoder.decodes = 0;
      readAtRandom(db, working, 10_000);
      assertThat(decoder.decodes).isLessThan(10);
    }
    assertThat(db.stats().cachedBytes()).isLessThanOrEqualTo(16 << 20);
  }

  @Test
  void pagesThatAreNeededAgainTakeTheirRoomBackFromValues() {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, null);
    readAtRandom(db, Arrays.copyOf(ids, 6000), 100_000);
    readAtRandom(db, ids, 50_000);
    assertThat(db.stats().bytesReceived()).isLessThan(400L * (ids.length + 3 * 6000));
    assertThat(db.stats().misses() - ids.length).isLessThan(PAGES);
  }

  @Test
  void readsOfTheWholeCacheDisplaceNoPageAndKeepFewValues() {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, null);
    readAtRandom(db, ids, 100_000);
    assertThat(db.stats().bytesReceived()).isEqualTo(400L * ids.length);
    assertThat(decoder.kept).isLessThan(decoder.decodes / 20);
  }

  @Test
  void aScanAfterLocalWorkDoesNotEvictThePagesAheadOfIt() {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, null);
    readAtRandom(db, Arrays.copyOf(ids, 100), 10_000);
    db.read(view -> Arrays.stream(ids).map(id -> view.get(id, decoder)).sum());
    assertThat(db.stats().bytesReceived()).isEqualTo(400L * ids.length);
  }

  @Test
  void whatIsKeptWholeForOfflineWorkDoesNotMakeRoomForValues(@TempDir Path folder) {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, folder.resolve("cache"));
    readAtRandom(db, Arrays.copyOf(ids, 6000), 100_000);
    assertThat(db.offline().getMany(ids)).doesNotContainNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void largeValuesThatAllReadsNeedStayDecodedWhilePagesComeAndGo(int values) {
    long[] ids = fill(2 * PAGES);
    long[] hot = largeObjects(values);
    Database db = connectFull(ids, null);
    decoder.heapBytes = (6L << 20) / values;
    Counting small = new Counting();
    for (int from = 0; from + 100 <= ids.length; from += 100) {
      long[] passing = Arrays.copyOfRange(ids, from, from + 100);
      db.read(view -> Arrays.stream(passing).map(id -> view.get(id, small)).sum());
      readEachOnce(db, hot);
    }
    assertThat(decoder.decodes).isLessThan(values * ids.length / 100 / 10);
    assertThat(db.stats().cachedBytes()).isLessThanOrEqualTo(16 << 20);
  }

  @Test
  void aLargeValueTakesThePlaceOfOneThatIsNoLongerRead() {
    long[] ids = fill(PAGES);
    Database db = connectFull(ids, null);
    decoder.heapBytes = 6 << 20;
    for (long id : largeObjects(3)) {
      decoder.decodes = 0;
      for (int i = 0; i < 100; i++) {
        readEachOnce(db, id);
      }
      assertThat(decoder.decodes).isLessThan(15);
    }
  }

  @Test
  void goingRoundMoreLargeValuesThanFitDisplacesNoPage() {
    long[] ids = fill(PAGES - 20);
    Database db = connectFull(ids, null);
    decoder.heapBytes = 2 << 20;
    long[] large = largeObjects(10);
    for (int i = 0; i < 20; i++) {
      readEachOnce(db, large);
    }
    assertThat(db.offline().getMany(ids)).doesNotContainNull();
  }

  private long[] largeObjects(int count) {
    long[] ids = IntStream.range(0, count).mapToLong(i -> Ids.of(10_000 + i, 0)).toArray();
    for (long id : ids) {
      cluster.commit(Map.of(id, ByteBuffer.allocate(9000).putLong(id).array()));
    }
    return ids;
  }

  private void readEachOnce(Database db, long... ids) {
    for (long id : ids) {
      assertThat(db.<Long>read(view -> view.get(id, decoder))).isEqualTo(id);
    }
  }

  @Test
  void anObjectKeepsAValueForEachOfSeveralDecodersUntilItChanges() {
    Database db = cluster.connect();
    List<Counting> decoders = Stream.generate(Counting::new).limit(4).toList();
    for (long value = 1; value <= 3; value++) {
      set(value, X);
      read(db, X);
      for (int i = 0; i < 100; i++) {
        Counting next = decoders.get(i % decoders.size());
        assertThat(db.<Long>read(view -> view.get(X, next))).isEqualTo(value);
      }
    }
    assertThat(decoders).allMatch(each -> each.decodes == 3);
  }

  @Test
  void aDecoderForEachReadGetsItsOwnValueInBoundedRoom() {
    Database db = cluster.connect();
    for (int i = 0; i < 1000; i++) {
      int answer = i;
      assertThat(db.<Integer>read(view -> view.get(X, bytes -> answer))).isEqualTo(answer);
    }
    assertThat(db.stats().cachedBytes()).isLessThan(10_000);
  }

  private Database connectFull(long[] ids, Path cacheFile) {
    Database db = cluster.connect(ScriptedCluster.options().withCacheFile(cacheFile));
    db.read(view -> view.getMany(ids));
    return db;
  }

  private void readAtRandom(Database db, long[] ids, int count) {
    for (int done = 0; done < count; done += 1000) {
      long[] some = random.ints(1000, 0, ids.length).mapToLong(i -> ids[i]).toArray();
      assertThat(db.<long[]>read(v -> Arrays.stream(some).map(id -> v.get(id, decoder)).toArray()))
          .isEqualTo(some);
    }
  }
}
